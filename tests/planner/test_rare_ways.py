"""Links and silences that no tree leads to, or that few flows meet."""

import zlib

import pytest

from hopfleet.evidence.outages import OUTAGE_S
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.model.tree import Evidence
from hopfleet.planner.paths.membership import Comparison, Part, Table
from hopfleet.planner.paths.steps.checks import check_steps
from hopfleet.planner.paths.steps.loops import turn_back
from hopfleet.planner.paths.steps.search import Search
from hopfleet.planner.paths.tracing.leads import Leads
from tests.planner.test_chains import VANTAGES, bench
from tests.planner.test_checks import links
from tests.support.instant import address
from tests.support.known import known_issue
from tests.support.scripted import Round


def planted(way, chain, vantages=VANTAGES, evidence=Evidence.MEASURED):
    """A tree that has "v# a" for each vantage, and then the chain to its last hop "z"."""
    prober, tracer, tree = bench(lambda flow: f"v{flow.vantage} {way(flow)}", "z")
    graph = tracer.graph
    tracer.far_sighted.update(range(VANTAGES))
    for vantage, start in enumerate(graph.vantages[:vantages]):
        tree.ingresses[start] = [(vantage, 0)]
        for link in links(graph, f"v{vantage} a", start):
            tree.add(link, Evidence.MEASURED)
    for link in [*links(graph, chain), graph.link(tree.goal, graph.end, ())]:
        tree.add(link, evidence)
    return prober, tracer, tree


def draw(flow, count):
    return zlib.crc32(flow.target + flow.number.to_bytes(4)) % count


def test_a_loop_is_followed_back_along_ways_in_that_its_tree_lacks():
    def way(flow):
        return "a " + ("b z " if flow.vantage else f"c d e{draw(flow, 2)} ") + loop(flow) * 20

    def loop(flow):
        return "b z " if flow.vantage else f"z e{draw(flow, 2)} "

    prober, tracer, tree = planted(way, "a b z", vantages=3)
    prober.run(turn_back(tracer, tree, 0))
    assert {(address("z"), address(k), 0) for k in ("b", "e0", "e1")} <= tracer.proving.proven


@pytest.mark.parametrize("share", range(8))
def test_the_links_of_a_router_that_few_flows_pass_are_all_found(share):
    def way(flow):
        return f"a r s{draw(flow, 997) % 6} z" if draw(flow, 150) == share else "a b c z"

    prober, tracer, tree = planted(way, "a b c z")
    for link in links(tracer.graph, "a r s0 z"):
        tree.add(link, Evidence.MEASURED)
    prober.run(Search(tracer, tree).run())
    assert len(tracer.graph.interface(address("r")).after) == 6


def links_behind_a_rare_address(share, by_flow):
    def way(flow):
        rest, branch = divmod(zlib.crc32(flow.target), 41)
        link = draw(flow, 997) if by_flow else rest
        return f"a r s{link % 6} z" if branch == share else "a b c z"

    prober, tracer, tree = planted(way, "a b c z")
    for link in links(tracer.graph, "a r s0 z"):
        tree.add(link, Evidence.MEASURED)
    prober.run(Search(tracer, tree).run())
    return len(tracer.graph.interface(address("r")).after)


@pytest.mark.parametrize(
    "by_flow", [True, pytest.param(False, marks=known_issue("A bundle that few pairs cross"))]
)
def test_so_they_are_where_balancers_hash_only_addresses(by_flow):
    assert [links_behind_a_rare_address(share, by_flow) for share in range(4)] == [6] * 4


def test_a_silence_on_one_of_several_branches_is_asked_for_until_it_is_met():
    def way(flow):
        return "a * z" if draw(flow, 2) else "a c z"

    prober, tracer, tree = planted(way, "a * z", vantages=4, evidence=Evidence.BRIDGED)
    links(tracer.graph, "c z")
    prober.run(check_steps(tracer, tree))
    met = {flow.vantage for flow, k in prober.sent if k.hop_limit == 3 and not k.responder}
    assert met == set(range(4))


def test_a_router_that_was_overdrawn_all_through_a_proof_makes_no_gap(tmp_path, monkeypatch):
    drawing = Drawing().sites("core a tight b agg# edge#", 4)
    network, [tight], draft = drawing.network(), drawing.routers("tight"), Routers.draft
    times = []

    def overdrawn(self, *probe):
        answer = draft(self, *probe)
        if not answer or answer.router != tight or not probe[-1]:  # the audit asks at time 0
            return answer
        times.append(probe[-1])
        return answer if times[-1] > times[0] + OUTAGE_S - 2 else None

    monkeypatch.setattr(Routers, "draft", overdrawn)
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert {"a tight", "tight b"} <= result.links()
    assert result.score.false_silent_hops == 0


def test_a_known_router_that_a_prefix_meets_off_the_tree_is_followed_to_its_new_links():
    def way(flow):
        return f"a r s{draw(flow, 8)} z" if flow.prefix else "a b c z"

    prober, tracer, tree = planted(way, "a b c z")
    links(tracer.graph, "a r elsewhere")
    tree.inside = {tracer.graph.interface(address(name)).node for name in "bcz"}
    assert not prober.run(Comparison(tracer, Table(tracer), tree, Part.OUTER, 1).fits(1))
    prober.run(tracer.pairings.finish())
    prober.run(Leads(tracer).finish())
    assert len([pair for pair in tracer.proving.proven if pair[0] == address("r")]) == 8
