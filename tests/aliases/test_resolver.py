import random
from collections import Counter

import pytest

from hopfleet.aliases import resolver, speedtrap
from hopfleet.core.addresses import parse
from hopfleet.core.findings import Signals
from hopfleet.core.probes import Method, Outcome
from tests.support.alias_signals import Responder, World, population


def interfaces(name, count):
    return [parse(f"2001:db8:{name}::{n + 1:x}") for n in range(count)]


def resolved(routers, over_s=0.0, **options):
    world = World(routers, **options)
    addresses = list(world.router)
    random.Random(0).shuffle(addresses)
    world.add(addresses, over_s)
    world.run()
    assert world.resolver.idle
    return world


@pytest.mark.parametrize("max_speed", [0, 20, 1000])
def test_scattered_counters_are_all_found_with_few_probes_and_a_short_tail(max_speed):
    world = resolved(population(400, 1, max_speed=max_speed), over_s=60)
    assert world.score() == (1, 1)
    assert len(world.sent) < 12 * len(world.router)
    assert world.now < 75


@pytest.mark.parametrize("start", [0, 2**31, 2**32 - 50])
def test_forty_interfaces_seen_at_once_are_one_router(start):
    router = Responder(interfaces("a", 40), "counter", start)
    world = World([router])
    for address in router.addresses:
        world.resolver.hint(address, router.addresses[0])
    world.add(router.addresses)
    world.run()
    assert world.alias_sets() == [set(router.addresses)]


def test_counters_that_all_start_at_zero_are_told_apart():
    precision, recall = resolved(population(400, 2, start_below=1), over_s=120).score()
    assert precision >= 0.999
    assert recall >= 0.95


@pytest.mark.parametrize("ids", ["counter", "per-interface", "random"])
@pytest.mark.parametrize("seed", range(3))
def test_false_hints_between_twin_routers_prove_nothing(ids, seed):
    routers = [Responder(interfaces(f"{n:x}", 3), ids) for n in range(40)]
    world = World(routers, seed)
    for one, twin in zip(routers[::2], routers[1::2], strict=True):
        for address in one.addresses + twin.addresses:
            world.resolver.hint(address, one.addresses[0])
    world.add(list(world.router))
    world.run()
    assert world.score()[0] == 1
    assert bool(world.alias_sets()) == (ids == "counter")


def test_a_late_hint_finds_an_alias_in_a_crowd():
    routers = [Responder(interfaces(f"{n:x}", 1), "counter") for n in range(600)]
    late = parse("2a00::1")
    routers[77].addresses.append(late)
    world = World(routers)
    world.add([router.addresses[0] for router in routers])
    world.run()
    world.add([late])
    world.run()
    assert not world.alias_sets()
    world.resolver.hint(late, routers[77].addresses[0])
    world.run()
    assert world.alias_sets() == [set(routers[77].addresses)]


def test_loss_costs_retries_and_little_recall():
    precision, recall = resolved(population(400, 3), over_s=30, loss=0.02).score()
    assert precision == 1
    assert recall >= 0.97


def test_a_forgotten_path_mtu_and_a_dead_agent_are_worked_around():
    router = Responder(interfaces("a", 3), "counter", 10**9, speed=2)
    world = World([router], path_mtu_s=20)
    world.add(router.addresses, over_s=900)
    world.after(400, lambda: world.dead.add(world.vantage_for(router.addresses[0])))
    world.run()
    assert world.alias_sets() == [set(router.addresses)]


def test_a_common_source_costs_one_error_for_each_address():
    source = parse("2001:db8:10::1")
    router = Responder(interfaces("a", 5), source=source)
    world = resolved([router])
    assert sorted(world.rows) == [(a, Signals.COMMON_SOURCE, source) for a in router.addresses]
    assert Counter(method for _, method, _ in world.sent)[Method.UDP] == 5


@pytest.mark.parametrize(
    ("outcome", "code"),
    [(Outcome.UNREACHABLE, 1), (Outcome.UNREACHABLE, 3), (Outcome.TIME_EXCEEDED, 0)],
)
def test_an_error_from_a_router_on_the_way_is_no_alias(outcome, code):
    class Filtered(World):
        def answer(self, *probe):
            result = super().answer(*probe)
            result.outcome, result.code, result.responder = outcome, code, parse("2001:db8:f::1")
            return result

    world = Filtered([Responder(interfaces("a", 3))])
    world.add(list(world.router))
    world.run()
    assert sorted(world.rows) == [(address, 0, None) for address in world.router]


@pytest.mark.parametrize("text", ["::", "fe80::1", "::ffff:10.0.0.1"])
def test_addresses_that_name_no_router_are_neither_probed_nor_aliases(text):
    nobody = parse(text)
    world = World([Responder(interfaces(name, 1), source=nobody) for name in "ab"])
    world.add([nobody, *world.router])
    world.run()
    assert {address for *_, address in world.sent} == set(world.router)
    assert not world.alias_sets()


def test_the_hottest_go_first_and_each_only_once(monkeypatch):
    monkeypatch.setattr(resolver, "MAX_WORKERS", 1)
    a, b, c = interfaces("a", 3)
    world = World([Responder([a, b, c])])
    for address, heat in (a, 1), (b, 5), (c, 2), (a, 10), (b, 5):
        world.resolver.add(address, heat)
    assert not world.resolver.idle
    world.run()
    world.resolver.add(c, 100)
    assert world.resolver.idle
    assert [address for address, *_ in world.rows] == [a, b, c]


@pytest.mark.parametrize("outage_s", [5, 3600])
def test_a_successor_reads_recalled_counters_again_only_if_they_are_stale(outage_s):
    world = World(population(300, 4, max_speed=200))
    early = [a for router in set(world.router.values()) for a in router.addresses[:1]]
    world.add(sorted(early), over_s=10)
    world.run()
    records = world.resolver.records()
    world.now += outage_s
    world.restart()
    world.resolver.recall(records, outage_s - 5)  # it cannot tell how long the outage was
    world.sent.clear()
    world.run()
    reread = {address for *_, address in world.sent}
    assert len(records) > 100
    assert len(reread) == (speedtrap.SPOT_CHECKS if outage_s == 5 else len(records))
    world.add(list(world.router), over_s=10)
    world.run()
    assert world.score() == (1, 1)


def test_a_successor_repeats_little_and_joins_new_addresses_to_old_counters():
    world = World(population(200, 4))
    addresses = list(world.router)
    random.Random(0).shuffle(addresses)
    world.add(addresses, over_s=20)
    world.run(until=12)
    saved = {address for address, *_ in world.rows}
    world.restart()
    world.sent.clear()
    world.add(addresses, over_s=20)
    world.run()
    assert world.score() == (1, 1)
    again = [(method, address) for _, method, address in world.sent if address in saved]
    assert all(method != Method.UDP for method, _ in again)
    assert all(world.router[address].ids in ("counter", "per-interface") for _, address in again)
