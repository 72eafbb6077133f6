"""Ends that are still wrong, withheld or slow. A search over seeds stops at its first find."""

from collections import Counter

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.planner.last_hops.stops import Stops
from tests.support.census import Count
from tests.support.known import known_issue
from tests.support.scripted import Round


@known_issue("A very lossy loop")
def test_a_loop_is_not_called_dark_whatever_it_loses():
    for seed in range(60):
        drawing = Drawing(4, seed=seed, lossy_links=0.4, link_loss=0.4)
        drawing.sites("core mid# agg# edge#", 6, 8, [Fate.DARK, Fate.LOOP])
        ends = Count(drawing.set("mid# agg# edge#", echoes=True).network(), seed=seed).ends
        assert Ending.DARK not in {ends[prefix].ending for prefix in range(1, 48, 2)}


def two_ways_to_a_silent_last_hop(out, seed, sites, targets, width):
    """One flow in `width` + 1 passes a further router."""
    drawing = Drawing(seed=seed).sites("core agg# far# edge#", sites, targets, [Fate.DARK])
    for site in range(sites):
        drawing.link(f"agg{site} edge{site}").widen(f"agg{site} edge{site}", width)
    network = drawing.set("edge#", silent=True).set("core agg# far#", echoes=True).network()
    return Round(network, network.job(), out / str(seed), drawing.names, seed=seed)


@known_issue("A dark target behind branches of two lengths")
def test_a_longer_branch_to_a_silent_last_hop_unsettles_no_end(tmp_path):
    for seed in range(10):
        result = two_ways_to_a_silent_last_hop(tmp_path, seed, 2, 30, 7)
        assert not any(row["reason"] for row in result.rows("destinations"))


@known_issue("Repairs at the close")
def test_a_calm_round_traces_nothing_again(tmp_path):
    for seed in range(20):
        result = two_ways_to_a_silent_last_hop(tmp_path, seed, 12, 2, 7)
        assert not any(len(batch.get("repairs", ())) for batch in result.run.batches)


@known_issue("A loop through a silent router with several neighbours")
def test_witnesses_have_a_loop_traced_again_once_at_most(monkeypatch):
    find, felled = Stops.find, Counter()

    async def counted(stops, case):
        felled.update(list(found := await find(stops, case)))
        return found

    monkeypatch.setattr(Stops, "find", counted)
    drawing = Drawing(12).sites("core a# b# c# d# edge#", 6, 1, [Fate.LOOP])
    for site in range(6):
        drawing.link(f"a{site}|b{site}|c{site} edge{site}")
    Count(drawing.set("edge#", silent=True).set("core a# b# c# d#", echoes=True).network())
    assert max(felled.values(), default=0) <= 1


@known_issue("A target that is one address")
def test_an_address_is_traced_as_soon_as_a_prefix(tmp_path):
    drawing = Drawing(24, "gw# mute# up# core").sites("core edge", 1, 1, [Fate.DARK])
    network, seconds = drawing.set("mute#", silent=True).network(), []
    for free_bits in 16, 0:
        (job := network.job()).targets.free_bits[:] = free_bits
        seconds.append(Round(network, job, tmp_path / str(free_bits)).run.round_s)
    assert seconds[1] < 1.15 * seconds[0]
