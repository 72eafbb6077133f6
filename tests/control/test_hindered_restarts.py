"""All members have stopped, and something is in the way of one of them."""

import asyncio
import shutil
from contextlib import suppress

from msgspec.structs import replace

from hopfleet.control import member
from hopfleet.control.etcd import NO_OP
from hopfleet.control.wal import read_log_end
from hopfleet.net import Unavailable, free_addresses
from tests.support.etcd import Cluster, eventually, needs_etcd
from tests.support.known import known_issue

pytestmark = needs_etcd


async def stop_with_one_behind(cluster, name):
    cluster.start()
    await cluster.settle()
    await cluster.kill(name)
    await cluster.put("k/acknowledged", b".")
    await cluster.kill(*cluster.running)


async def assert_restarts(cluster, patience_s=60):
    cluster.start()
    found = None
    with suppress(TimeoutError):
        found = await asyncio.wait_for(eventually(lambda: cluster.store.get_all("k/")), patience_s)
    assert found == {"k/acknowledged": b"."}


def refuse_writes(cluster, name):
    """Unlike a file's mode, this holds for root too."""
    (path := cluster.directory / name / "etcd.log").unlink()
    path.mkdir()


def test_a_member_that_starts_empty_waits_for_a_slow_one(tmp_path, monkeypatch):
    async def run_slowly(me, *arguments, run_etcd=member.run_etcd):
        await asyncio.sleep(3 * (me.name == "b"))
        return await run_etcd(me, *arguments)

    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "a")
            (tmp_path / "a/etcd/learner").touch()
            shutil.rmtree(tmp_path / "c")
            monkeypatch.setattr(member, "run_etcd", run_slowly)
            await assert_restarts(cluster)

    asyncio.run(run())


def test_a_member_whose_disk_takes_no_writes_is_passed_over(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "c")
            refuse_writes(cluster, "a")
            await assert_restarts(cluster)
            with suppress(OSError):  # of its tries to rejoin
                await cluster.kill("a")

    asyncio.run(run())


async def stop_with_one_ahead(cluster):
    """Return the leader, which has taken a write that nobody else got."""
    while True:  # it may step down first
        cluster.start()
        await cluster.settle()
        await cluster.put("k/acknowledged", b".")
        leader = await eventually(cluster.leader)
        await cluster.kill(*cluster.members.keys() - {leader})
        with suppress(Unavailable):
            await cluster.ask(leader, "kv/txn", NO_OP)
        await cluster.kill(leader)
        ends = {name: read_log_end(cluster.directory / name / "etcd") for name in cluster.members}
        if ends.pop(leader) > max(ends.values()):
            return leader


@known_issue("etcd's longest log on a read-only disk")
def test_also_if_its_log_is_the_longest(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            refuse_writes(cluster, await stop_with_one_ahead(cluster))
            await assert_restarts(cluster, patience_s=30)

    asyncio.run(run())


@known_issue("a restart of all replicas beside a broken link")
def test_all_restart_while_a_link_is_broken(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "c")
            (nowhere,) = free_addresses(1)

            def run_apart(name):
                far = {"a": "b", "b": "a"}.get(name)
                members = [
                    replace(each, guard=nowhere) if each.name == far else each
                    for each in cluster.members.values()
                ]
                return member.run_member(name, members, tmp_path / name, cluster.credentials)

            cluster.run = run_apart
            await assert_restarts(cluster, patience_s=40)

    asyncio.run(run())
