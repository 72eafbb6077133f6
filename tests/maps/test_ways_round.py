"""A drain counts the branches that a list of hops hides, and no way round that is not known."""

from collections import Counter
from dataclasses import replace

import pytest

from bench.drains import Truth, drains, tally
from hopfleet.core.addresses import parse, text
from hopfleet.core.findings import Signals
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed, Source
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.index import Identities
from hopfleet.maps import render, words
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import usage
from hopfleet.maps.queries.drains.subjects import Subject
from hopfleet.maps.reader import Map
from tests.support.known import known_issue
from tests.support.lab import tiny
from tests.support.maps import Sketch, ip, path_of

PAIRS = 18
NO_SIGNAL = known_issue("A drain of an unlisted router that gives no alias signal")
OUT, MATE, OTHER = "2001:db8:e:1::1", "2001:db8:e:1::2", "2001:db8:e:2::1"
PER_PACKET = "X", {"hashed": Hashed.PACKET}
TRIGGERS = {"per_packet": PER_PACKET, "local": ("b", {"answers_from": "fd00::7"})}


class Drains:
    def __init__(self, drawing, directory):
        network = drawing.network()
        self._map = Map(simulate(network, network.job(), directory, seed=network.seed).map_dir)
        table = self._map.index.addresses
        seen = set(table.address[table.seen].view("V16").tolist())
        self._addresses = {
            name: [text(a) for a in network.addresses_of(router) if a in seen]
            for router, name in enumerate(drawing.names)
        }

    def of(self, *names):
        """The pairs and the sole pairs of a router or a link, whose ends have one address each."""
        ends = [address for name in names for address in self._addresses[name]]
        through = traffic.through_router if len(names) == 1 else traffic.through_link
        assert len(ends) == len(names)
        answer = through(self._map, *ends)
        return answer.pairs, answer.sole.pairs


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0], ids=["exact", "estimate"])
def test_a_branch_behind_the_silence_of_another_is_counted(tmp_path, monkeypatch, most_paths):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    sketch = Sketch(3, vantages=1)
    sketch.route(0, 0, [1, 2, None, 4, 5])
    sketch.probe(0, 0, [1, 2, 3, None, 4, 5], flow=1)
    sketch.link([2, 3, None, 4])
    sketch.add("members", 1, 0)
    sketch.add("members", 2, 0)
    map_ = sketch.build(tmp_path)
    links = [traffic.through_link(map_, ip(a), ip(b)) for a, b in [(2, 3), (3, 4), (2, 4)]]
    for answer in traffic.through_router(map_, ip(3)), *links:
        assert (answer.pairs, answer.sole.pairs) == (3, 0)


def test_a_flow_that_crossed_a_gap_counts_whatever_its_path(tmp_path):
    sketch = Sketch(3, vantages=1)
    sketch.route(0, 0, [1, 2, 3, 4, 5, 9])
    sketch.add("members", 1, 0)
    sketch.add("members", 2, 0)
    sketch.probe(0, 1, [1, 6, None, None, 7])
    sketch.probe(0, 2, [1, 6, None, 8, 7])
    sketch.link([6, None, None, 7])
    answer = traffic.through_link(sketch.build(tmp_path), ip(6), ip(7))
    assert [share.name for share in answer.prefixes] == ["2001:db8:2::/48"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("longer", ["a c", "a c d", "a c d e"])
@pytest.mark.parametrize("trigger", TRIGGERS)
def test_unequal_branches_are_no_way_round_what_follows_them(tmp_path, trigger, longer, seed):
    name, traits = TRIGGERS[trigger]
    drawing = Drawing(seed=seed).sites(f"core X {longer} J K L edge#", targets=6).link("X b J")
    drains = Drains(drawing.set(name, **traits), tmp_path)
    for subject in ["X"], ["K"], ["L"], ["edge0"], ["K", "L"], ["L", "edge0"]:
        pairs, sole = drains.of(*subject)
        assert sole == pairs > 0, subject


def test_the_branches_of_a_per_packet_balancer_go_round_each_other(tmp_path):
    drawing = Drawing().sites("core X a|b J K edge#", targets=6).set("X", **PER_PACKET[1])
    drains = Drains(drawing, tmp_path)
    (a, only_a), (b, only_b) = drains.of("a"), drains.of("b")
    assert min(a, b) > PAIRS / 2
    assert (only_a, only_b, drains.of("K")) == (PAIRS - b, PAIRS - a, (PAIRS, PAIRS))


def test_links_that_other_pairs_use_backward_hide_no_way_round(tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.route(0, 0, [1, 2, 4, 5])
    sketch.probe(0, 0, [1, 3, 4, 5], flow=1)
    for path in [1, 3, 4], [5, 4, 2, 1], [4, 3, 1]:
        sketch.link(path)
    assert traffic.through_router(sketch.build(tmp_path), ip(2)).sole.pairs == 0


def test_an_unconfirmed_alias_is_no_way_round_its_router(tmp_path):
    network = Drawing().sites("core X K L edge#", targets=6).widen("X K", 2).network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    reply_sources = detailed_route(map_, "v000", network.prefix_text(0)).hops[4].addresses
    assert len(reply_sources) == 2
    for answer in (traffic.through_router(map_, reply_source) for reply_source in reply_sources):
        assert answer.sole.pairs == answer.pairs > 0


def test_a_router_that_no_trace_met_is_not_called_idle(tmp_path):
    sketch = Sketch(1, vantages=1, inventory={"mute": [50]})
    sketch.route(0, 0, [1, None, 3, 4])
    lines = list(render.traffic(traffic.through_router(sketch.build(tmp_path), "mute")))
    assert lines[:-1] == ["mute: no trace met it, so the map cannot tell what crosses it"]
    assert lines[-1].startswith("from map 1")


def test_it_is_not_dropped_from_a_drain_of_several(tmp_path):
    sketch = Sketch(1, vantages=1, inventory={"mute": [50]})
    sketch.route(0, 0, [1, None, 3])
    answer = traffic.drain(sketch.build(tmp_path), [ip(1), "mute"])
    assert answer.doubts.unmet == ["mute"]
    assert "mute: no trace met it, so the map cannot tell what crosses it" in render.drain(answer)


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0], ids=["exact", "estimate"])
def test_pairs_that_a_cancelled_round_left_out_are_counted_apart(tmp_path, monkeypatch, most_paths):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    sketch = Sketch(4, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("settled", [0], True)
    answer = traffic.through_router(sketch.build(tmp_path, 2, cancelled=True), ip(2))
    assert (answer.pairs, answer.doubts.pairs_unknown, answer.map, answer.partial) == (
        1,
        3,
        2,
        True,
    )
    *_, untold, source = render.traffic(answer)
    assert "3 more paths" in untold
    assert source.startswith("from map 2, which is partial: its round was cancelled; 3 of 4 ")


@pytest.mark.parametrize("seed", [1, 2])
def test_no_way_round_is_seen_that_does_not_exist(tmp_path, seed):
    network = tiny(seed, prefixes=300)
    map_ = Map(simulate(network, network.job(), tmp_path, seed=seed).map_dir)
    found = sum((tally(*each[1:]) for each in drains(network, map_, Truth(network), 60)), Counter())
    assert found["seen"] > 20 and not found["falsely seen"], found
    assert found["missed"] + found["falsely inferred"] < 0.03 * found["stranded"], found


def test_a_balancer_that_answers_from_its_ways_out_is_no_way_round_itself(tmp_path):
    out, mate, other = "2001:db8:e:1::1", "2001:db8:e:1::2", "2001:db8:e:2::1"
    first, second = [100, out, mate, 700, 900], [100, other, 500, 800, 900]
    (sketch := Sketch(1, vantages=1)).route(0, 0, first)
    sketch.probe(0, 0, second, flow=1)
    sketch.link(second)
    sketch.add("aliases", mate, Signals.COUNTER, None)
    sketch.add("aliases", 500, Signals.RANDOM_IDS, None)
    answer = traffic.through_router(map_ := sketch.build(tmp_path), other)
    assert (answer.sole.pairs, answer.doubts.aliases) == (1, [out])
    assert traffic.through_router(map_, mate).way_round.seen.pairs == 1


@pytest.mark.parametrize(("signals", "seen"), [(Signals.RANDOM_IDS, 0), (Signals.COUNTER, 1)])
def test_a_way_round_is_seen_only_at_what_is_known_to_be_another_router(tmp_path, signals, seen):
    (sketch := Sketch(1, vantages=1)).route(0, 0, [100, 200, 400, 900])
    sketch.probe(0, 0, second := [100, 300, 500, 900], flow=1)
    sketch.link(second)
    sketch.add("aliases", 200, Signals.RANDOM_IDS, None)
    sketch.add("aliases", 300, signals, None)
    way_round = traffic.through_router(sketch.build(tmp_path), ip(200)).way_round
    assert (way_round.seen.pairs, way_round.inferred.pairs) == (seen, 1 - seen)


@pytest.mark.parametrize(
    "excused", [(2, "K"), pytest.param(None, marks=NO_SIGNAL)], ids=["today", "all"]
)
def test_parallel_ways_out_into_a_loopback_are_no_way_round(tmp_path, excused):
    for seed in range(2):
        drawing = Drawing(seed=seed).sites("core K L edge#", targets=6).widen("K L", 2)
        drawing.sites("core M L edge#", targets=6)
        network = (
            drawing.set("K", source=Source.TO_DESTINATION)
            .set("L", source=Source.LOOPBACK)
            .set("M", inventory=True)
            .network()
        )
        map_ = Map(simulate(network, network.job(), tmp_path / str(seed)).map_dir)
        map_.index = replace(map_.index, identities=Identities())  # as if the budget had missed it
        for names, *verdicts in drains(network, map_, Truth(network)):
            found, far = tally(*verdicts), drawing.names[network.router_of(parse(names[-1]))]
            assert not found["falsely seen"], names
            # The one link into K gives the same replies as two would.
            assert not found["falsely inferred"] or (len(names), far) == excused, names


@pytest.mark.parametrize("inventory", [None, {"h": [OUT]}], ids=["unlisted", "half listed"])
def test_a_sole_router_with_two_ways_out_has_no_way_round(tmp_path, inventory):
    (sketch := Sketch(1, vantages=1, inventory=inventory)).route(0, 0, [100, OUT, MATE, 700, 900])
    sketch.probe(0, 0, second := [100, OTHER, "2001:db8:e:2::2", 800, 900], flow=1)
    sketch.link(second)
    map_ = sketch.build(tmp_path)
    for drained in ([OUT], []), ([OTHER], []), ([], [(ip(100), OUT)]):
        answer = traffic.drain(map_, *drained)
        assert (answer.pairs, answer.sole.pairs) == (1, 1), drained


def test_an_unlisted_address_may_be_a_listed_routers(tmp_path):
    (sketch := Sketch(1, vantages=1, inventory={"h": [200]})).route(0, 0, [100, 200, 400, 900])
    sketch.probe(0, 0, second := [100, 300, 500, 900], flow=1)
    sketch.link(second)
    assert not traffic.through_router(sketch.build(tmp_path), "h").way_round.seen.pairs


def test_two_counters_before_one_loopback_go_round_each_other(tmp_path):
    (sketch := Sketch(2, vantages=1)).route(0, 0, [100, 200, 400, 900])
    sketch.probe(0, 0, second := [100, 300, 400, 900], flow=1)
    sketch.link(second)
    sketch.route(0, 1, [100, 500, 600, 400, 800])
    for side in 200, 300:
        sketch.add("aliases", side, Signals.COUNTER, None)
    answer = traffic.through_router(sketch.build(tmp_path), ip(200))
    assert (answer.pairs, answer.sole.pairs) == (1, 0)


def test_a_router_counts_on_a_way_that_only_the_pairs_own_reply_adds(tmp_path):
    (sketch := Sketch(2)).route(0, 0, [1, 2, 50, 6])
    sketch.link([2, 30, 31, 51, 6])
    sketch.add("aliases", 51, Signals.COUNTER, 50)
    sketch.add("members", 1, 0)
    sketch.hop(2, 1, 3, 31)
    sketch.hop(0, 1, 6, 6)
    map_ = sketch.build(tmp_path)
    assert "30" in path_of(map_, 0, 1)
    assert traffic.through_router(map_, ip(30)).pairs == 1


def test_one_of_several_ways_out_is_not_the_only_link_to_the_next_router(tmp_path):
    drawing = Drawing().sites("core K L M edge#", targets=6).widen("K L M", 2)
    drawing.sites("core K N edge#", targets=2)
    network = drawing.set("K L", source=Source.TO_DESTINATION, inventory=True).network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    hops = detailed_route(map_, "v000", network.prefix_text(0)).hops
    answer = traffic.through_link(map_, hops[3].addresses[0], hops[4].addresses[0])
    assert answer.pairs > answer.sole.pairs == 0


@NO_SIGNAL
@pytest.mark.parametrize(
    ("chains", "source", "mistake"),
    [
        (["core a L edge#", "core b L edge#"], Source.INGRESS, "missed"),
        (["core K|M L edge#"], Source.LOOPBACK, "falsely stranded"),
    ],
)
def test_a_drain_is_right_without_alias_signals(tmp_path, chains, source, mistake):
    drawing = Drawing()
    for chain in chains:
        drawing.sites(chain, targets=2)
    network = drawing.set("L", source=source).network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    assert not sum(tally(*each[1:])[mistake] for each in drains(network, map_, Truth(network)))


def test_one_of_two_links_before_a_shared_loopback_strands_nothing(tmp_path):
    (sketch := Sketch(2, vantages=1)).route(0, 0, [100, 200, 400, 900])
    sketch.probe(0, 0, second := [100, 300, 400, 900], flow=1)
    sketch.link(second)
    sketch.route(0, 1, [100, 500, 600, 400, 800])
    answer = traffic.through_link(sketch.build(tmp_path), ip(100), ip(200))
    assert (answer.sole.pairs, answer.way_round.inferred.pairs) == (0, 1)


@NO_SIGNAL
def test_the_listed_side_of_a_diamond_of_egresses_strands_nothing(tmp_path):
    drawing = Drawing().sites("core b m0|m1 z edge#", targets=6)
    network = drawing.set("m#", source=Source.TO_DESTINATION).set("m0", inventory=True).network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    assert not traffic.through_router(map_, map_.inventory[0].name).sole.pairs


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0], ids=["exact", "estimate"])
@pytest.mark.parametrize(("listed", "undecided"), [("m0", PAIRS), ("m#", 0)])
def test_a_stranding_that_rests_on_an_unconfirmed_alias_is_counted_apart(
    tmp_path, monkeypatch, most_paths, listed, undecided
):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    drawing = Drawing().sites("core b m0|m1 z edge#", targets=6)
    network = drawing.set("m#", source=Source.TO_DESTINATION).set(listed, inventory=True).network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    answer = traffic.through_router(map_, map_.inventory[0].name)
    assert answer.sole.pairs == answer.doubts.sole_undecided == undecided
    said = f"{undecided} stranded paths {words.UNDECIDED}"
    assert any(said in line for line in render.traffic(answer)) == bool(undecided)


def test_a_drain_says_of_which_routers_it_cannot_know_all_addresses(tmp_path):
    (sketch := Sketch(1, vantages=1, inventory={"h": [200]})).route(0, 0, [100, 200, 300, 400, 900])
    sketch.add("aliases", 300, Signals.COUNTER, None)
    sketch.add("aliases", 400, Signals.RANDOM_IDS, None)
    routers, links = ["h", ip(300), ip(400), "2001:db8:aaaa::/48"], [(ip(100), "h")]
    answer = traffic.drain(sketch.build(tmp_path), routers, links)
    assert answer.doubts.untied == [ip(400), ip(100)]
    assert f"{ip(400)}: {words.UNTIED}" in render.drain(answer)


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0], ids=["exact", "estimate"])
def test_the_drain_of_an_as_counts_apart_the_paths_that_may_pass_it_unseen(
    tmp_path, monkeypatch, most_paths
):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    sketch = Sketch(6, vantages=1, asns=[64500, 64500, 64501, 64502, 64503, 64502])
    a, c, d, e = (f"2001:db8:{n}:f::" for n in (1, 3, 4, 5))  # each in a target's block
    start = [d + "1", d + "11"]
    sketch.route(0, 0, [*start, a + "1", a + "11"])
    sketch.route(0, 1, start)  # dark behind a silent router
    sketch.route(0, 2, [*start, None, c + "1", c + "11"])
    sketch.route(0, 3, [*start, None, d + "21", d + "31"])  # silent within one AS
    sketch.route(0, 4, [*start, e + "1", e + "11"])
    sketch.route(0, 5, start)
    answer = traffic.through_router(sketch.build(tmp_path), "AS64500")
    assert (answer.pairs, answer.doubts.pairs_unseen) == (1, 2)
    assert f"cannot tell of {'about ' * (not most_paths)}2 more paths {words.UNSEEN}" in (
        render.traffic(answer)
    )


@known_issue("Slow questions at full size")
def test_a_drain_of_a_last_hop_works_out_no_paths_to_other_origins(tmp_path, monkeypatch):
    def judge(self, pairs, judge=Subject.judge):
        judged.update(pairs.prefixes.tolist())
        return judge(self, pairs)

    asked, judged = Drains(Drawing(2).sites("core e# last#", 3, 2), tmp_path), set()
    monkeypatch.setattr(Subject, "judge", judge)
    traffic.drain(asked._map, asked._addresses["last0"], [])
    assert judged <= {0, 1}
