"""Events on real replicas in virtual time, while leaders overlap and replicas fail."""

import asyncio
import random
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from hopfleet.coordinator.rounds import events
from hopfleet.coordinator.rounds.recovery import heeded
from hopfleet.core.events import Reading
from hopfleet.core.history import Memory, next_edition
from hopfleet.events import log
from hopfleet.store import Fenced, disk, files
from hopfleet.store.chain import kept_chain
from tests.store.test_backups import back_up, restore
from tests.support.events import change
from tests.support.known import known_issue
from tests.support.store import flip_bit, stalls


class Leader(events.EventWriter):
    """It never learns of a successor but from the store."""

    def __init__(self, cluster, epoch, webhook=None):
        chain = cluster.client(f"leader{epoch}").events(epoch)
        self.remembered = 0
        super().__init__(
            SimpleNamespace(webhook=webhook, credentials=None),
            chain,
            lambda: True,
            lambda: self.remembered,
        )
        self.running = asyncio.create_task(self.until_fenced())

    async def until_fenced(self):
        with suppress(Fenced):
            await self.run()

    async def ready(self):
        while not (self.is_ready or self.running.done()):
            await asyncio.sleep(0.001)
        return self

    async def takes(self, *news):
        if not (await self.ready()).is_ready:
            return False
        await asyncio.wait([report := asyncio.create_task(self.report(list(news)))])
        return not (report.cancelled() or report.exception())


@pytest.mark.parametrize("seed", range(25))
async def test_no_failover_loses_or_repeats_an_event(cluster, monkeypatch, seed):
    monkeypatch.setattr(events, "LINK_ENTRIES", 4)
    monkeypatch.setattr(files, "IDLE_S", 0)
    chance = random.Random(seed)
    asyncio.get_running_loop().blocking_s = lambda: chance.expovariate(200)
    await (await cluster.start()).settle()
    leaders = [Leader(cluster, 1)]
    wanted = [change(n % 3, "" if n // 3 % 2 else "down", at=n) for n in range(30)]

    async def depose():
        while True:
            await asyncio.sleep(chance.expovariate(2))
            if chance.random() < 0.5:
                leaders[-1].running.cancel()
            leaders.append(Leader(cluster, len(leaders) + 1))

    async def wreck():
        while True:
            await asyncio.sleep(chance.expovariate(1))
            cluster.crash(victim := chance.randrange(3))
            if chance.random() < 0.5:
                cluster.wipe(victim)
            await asyncio.sleep(chance.random())
            await (await cluster.start(victim)).settle()

    faults = [asyncio.create_task(each()) for each in (depose, wreck)]
    for start in range(0, len(wanted), 5):  # a failure and its return may be in one report
        while not await chance.choice(leaders[-2:]).takes(*wanted[start : start + 5]):
            await asyncio.sleep(0.01)
        await asyncio.sleep(chance.random())
    assert all(task.cancel() for task in faults)

    saved = (await Leader(cluster, 1000).ready()).saved.events
    assert [(each.id, each.confirmed) for each in saved] == [(n + 1, n) for n in range(30)]
    assert all(each.saved.events == saved[: each.saved.latest] for each in leaders)
    await asyncio.sleep(20)
    disks = [cluster.directory(index) for index in cluster.running]
    caches = [cluster.root / f"worker{n}" for n in range(4)]
    assert log.EventLog.replayed(kept_chain(disks + caches)).events == saved
    assert len({path.name.split(".")[1] for path in disks[0].glob("segments/events.*")}) == 1
    assert (await cluster.client().highest()).round == 0


async def test_an_event_shows_only_once_a_majority_has_it(cluster):
    await (await cluster.start()).settle()
    assert await (leader := Leader(cluster, 1)).takes(change(1))
    cluster.crash(1, 2)
    assert await stalls(leader.report([change(2)]))
    assert leader.saved.latest == 1


async def test_a_successor_that_finds_the_same_change_adds_nothing(cluster):
    await (await cluster.start()).settle()
    assert await Leader(cluster, 1).takes(change("a", at=1), change("b", at=1), change("b", "", 2))
    assert await (leader := Leader(cluster, 2)).takes(change("a", at=9), change("b", "", 9))
    assert (leader.saved.latest, list(leader.saved.open)) == (3, ["a"])


@pytest.mark.parametrize("damage", [Path.unlink, lambda at: flip_bit(at, at.stat().st_size // 2)])
async def test_ids_still_rise_after_damage_on_every_replica(cluster, damage):
    await (await cluster.start()).settle()
    first = Leader(cluster, 1)
    for n in range(9):
        assert await first.takes(change(n))
    cluster.crash()
    for path in cluster.root.glob("r*/segments/events.*"):
        damage(path)
    await (await cluster.start()).settle()
    assert await (leader := Leader(cluster, 2)).takes(change("new"))
    assert leader.saved.events[-1].id > 9


async def test_one_damaged_record_costs_only_its_own_events(cluster):
    await (await cluster.start()).settle()
    first = Leader(cluster, 1)
    for n in range(9):
        assert await first.takes(change(n))
    cluster.crash()
    for path in cluster.root.glob("r*/segments/events.*"):
        flip_bit(path, 700)
    await (await cluster.start()).settle()
    assert len((await Leader(cluster, 2).ready()).saved.events) == 8


@pytest.mark.parametrize("before", [0, 1])
async def test_no_id_is_used_again_however_often_a_backup_is_restored(cluster, before):
    await (await cluster.start()).settle()
    leader = Leader(cluster, 1)
    assert await leader.takes(*map(change, range(before)))
    backup = await back_up(cluster)
    assert await leader.takes(change("lost"))
    for epoch in 2, 4:
        used = leader.saved.latest
        cluster.crash()
        time.sleep(3 / events.IDS_PER_S)
        await restore(cluster, backup)
        for each in epoch, epoch + 1:
            leader = Leader(cluster, each)
            assert await leader.takes(change(each))
        *kept, first, second = (each.id for each in leader.saved.events)
        assert kept == [1] * before and used < first == second - 1


async def test_a_new_leader_knows_the_pairs_that_are_lost(cluster):
    def read(prefix, reached, age_s=0):
        return Reading("v", prefix, time.time() - age_s, reached, True, (), None)

    await (await cluster.start()).settle()
    leader, lost = await Leader(cluster, 1).ready(), read("lost", False)
    await leader.report([], [lost, read("back", False), read("old", False, age_s=400)])
    await leader.report([], [read("back", True)])
    assert (await Leader(cluster, 2).ready()).monitoring(0).readings == [lost]


async def test_an_outage_that_has_left_the_job_is_not_counted_until_it_is_back_in(cluster):
    await (await cluster.start()).settle()
    leader, event = await Leader(cluster, 1).ready(), change("gone")
    await leader.report([event])
    await leader.report([], [], [event.subject])
    leader = await Leader(cluster, 2).ready()
    assert not leader.monitoring(0).open
    await leader.report([])
    assert leader.monitoring(0).open == {event.kind: 1}


async def test_a_webhook_gets_no_events_from_while_there_was_none(cluster, monkeypatch):
    monkeypatch.setattr(Leader, "_deliver", lambda _: asyncio.sleep(0))
    await (await cluster.start()).settle()
    for epoch, webhook in enumerate(["old", None, "new"], 1):
        leader = Leader(cluster, epoch, webhook)
        assert await leader.takes(change(epoch))
    assert leader.saved.backlog == 1


@pytest.mark.parametrize(
    "shown_by",
    [
        "the files",
        "an edition",
        "an id",
        pytest.param("nothing", marks=known_issue("Unreported snapshots of all disks")),
    ],
)
async def test_nor_after_snapshots(cluster, monkeypatch, shown_by):
    if shown_by != "the files":
        monkeypatch.setattr(disk, "_home", lambda _: (1, 1))
    await (await cluster.start()).settle()
    assert await (leader := Leader(cluster, 1)).takes(change("kept"))
    snapshots = [cluster.back_up(index) for index in range(3)]
    assert await leader.takes(change("lost"))
    cluster.crash()
    for index, snapshot in enumerate(snapshots):
        cluster.restore(index, snapshot)
    await (await cluster.start()).settle()
    if shown_by == "an edition":
        await heeded(cluster.client(), [Memory(next_edition([]))])
    for epoch in 2, 3:
        (leader := await Leader(cluster, epoch).ready()).remembered = 2 * (shown_by == "an id")
        assert await leader.takes(change(epoch))
    kept, first, second = (each.id for each in leader.saved.events)
    assert kept == 1 and 2 < first == second - 1
