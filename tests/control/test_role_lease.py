"""Role leases on the embedded store, in virtual time."""

import asyncio
import contextlib
import itertools
import math
import random
import sqlite3

import pytest

from hopfleet.control import embedded, role_lease
from hopfleet.control.role_lease import MAX_DRIFT, TERM_S, claim, holders, wait_for_vacancy
from hopfleet.core.errors import InputError
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

ADDRESS = "store:1"


def now():
    return asyncio.get_running_loop().time()


class World:
    def __init__(self, directory, delay_s=0.005):
        self.path, self.switch = directory / "control.db", Switch(delay_s)
        self.tasks = []
        self.start(fleet_stopped=True)

    def start(self, **options):
        network = self.switch.network("store")
        self.server = asyncio.create_task(embedded.serve(self.path, network, ADDRESS, **options))

    async def stop(self):
        """Return a copy of the file."""
        self.server.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.server
        return self.path.read_bytes()

    async def restart(self, file=None):
        """On `file` if given. Return what it held before."""
        before = await self.stop()
        if file is not None:
            self.path.write_bytes(file)
        self.start()
        await asyncio.sleep(0.001)
        return before

    def store(self, host):
        return embedded.EmbeddedStore(self.switch.network(host), ADDRESS)

    async def hold(self, host, early=False, **options):
        store, held = self.store(host), None
        while held is None:
            vacancy = await wait_for_vacancy(store, "role", early=early)
            held = await claim(store, vacancy, host, **options)
        self.tasks.append(asyncio.create_task(held.keep()))
        return held


def scenario(check):
    def test(tmp_path):
        async def run():
            await check(World(tmp_path))

        simulate(run())

    return test


@scenario
async def test_a_new_role_is_free_at_once_and_a_live_holder_keeps_it(world):
    first = await world.hold("a")
    assert now() < 0.5
    rival = asyncio.create_task(world.hold("b"))
    for _ in range(300):
        await asyncio.sleep(0.1)
        assert now() + 3 < first.authority_until <= now() + TERM_S
    assert not rival.done()


@scenario
async def test_a_cut_off_holder_is_replaced_just_after_its_authority_ends(world):
    first = await world.hold("a")
    rival = asyncio.create_task(world.hold("b"))
    await asyncio.sleep(3)
    world.switch.isolate("a")
    second = await rival
    assert first.authority_until + TERM_S * MAX_DRIFT < now() < first.authority_until + 0.5
    world.switch.heal()
    await asyncio.sleep(5)
    assert first.lost and first.authority_until < 0
    assert second.epoch == first.epoch + 1 and not second.lost


async def stalled(world, is_working, host="a"):
    """A holder that has stopped renewing, and a rival's try for its role."""
    first = await world.hold("a")
    await asyncio.sleep(30)
    world.tasks.pop().cancel()
    vouching = role_lease.vouch(
        world.store("a"), ["role"], lambda it: it.payload == host, is_working
    )
    world.tasks.append(asyncio.create_task(vouching))
    return first, asyncio.create_task(world.hold("b", early=True))


@scenario
async def test_a_busy_holder_keeps_its_role_but_not_its_authority(world):
    first, rival = await stalled(world, lambda: True)
    for _ in range(3):
        await asyncio.sleep(0.8 * role_lease.VOUCHED_S)
        assert first.authority_until < now() - 10
        keeping = asyncio.create_task(first.keep())
        await asyncio.sleep(1)
        assert first.authority_until > now() and not rival.done()
        keeping.cancel()
    await asyncio.wait_for(rival, role_lease.VOUCHED_S + 2 * TERM_S)


@scenario
async def test_nobody_vouches_for_a_holder_that_does_not_work(world):
    await asyncio.wait_for((await stalled(world, lambda: False))[1], TERM_S)


@scenario
async def test_or_for_another_process(world):
    await asyncio.wait_for((await stalled(world, lambda: True, host="c"))[1], TERM_S)


@scenario
async def test_an_early_successor_holds_the_role_at_once_but_has_authority_only_later(world):
    first = await world.hold("a")
    rival = asyncio.create_task(world.hold("b", early=True))
    await asyncio.sleep(20)
    world.switch.isolate("a")
    second = await rival
    assert now() < first.authority_until - 1.5 and second.held_until > now()
    while second.authority_until < now():
        await asyncio.sleep(0.01)
    assert first.authority_until + TERM_S * MAX_DRIFT < now() < first.authority_until + 0.3


@scenario
async def test_nobody_claims_early_from_a_new_holder_or_across_an_outage(world):
    first = await world.hold("a")
    rival = asyncio.create_task(world.hold("b", early=True))
    world.switch.isolate("a")
    await asyncio.sleep(3)
    world.switch.heal()
    await asyncio.sleep(30)
    world.tasks[0].cancel()
    world.switch.isolate("b")
    await asyncio.sleep(1)
    world.switch.heal()
    await asyncio.sleep(2.2)
    assert not rival.done() and first.authority_until > now()


@scenario
async def test_an_early_claim_that_the_store_forgets_gives_no_authority(world):
    first = await world.hold("a")
    old = await world.restart()
    rival = asyncio.create_task(world.hold("b", early=True))
    await asyncio.sleep(20)
    world.switch.isolate("a")
    second = await rival
    world.switch.isolate("b")
    await world.restart(old)
    world.switch.heal()
    world.switch.isolate("b")
    for _ in range(80):
        await asyncio.sleep(0.1)
        assert second.authority_until < now()
    assert first.authority_until > now()


@scenario
async def test_authority_counts_from_the_question_not_the_answer(world):
    first = await world.hold("a")
    await asyncio.sleep(0.25)
    world.switch.cut("store", "a")
    cut = now()
    await asyncio.sleep(2)
    before = first.authority_until
    world.switch.heal()
    await asyncio.sleep(0.1)
    assert before < first.authority_until < cut + role_lease.RENEW_S + TERM_S


@scenario
async def test_the_holder_outlasts_an_outage_of_the_store(world):
    first = await world.hold("a")
    rival = asyncio.create_task(world.hold("b"))
    await asyncio.sleep(1)
    world.switch.isolate("store")
    await asyncio.sleep(30)
    assert first.authority_until < now()
    world.switch.heal()
    await asyncio.sleep(10)
    assert first.authority_until > now() and not rival.done()


@scenario
async def test_a_release_hands_over_when_the_last_grant_ends(world):
    held = await world.hold("a")
    for live_s in 0, 1.5:
        await held.release(live_until=(end := now() + live_s))
        assert held.authority_until < now() and await holders(world.store("c")) == {}
        held = await world.hold("b")
        assert end < now() < end + 0.5
    assert held.epoch == 3


@scenario
async def test_a_vacancy_is_void_once_the_holder_renews(world):
    first = await world.hold("a")
    world.switch.isolate("a")
    vacancy = await wait_for_vacancy(world.store("b"), "role")
    world.switch.heal()
    await asyncio.sleep(5)
    assert await claim(world.store("b"), vacancy) is None
    assert first.authority_until > now()


@scenario
async def test_a_claim_whose_answer_was_lost_still_counts(world):
    store = world.store("a")
    vacancy = await wait_for_vacancy(store, "role")
    world.switch.cut("store", "a")
    asyncio.get_running_loop().call_later(5, world.switch.heal)
    assert (await claim(store, vacancy)).epoch == 1


@scenario
async def test_a_quick_restart_of_the_store_costs_no_role_lease(world):
    first = await world.hold("a")
    await world.restart()
    await asyncio.sleep(0.2)
    assert await first.swap({}, {"key": b"value"})
    await asyncio.sleep(10)
    assert first.authority_until > now()


@scenario
async def test_after_a_lost_file_the_successor_waits_and_passes_the_floor(world):
    first = await world.hold("a", floor=6)
    world.switch.isolate("a")
    await world.restart(b"")
    second = await world.hold("b", floor=first.epoch)
    assert now() > first.authority_until
    assert (first.epoch, second.epoch) == (7, 8)


@scenario
async def test_an_old_file_does_not_revive_a_former_holder(world):
    first = await world.hold("a")
    old = await world.restart()
    await asyncio.sleep(1)
    world.switch.isolate("a")
    await world.hold("b")
    await world.restart(old)
    world.switch.heal()
    await asyncio.sleep(10)
    assert first.lost


@scenario
async def test_a_second_server_or_a_foreign_file_is_refused(world):
    async def serve(path):
        await embedded.serve(path, world.switch.network("store"), "store:2")

    await world.hold("a")
    with pytest.raises(InputError, match="locked"):
        await serve(world.path)
    with contextlib.closing(sqlite3.connect(newer := world.path.with_name("newer"))) as database:
        database.execute("PRAGMA user_version = 99")
    with pytest.raises(InputError, match="another release"):
        await serve(newer)


async def storm(directory, seed, early=False):
    """Three rivals under random faults. Return each role lease's epoch and span of authority."""
    rng = random.Random(seed)
    world = World(directory, delay_s=rng.choice([0.001, 0.05]))
    spans, files = [], [b""]

    async def rival(host):
        store = world.store(host)
        while True:
            vacancy = await wait_for_vacancy(store, "role", early=early)
            floor = max((span[0] for span in spans), default=0)
            if held := await claim(store, vacancy, floor=floor):
                keeping = asyncio.create_task(held.keep())
                spans.append(span := [held.epoch, math.inf, now()])
                while not held.lost:
                    if held.authority_until > now():
                        span[1] = min(span[1], now())
                    span[2] = max(span[2], held.authority_until + TERM_S * MAX_DRIFT)  # slow clock
                    if rng.random() < 0.005:
                        span[2] = min(span[2], now() + rng.choice([0, 1.5]))
                        await held.release(live_until=span[2])
                    await asyncio.sleep(0.05)
                await keeping

    rivals = [asyncio.create_task(rival(host)) for host in "abc"]
    for _ in range(40):
        await asyncio.sleep(rng.uniform(0.1, 6))
        host = rng.choice("abc")
        match rng.randrange(7):
            case 0:
                world.switch.isolate(rng.choice([host, "store"]))
            case 1:
                world.switch.cut(*rng.sample([host, "store"], 2))
            case 2:
                files.append(await world.restart())
            case 3:
                await world.restart(rng.choice(files))
            case _:
                world.switch.heal()
    world.switch.heal()
    healed = now()
    await asyncio.sleep(4 * TERM_S)
    assert spans[-1][2] > healed and not any(task.done() for task in rivals)
    return spans


def overlaps(spans):
    return [(one, two) for one, two in itertools.combinations(spans, 2) if two[1] < one[2]]


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("seed", range(15))
def test_authority_never_overlaps_and_epochs_rise(tmp_path, seed, early):
    spans = simulate(storm(tmp_path, seed, early))
    assert len(spans) > 3
    assert not overlaps(spans)
    assert all(one[0] < two[0] for one, two in itertools.pairwise(spans))


def test_the_storm_finds_overlaps_if_the_store_hides_its_restarts(tmp_path, monkeypatch):
    monkeypatch.setattr(embedded, "ERA_KEY", "unread")
    assert any(overlaps(simulate(storm(tmp_path / str(seed), seed))) for seed in range(15))
