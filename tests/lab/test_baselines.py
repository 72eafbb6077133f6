"""The comparison is fair: the other tools work, and the rates they are given are the limit."""

import pytest

from bench.baselines.rounds import TOOLS, leased_doubletree, zeph_cycles
from bench.baselines.wire import Wire
from hopfleet.lab.emulator.truth import visible_links
from tests.support.lab import tiny

NETWORK = tiny(agents=6, prefixes=400)
LIMITS = {"goal": 0.95, "most_probes": 300_000}


@pytest.mark.parametrize("name", TOOLS)
def test_the_rate_from_a_rehearsal_is_safe_at_real_buckets_and_a_higher_one_is_not(name):
    def play(rates):
        options = {"batch": 400} if name in ("yarrp", "diamond-miner") else {}
        return Wire(NETWORK, visible_links(NETWORK), rates, **LIMITS).run(TOOLS[name](**options))

    rehearsal = play(())
    rates = rehearsal.fastest_safe_rates()
    safe, hasty = play(rates), play([1.1 * rate for rate in rates])
    assert rehearsal.tally.recall >= LIMITS["goal"]
    assert safe.tally.found_after == rehearsal.tally.found_after
    assert len(safe.routers.counters().overruns) == 0 < len(hasty.routers.counters().overruns)


def test_zeph_makes_later_cycles_cheaper():
    cold, *_, warm = zeph_cycles(NETWORK, {"batch": 400}, **LIMITS)
    assert warm.cost(0.9)[0] < cold.cost(0.9)[0]


def test_doubletree_keeps_every_budget_under_leases():
    [result] = leased_doubletree(tiny(), {})
    assert result.overruns == 0
    assert result.recall > 0.7
