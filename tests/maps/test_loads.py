"""Each router's asked and answered counts."""

import json
from threading import Thread

import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from hopfleet.builder.loads import Requests
from hopfleet.cli import app
from hopfleet.core.addresses import parse
from hopfleet.core.errors import InputError
from hopfleet.core.findings import LimitKind
from hopfleet.core.loads import DROPPING_LEAST
from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.lab.simulator import simulate
from hopfleet.maps.loads import loads
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, ip, short
from tests.support.released import unpack


def counts(map_):
    return {short(each.router): (each.asked, each.answered) for each in loads(map_).routers}


def dropping(times=60):
    """The listed router `core` answers at two addresses, and leaves most repeats unanswered."""
    sketch = Sketch(2, vantages=1, inventory={"core": [2, 20]})
    sketch.route(0, 0, [1, 2, 9], time=1.7e9)
    sketch.route(0, 1, [1, 20, 8], time=1.7e9 + 5)
    for n in range(times):
        sketch.hop(0, 0, 2, None, time=1.7e9 + 10 + n / 200, wait_s=1)
    return sketch


def test_a_silence_is_charged_to_the_router_that_answered_its_flow(tmp_path):
    sketch = dropping(3)
    sketch.hop(0, 0, 2, None, flow=7, time=1.7e9)  # may be a silent branch's
    sketch.hop(0, 0, 4, None, time=1.7e9)  # past the end
    sketch.hop(0, 0, 2, None, time=1.7e9 + 600)  # perhaps in an outage
    sketch.rows["hops"] += sketch.rows["hops"][-5:]  # saved twice
    assert counts(sketch.build(tmp_path)) == {"core": (5, 2), 1: (2, 2), 8: (1, 1), 9: (1, 1)}


@pytest.mark.parametrize(("wait_s", "expected"), [(4, (3, 2)), (0.5, (2, 2))])
def test_a_probe_that_did_not_wait_for_a_slow_refusal_is_no_miss(tmp_path, wait_s, expected):
    (sketch := Sketch(1, vantages=1)).route(0, 0, [1, 9])
    sketch.hop(0, 0, 5, 9, outcome=Outcome.UNREACHABLE, quoted_hop_limit=4, rtt_ms=3000)
    sketch.hop(0, 0, 3, None, wait_s=wait_s)
    assert counts(sketch.build(tmp_path))[9] == expected


@pytest.mark.parametrize(("after_s", "asked"), [(0.1, 63), (5, 3)], ids=["limits", "uplink"])
def test_loss_that_follows_one_vantage_is_no_routers_unless_it_had_just_answered(
    tmp_path, after_s, asked
):
    sketch = Sketch(1, vantages=3)
    for vantage in range(3):
        sketch.route(vantage, 0, [1, 2, 3, 9], time=1.7e9)
    for _ in range(60):
        sketch.probe(0, 0, [None] * 4, time=1.7e9 + after_s)
        sketch.hop(0, 0, 5, None, time=1.7e9 + 5)  # the target's own limit tells nothing
    sketch.hop(0, 0, 5, "2001:db8:1::1", outcome=Outcome.UNREACHABLE, code=4, time=1.7e9)
    assert set(counts(sketch.build(tmp_path)).values()) == {(asked, 3)}


def test_a_late_answer_counts_once(tmp_path):
    (sketch := Sketch(1, vantages=1)).route(0, 0, [1, 9])
    sketch.hop(0, 0, 2, None, id=77)
    sketch.hop(0, 0, 2, 9, id=77, outcome=Outcome.LATE)
    assert counts(sketch.build(tmp_path))[9] == (2, 2)


@pytest.mark.parametrize(("times", "marks"), [(9, ""), (60, "drops replies"), (101, "was overrun")])
def test_the_command_marks_a_router_in_trouble(tmp_path, times, marks):
    map_ = dropping(times).build(tmp_path)
    text, data = (
        CliRunner().invoke(app, ["loads", "CORE", f"--map={tmp_path}", *form]).output
        for form in ([], ["--json"])
    )
    assert text.splitlines()[2].endswith(marks or f"{times} of 100")
    (row,) = json.loads(data)["routers"]
    assert [row[key] for key in ("asked", "answered", "peak_per_s")] == [times + 2, 2, times]
    assert map_.manifest.loads[0] == loads(map_).routers[0]
    assert ip(1) not in text


def test_an_older_map_says_that_it_has_none(tmp_path):
    with pytest.raises(InputError, match="too old to have loads"):
        loads(Map(unpack(tmp_path, "third") / "map"))


def test_the_counts_are_those_of_the_emulators_routers(tmp_path):
    """The router `slow` is unlisted, and allows far less than the default."""
    drawing = Drawing(3)
    drawing.sites("core slow in# edge#", targets=6).sites("core fast edge#", targets=6)
    drawing.set("slow", rate=3, burst=2)
    for name in "core", "fast":
        drawing.set(name, inventory=True)
    network = drawing.network()
    run = simulate(network, network.job(), tmp_path)
    interfaces = pq.read_table(tmp_path / "interfaces.parquet").to_pylist()
    owner = {row["router"]: network.router_of(parse(row["address"])) for row in interfaces}
    true = {each["router"]: each for each in run.counters.tallies}
    rows = loads(Map(tmp_path)).routers
    assert {owner[row.router] for row in rows} == true.keys()
    assert true[drawing.names.index("slow")]["drops"] >= 5
    for router, tally in true.items():
        own = [row for row in rows if owner[row.router] == router]
        asked, answered = (sum(getattr(row, n) for row in own) for n in ("asked", "answered"))
        assert answered == tally["requests"] - tally["drops"]
        assert tally["drops"] / 2 <= asked - answered <= tally["drops"]
        assert own[1:] or abs(own[0].peak_per_s - tally["peak"]) <= 2


def test_a_shorter_per_packet_branch_is_no_drop(tmp_path):
    """It takes a probe past the last hop, where the longer one brings the same probe's answer."""
    drawing = Drawing(3).sites("core lb m join edge#", 1, 60, [Fate.DARK])
    drawing.link("lb x y join").set("lb", hashed=Hashed.PACKET)
    missed = []

    def watch(_, statuses):
        missed.extend(each.missed for each in statuses[0].hottest)

    network = drawing.network()
    run = simulate(network, network.job(), tmp_path, progress=watch, progress_every_s=10)
    found = loads(Map(run.map_dir))
    assert found.asked - found.answered <= 5 and max(missed) < DROPPING_LEAST


def test_parts_that_are_heard_at_once_keep_their_own_vantages(tmp_path, monkeypatch):
    class Overtaken(list):
        """The second part's thread runs in the middle of the first's."""

        def append(self, keys):
            super().append(keys)
            if others:
                others[0].start()
                started.append(others.pop())
                started[0].join(0.5)

    def hear_twice(self, hops):
        if len(hops):
            self._keys = Overtaken(self._keys)
            others.append(Thread(target=hear, args=(self, hops[:1])))
        hear(self, hops)
        for each in started:
            each.join()

    hear, others, started = Requests.hear, [], []
    monkeypatch.setattr(Requests, "hear", hear_twice)
    sketch = Sketch(1, vantages=3)
    for vantage in range(3):
        sketch.route(vantage, 0, [1, 2, 3, 9], time=1.7e9)
    for _ in range(60):
        sketch.probe(0, 0, [None] * 4, time=1.7e9 + 20)
    assert counts(sketch.build(tmp_path))[9] == (3, 3)


def test_drops_on_a_longer_per_flow_branch_still_count(tmp_path):
    drawing = Drawing(6, seed=2).link("a b c m").link("a e f g m")
    drawing.sites("core a m hub edge#", 6, 20).set(" ".join(drawing.names), echoes=True)
    network = drawing.set("hub", rate=10, burst=5).network()
    run = simulate(network, network.job(), tmp_path, seed=2, limit_s=120)
    assert run.score.pacing.limits == 1 and run.score.load.tight_drops.share < 0.25


def beside_a_silent_branch(is_per_packet):
    """Router 3 answers one probe in four. Two addresses at the next hop show why."""
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2, 3, 4, 9], time=1.7e9)
    sketch.route(0, 1, [1, 2, 3, 4, 8], time=1.7e9)
    for n in range(80):
        sketch.hop(0, 0, 3, None if n % 4 else 3, time=1.7e9 + n / 10, wait_s=1)
    return sketch


@pytest.mark.parametrize(
    ("is_per_packet", "rates", "drops"),
    [(True, [], False), (True, [2, None], False), (True, [2], True), (False, [], True)],
    ids=["balanced", "limit lifted", "limit learned", "steady"],
)
def test_misses_behind_a_per_packet_balancer_need_a_limit(tmp_path, is_per_packet, rates, drops):
    sketch = beside_a_silent_branch(is_per_packet)
    sketch.hop(0, 0, 4, 40 if is_per_packet else 4, time=1.7e9)
    for rate in rates:
        sketch.add("limits", 3, LimitKind.TOTAL, rate, 0)
    map_ = sketch.build(tmp_path)
    assert counts(map_)[3] == (22 + 60 * drops, 22)
    assert [short(each.router) for each in map_.manifest.loads if each.dropping] == [3] * drops


@pytest.mark.parametrize(
    ("wavering", "steady", "vantage", "rates", "drops"),
    [
        (3, 0, 0, [], False),
        (3, 0, 0, [2], True),
        (3, 0, 1, [], True),
        (2, 0, 0, [], True),
        (3, 12, 0, [], True),
    ],
    ids=["near the vantage", "limit learned", "near another", "near two origins", "mostly steady"],
)
def test_a_balancer_near_a_vantage_is_on_ways_that_do_not_show_it(
    tmp_path, wavering, steady, vantage, rates, drops
):
    """Toward the first origin, only router 3 ever answers the repeats. It is beside a silent one,
    so uneven branches show only toward other origins."""
    prefixes = 1 + wavering + steady
    sketch = Sketch(prefixes, vantages=2, asns=list(range(1, prefixes + 1)))
    sketch.route(0, 0, [1, 2, 3, None, 9], time=1.7e9)
    for n in range(80):
        sketch.hop(0, 0, 3, None if n % 4 else 3, time=1.7e9 + n / 10, wait_s=1)
    for prefix in range(1, prefixes):
        sketch.route(vantage, prefix, [1, 2, 5, 6, 100 + prefix], time=1.7e9)
        for responder in None, 5 if prefix <= wavering else 6:
            sketch.hop(vantage, prefix, 4, responder, time=1.7e9, wait_s=1)
    for rate in rates:
        sketch.add("limits", 3, LimitKind.TOTAL, rate, 0)
    map_ = sketch.build(tmp_path)
    assert counts(map_)[3] == (21 + 60 * drops, 21)
    assert [short(each.router) for each in map_.manifest.loads if each.dropping] == [3] * drops


@pytest.fixture(scope="module")
def half_silent_loop(tmp_path_factory):
    """A round behind uneven per-packet branches, and the loads that its status showed."""
    drawing = Drawing(3).sites("core lb m join mute edge", 1, 16, [Fate.LOOP])
    drawing.link("lb x y join").set("lb", hashed=Hashed.PACKET).set("mute", silent=True)
    network, out, shown = drawing.network(), tmp_path_factory.mktemp("map"), []

    def watch(_, statuses):
        shown.extend(statuses[0].hottest)

    run = simulate(network, network.job(), out, progress=watch, progress_every_s=10)
    assert not any(each["drops"] for each in run.counters.tallies)
    return Map(run.map_dir), shown


def test_a_loop_with_a_silent_router_drops_nothing(half_silent_loop):
    found = loads(half_silent_loop[0])
    assert found.asked - found.answered <= 5 and not found.dropping


def test_nor_does_it_while_the_round_runs(half_silent_loop):
    assert not any(each.is_dropping for each in half_silent_loop[1])


def test_a_tight_router_behind_a_per_packet_balancer_still_drops(tmp_path):
    drawing = Drawing(6).sites("core lb m join hub edge#", 6, 20)
    drawing.link("lb x join").set("lb", hashed=Hashed.PACKET).set("hub", rate=3, burst=2)
    network = drawing.network()
    run = simulate(network, network.job(), tmp_path)
    (hub,), true = drawing.routers("hub"), {each["router"]: each for each in run.counters.tallies}
    rows = [row for row in loads(Map(run.map_dir)).routers if row.asked > row.answered]
    assert {network.router_of(parse(row.router)) for row in rows} == {hub}
    assert true[hub]["drops"] / 2 <= sum(row.asked - row.answered for row in rows)
