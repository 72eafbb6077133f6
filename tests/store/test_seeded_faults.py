"""Rounds of saving, sealing and publishing under random faults. STORE_SEEDS sets how many."""

import asyncio
import itertools
import os
import random
from contextlib import suppress

import pytest

from hopfleet.store import Fenced, quorum, server
from hopfleet.store.marks import Marks
from tests.support.simulated_loop import simulate
from tests.support.store import Cluster, batch, flip_bit, map_text, numbers

SEEDS = int(os.environ.get("STORE_SEEDS", "200"))
SHARDS = 2
FAULTS = 16


class Scenario:
    """Deposed owners and leaders are never told, and carry on until the store refuses them."""

    def __init__(self, root, seed):
        self.random = random.Random(seed)
        self.cluster = Cluster(root, 5 if seed % 4 == 0 else 3)
        self.replicas = range(self.cluster.size)
        self.epochs = itertools.count(1)
        self.numbers = itertools.count()
        self.actors = []
        self.backups = {}
        self.lost = set()  # replicas that lost data, until they have caught up

        self.acknowledged = []  # (shard, epoch, number)
        self.inherited = []  # (shard, epoch, numbers)
        self.sealed = []
        self.served = set()
        self.version = 0

    def host(self):
        return f"h{self.random.randrange(3)}"

    def begin(self, role, *arguments):
        self.actors.append(asyncio.create_task(role(self.cluster.client(self.host()), *arguments)))

    async def own(self, store, shard):
        epoch = next(self.epochs)
        with suppress(Fenced):
            log = await store.take_over(1, shard, epoch)
            self.inherited.append((shard, epoch, numbers(log.saved)))
            for _ in range(10):
                number = next(self.numbers) * SHARDS + shard
                await log.save(batch(number))
                self.acknowledged.append((shard, epoch, number))
                await asyncio.sleep(self.random.choice([0, 0.2, 1]))

    async def finish(self, store):
        epoch = next(self.epochs)
        self.sealed.append(saved := numbers(await store.seal(1)))
        with suppress(Fenced):
            await store.publish(1, 1, self.cluster.built(f"{epoch} {saved}"), epoch)
            self.version = 1

    async def read(self, store):
        known, acknowledged = self.version, {number for *_, number in self.acknowledged}
        assert acknowledged <= set(numbers(await store.read(1))), "a saved batch was not read"
        version = (await store.highest()).version
        assert version >= known, "the version went back"
        self.version = max(version, self.version)
        if version:
            self.served.add(await map_text(store, version))

    async def restart(self, index):
        """Any number may crash, but at most a minority is without its data at any time."""
        cluster = self.cluster
        if index in cluster.running:
            cluster.crash(index)
        self.lost = {each for each in self.lost if not cluster.serving(each)}
        directory = cluster.directory(index)
        stored = [path for path in sorted(directory.rglob("*")) if path.is_file()]
        scratch = directory / "scratch"
        stored = [path for path in stored if path.stat().st_size and scratch not in path.parents]
        if stored and len(self.lost | {index}) <= cluster.size // 2:
            self.lost.add(index)
            path = self.random.choice(stored)
            position = self.random.randrange(path.stat().st_size)
            match self.random.choice(["wipe", "wipe", "roll back", "roll back", "flip", "tear"]):
                case "wipe":
                    cluster.wipe(index)
                case "roll back":
                    cluster.restore(index, self.backups[index])
                case "flip":
                    flip_bit(path, position)
                case "tear":
                    os.truncate(path, position)
        if self.random.random() < 0.8:
            await cluster.start(index)

    async def disturb(self):
        cluster, switch, draw = self.cluster, self.cluster.switch, self.random
        replica = draw.choice(self.replicas)
        hosts = [f"r{index}" for index in self.replicas] + ["h0", "h1", "h2"]
        match draw.choices(range(8), [4, 4, 2, 1, 3, 1, 0.3, 1])[0]:
            case 0:
                await self.restart(replica)
            case 1:
                for _ in range(cluster.size):
                    switch.cut(*draw.sample(hosts, 2))
            case 2:
                switch.isolate(draw.choice(hosts))  # to the others, the same as a pause
            case 3:
                for pipe in [pipe for pipe in switch.pipes if pipe.host == f"r{replica}"]:
                    pipe.abort()
            case 4:
                await self.heal()
            case 5:
                draw.choice(self.actors).cancel()
                if cluster.serving(replica):
                    self.backups[replica] = cluster.back_up(replica)
            case 6:
                cluster.crash()
                await cluster.start()
            case 7:
                await self.hide_the_good_copy(*draw.sample(self.replicas, 3))

    async def hide_the_good_copy(self, behind, forgetful, good):
        """The sequence that loses data in a store that trusts its disks; too rare by chance."""
        await self.heal()
        self.cluster.switch.isolate(f"r{behind}")
        await asyncio.sleep(1)
        await self.restart(forgetful)
        self.cluster.switch.isolated = {f"r{good}"}
        self.begin(self.read)

    async def heal(self):
        self.cluster.switch.heal()
        for index in self.replicas:
            if index not in self.cluster.running:
                await self.cluster.start(index)

    async def run(self):
        draw = self.random
        asyncio.get_running_loop().blocking_s = lambda: draw.choices([0.001, 0.3], [20, 1])[0]
        await (await self.cluster.start()).settle()
        self.backups = {index: self.cluster.back_up(index) for index in self.replicas}
        for shard in range(SHARDS):
            self.begin(self.own, shard)
        for step in range(FAULTS):
            await asyncio.sleep(draw.expovariate(1.5))
            self.cluster.switch.delay_s = draw.choice([0.001, 0.001, 0.05])
            await self.disturb()
            if draw.random() < 0.4:
                self.begin(self.own, draw.randrange(SHARDS))
            if draw.random() < 0.4:
                self.begin(self.read)
            if step > FAULTS * 0.6 and draw.random() < 0.4:
                self.begin(self.finish)
        await self.heal()
        # Once the faults end, every call must.
        for outcome in await asyncio.gather(*self.actors, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome
        await self.finish(self.cluster.client())
        await self.cluster.settle()
        for index in self.replicas:
            await self.read(self.cluster.client(beside=index))
        self.cluster.crash()
        self.check()

    def check(self):
        acknowledged = {number for *_, number in self.acknowledged}
        for saved in self.sealed:
            assert acknowledged <= set(saved), "a saved batch is not in the sealed round"
            assert len(saved) == len(set(saved)), "a batch is repeated"
        for shard, epoch, saved in self.inherited:
            earlier = {n for s, e, n in self.acknowledged if s == shard and e < epoch}
            assert earlier <= set(saved), "a successor lacks a saved batch"
            final = [number for number in self.sealed[-1] if number % SHARDS == shard]
            assert final[: len(saved)] == saved, "what an owner built on has changed"
        assert len(self.served) == 1, "one version was served with two contents"


def run(root, seed):
    scenario = Scenario(root / str(seed), seed)
    simulate(scenario.run(), limit_s=300)
    return scenario


@pytest.mark.parametrize("seed", range(SEEDS))
def test_nothing_saved_is_lost(cluster, seed):
    assert run(cluster.root, seed).version == 1


def skip_catching_up(patch):
    patch.setattr(server.StoreServer, "serving", property(lambda self: self._disk is not None))


def ignore_fences(patch):
    patch.setattr(Marks, "check_writer", lambda self, segment: None)


def settle_for_one_replica(patch):
    patch.setattr(quorum.Replicas, "is_majority", lambda _, votes: any(v.serving for v in votes))


@pytest.mark.parametrize("break_it", [skip_catching_up, ignore_fences, settle_for_one_replica])
def test_the_scenarios_catch_a_broken_store(cluster, monkeypatch, break_it):
    break_it(monkeypatch)
    with pytest.raises(AssertionError, match=r"saved batch|built on|went back|two contents"):
        for seed in range(200):
            with suppress(TimeoutError):
                run(cluster.root, seed)
