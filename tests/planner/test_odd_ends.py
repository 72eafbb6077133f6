"""Whole rounds whose last hops answer in ways that mislead."""

from random import Random

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.job import Settings
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.lab.emulator import SIZES, Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.routers import HOST
from hopfleet.lab.emulator.tables import Fate, Filter, Hashed, Quirk
from tests.support.census import Count
from tests.support.scripted import Round


def refuse_from_loopback(monkeypatch, network, router):
    draft = Routers.draft

    def rewritten(self, *probe):
        answer = draft(self, *probe)
        if answer and answer.router == router and answer.outcome == Outcome.UNREACHABLE:
            answer.responder = network.address(network.routers["first_interface"][router])
        return answer

    monkeypatch.setattr(Routers, "draft", rewritten)


@pytest.mark.parametrize("quirks", [0, Quirk.LOWERS_FIRST])
def test_a_port_unreachable_from_a_firewalls_loopback_is_not_the_targets(
    tmp_path, monkeypatch, quirks
):
    drawing = Drawing().sites("core agg edge", fates=[Fate.UNREACHABLE]).set("edge", quirks=quirks)
    network, [edge] = drawing.network(), drawing.routers("edge")
    network.prefixes["code"] = PORT_UNREACHABLE
    refuse_from_loopback(monkeypatch, network, edge)
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert result.ends() == {("unreachable", "edge", 5)}


def test_a_last_hop_that_limits_its_refusals_leaves_no_target_dark(tmp_path):
    refusals = [Fate.UNREACHABLE, Fate.LATE_UNREACHABLE]
    fates = [*[Fate.DARK] * 3, *refusals, Fate.ANSWERS, Fate.DARK]
    for seed in range(8):
        drawing = Drawing(seed=seed, loss=0.03).sites("core agg# edge#", 12, 12, fates)
        network = drawing.set("edge#", rate=1, burst=6, per_source=True).network()
        result = Round(network, network.job(), tmp_path / str(seed), limit_s=3000, seed=seed)
        assert result.score.targets.wrong_ends == 0


def test_a_loop_with_a_router_that_forwards_expired_packets_has_its_true_distance(tmp_path):
    drawing = Drawing().sites("core b a edge", targets=3, fates=[Fate.LOOP])
    network = drawing.set("a", quirks=Quirk.FORWARDS_EXPIRED).network()
    assert Round(network, network.job(), tmp_path).score.targets.wrong_ends == 0


@pytest.mark.parametrize("quirks", [0, Quirk.SLOW])
def test_a_lone_late_refusal_with_a_limit_of_its_own_is_heard(quirks):
    drawing = Drawing().sites("core agg# edge#", 40, 1, [Fate.LATE_UNREACHABLE])
    count = Count(drawing.set("edge#", unreachable_rate=1, quirks=quirks).network())
    assert {end.ending for end in count.ends.values()} == {Ending.UNREACHABLE}


@pytest.mark.parametrize("fate", [Fate.UNREACHABLE, Fate.NO_ROUTE, Fate.PACKET_TOO_BIG, Fate.DARK])
def test_a_last_hop_after_a_router_that_forwards_expired_packets_has_its_true_distance(fate):
    for seed in range(4):
        drawing = Drawing(seed=seed, loss=0.05).sites("core x#|y# agg# edge#", 8, 30, [fate])
        for site in range(8):
            drawing.link(f"y{site} edge{site}")
        network = drawing.set("agg#", quirks=Quirk.FORWARDS_EXPIRED).network()
        ends = Count(network, seed=seed).ends.values()
        through_y = {network.addresses_of(edge)[-1] for edge in drawing.routers("edge#")}
        assert {end.hop for end in ends if end.last_hop not in through_y} == {6}


@pytest.mark.parametrize(
    ("fate", "code", "echoes"),
    [
        (Fate.UNREACHABLE, 1, True),
        (Fate.LATE_UNREACHABLE, 3, True),
        (Fate.UNREACHABLE, 1, False),
    ],
)
def test_a_lowered_refusal_from_a_loopback_is_no_further_hop(
    tmp_path, monkeypatch, fate, code, echoes
):
    drawing = Drawing().sites("core agg edge", fates=[fate])
    network = drawing.set("edge", quirks=Quirk.LOWERS_FIRST, echoes=echoes).network()
    network.prefixes["code"] = code
    refuse_from_loopback(monkeypatch, network, *drawing.routers("edge"))
    result = Round(network, network.job(), tmp_path, drawing.names).check_promises()
    assert result.ends() == {("unreachable", "edge", 5)}
    assert result.path() == "gw0 up0 core agg edge"


@pytest.mark.parametrize(("refusals", "for_s"), [(1, 30), (2, 15)])
def test_nor_if_all_packets_are_lost_while_that_is_tested(tmp_path, monkeypatch, refusals, for_s):
    drawing = Drawing().sites("core agg edge", 1, 3, [Fate.UNREACHABLE])
    network = drawing.set("edge", quirks=Quirk.LOWERS_FIRST).network()
    network.prefixes["code"], draft, refused_s = 0, Routers.draft, []

    def blacked_out(self, *probe):
        sent_s, answer = probe[-1], draft(self, *probe)
        if len(refused_s) == refusals:
            return None if 0 < sent_s - refused_s[-1] < for_s else answer
        if answer and answer.outcome == Outcome.UNREACHABLE:
            refused_s.append(sent_s)
        return answer

    monkeypatch.setattr(Routers, "draft", blacked_out)
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert result.ends() == {("unreachable", "edge", 5)}
    assert result.path() == "gw0 up0 core agg edge"


def test_a_router_that_refuses_in_place_of_its_time_exceeded_is_not_the_one_before(tmp_path):
    drawing = Drawing().sites("core agg# edge#", 30, 1, [Fate.UNREACHABLE])
    network = drawing.set("edge#", quirks=Quirk.FORWARDS_EXPIRED, echoes=True).network()
    assert Round(network, network.job(), tmp_path).score.targets.wrong_ends == 0


@pytest.mark.parametrize("protocol", ["icmp", "tcp"])
@pytest.mark.parametrize("odd", [{"quirks": Quirk.HOSTS_EXPIRE}, {"answers_from": "destination"}])
def test_a_hosts_time_exceeded_is_told_from_a_routers_by_any_protocol(tmp_path, protocol, odd):
    drawing = Drawing().sites("core a|b agg edge", fates=[Fate.ANSWERS]).link("core agg")
    network = drawing.set("edge", **odd).network()
    job = network.job(settings=Settings(protocol=protocol))
    result = Round(network, job, tmp_path, drawing.names).check_promises()
    assert {ending for ending, *_ in result.ends()} == {"reached"}
    assert ({name for _, name, _ in result.ends()} == {"edge"}) == ("quirks" in odd)


@pytest.mark.parametrize("protocol", ["udp", "icmp"])
@pytest.mark.parametrize("fate", [Fate.ANSWERS_AS_SIBLING, Fate.ANSWERS_AS_STRANGER])
def test_a_host_that_says_time_exceeded_and_refuses_from_another_address(tmp_path, fate, protocol):
    drawing = Drawing().sites("core agg edge", fates=[fate])
    network = drawing.set("edge", quirks=Quirk.HOSTS_EXPIRE).network()
    job = network.job(settings=Settings(protocol=protocol))
    assert Round(network, job, tmp_path, drawing.names).ends() == {("reached", "edge", 5)}


@pytest.mark.parametrize("protocol", ["udp", "icmp", "tcp"])
@pytest.mark.parametrize("odd", [{"quirks": Quirk.HOSTS_EXPIRE}, {"answers_from": "destination"}])
def test_a_hosts_time_exceeded_is_told_from_a_routers_though_it_ignores_udp(
    tmp_path, monkeypatch, protocol, odd
):
    drawing = Drawing().sites("core agg edge", fates=[Fate.ANSWERS])
    network, draft = drawing.set("edge", **odd).network(), Routers.draft

    def without_udp(self, vantage, method, *probe):
        answer = draft(self, vantage, method, *probe)
        is_refusal = answer and answer.router == HOST and answer.outcome == Outcome.UNREACHABLE
        return None if is_refusal else answer

    monkeypatch.setattr(Routers, "draft", without_udp)
    job = network.job(settings=Settings(protocol=protocol))
    ends = Round(network, job, tmp_path, drawing.names).ends()
    assert {hop for *_, hop in ends} == {5}
    assert (ends == {("reached", "edge", 5)}) == ("quirks" in odd)


def test_limited_refusals_are_heard_whichever_vantage_holds_each_end():
    network = Profile.named("field", SIZES["small"], ["link_failures=0"]).network(105)
    ends = Count(network, seed=105).ends
    dark = [prefix for prefix, end in ends.items() if end.ending is Ending.DARK]
    fates = network.prefixes["fate"][dark][~network.mute[network.prefixes["router"][dark]]]
    assert set(fates.tolist()) == {Fate.DARK}


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.ANSWERS_AS_STRANGER, Fate.LATE_UNREACHABLE])
@pytest.mark.parametrize("rejoins", ["m#", "mid#", "agg#", "edge#"])
def test_a_target_behind_per_packet_branches_of_two_lengths_has_its_true_last_hop(fate, rejoins):
    drawing = Drawing(4).sites("core fork# l# m# mid# agg# edge#", 20, 1, [fate])
    for site in range(20):
        drawing.link(f"fork# {rejoins}".replace("#", str(site)))
    count = Count(drawing.set("fork#", hashed=Hashed.PACKET).network())
    assert not count.wrong()
    ending = Ending.UNREACHABLE if fate is Fate.LATE_UNREACHABLE else Ending.REACHED
    assert {end.ending for end in count.ends.values()} == {ending}


@pytest.mark.parametrize("seed", range(4))
def test_per_packet_branches_of_two_lengths_at_the_core_move_no_last_hop(tmp_path, seed):
    drawing = Drawing(seed=seed).link("core a b join").link("core c join")
    network = drawing.sites("join agg# edge#", 3).set("core", hashed=Hashed.PACKET).network()
    targets = Round(network, network.job(), tmp_path, seed=seed).score.targets
    assert targets.false_last_hops == targets.wrong_ends == 0


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK])
def test_a_lone_target_behind_a_rare_long_branch_has_its_true_last_hop(fate):
    drawing = Drawing().sites("core fork# long# agg# edge#", 200, 1, [fate])
    for site in range(200):
        drawing.link(f"fork{site} agg{site}").widen(f"fork{site} agg{site}", 7)
    assert not Count(drawing.set("fork#", hashed=Hashed.PACKET).network()).wrong()


def test_one_lost_reply_does_not_clear_a_router_on_every_way():
    for seed in range(8):
        drawing = Drawing(access="gw# up# tr# wall# core", seed=seed, loss=0.03)
        drawing.sites("core agg# edge#", 10, 1, [Fate.DARK])
        network = drawing.set("wall#", filters=Filter.DROPS_PROBES).network()
        assert not Count(network, seed=seed).wrong()


@pytest.mark.parametrize("seed", range(40))
def test_dark_targets_behind_a_very_rare_branch_that_is_two_hops_longer(seed):
    drawing = Drawing().sites("core fork# long# agg# edge#", 120, 2, [Fate.DARK])
    for site in range(120):
        drawing.link(f"fork{site} edge{site}").widen(f"fork{site} edge{site}", 15)
    network = drawing.set("fork#", hashed=Hashed.PACKET).network()
    assert not Count(network, seed=seed).wrong()


def test_a_host_that_says_time_exceeded_and_nothing_else(tmp_path, monkeypatch):
    drawing = Drawing().sites("core agg edge", fates=[Fate.ANSWERS])
    network, draft = drawing.set("edge", quirks=Quirk.HOSTS_EXPIRE).network(), Routers.draft

    def only_expiring(self, *probe):
        answer = draft(self, *probe)
        is_other = answer and answer.router == HOST and answer.outcome != Outcome.TIME_EXCEEDED
        return None if is_other else answer

    monkeypatch.setattr(Routers, "draft", only_expiring)
    # A router that answers from the probe's destination, before dark targets, gives these packets.
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert {(row["ending"], row["basis"]) for row in result.rows("destinations")} == {
        ("dark", "likely")
    }
    assert {result.name(row["address"]) for row in result.rows("interfaces")} <= {*drawing.names}


def test_a_lowered_refusal_from_a_loopback_that_cannot_be_probed(tmp_path, monkeypatch):
    drawing = Drawing().sites("core agg edge", fates=[Fate.UNREACHABLE])
    network = (
        drawing.set("edge", quirks=Quirk.LOWERS_FIRST).set("up#", filters=Filter.GUARDS).network()
    )
    refuse_from_loopback(monkeypatch, network, *drawing.routers("edge"))
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert result.ends() == {("unreachable", "edge", 5)}


@pytest.mark.parametrize("protocol", ["udp", "icmp"])
@pytest.mark.parametrize(("silent", "longer"), [("q0", "s t"), ("q0 q1", "s t u")])
def test_a_short_branchs_arrival_hides_no_silent_routers_of_a_long_one(silent, longer, protocol):
    drawing = Drawing().sites(f"core fork join agg {silent} edge#", 4, 3, [Fate.ANSWERS])
    drawing.link(f"fork {longer} join").set("fork", hashed=Hashed.PACKET).set("q#", silent=True)
    network = drawing.network()
    for seed in range(10):
        assert not Count(network, network.job(settings=Settings(protocol=protocol)), seed).wrong()


def test_a_last_hop_behind_heavy_loss_is_heard_before_a_target_that_answers(monkeypatch):
    network, draft = (
        Drawing(4).sites("core agg# edge#", 40, 3, [Fate.ANSWERS]).network(),
        Routers.draft,
    )
    space = {network.target(prefix, 0)[:6] for prefix in range(30)}

    def lossy(self, vantage, method, target, label, ports, hop, sent_s):
        is_lost = hop > 4 and target[:6] in space and random.random() > 0.32
        return None if is_lost else draft(self, vantage, method, target, label, ports, hop, sent_s)

    monkeypatch.setattr(Routers, "draft", lossy)
    for seed in range(30):
        random = Random(seed)
        assert not Count(network, seed=seed).wrong()


def wrong_behind_uneven_branches():
    """Of 960 ends. The first two shapes are dark, and the third refuses late."""

    def count(drawing, seeds):
        drawing.link("fork m join").set("fork", hashed=Hashed.PACKET).set("q#", silent=True)
        network = drawing.network()
        return sum(len(Count(network, seed=seed).wrong()) for seed in range(seeds))

    def dark(silent):
        chain = f"core fork join agg {silent} edge#"
        return Drawing().sites(chain, 4, 6, [Fate.DARK]).link("fork s t u v join")

    late = Drawing(12).sites("core fork join a edge#", 3, 4, [Fate.LATE_UNREACHABLE])
    late.link("fork s t u join").link("a q0 edge0").set("a edge#", echoes=False)
    return count(dark("q0"), 10) + count(dark("q0 q1"), 15) + count(late, 30)


def test_the_router_before_the_last_hop_is_not_taken_for_it_behind_uneven_branches():
    assert not wrong_behind_uneven_branches()


def test_a_hosts_lost_replies_lead_the_census_no_further_there():
    drawing = Drawing(loss=0.03).sites("core fork join edge#", 2, 2, [Fate.ANSWERS])
    network = drawing.link("fork s t join").set("fork", hashed=Hashed.PACKET).network()
    assert sum(Count(network, seed=seed).probes for seed in range(5)) < 5 * 2_000


def test_ends_on_no_rare_branch_are_not_tried_for_one(tmp_path):
    """Each try takes hundreds of silent probes, when nothing else is left to do."""
    drawing = Drawing(4).sites("core fork", 1, 3, [Fate.DARK]).sites("core fork one edge", 1, 4)
    network = drawing.link("fork other edge").set("fork", hashed=Hashed.PACKET).network()
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert sum(row["step"] == "recheck" for row in result.rows("hops")) < 400


def test_a_refusal_behind_uneven_branches_outdates_nothing():
    """By the longer branch, its probe expires at the router that refused it."""
    drawing = Drawing(4).sites("core fork join edge#", 12, 2, [Fate.UNREACHABLE])
    network = drawing.link("fork s join").set("fork", hashed=Hashed.PACKET).network()
    assert not any(Count(network, seed=seed).prober.rows["outdated"] for seed in range(10))
