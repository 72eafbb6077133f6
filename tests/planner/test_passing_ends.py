"""Black holes, refusals and loops that pass. None is where a path ends."""

from itertools import product
from random import Random

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.last_hops.appeals import Appeals
from hopfleet.planner.notebook import to_findings
from hopfleet.planner.probing import Flows
from tests.support.census import Count
from tests.support.known import known_issue
from tests.support.scripted import Round

ENDINGS = {
    Fate.DARK: Ending.DARK,
    Fate.ANSWERS: Ending.REACHED,
    Fate.LATE_UNREACHABLE: Ending.UNREACHABLE,
    Fate.LOOP: Ending.LOOP,
}
KINDS = ["hole", "no route", "loop"]


def sites(targets=8, seed=0):
    """Paths have 6 hops."""
    return Drawing(seed=seed).sites("core agg# pop# edge#", 3, targets, list(ENDINGS))


@pytest.fixture
def disturb(monkeypatch):
    """For a while, probes toward `prefixes` get no further than `hop`."""

    def disturb(network, kind, prefixes, hop, at_s, for_s=30, vantages=range(3)):
        draft, space = Routers.draft, {network.target(prefix, 0)[:8] for prefix in prefixes}

        def disturbed(self, vantage, method, target, label, ports, hop_limit, sent_s):
            def ask(hops, toward=target):
                return draft(self, vantage, method, toward, label, ports, hops, sent_s)

            answer = ask(hop_limit)
            # The audit asks at time 0 how paths truly end.
            is_on = sent_s > 0 and 0 <= sent_s - self._began_s - at_s < for_s
            if not (is_on and vantage in vantages and target[:8] in space and hop_limit > hop):
                return answer
            if kind == "loop":
                return ask(hop - (hop_limit - hop) % 2)
            if kind == "detour":
                return ask(hop_limit, network.target(0, 0))
            if kind == "no route" and (answer := ask(hop)):
                answer.outcome, answer.quoted_hop_limit = Outcome.UNREACHABLE, hop_limit - hop + 1
                return answer
            return None

        monkeypatch.setattr(Routers, "draft", disturbed)

    return disturb


def check(count):
    assert not count.unfinished()
    assert not count.wrong()
    endings = [end.ending for _, end in sorted(count.ends.items())]
    assert endings == [ENDINGS[fate] for fate in count.network.prefixes["fate"]]


@pytest.mark.parametrize("at_s", [0, 1, 3, 8, 35, 45])
@pytest.mark.parametrize("hop", [2, 4, 6])
@pytest.mark.parametrize("prefixes", [[5], range(8), range(24)], ids=["one", "a site", "all"])
@pytest.mark.parametrize("kind", KINDS)
def test_an_end_outlasts_an_outage(disturb, kind, prefixes, hop, at_s):
    network = sites().network()
    disturb(network, kind, prefixes, hop, at_s)
    check(Count(network))


@pytest.mark.parametrize("kind", KINDS)
def test_silent_routers_follow_the_outage(disturb, kind):
    drawing = Drawing().sites("core agg s0 s1 s2 edge", 1, 8, [Fate.DARK])
    network = drawing.set("s#", silent=True).network()
    disturb(network, kind, range(8), 4, 0)
    check(Count(network))


@pytest.mark.parametrize(("at_s", "for_s"), [(0.5, 1), (0.5, 2), (3, 1), (4, 1)])
def test_a_loop_that_passes_while_it_is_read_is_not_taken_for_loss(disturb, at_s, for_s):
    network = sites().network()
    disturb(network, "loop", range(24), 4, at_s, for_s)
    check(count := Count(network))
    assert count.prober.now < 350


def as_one_origin(drawing):
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    return network


@pytest.mark.parametrize("kind", KINDS)
def test_a_routers_own_prefixes_do_not_speak_for_those_behind_it(disturb, kind):
    drawing = Drawing().sites("core agg", 1, 400, list(ENDINGS))
    network = as_one_origin(drawing.sites("core agg edge", 1, 12, [Fate.DARK]))
    disturb(network, kind, range(400, 412), 4, 0)
    count = Count(network)
    check(count)
    assert count.revisions


@pytest.mark.parametrize("vantage", range(3))
def test_nor_for_one_toward_which_it_always_stops_one_vantage(disturb, monkeypatch, vantage):
    monkeypatch.setattr(Allowance, "take", lambda *_, **__: False)  # as at the hottest router
    drawing = Drawing().sites("core agg", 1, 400, [Fate.DARK] * 9 + [Fate.ANSWERS])
    network = as_one_origin(drawing.sites("core agg edge", 1, 1, [Fate.DARK]))
    disturb(network, "hole", [400], 4, 0, 3_600, [vantage])
    for seed in range(3):
        check(Count(network, seed=seed))


def test_a_covering_route_leads_to_another_last_hop(disturb):
    network = as_one_origin(Drawing().sites("core agg# pop# edge#", 2, 8, [Fate.DARK]))
    disturb(network, "detour", range(8, 16), 3, 0)
    check(Count(network))


def check_map(drawing, network, out, *incidents, **options):
    conditions = Conditions(incidents=incidents)
    result = Round(network, network.job(**options), out, drawing.names, conditions=conditions)
    score = result.check_promises().score
    assert score.targets.last_hops.share == score.paths.accuracy.share == 1
    map_ = Map(out)
    for vantage, (prefix, fate) in product(range(3), enumerate(network.prefixes["fate"])):
        route = detailed_route(map_, network.vantage_name(vantage), network.prefix_text(prefix))
        assert route.ending == ENDINGS[fate].name.lower()
    return result


def retraced(result):
    tables = [batch["outdated"] for batch in result.run.batches if "outdated" in batch]
    return {prefix for table in tables for prefix in table["prefix"].to_pylist()}


@pytest.mark.parametrize(("at_s", "crash_s"), [(0, None), (3, None), (42, None), (0, 25)])
@pytest.mark.parametrize("kind", KINDS)
def test_the_map_keeps_nothing_of_an_outage(disturb, tmp_path, kind, at_s, crash_s):
    network = (drawing := sites()).network()
    disturb(network, kind, range(8), 4, at_s)
    crashes = [Incident(crash_s, Mishap.CRASH, "shard")] * bool(crash_s)
    assert retraced(check_map(drawing, network, tmp_path, *crashes)) <= set(range(8))


@pytest.mark.parametrize(("hop", "starts", "for_s"), [(2, [0], 30), (6, [2, 4, 6], 2)])
def test_nor_of_refusals_by_a_vantages_own_router_or_the_last_hop(
    disturb, monkeypatch, tmp_path, hop, starts, for_s
):
    """A short outage may fall between two probes, but not all of these."""
    met = set()
    for at_s in starts:
        network = (drawing := sites(1)).network()
        disturb(network, "no route", [0], hop, at_s, for_s)
        result = check_map(drawing, network, tmp_path / str(at_s))
        hops = [row for it in result.run.batches if "hops" in it for row in it["hops"].to_pylist()]
        refused = {row["prefix"] for row in hops if row["outcome"] == Outcome.UNREACHABLE} & {0}
        assert retraced(result) == refused
        met |= refused
        monkeypatch.undo()
    assert met


@pytest.mark.parametrize("kind", KINDS)
def test_nor_where_targets_have_no_origin(disturb, tmp_path, kind):
    network = (drawing := sites()).network()
    disturb(network, kind, range(8), 4, 0)
    check_map(drawing, network, tmp_path, asn=False)


@pytest.mark.parametrize("vantage", range(3))
@pytest.mark.parametrize("kind", KINDS)
def test_nor_of_one_that_a_single_vantage_met(disturb, tmp_path, kind, vantage):
    network = (drawing := sites()).network()
    disturb(network, kind, range(8), 4, 0, 15, [vantage])
    check_map(drawing, network, tmp_path)


@pytest.mark.parametrize("is_taken_over", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_a_later_reply_from_beyond_an_end_withdraws_it(disturb, kind, is_taken_over):
    """The outage outlasts the census. Its router is the true last hop of 100 other prefixes."""
    drawing = Drawing().sites("core agg", 1, 100, [Fate.DARK])
    network = as_one_origin(drawing.sites("core agg pop edge", 1, 30, [Fate.DARK]))
    disturb(network, kind, range(100, 130), 4, 0, 500)
    count = Count(network)
    census, prober = count.census, count.prober

    async def walk():
        await prober.sleep(500)
        flow = Flows(count.job, Random(0)).draw(0, 110, 0, roam=False)
        for hop in range(1, 7):
            census.vantages.heard(flow, await prober.probe(flow, hop, (), ("walk",)))
        appeals = census.appeals
        if is_taken_over:
            appeals = Appeals(census._context, to_findings(prober.rows), count.ends)
        assert await appeals.decide() == set(range(100, 130))

    prober.run(walk())


@known_issue("A long outage among true ends")
def test_nor_does_a_long_outage_hide_among_prefixes_that_are_truly_refused(disturb, tmp_path):
    drawing = Drawing().sites("core agg", 1, 60, [Fate.UNREACHABLE])
    network = as_one_origin(drawing.sites("core agg edge", 1, 3, [Fate.DARK]))
    network.prefixes["code"] = 0
    disturb(network, "no route", range(60, 63), 4, 0, 70)
    assert Round(network, network.job(), tmp_path).score.targets.false_last_hops == 0
