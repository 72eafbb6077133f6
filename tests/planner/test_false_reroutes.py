"""A per-packet balancer outdates no result, and hides no route change either."""

import itertools

import pytest

from hopfleet.planner.checks.departures import Departures
from hopfleet.planner.hop_rows import HopRows
from hopfleet.planner.repeats import sent_in
from tests.planner.test_chains import bench
from tests.support.instant import address


def has_left(tracer):
    """Whether the route is found to have left the router that answered the first probe."""
    prober, hops, departures = tracer.prober, HopRows(), Departures(tracer, lambda *_: True)
    flow, result = prober.sent[0]
    hops.add(flow.vantage, flow.prefix, flow.purpose, result)
    [sent] = sent_in(hops.table())
    other = prober.run(departures.find(sent))
    return other is not None and prober.run(departures.has_left(sent, other))


def finds_change(later, wavering=""):
    """A walk met "old". From then on its packets meet the routers of `later`, again and again."""
    turns = itertools.chain(["old"], itertools.cycle(later))
    prober, tracer, tree = bench(lambda _: f"a {next(turns)} c", "c")
    prober.run(tracer.ask(tracer.flow(tree, 0), 2, (), "span"))
    tracer.proving.wavering.update(map(address, wavering.split()))
    return has_left(tracer)


@pytest.mark.parametrize("wavering", ["old", "new"])
def test_a_rare_branch_is_no_route_change(wavering):
    assert not finds_change(["new"] * 31 + ["old"], wavering)


def test_a_branch_that_drops_its_replies_for_a_while_is_no_route_change():
    assert not finds_change(["new", "*"] * 20 + ["old"])


@pytest.mark.parametrize(("later", "wavering"), [("new", "old"), ("new * new", ""), ("new", "")])
def test_a_way_that_is_gone_is_one(later, wavering):
    assert finds_change(later.split(), wavering)


def test_a_balancer_that_deals_its_flows_anew_is_none():
    salt = []
    prober, tracer, tree = bench(lambda flow: f"a {'xy'[(flow.number + len(salt)) % 2]} c", "c")
    prober.run(tracer.ask(tracer.flow(tree, 0), 2, (), "span"))
    salt.append(1)
    assert not has_left(tracer)


def test_a_second_change_does_not_hide_the_first():
    assert finds_change(["new"] * 22 + ["newer"] * 500)
