"""A per-packet balancer outdates no result, and hides no route change either."""

import itertools

import pytest

from hopfleet.planner.ledger import Ledger
from hopfleet.planner.rerouting import Answers, Rerouting
from hopfleet.shard.hop_rows import HopRows
from hopfleet.shard.notebook import gather
from tests.planner.test_chains import bench
from tests.support.instant import address


def changes(tracer, blocks):
    """The prefixes whose results so far are outdated."""
    prober, hops, answers = tracer.prober, HopRows(), Answers()
    for flow, result in prober.sent:
        hops.add(flow.vantage, flow.prefix, flow.purpose, result)
    answers.read(hops.table())
    rerouting = Rerouting(tracer, Ledger(prober.tasks, gather([])), blocks)
    return prober.run(rerouting.find_changes(answers.table()))


def finds_change(later, wavering=""):
    """A walk met "old". From then on its packets meet the routers of `later`, again and again."""
    turns = itertools.chain(["old"], itertools.cycle(later))
    prober, tracer, tree = bench(lambda _: f"a {next(turns)} c", "c")
    prober.run(tracer.ask(tracer.flow(tree, 0), 2, (), "span"))
    tracer.proving.wavering.update(map(address, wavering.split()))
    return changes(tracer, {0: 0})


@pytest.mark.parametrize("wavering", ["old", "new"])
def test_a_rare_branch_is_no_route_change(wavering):
    assert not finds_change(["new"] * 31 + ["old"], wavering)


def test_a_branch_that_drops_its_replies_for_a_while_is_no_route_change():
    assert not finds_change(["new", "*"] * 20 + ["old"])


@pytest.mark.parametrize(("later", "wavering"), [("new", "old"), ("new * new", ""), ("new", "")])
def test_a_way_that_is_gone_is_one(later, wavering):
    assert finds_change(later.split(), wavering)
