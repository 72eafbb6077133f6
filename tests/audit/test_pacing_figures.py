"""The audit says how well a round spent the routers' budgets."""

import pyarrow as pa
import pytest

from hopfleet.core.addresses import text
from hopfleet.lab.audit import audit
from hopfleet.lab.audit.pacing import audit_pacing
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Examples
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate

DRAWING = Drawing().sites("core a big", targets=300).sites("core b tight", targets=60)
DRAWING.set("tight", rate=2, burst=2)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    network = DRAWING.network()
    return simulate(network, network.job(), tmp_path_factory.mktemp("map"))


def test_the_largest_last_hops_replies_and_slots(run):
    pacing, tallies = run.score.pacing, run.counters.tallies
    (requests,) = tallies["requests"][tallies["router"] == DRAWING.routers("big")[0]]
    assert pacing.replies_per_prefix == requests / 300
    assert pacing.slots_per_prefix >= 0.9 * pacing.replies_per_prefix
    assert 0 < pacing.backlog_replies_per_s <= 51


def test_without_the_keepers_counts_slots_are_left_out(run):
    score = audit(run.network, run.map_dir, run.counters, pairs=0)
    assert score.pacing.slots_per_prefix is None
    assert ["slots", "a", "reply", "-"] in map(str.split, score.render().splitlines())


def test_a_limit_at_a_router_that_has_none_is_named(run):
    big, tight = (text(run.network.addresses_of(n)[0]) for n in DRAWING.routers("big tight"))
    limits = {"address": [big, tight], "limit": ["total"] * 2, "rate": [2.0] * 2}
    map_, examples = Published(run.map_dir, run.network), Examples()
    map_._database.register("limits", pa.table(limits))
    pacing = audit_pacing(map_, run.counters, (), examples)
    assert (pacing.limits, pacing.false_limits) == (2, 1)
    assert examples["limits learned without cause"] == [f"{big}: 2 a second (total)"]
    assert (run.score.pacing.limits, run.score.pacing.false_limits) == (1, 0)
