"""Restarts of every member that plain etcd would not get past."""

import asyncio

from hopfleet.control import membership
from hopfleet.control.daemon import Member
from hopfleet.net import free_addresses
from tests.control.test_member import back_up, everything, frozen, spoil
from tests.support.etcd import Cluster, etcd_pid, eventually, needs_etcd

pytestmark = needs_etcd


def test_members_that_all_have_new_addresses_form_a_new_cluster(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            await cluster.kill(*"abc")
            cluster.members = {name: Member(name, *free_addresses(3)) for name in "abc"}
            cluster.start()
            await cluster.settle()

    asyncio.run(run())


def test_a_learner_with_the_longest_log_does_not_leave_the_rest_without_a_leader(
    tmp_path, monkeypatch
):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            await cluster.put("k/1", b".")
            await cluster.kill("a")
            with monkeypatch.context() as patch:
                caught_up = asyncio.Event()
                never = lambda *_: caught_up.set() or asyncio.Event().wait()  # noqa: E731
                patch.setattr(membership, "promote", never)
                cluster.start("a")
                await caught_up.wait()
                await cluster.put("other", b".")
                with frozen(etcd_pid(cluster, "b")), frozen(etcd_pid(cluster, "c")):
                    back_up(cluster, "b")
                    back_up(cluster, "c")
                await cluster.put("in flight", b".")  # the voters are about to lose it

                async def has_arrived():
                    _, pairs = await cluster.gateway.contents(cluster.members["a"].client)
                    return len(pairs) == 3

                await eventually(has_arrived)
                await cluster.kill(*"abc")
            for name in "bc":
                spoil(cluster, name, "old")
            cluster.start()
            assert await everything(cluster) == {"k/1": b"."}
            await cluster.settle()

    asyncio.run(run())
