"""Replicas that found a fleet together take none of each other for strangers."""

import asyncio

from hopfleet.net import Client
from hopfleet.store.disk import Disk
from hopfleet.store.marks import Marks
from hopfleet.store.protocol import MERGE


async def test_a_disk_that_is_named_during_a_call_is_not_another_fleets(cluster, monkeypatch):
    async def named_meanwhile(disk, marks):
        await remember(disk, marks | founder)

    founder, remember = Marks(names=frozenset({7}), is_named=True, sender=1), Disk.remember
    await cluster.start(0)
    replica = cluster.running[0][0]
    while replica._disk is None:
        await asyncio.sleep(0.01)
    client = Client(cluster.switch.network("r1"), cluster.addresses[0])
    monkeypatch.setattr(Disk, "remember", named_meanwhile)
    assert not founder.contradicts((await client.call(MERGE, founder)).marks)
