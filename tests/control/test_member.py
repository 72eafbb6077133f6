"""The guard, on real etcd."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys

import aiohttp
import pytest

from hopfleet.control import membership
from hopfleet.control.daemon import Member, run_etcd
from hopfleet.control.wal import UNREADABLE, read_log_end
from hopfleet.net import Unavailable, coordinator_file, etcd_file, free_addresses
from hopfleet.net.identity import etcd_trust_file
from tests.support.etcd import Cluster, etcd_pid, eventually, needs_etcd

pytestmark = needs_etcd


class Unguarded(Cluster):
    """etcd as it is usually run."""

    async def run(self, name):
        (self.directory / name).mkdir(exist_ok=True)
        members = [*self.members.values()]
        data_dir = self.directory / name / "etcd"
        await run_etcd(self.members[name], members, data_dir, self.credentials, "token")


def back_up(cluster, name):
    shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")


def spoil(cluster, name, how):
    path = cluster.directory / name
    if how in ("empty", "old"):
        shutil.rmtree(path)
    if how == "old":
        shutil.copytree(cluster.directory / f"{name}.old", path)
    if how == "corrupt":
        (path / "etcd/member/snap/db").write_bytes(b"junk" * 10_000)


async def everything(cluster):
    return await eventually(lambda: cluster.store.get_all("k/"))


async def seat(cluster, name):
    return (await eventually(lambda: cluster.ask(name, "maintenance/status")))["header"][
        "member_id"
    ]


async def leave_one_sound_copy(cluster, how):
    """`b` is down while `a` and `c` acknowledge a write. Both die, and `a` loses its disk."""
    cluster.start()
    await cluster.settle()
    await cluster.put("k/early", b".")
    with frozen(etcd_pid(cluster, "a")):
        back_up(cluster, "a")
    await cluster.kill("b")
    await cluster.put("k/acknowledged", b".")
    await cluster.kill("a", "c")
    spoil(cluster, "a", how)


@contextlib.contextmanager
def frozen(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("how", ["old", "empty"])
def test_without_the_guard_an_acknowledged_write_is_lost(tmp_path, how):
    async def run():
        async with Unguarded(tmp_path) as cluster:
            await leave_one_sound_copy(cluster, how)
            cluster.start("a")
            await eventually(lambda: asyncio.sleep(0, read_log_end(tmp_path / "a/etcd")))
            cluster.start("b")
            assert set(await everything(cluster)) == {"k/early"}

    asyncio.run(run())


@pytest.mark.parametrize("how", ["old", "empty"])
def test_the_guard_waits_for_the_sound_copy(tmp_path, how):
    async def run():
        async with Cluster(tmp_path) as cluster:
            await leave_one_sound_copy(cluster, how)
            cluster.start("a", "b")
            with pytest.raises(Unavailable):
                await cluster.store.get("k/early")
            assert etcd_pid(cluster, "a") is etcd_pid(cluster, "b") is None
            cluster.start("c")
            assert set(await everything(cluster)) == {"k/early", "k/acknowledged"}
            await cluster.settle()

    asyncio.run(run())


def test_a_returning_member_takes_a_new_seat_and_can_then_carry_the_quorum(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            with frozen(etcd_pid(cluster, "a")):
                back_up(cluster, "a")
            for how in "old", "empty", "corrupt", "sound":
                before = await seat(cluster, "a")
                await cluster.put(f"k/{how}", b".")
                await cluster.kill("a")
                spoil(cluster, "a", how)
                cluster.start("a")
                await cluster.settle()
                assert await seat(cluster, "a") != before
            await cluster.kill("b")
            await cluster.put("k/without b", b".")
            assert len(await everything(cluster)) == 5

    asyncio.run(run())


def test_a_member_can_come_back_at_another_address(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            await cluster.kill("a")
            spoil(cluster, "a", "empty")
            cluster.members["a"] = Member("a", *free_addresses(3))
            cluster.start("a")
            await cluster.settle()
            await cluster.kill("b")
            await cluster.put("k/1", b".")
            assert await everything(cluster) == {"k/1": b"."}

    asyncio.run(run())


def test_a_whole_restart_passes_over_a_disk_that_etcd_cannot_use(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.put("k/1", b".")
            await cluster.settle()
            await cluster.kill(*"abc")
            spoil(cluster, "a", "corrupt")
            cluster.start()
            await cluster.settle()
            assert set(await everything(cluster)) == {"k/1"}

    asyncio.run(run())


@pytest.mark.parametrize("how", ["old", "empty"])
def test_a_whole_restart_that_catches_a_learner_survives_a_bad_disk(tmp_path, monkeypatch, how):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            with frozen(etcd_pid(cluster, "b")):
                back_up(cluster, "b")
            await cluster.put("k/1", b".")
            await cluster.kill("a")
            caught_up = asyncio.Event()

            async def never_promote(*_):
                caught_up.set()
                await asyncio.Event().wait()

            with monkeypatch.context() as patch:
                patch.setattr(membership, "promote", never_promote)
                cluster.start("a")
                await eventually(lambda: asyncio.sleep(0, caught_up.is_set()))
            await cluster.kill(*"abc")
            spoil(cluster, "b", how)
            cluster.start()
            await cluster.settle()
            assert set(await everything(cluster)) == {"k/1"}

    asyncio.run(run())


def test_clients_get_past_a_frozen_leader_and_read_nothing_stale_from_it(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.put("k/1", b"old")
            await cluster.settle()
            leader = await eventually(cluster.leader)
            cluster.store._endpoints.sort(key=lambda at: at != cluster.members[leader].client)
            with frozen(etcd_pid(cluster, leader)):
                await cluster.put("k/1", b"new")
            cluster.store._endpoints[:] = [cluster.members[leader].client]
            assert await everything(cluster) == {"k/1": b"new"}

    asyncio.run(run())


def test_of_five_a_member_rejoins_although_another_died_half_way(tmp_path):
    async def run():
        async with Cluster(tmp_path, "abcde") as cluster:
            cluster.start()
            await cluster.settle()
            gone = await seat(cluster, "a")
            await cluster.kill("a", "b")
            await cluster.put("k/1", b".")
            await cluster.store.send("cluster/member/remove", {"ID": gone})
            cluster.start("b")
            await cluster.settle()
            seats = (await cluster.store.send("cluster/member/list", {}))["members"]
            assert [each.get("isLearner") for each in seats] == [None] * 5
            cluster.start("a")
            await cluster.settle()

    asyncio.run(run())


def test_newcomers_join_while_one_is_down_which_then_returns_with_the_short_list(tmp_path):
    async def run():
        async with Cluster(tmp_path, "abcde") as cluster:
            five = cluster.members
            cluster.members = three = {name: five[name] for name in "abc"}
            cluster.start()
            await cluster.settle()
            await cluster.kill("c")
            for listed, name in (five, "d"), (five, "e"), (three, "c"):
                cluster.members = listed
                cluster.start(name)
                cluster.members = five
                await cluster.settle()

    asyncio.run(run())


async def storm(cluster, rng, faults):
    """Kill any members at any moment under writes. Return the keys that were acknowledged."""
    acknowledged = set()

    async def write():
        for number in itertools.count():
            with contextlib.suppress(Unavailable):
                await cluster.store.swap({}, {f"k/{number}": b"."})
                acknowledged.add(f"k/{number}")
            await asyncio.sleep(0.01)

    cluster.start()
    await cluster.settle()
    for name in cluster.members:
        back_up(cluster, name)
    writer = asyncio.create_task(write())
    for _ in range(faults):
        victims = rng.sample(sorted(cluster.members), rng.randint(1, len(cluster.members)))
        how = rng.choice(["sound", "sound", "old", "empty"])
        if how != "sound":  # disks fail one at a time
            await cluster.settle()
        await cluster.kill(*victims)
        spoil(cluster, victims[0], how)
        for name in victims:
            await asyncio.sleep(rng.uniform(0, 0.3))
            cluster.start(name)
        await asyncio.sleep(rng.uniform(0, 2))
    await cluster.settle()
    await cluster.put("k/last", b".")
    writer.cancel()
    return acknowledged


@pytest.mark.parametrize("seed", range(int(os.environ.get("HOPFLEET_ETCD_STORMS", "1"))))
def test_a_storm_of_kills_and_bad_disks_loses_nothing(tmp_path, seed):
    async def run():
        async with Cluster(tmp_path, "abcde" if seed % 3 == 2 else "abc") as cluster:
            acknowledged = await storm(cluster, random.Random(seed), faults=10)
            assert acknowledged
            assert acknowledged <= set(await everything(cluster))

    asyncio.run(run())


def test_etcd_admits_only_its_own_certificate(tmp_path):
    async def version(cluster, address, certificate):
        context = ssl.create_default_context(cafile=etcd_trust_file(cluster.credentials))
        if certificate:
            context.load_cert_chain(certificate)
        async with aiohttp.request(
            "GET", f"https://{address}/version", connector=aiohttp.TCPConnector(ssl=context)
        ) as response:
            return await response.json()

    async def run():
        async with Cluster(tmp_path, "a") as cluster:
            cluster.start()
            await cluster.settle()
            for address in cluster.members["a"].client, cluster.members["a"].peer:
                assert "etcdserver" in await version(
                    cluster, address, etcd_file(cluster.credentials)
                )
                for certificate in None, coordinator_file(cluster.credentials):
                    with pytest.raises(aiohttp.ClientError):
                        await version(cluster, address, certificate)

    asyncio.run(run())


def test_the_log_reader_agrees_with_etcd_across_segments_and_survives_damage(tmp_path):
    async def run():
        async with Cluster(tmp_path, "a") as cluster:
            cluster.start()
            await cluster.settle()
            while len(list(tmp_path.glob("a/etcd/member/wal/*.wal"))) < 2:
                await cluster.put("k/big", bytes(1_000_000))
            statuses = []
            for _ in range(2):  # the new segment's first entry comes between them
                status = await eventually(lambda: cluster.ask("a", "maintenance/status"))
                statuses.append((status, read_log_end(tmp_path / "a/etcd")))
                await cluster.put("k/small", b".")
            return statuses

    for status, end in asyncio.run(run()):
        told = status["header"]["cluster_id"], status["raftTerm"], status["raftIndex"]
        assert (end.cluster, end.term, end.index) == tuple(map(int, told))

    older, newer = sorted(tmp_path.glob("a/etcd/member/wal/*.wal"))
    older.unlink()
    whole, data = read_log_end(tmp_path / "a/etcd"), newer.read_bytes()[:1000].rstrip(b"\0")
    for size in range(len(data)):
        for padding in 0, 1000:
            newer.write_bytes(data[:size] + bytes(padding))
            torn = read_log_end(tmp_path / "a/etcd")
            assert torn is None or torn.index <= whole.index
    newer.write_bytes(b"junk" * 100)
    assert read_log_end(tmp_path / "a/etcd").cluster == UNREADABLE


@pytest.mark.skipif(not shutil.which("etcdctl"), reason="etcdctl is not installed")
def test_a_backup_restored_on_every_member_is_served(tmp_path):
    def etcdctl(*arguments):
        subprocess.run(["etcdctl", *map(str, arguments)], check=True, capture_output=True)

    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.put("k/1", b".")
            await cluster.settle()
            key, backup = etcd_file(cluster.credentials), tmp_path / "backup.db"
            tls = (
                f"--cacert={etcd_trust_file(cluster.credentials)}",
                f"--cert={key}",
                f"--key={key}",
            )
            etcdctl(*tls, f"--endpoints={cluster.members['a'].client}", "snapshot", "save", backup)
            await cluster.kill(*"abc")
            peers = ",".join(f"{name}={each.peer_url}" for name, each in cluster.members.items())
            for name, member in cluster.members.items():
                spoil(cluster, name, "empty")
                etcdctl(
                    *("snapshot", "restore", backup, f"--name={name}"),
                    f"--data-dir={tmp_path / name / 'etcd'}",
                    f"--initial-cluster={peers}",
                    f"--initial-advertise-peer-urls={member.peer_url}",
                )
            cluster.start()
            await cluster.settle()
            assert set(await everything(cluster)) == {"k/1"}

    asyncio.run(run())


def test_etcd_dies_with_its_guard(tmp_path):
    async def refuses(cluster):
        try:
            await cluster.ask("a", "maintenance/status")
        except Unavailable as error:
            return "Cannot connect" in str(error)

    async def run():
        async with Cluster(tmp_path, "a") as cluster:
            arguments = "a", [cluster.members["a"]], tmp_path / "a", cluster.credentials
            script = (
                "import asyncio; from pathlib import PosixPath; "
                "from hopfleet.control.member import *; "
                f"asyncio.run(run_member(*{arguments!r}))"
            )
            with subprocess.Popen([sys.executable, "-c", script]) as guard:
                try:
                    await cluster.put("k/1", b".")
                finally:
                    guard.kill()
            assert await eventually(lambda: refuses(cluster))

    asyncio.run(run())
