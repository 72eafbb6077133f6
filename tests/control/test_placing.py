"""Which member leads etcd."""

import asyncio

from hopfleet.control import member
from hopfleet.control.placing import CHECK_S
from hopfleet.net import Client
from tests.support.etcd import Cluster, eventually, needs_etcd


@needs_etcd
def test_a_leader_behind_a_slow_link_hands_over(tmp_path, monkeypatch):
    far = set()

    class Delayed(Client):
        """Its guard's calls and those to it. Raft's own would only make etcd slower still."""

        async def call(self, *arguments):
            if far & {self.address, self.owner}:
                await asyncio.sleep(0.8)
            return await super().call(*arguments)

    class Guard(member._Guard):
        def __init__(self, me, *rest):
            super().__init__(me, *rest)
            for client in self._guards.values():
                client.owner = me.guard

    monkeypatch.setattr(member, "Client", Delayed)
    monkeypatch.setattr(member, "_Guard", Guard)

    async def scenario():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            first = await eventually(cluster.leader)
            far.add(cluster.members[first].guard)

            async def has_moved():
                await asyncio.sleep(CHECK_S / 4)
                return await cluster.leader() not in (None, first)

            await eventually(has_moved)
            await cluster.put("key", b".")

    asyncio.run(scenario())
