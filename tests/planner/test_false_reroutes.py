"""A per-packet balancer makes no shard begin again, and hides no route change either."""

import itertools

import pytest

from hopfleet.planner.rerouting import Milestones
from tests.planner.test_chains import bench
from tests.support.instant import address


def finds_change(later, wavering=""):
    """A walk met "old". From then on its packets meet the routers of `later`, again and again."""
    turns = itertools.chain(["old"], itertools.cycle(later))
    prober, tracer, tree = bench(lambda _: f"a {next(turns)} c", "c")
    milestones, flow = Milestones(tracer), tracer.flow(tree, 0)
    prober.run(tracer.ask(flow, 2, (), "span"))
    milestones.add(flow)
    tracer.proving.wavering.update(map(address, wavering.split()))
    return prober.run(milestones.find_change()) is not None


@pytest.mark.parametrize("wavering", ["old", "new"])
def test_a_rare_branch_is_no_route_change(wavering):
    assert not finds_change(["new"] * 31 + ["old"], wavering)


def test_a_branch_that_drops_its_replies_for_a_while_is_no_route_change():
    assert not finds_change(["new", "*"] * 20 + ["old"])


@pytest.mark.parametrize(("later", "wavering"), [("new", "old"), ("new * new", ""), ("new", "")])
def test_a_way_that_is_gone_is_one(later, wavering):
    assert finds_change(later.split(), wavering)
