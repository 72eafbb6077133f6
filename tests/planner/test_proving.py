"""Each test gives the paths that one flow may take, as names of routers. `*` is a silent one."""

import itertools
from random import Random

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.probes import Method, Outcome
from hopfleet.planner.paths.tracing.proving import Proving
from hopfleet.planner.probing import Flow
from tests.support.instant import InstantProber, address
from tests.support.known import known_issue

TARGET = parse("2001:db8:f::1")


class Bench:
    """`path(flow)` is the next packet's. A `!` is a router that forwards expired packets."""

    def __init__(self, path, **options):
        self.path = path
        self.prober = InstantProber(self._answer, **options)
        self.proving = Proving(self.prober)

    def _answer(self, flow, hop_limit, _):
        ahead = [*self.path(flow).split()[hop_limit - 1 :], "*"]
        name = next(name for name in ahead if name != "!")
        fields = {"outcome": Outcome.TIME_EXCEEDED, "quoted_hop_limit": int(ahead[0] != "!")}
        return None if name == "*" else fields | {"responder": address(name)}

    async def _see(self, near_hop, far_hop, vantage, number):
        flow = Flow(vantage, Method.UDP, TARGET, number)
        for hop in range(near_hop, far_hop + 1):
            await self.prober.probe(flow, hop, [], None)
        holds = await self.proving.prove(flow, near_hop, far_hop)
        await self.proving.finish()
        return holds

    def see(self, near_hop, far_hop, vantage=0, number=0):
        return self.prober.run(self._see(near_hop, far_hop, vantage, number))

    def see_at_once(self, near_hop, far_hop, flows):
        seeing = (self._see(near_hop, far_hop, 0, number) for number in range(flows))
        return self.prober.run(self.prober.tasks.gather(seeing))

    def asked(self, name):
        return sum(result.responder == address(name) for _, result in self.prober.sent)


def pairs(*texts):
    return {(address(a), address(b), int(gap)) for a, b, gap in map(str.split, texts)}


def test_many_flows_share_one_proof():
    bench = Bench(lambda _: "a b")
    assert all(bench.see_at_once(1, 2, flows=10))
    assert len(bench.prober.sent) == 2 * 10 + 19
    assert bench.prober.rows["links"] == [(address("a"), address("b"), 0, False)]


def test_another_shards_proof_is_not_repeated():
    bench = Bench(lambda _: "a b")
    bench.proving.follow([(address("a"), address("b"), 0, False)])
    assert bench.see(1, 2)
    assert len(bench.prober.sent) == 2
    assert not bench.prober.rows


def test_a_proof_takes_one_round_trip():
    bench = Bench(lambda _: "a b")
    assert bench.see(1, 2)
    assert len({result.time for _, result in bench.prober.sent[2:]}) == 1


def test_a_routers_repeats_count_for_its_links_in_and_out():
    bench = Bench(lambda _: "a b c", heat=lambda at: float(at == address("b")))
    assert bench.see(1, 2) and bench.see(2, 3)
    assert bench.asked("b") == 2 + 5 + 1


@pytest.mark.parametrize("is_alias", [False, True])
def test_a_link_is_proved_by_one_way_into_its_router(is_alias):
    bench = Bench(lambda flow: f"a{flow.number} b")
    bench.proving.follow_aliases([(address("a1"), 0, address("a0") if is_alias else None)])
    assert all(bench.see_at_once(1, 2, flows=2))
    assert bench.proving.proven == pairs("a0 b 0", *["a1 b 0"] * (not is_alias))


def test_a_way_in_is_proved_with_each_of_a_routers_egresses():
    ways_out = "2001:db8:2::2", "2001:db8:1::2"
    bench = Bench(lambda flow: f"a {ways_out[flow.number]}")
    bench.proving.follow_aliases([(address(ways_out[0]), 0, address(ways_out[1]))])
    bench.proving.follow([(address(ways_out[1]), address("2001:db8:1::3"), 0, False)])
    assert bench.see(1, 2) and bench.see(1, 2, number=1)
    assert len(bench.prober.sent) == 2 * (2 + 19)


def test_the_hot_end_gives_a_fifth_of_the_repeats():
    bench = Bench(lambda _: "a b", heat=lambda at: float(at == address("a")))
    assert bench.see(1, 2)
    assert (bench.asked("a"), bench.asked("b")) == (6, 21)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize(
    "paths",
    [
        ["a b1 c1 d e", "a b2 c2 d e"],
        ["a b1 c1 d e", "a * c2 d e"],
        ["a * c * e f", "a * * c * e f"],
        ["a b d e f g", "a p q d e f g"],
        ["a b d e f g", *["a p q d e f g"] * 3],
        [f"a b{n} c{n} d e" for n in range(8)],
    ],
)
def test_a_per_packet_balancer_makes_no_link_up(paths, seed):
    random = Random(seed)
    bench = Bench(lambda _: random.choice(paths))
    for vantage, hop in itertools.product(range(8), range(1, 6)):
        bench.see(hop, hop + 1, vantage)
    real = pairs(*(f"{a} {b} 0" for path in paths for a, b in itertools.pairwise(path.split())))
    assert bench.proving.proven <= real
    are_equally_long = len({len(path.split()) for path in paths}) == 1
    assert bench.proving.proven or not are_equally_long  # else no hop past the fork is steady
    assert bench.proving.doubted or "*" in paths[0]


@pytest.mark.parametrize("width", [2, 3, 4])
def test_nor_does_one_that_takes_turns(width):
    paths = itertools.cycle(f"a b{n} c{n}" for n in range(width))
    bench = Bench(lambda _: next(paths))
    assert not bench.see(2, 3)
    assert pairs("b0 c1 0") <= bench.proving.doubted


def test_a_route_change_between_the_two_hops_makes_no_link_up():
    paths = itertools.chain(["a b"], itertools.repeat("p q"))
    bench = Bench(lambda _: next(paths))
    assert not bench.see(1, 2)
    assert not bench.proving.proven


@known_issue("A route that flaps")
def test_a_route_that_flaps_is_no_per_packet_balancer():
    turns = itertools.count()
    bench = Bench(lambda _: ("a b", "x y")[next(turns) // 12 % 2])
    for vantage in range(8):
        bench.see(1, 2, vantage)
    assert bench.proving.proven == pairs("a b 0", "x y 0")


@known_issue("Links behind heavy loss")
def test_a_link_is_proved_though_a_quarter_of_the_packets_are_lost_each_way():
    random = Random(0)
    bench = Bench(lambda _: "a b" if random.random() < 0.75**2 else "* *")
    assert any(bench.see(1, 2, vantage) for vantage in range(12))


def test_the_target_is_no_end_of_a_doubted_pair():
    paths = itertools.chain(["a b"] * 2, itertools.repeat("a 2001:db8:f::1"))
    bench = Bench(lambda _: next(paths))
    assert not bench.see(1, 2)
    assert bench.proving.doubted == pairs("a b 0")


def test_a_link_that_one_vantage_cannot_prove_is_left_to_another():
    paths = itertools.cycle(["a b c d", "a x b c d"])
    bench = Bench(lambda flow: "y z b c" if flow.vantage else next(paths))
    for _ in range(4):
        bench.see(2, 4)
        assert not bench.see(3, 4)
    assert bench.see(3, 4, vantage=1)
    assert bench.proving.proven == pairs("b c 0")


def test_a_link_is_proved_again_when_an_end_turns_out_to_waver():
    bench = Bench(lambda _: "a b")
    assert bench.see(1, 2)
    bench.proving.follow([(address("b"), address("x"), 0, True)])
    bench.prober.run(bench.proving.finish())
    assert len(bench.prober.sent) == 2 + 2 + 30
    assert bench.proving.proven == pairs("a b 0")


def test_but_a_route_that_has_changed_since_is_no_balancer():
    bench = Bench(lambda _: "a b c")
    assert bench.see(1, 2) and bench.see(2, 3)
    bench.path = lambda _: "a x c"
    bench.proving.follow([(address("c"), address("z"), 0, True)])
    bench.prober.run(bench.proving.finish())
    assert bench.proving.proven == pairs("a b 0", "b c 0")
    assert bench.proving.doubted == pairs("c z 0")


@pytest.mark.parametrize(("path", "link"), [("a ! b c", "a b 1"), ("a ! ! b", "a b 2")])
def test_a_router_that_forwards_expired_packets_is_a_gap(path, link):
    bench = Bench(lambda _: path)
    assert not bench.see(1, 2)
    assert bench.proving.proven == pairs(link)


def test_a_router_that_answers_twice_by_a_shorter_branch_is_no_gap():
    paths = itertools.chain(["a b"] * 2, itertools.repeat("a x b"))
    assert not Bench(lambda _: next(paths)).see(1, 3)


def test_silence_is_a_gap_only_if_it_lasts():
    silent = Bench(lambda _: "a * * b")
    assert silent.see(1, 4)
    assert silent.proving.proven == pairs("a b 2")
    paths = itertools.chain(["a * b"] * 4, itertools.repeat("a limited b"))
    limited = Bench(lambda _: next(paths))
    assert not limited.see(1, 3)
    assert not limited.proving.proven


def test_an_outage_is_no_gap():
    paths = itertools.chain(["a x b", "*", "a x b"], itertools.repeat("*"))
    assert not Bench(lambda _: next(paths)).see(1, 3)


@pytest.mark.parametrize("source", ["fe80::1", "fd00::1", "::", "2001:db8:f::1"])
def test_an_address_that_names_no_router_ends_no_link(source):
    bench = Bench(lambda _: f"a {source} b")
    assert not bench.see(1, 2)
    assert not bench.see(2, 3)


def test_a_silence_beside_a_router_that_loses_replies_is_asked_about_for_longer():
    asked = itertools.count()
    paths = [lambda: "a * c" if next(asked) in range(4, 17) else "a b c"]
    bench = Bench(lambda _: paths[0]())
    bench.see(1, 2)
    asked = itertools.count()
    paths[0] = lambda: "a * c" if next(asked) < 20 else "a b c"
    assert not bench.see(1, 3, number=1)


@pytest.mark.parametrize(
    ("common", "expected"),
    [("x y", True), ("x", False), ("x1 x2", False), ("x 2001:db8:1::2", False)],
    ids=["two routers", "one", "two addresses of one", "an egress"],
)
def test_a_link_is_implied_by_another_way_into_its_router(common, expected):
    proving, ways = Bench(lambda _: "").proving, itertools.product(("a", "b"), common.split())
    rows = [*ways, ("a", "far"), ("2001:db8:1::2", "2001:db8:1::3")]
    proving.follow([(address(near), address(far), 0, False) for near, far in rows])
    assert proving.is_implied((address("b"), address("far"), 0), lambda k: k[:9]) == expected
