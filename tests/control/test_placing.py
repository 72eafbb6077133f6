"""Which member leads etcd."""

import asyncio

import pytest

from hopfleet.control import member
from hopfleet.control.etcd import Gateway
from hopfleet.control.placing import CHECK_S
from hopfleet.net import Client, Unavailable
from tests.support.etcd import Cluster, eventually, needs_etcd


@needs_etcd
@pytest.mark.parametrize("trip_s", [0.8, 3.0])
def test_a_leader_behind_a_slow_link_hands_over(tmp_path, monkeypatch, trip_s):
    far = set()

    class Delayed(Client):
        """Its guard's calls and those to it. Raft's own would only make etcd slower still."""

        async def call(self, method, request, timeout_s):
            if far & {self.address, self.owner}:
                await asyncio.sleep(min(trip_s, timeout_s))
                if trip_s > timeout_s:
                    raise Unavailable("no answer in time")
            return await super().call(method, request, timeout_s)

    class Guard(member._Guard):
        def __init__(self, me, *rest):
            super().__init__(me, *rest)
            for client in self._guards.values():
                client.owner = me.guard

    monkeypatch.setattr(member, "Client", Delayed)
    monkeypatch.setattr(member, "_Guard", Guard)
    assert_hands_over(tmp_path, lambda leader: far.add(leader.guard))


@needs_etcd
def test_a_leader_with_a_slow_disk_hands_over(tmp_path, monkeypatch):
    slow, fsyncs = set(), Gateway.fsyncs

    async def slowed(gateway, endpoint):
        count, spent_s = await fsyncs(gateway, endpoint)
        return count, spent_s + count * (endpoint in slow)

    monkeypatch.setattr(Gateway, "fsyncs", slowed)
    assert_hands_over(tmp_path, lambda leader: slow.add(leader.client))


def assert_hands_over(tmp_path, hamper):
    async def scenario():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            first = await eventually(cluster.leader)
            hamper(cluster.members[first])

            async def has_moved():
                await asyncio.sleep(CHECK_S / 4)
                await cluster.put("key", b"")  # as a fleet does all the time
                return await cluster.leader() not in (None, first)

            await eventually(has_moved)
            await cluster.put("key", b".")

    asyncio.run(scenario())
