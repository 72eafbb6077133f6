"""A cancel or a takeover keeps the ends that were saved, though their block's review never came."""

from itertools import combinations

import pytest

from hopfleet.builder.build import build
from hopfleet.core.findings import Ending
from hopfleet.evidence.ends import End
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import simulate
from tests.planner.test_witnesses import stopped
from tests.support.census import Count


@pytest.mark.parametrize("seed", range(6))
def test_no_loop_is_saved_on_a_guess(seed):
    """Many prefixes end at the router before the last, and the way back is one of its addresses."""
    way = "core a b c d e f mid agg"
    drawing = Drawing(seed=seed).sites(way, 1, 200, [Fate.DARK])
    drawing.sites(f"{way} edge", 1, 10, [Fate.LOOP]).set("core", filters=Filter.GUARDS)
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    own = network.addresses_of(*drawing.routers("agg"))
    count = Count(
        network, seed=seed, prepare=lambda c: c.census.identify(dict.fromkeys(own, own[0]))
    )
    assert len(count.ends) == 210
    for prefix, ending, _, vantage, hop, last_hop, *_ in count.prober.rows["ends"]:
        count.ends = {prefix: End(Ending(ending), last_hop, hop, vantage)}
        assert not count.wrong()


def cancelled_maps(drawing, out):
    """The audit of a cancel after each batch with ends, and of one when all is done."""
    network = drawing.network()
    run = simulate(network, network.job(), out / "whole")
    cuts = [n + 1 for n, batch in enumerate(run.batches) if "ends" in batch]
    for cut in [*cuts[:: max(len(cuts) // 8, 1)], len(run.batches)]:
        build(run.job, run.batches[:cut], out / str(cut), 1, 0, 60, cancelled=True)
        yield audit(network, out / str(cut), run.counters, pairs=10).targets


@pytest.mark.parametrize("filters", [Filter.DROPS_PROBES, Filter.DROPS_PROBES | Filter.REJECTS])
def test_a_cancelled_round_takes_no_stop_for_a_last_hop(tmp_path, filters):
    drawing = stopped(5, combinations(range(5), 4), 3, Fate.DARK).set("pe#", filters=filters)
    audits = list(cancelled_maps(drawing, tmp_path))
    assert {each.accounted.share for each in audits} == {1}
    assert audits[-1].last_hops.share == 1
    assert {(each.false_last_hops, each.wrong_ends) for each in audits} == {(0, 0)}
