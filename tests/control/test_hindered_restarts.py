"""All members have stopped, and something is in the way of one of them."""

import asyncio
import errno
import os
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from hopfleet.control import member, membership
from hopfleet.control.etcd import NO_OP
from hopfleet.control.wal import read_log_end
from hopfleet.net import Unavailable, free_addresses
from tests.support.etcd import Cluster, etcd_pid, eventually, needs_etcd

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


def test_also_if_its_log_is_the_longest(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            refuse_writes(cluster, await stop_with_one_ahead(cluster))
            await assert_restarts(cluster, patience_s=30)

    asyncio.run(run())


def test_it_goes_back_to_its_disk_once_that_is_mended(tmp_path):
    async def is_back_on_disk(name):
        return etcd_pid(cluster, name) and not (tmp_path / name / "etcd/learner").exists()

    async def run():
        async with cluster:
            refuse_writes(cluster, name := await stop_with_one_ahead(cluster))
            await assert_restarts(cluster)
            await cluster.put("k/meanwhile", b".")
            (tmp_path / name / "etcd.log").rmdir()
            await eventually(lambda: is_back_on_disk(name))
            await cluster.settle()
            await cluster.kill(min(cluster.members.keys() - {name}))
            assert len(await eventually(lambda: cluster.store.get_all("k/"))) == 2

    cluster = Cluster(tmp_path)
    asyncio.run(run())


def test_a_mended_disk_is_brought_up_to_date_while_another_member_is_away(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            refuse_writes(cluster, name := await stop_with_one_ahead(cluster))
            await assert_restarts(cluster)
            away = min(cluster.members.keys() - {name})
            await cluster.settle()
            await cluster.kill(away)
            await cluster.put("k/meanwhile", b".")
            before = read_log_end(tmp_path / name / "etcd")
            (tmp_path / name / "etcd.log").rmdir()
            await asyncio.sleep(3 * member.COMPARE_S)
            assert read_log_end(tmp_path / name / "etcd") != before
            await cluster.put("k/afterwards", b".")
            await cluster.kill(*cluster.running)
            shutil.rmtree(tmp_path / min(cluster.members.keys() - {name, away}))
            cluster.start()
            assert len(await eventually(lambda: cluster.store.get_all("k/"))) == 3

    asyncio.run(run())


def keep_guards_apart(cluster, one, other):
    (nowhere,) = free_addresses(1)

    def run_apart(name):
        far = {one: other, other: one}.get(name)
        members = [
            replace(each, guard=nowhere) if each.name == far else each
            for each in cluster.members.values()
        ]
        return member.run_member(name, members, cluster.directory / name, cluster.credentials)

    cluster.run = run_apart


def test_all_restart_while_a_link_is_broken(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "c")
            keep_guards_apart(cluster, "a", "b")
            await assert_restarts(cluster, patience_s=40)

    asyncio.run(run())


def fail_once(monkeypatch, directory):
    """Whichever of b and c is not ahead."""
    name = min("cb", key=lambda name: read_log_end(directory / name / "etcd"))

    async def run(me, *arguments, run_etcd=member.run_etcd):
        return failures.pop() if me.name == name and failures else await run_etcd(me, *arguments)

    failures = [1]
    monkeypatch.setattr(member, "run_etcd", run)


def test_a_member_that_failed_once_is_tried_again_beside_one_that_always_does(
    tmp_path, monkeypatch
):
    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "a")
            fail_once(monkeypatch, tmp_path)
            shutil.rmtree(tmp_path / "a/etcd")
            monkeypatch.setattr(member._Guard, "_empty_directory", refuse_to_empty)
            await assert_restarts(cluster, patience_s=80)
            with suppress(OSError):  # of its tries to rejoin
                await cluster.kill("a")

    def refuse_to_empty(_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    asyncio.run(run())


def test_a_plan_that_starts_one_in_a_learners_seat_is_given_up(tmp_path, monkeypatch):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            await cluster.kill("a")
            a, members = cluster.members["a"], [*cluster.members.values()]

            async def lose_vote():
                await membership.become_learner(cluster.store, a, members)
                return True

            await eventually(lose_vote)
            for _ in range(2):  # so that both have written down that it was committed
                await cluster.put("k/acknowledged", b".")
            await cluster.kill("b", "c")
            shutil.rmtree(tmp_path / "a")
            fail_once(monkeypatch, tmp_path)
            await assert_restarts(cluster, patience_s=90)

    asyncio.run(run())


def test_a_member_that_cannot_write_keeps_its_seat(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            await cluster.kill("a")
            shutil.rmtree(tmp_path / "a")
            (tmp_path / "a").symlink_to("/proc")  # where not even root can make a file
            with pytest.raises(OSError, match="/a"):
                await cluster.run("a")
            seats = await eventually(lambda: cluster.store.send("cluster/member/list", {}))
            assert [seat.get("isLearner") for seat in seats["members"]] == [None] * 3

    asyncio.run(run())


def test_no_log_is_emptied_before_another_member_is_up(tmp_path, monkeypatch):
    async def fail(me, *_):
        started.append(me.name)
        return 1

    async def has_tried_often():
        return len(started) >= 8

    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "c")
            monkeypatch.setattr(member, "run_etcd", fail)
            monkeypatch.setattr(member, "SEAT_S", 1)
            cluster.start()
            await eventually(has_tried_often)
        assert all(read_log_end(tmp_path / name / "etcd") for name in cluster.members)

    started = []
    asyncio.run(run())


@pytest.mark.parametrize(
    "damage", [lambda mark: bytes(len(mark)), lambda mark: b"3" + mark[1:]], ids=["torn", "flipped"]
)
def test_a_damaged_note_of_its_address_is_no_move(tmp_path, damage):
    async def run():
        async with Cluster(tmp_path) as cluster:
            await stop_with_one_behind(cluster, "c")
            mark = tmp_path / "b/etcd/address"
            mark.write_bytes(damage(mark.read_bytes()))
            await assert_restarts(cluster)

    asyncio.run(run())
