"""Replicas that run for only a few seconds at a time, as under `hopfleet map` with a tiny job."""

import asyncio

from hopfleet.store import files
from tests.support.store import batch


async def test_they_free_what_was_pruned(cluster, monkeypatch):
    monkeypatch.setattr(files, "IDLE_S", 0)
    for number in range(1, 6):
        await (await cluster.start()).settle()
        await asyncio.sleep(1.5)
        store = cluster.client()
        await (await store.take_over(number, 0, epoch=number)).save(batch(number))
        await store.publish(number, number, cluster.built(str(number)), epoch=number)
        await store.prune(number, number)
        await asyncio.sleep(0.5)
        cluster.stop()
    for disk in map(cluster.directory, range(3)):
        assert {each.name.split(".")[1] for each in disk.glob("bundles/map.*")} == {"4", "5"}
        assert {each.name.split(".")[1] for each in disk.glob("segments/shard*")} == {"4", "5"}
