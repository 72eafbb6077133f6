"""Running counts on their way from one owner of a shard to the next."""

from hopfleet.planner.notebook import Notebook, gather, to_findings, to_rows
from hopfleet.planner.tallies import WATCH_EVERY, Tallies


def successor(*batches):
    tallies = Tallies()
    tallies.load(to_rows(gather(map(to_findings, batches))["tallies"]))
    return tallies


def test_a_successor_has_the_counts_as_of_the_last_saved_batch():
    notebook = Notebook()
    counts = notebook.tallies.counter("counts", tuple[int, bytes])
    counts.update([(1, b"a"), (1, b"a"), (2, b"b"), (3, b"c")])
    first = notebook.take()
    counts[2, b"b"] -= 3
    counts[4, b"d"] |= 1 << 599  # a bit for each vantage
    del counts[3, b"c"]
    second, saved = notebook.take(), dict(counts)
    counts[1, b"a"] += 1
    assert successor(first, second).counter("counts", tuple[int, bytes]) == saved
    assert saved == {(1, b"a"): 2, (2, b"b"): -2, (4, b"d"): 1 << 599}


def test_only_changes_that_matter_are_saved():
    notebook = Notebook()
    counts, seen = notebook.tallies.counter("counts", int, 2), notebook.tallies.set("seen", bytes)
    counts[1], counts[2] = 2, 1
    seen.update([b"a"])
    first = notebook.take()
    counts[1], counts[2] = 3, 1
    seen.add(b"a")
    assert notebook.take()["tallies"] == []
    assert successor(first).set("seen", bytes) == {b"a"}


def test_watched_values_outlast_several_owners():
    notebook, values = Notebook(), {"kept": 1, "gone": 2}
    assert notebook.tallies.watch("values", str, int, values.copy) == {}
    batches = [notebook.take() for _ in range(WATCH_EVERY)]
    notebook.tallies = successor(*batches)
    assert notebook.tallies.watch("values", str, int, values.copy) == values
    del values["gone"]
    batches += [notebook.take() for _ in range(WATCH_EVERY)]
    assert successor(*batches).watch("values", str, int, dict) == {"kept": 1}
