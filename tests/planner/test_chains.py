"""No step of a block waits for what it need not, in virtual time."""

from random import Random

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner import constants
from hopfleet.planner.model.tree import Destination, Tree
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.tracing.reading import Reading
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from tests.support.instant import ROUND_TRIP_S, InstantProber, address
from tests.support.lab import tiny

VANTAGES = 20
JOB = tiny(agents=VANTAGES).job()


def bench(way, goal):
    """`way(flow)` names the routers that a flow passes. Other flows keep the vantages hearing."""

    def answer(flow, hop, _):
        tracer.vantages.heard(flow, Result(0, flow.method, flow.target, 0, 1, Outcome.REACHED))
        if (name := [*way(flow).split()[hop - 1 :], "*"][0]) == "*":
            return None
        return {"outcome": Outcome.TIME_EXCEEDED, "responder": address(name), "quoted_hop_limit": 1}

    prober = InstantProber(answer, VANTAGES)
    tracer = Tracer(prober, JOB, Random(0))
    goal = tracer.graph.interface(address(goal))
    return prober, tracer, Tree(tracer.graph, Destination(0, constants.DOUBT), 0, goal)


def test_a_search_yields_to_spanning_but_not_to_that_of_every_block():
    _, tracer, _ = bench(lambda _: "a", "a")

    def rank(block, stage):
        return tracer.rank(Destination(block + Stage.SPAN * tracer.at_once, 0), stage)

    assert rank(5, Stage.SPAN) < rank(0, Stage.GRAFT) < rank(0, Stage.SEARCH)
    assert rank(0, Stage.SEARCH) < rank(3 * tracer.at_once, Stage.SPAN)


def test_membership_need_not_wait_for_a_trees_last_walks():
    prober, tracer, tree = bench(lambda flow: f"v{flow.vantage} a b c", "c")
    mostly, spanning = Future(), Spanning(tracer)

    async def ingresses_when_mostly_spanned():
        tracer.tasks.spawn(spanning.span(tree, list(range(VANTAGES)), mostly))
        await mostly
        return len(tree.ingresses)

    probe, prober.probe = prober.probe, lambda f, *k: Future() if f.vantage == 7 else probe(f, *k)
    prober.alive = [vantage for vantage in range(VANTAGES) if vantage != 7]  # so it goes last
    assert VANTAGES - 2 <= prober.run(ingresses_when_mostly_spanned()) < VANTAGES


@pytest.mark.parametrize(("distance", "at_once"), [(9, 8), (12, 1)], ids=["known", "shorter now"])
def test_a_trees_first_walk_asks_all_hops_at_once_that_cannot_pass_its_end(distance, at_once):
    prober, tracer, tree = bench(lambda _: "a b c d e f g h z", "z")
    tree.witness = 0
    prober.run(Spanning(tracer).span(tree, [0], distance=distance))
    second = {result.hop_limit for _, result in prober.sent if result.time == ROUND_TRIP_S}
    assert len(second) == at_once
    assert len([*tree.reference_path(tracer.graph.vantages[0].node)]) == 10


def test_a_first_walk_that_stands_in_a_queue_is_overtaken():
    prober, tracer, tree = bench(lambda flow: f"v{flow.vantage} a b c", "c")
    probe, prober.probe = prober.probe, lambda f, *k: Future() if f.vantage == 7 else probe(f, *k)
    tree.witness = 7
    tracer.tasks.spawn(Spanning(tracer).span(tree, list(range(VANTAGES))))
    prober.run(tracer.tasks.gather([]))
    assert len(tree.ingresses) == VANTAGES - 1


def test_a_trees_walks_do_not_take_turns_at_one_address():
    prober, tracer, tree = bench(lambda flow: f"v{flow.vantage} a b c", "c")
    prober.run(Spanning(tracer).span(tree, list(range(VANTAGES))))
    own = {flow.vantage for flow, _ in prober.sent if flow.target == tracer.flows.address(0)}
    assert len(tree.ingresses) == VANTAGES and 1 <= len(own) <= 4


def test_a_filter_that_passes_only_the_target_ends_no_walk():
    def way(flow):
        is_passed = flow.target == tracer.flows.address(0)
        return f"v{flow.vantage} a{flow.vantage} wall{flow.vantage}" + " b c" * is_passed

    prober, tracer, tree = bench(way, "c")
    prober.run(Spanning(tracer).span(tree, list(range(VANTAGES))))
    ends = {[*tree.reference_path(start.node)][-1].near for start in tree.ingresses}
    assert len(tree.ingresses) == VANTAGES and ends == {tree.goal.node}


def test_a_vantage_that_meets_no_router_is_not_tried_again_and_again():
    prober, tracer, tree = bench(lambda flow: "a b c d" if flow.vantage else "", "d")
    spanning = Spanning(tracer)
    prober.run(spanning.span(tree, [0, 1, 2]))
    assert (len(tree.ingresses), spanning.blind) == (2, {(0, 0)})
    assert len({flow for flow, _ in prober.sent if not flow.vantage}) == constants.FLOW_TRIES


def test_flows_that_end_at_one_router_insist_on_its_silence_once():
    prober, tracer, tree = bench(lambda _: "a b c", "d")
    tree.destination.lossy_after = {address("c")}

    async def ends_at_c(vantage):
        flow = tracer.flow(tree, vantage)
        at = await tracer.ask(flow, 3, [], "span")
        return await Reading(tracer, tree, flow, "span").is_true_end(at, 3, 0)

    assert all(prober.run(tracer.tasks.gather(map(ends_at_c, range(5)))))
    assert sum(result.hop_limit == 4 for _, result in prober.sent) == constants.MOST_TRIES + 5


def test_a_loop_that_the_census_did_not_see_is_not_walked_to_the_hop_limit():
    prober, tracer, tree = bench(lambda _: "a b " + "c d " * 30, "face")
    prober.run(Spanning(tracer).span(tree, list(range(VANTAGES))))
    assert len(tree.ingresses) == VANTAGES
    assert sum(result.hop_limit > 10 for _, result in prober.sent) < 20


def test_each_vantage_ends_an_unrouted_prefix_at_its_own_router():
    def answer(flow, hop, _):
        outcome = Outcome.UNREACHABLE if hop > 2 else Outcome.TIME_EXCEEDED
        responder = address(f"{'up' if hop > 1 else 'gw'}{flow.vantage}")
        return {"outcome": outcome, "responder": responder, "quoted_hop_limit": max(hop - 1, 1)}

    prober = InstantProber(answer, VANTAGES)
    tracer = Tracer(prober, JOB, Random(0))
    goal, destination = tracer.graph.interface(address("up0")), Destination(0, constants.DOUBT)
    tree = Tree(tracer.graph, destination, 0, goal, ending=Ending.UNREACHABLE)
    prober.run(Spanning(tracer).span(tree, list(range(VANTAGES))))
    assert len(tree.ingresses) == VANTAGES


def test_lost_replies_do_not_end_a_tree_short_of_its_last_hop():
    def way(_):
        asked = sum(result.hop_limit == 4 for _, result in prober.sent)
        return "a b c d" if asked > 4 else "a b c"

    prober, tracer, tree = bench(way, "d")
    prober.run(Spanning(tracer).span(tree, [0]))
    assert tree.goal.node in tree.next
