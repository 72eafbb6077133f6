"""Counters that passed a test by chance, and the saved ids that part them."""

import pytest

from hopfleet.aliases.resolver import RETEST_S
from hopfleet.aliases.speedtrap import Speedtrap
from hopfleet.core.addresses import parse, text
from hopfleet.core.findings import Signals
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fragments
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.alias_signals import Responder, World
from tests.support.maps import Sketch, ip
from tests.support.scripted import Round


def routers_of(map_):
    return len(set(map_.index.addresses.router.tolist()))


@pytest.mark.parametrize(
    ("ids", "routers"),
    [
        ([7, 8, 9, 10], 1),
        ([2**32 - 2, 2**32 - 1, 0, 1], 1),
        ([7, 8, 9, 9], 2),
        ([7, 8, 20, 15], 2),
    ],
    ids=["rising", "wrapping", "one twice", "one out of order"],
)
def test_aliases_stand_only_if_one_counter_can_have_given_their_ids(tmp_path, ids, routers):
    sketch = Sketch(1)
    sketch.add("aliases", 1, Signals.COUNTER, 2)
    for n, id in [*enumerate(ids), (0, ids[0])]:
        sketch.add("fragment_ids", 1 + n % 2, n, id, 1.7e9 + n, 1.7e9 + n + 0.5)
    assert routers_of(sketch.build(tmp_path)) == routers


def test_ids_that_were_under_way_together_come_in_either_order(tmp_path):
    sketch = Sketch(1)
    sketch.add("aliases", 1, Signals.COUNTER, 2)
    sketch.add("fragment_ids", 1, 0, 8, 1.7e9, 1.7e9 + 0.5)
    sketch.add("fragment_ids", 2, 1, 7, 1.7e9 + 0.1, 1.7e9 + 0.6)
    assert routers_of(sketch.build(tmp_path)) == 1


@pytest.mark.parametrize("lead", range(5))
def test_a_tie_is_tested_again_minutes_later_and_no_second_counter_passes(tmp_path, lead):
    a, b = parse(ip(1)), parse(ip(2))
    world = World([Responder([a], "counter"), Responder([b], "counter", lead)])
    world.rows = [(a, Signals.COUNTER, None), (b, Signals.COUNTER, a)]
    world.restart()
    for wait_s in RETEST_S - 1, 1:
        assert not world.resolver.is_finished
        world.after(wait_s, lambda: world.resolver.retest(is_closing=False))
        world.run()
    assert world.resolver.is_finished
    sketch = Sketch(1)
    sketch.add("aliases", 2, Signals.COUNTER, 1)
    for address, *reading in world.readings[-3:]:
        sketch.add("fragment_ids", text(address), *reading)
    assert routers_of(sketch.build(tmp_path)) == 2


@pytest.mark.parametrize("crash_s", [None, 25])
def test_routers_that_a_test_has_tied_are_parted_again(tmp_path, monkeypatch, crash_s):
    drawing = Drawing(4).sites("core agg# edge#", 2, 3)
    drawing.set("core agg0 agg1", echoes=True, fragments=Fragments.SHARED_COUNTER)
    network, find_alias = drawing.network(), Speedtrap.find_alias
    wrongly_tied, met = drawing.routers("agg0 agg1"), []

    async def in_step(speedtrap, address, hints):
        if network.router_of(address) not in wrongly_tied:
            return await find_alias(speedtrap, address, hints)
        met.append(address)
        return met[0] if address != met[0] else None

    monkeypatch.setattr(Speedtrap, "find_alias", in_step)
    incidents = (Incident(crash_s, Mishap.CRASH, "shard"),) * bool(crash_s)
    result = Round(network, network.job(), tmp_path, conditions=Conditions(incidents=incidents))
    aliases = result.score.aliases
    assert len(set(met)) > 1
    assert aliases.precision.share == 1 and aliases.precision.whole >= 6
