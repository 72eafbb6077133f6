"""Signals that two routers give as if they were one."""

import math
from random import Random

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.probes import PORT_UNREACHABLE, Method, Outcome, Result
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import PortReply
from tests.aliases.test_resolver import interfaces
from tests.support.alias_signals import Responder, World
from tests.support.scripted import Round

BEFORE, SOURCE = parse("2001:db8:e::1"), parse("2001:db8:f::1")


@pytest.mark.parametrize(
    ("routers", "size", "speed", "start", "spread"),
    [(3, 40, 0, 0, 4), (20, 3, 20, 0, 200), (20, 3, 60, 0, 2000), (20, 3, 20, 2**31, 200)],
    ids=["idle hubs", "slow", "fast", "far from zero"],
)
def test_counters_that_run_side_by_side_stay_apart(routers, size, speed, start, spread):
    for seed in range(20):
        random = Random(seed)
        crowd = [
            Responder(
                interfaces(f"{n:x}", size),
                "counter",
                start + random.randrange(spread),
                speed * random.uniform(0.7, 1),
            )
            for n in range(routers)
        ]
        precision, recall = score_with_false_hints(World(crowd, seed), crowd, random)
        assert precision == 1
        assert recall > 0.3


@pytest.mark.parametrize("seed", range(3))
def test_counters_that_equal_budgets_drive_in_step_stay_apart(seed):
    random = Random(seed)
    hubs = [Responder(interfaces(n, 40), "counter", random.randrange(50)) for n in "abcdef"]
    precision, recall = score_with_false_hints(World(hubs, seed, echo_rate=25), hubs, random)
    assert precision == 1
    assert recall > 0.5


@pytest.mark.parametrize("seed", range(4))
def test_counters_too_fast_to_push_stay_apart(seed):
    random = Random(seed)
    crowd = [
        Responder(interfaces(n, 3), "counter", random.randrange(2000), random.uniform(140, 200))
        for n in range(20)
    ]
    precision, recall = score_with_false_hints(World(crowd, seed), crowd, random)
    assert precision == 1
    assert recall > 0.5


class Busy(World):
    """A shard that is short of CPU hands over all results together."""

    def after(self, delay, action):
        super().after(math.ceil(self.now + delay) - self.now, action)


def test_two_tests_across_the_same_two_routers_do_not_bear_each_other_out():
    routers = [Responder(interfaces(name, 2), "counter") for name in "ab"]
    (world := Busy(routers)).add([each.addresses[0] for each in routers])
    world.run()
    for one, other in routers, routers[::-1]:
        world.resolver.hint(one.addresses[1], other.addresses[0])
    world.add([each.addresses[1] for each in routers])
    world.run()
    assert world.score()[0] == 1


@pytest.mark.parametrize(("count", "size"), [(2, 3), (3, 2), (3, 3), (4, 2), (4, 3)])
def test_a_ring_of_tests_does_not_bear_itself_out(count, size):
    for seed in range(6):
        routers = [Responder(interfaces(name, size), "counter") for name in "abcd"[:count]]
        (world := Busy(routers, seed)).add([each.addresses[0] for each in routers])
        world.run()
        for n, router in enumerate(routers):
            for address in router.addresses[1:]:
                world.resolver.hint(address, routers[n - 1].addresses[0])
        world.add([address for each in routers for address in each.addresses[1:]])
        world.run()
        assert world.score()[0] == 1


def score_with_false_hints(world, crowd, random):
    addresses = list(world.router)
    random.shuffle(addresses)
    for n, router in enumerate(crowd):
        for address in router.addresses:
            world.resolver.hint(address, crowd[n - (random.random() < 0.3)].addresses[0])
    world.add(addresses, over_s=5)
    world.run()
    return world.score()


class Refusing(World):
    """SOURCE is five hops away and refuses UDP. Its targets lie `behind` it, or are its own."""

    def __init__(self, behind, echo, lowers=False):
        super().__init__([Responder(interfaces(name, 1)) for name in "abc"])
        self._behind, self._echo, self._lowers = behind, echo, lowers
        self.add(list(self.router))
        self.run()

    def answer(self, method, address, vantage, hop_limit):
        def reply(outcome, responder, hop, code=0, quoted=1):
            fields = {"code": code, "quoted_hop_limit": quoted, "reply_hop_limit": 65 - hop}
            return Result(0, method, address, 0, hop_limit, outcome, responder, **fields)

        left = hop_limit - 4 - self._lowers
        if hop_limit < 5:
            return reply(Outcome.TIME_EXCEEDED, BEFORE, hop_limit)
        if not left:
            return reply(Outcome.TIME_EXCEEDED, SOURCE, 5)
        if method == Method.UDP or self._echo == "refused":
            return reply(Outcome.UNREACHABLE, SOURCE, 5, PORT_UNREACHABLE, left)
        if self._echo == "answered":
            return reply(Outcome.REACHED, address, 5 + self._behind)
        return Result(0, method, address, 0, hop_limit, Outcome.UNANSWERED)


@pytest.mark.parametrize("behind", [1, 3])
@pytest.mark.parametrize(
    ("echo", "lowers"),
    [
        ("answered", False),
        ("answered", True),
        ("refused", False),
        ("refused", True),
        ("dropped", True),
    ],
)
def test_a_firewall_is_no_alias_of_the_routers_behind_it(behind, echo, lowers):
    assert not Refusing(behind, echo, lowers).alias_sets()


@pytest.mark.parametrize("echo", ["answered", "dropped"])
def test_a_routers_own_refusals_still_join_its_addresses(echo):
    world = Refusing(0, echo)
    assert world.alias_sets() == [{SOURCE, *world.router}]


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("hidden", ["a b edge", "a b"])
def test_a_firewall_that_drops_echoes_is_no_alias_in_the_map(
    tmp_path, monkeypatch, is_silent, hidden
):
    """It refuses UDP before it checks the hop limit, so only the traces give it away."""
    drawing = Drawing().sites("core wall a|b edge").widen("core wall", 2)
    network = drawing.set("core wall", port_reply=PortReply.COMMON).network()
    [wall], behind = drawing.routers("wall"), drawing.routers(hidden)
    network.routers["silent"][wall] = is_silent
    draft = Routers.draft

    def guarded(self, vantage, method, target, *rest):
        if network.router_of(target) not in behind:
            return draft(self, vantage, method, target, *rest)
        self._traits[wall] = self._traits[wall]._replace(silent=False)
        answer = draft(self, vantage, method, network.addresses_of(wall)[0], *rest)
        self._traits[wall] = self._traits[wall]._replace(silent=is_silent)
        return answer

    monkeypatch.setattr(Routers, "draft", guarded)
    aliases = Round(network, network.job(), tmp_path).score.aliases
    assert aliases.precision.share == 1
    assert aliases.recall.part >= 3  # the core's
