"""A guarded etcd cluster on loopback, with all its guards in the test's event loop."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest

from hopfleet.control.etcd import EtcdStore, Gateway
from hopfleet.control.member import Member, run_member
from hopfleet.net import Unavailable, etcd_file, free_addresses
from hopfleet.net.authority import make_credentials

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")

PATIENCE_S = 90


async def eventually(attempt):
    """The first outcome of `attempt()` that is true and not `Unavailable`."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(Unavailable):
                if outcome := await attempt():
                    return outcome
            await asyncio.sleep(0.02)


class Cluster:
    def __init__(self, directory, names="abc"):
        self.directory = directory
        self.credentials = directory / "credentials"
        make_credentials(self.credentials)
        free = iter(free_addresses(3 * len(names)))
        self.members = {name: Member(name, next(free), next(free), next(free)) for name in names}
        endpoints = [member.client for member in self.members.values()]
        self.store = EtcdStore(endpoints, etcd_file(self.credentials))
        self.gateway = Gateway(etcd_file(self.credentials))
        self.running = {}

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        await self.kill(*self.running)
        await self.store.close()
        await self.gateway.close()

    def run(self, name):
        return run_member(name, [*self.members.values()], self.directory / name, self.credentials)

    def start(self, *names):
        for name in names or self.members:
            self.running[name] = asyncio.create_task(self.run(name))

    async def kill(self, *names):
        """etcd gets SIGKILL."""
        tasks = [self.running.pop(name) for name in names]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def ask(self, name, path, body=None):
        return await self.gateway.post(self.members[name].client, path, body or {}, 1)

    async def settle(self):
        """Wait until every running member answers linearizable reads, as no learner does."""
        for name in self.running:
            await eventually(lambda name=name: self.ask(name, "kv/range", {"key": "AA=="}))

    async def put(self, key, value):
        await eventually(lambda: self.store.swap({}, {key: value}))

    async def leader(self):
        for name in self.running:
            status = await eventually(lambda name=name: self.ask(name, "maintenance/status"))
            if status.get("leader") == status["header"]["member_id"]:
                return name
        return None


def etcd_pid(cluster, name):
    """Of this member's etcd, which is a child of this thread; None if it is not running."""
    flag = f"--data-dir={cluster.directory / name / 'etcd'}\0".encode()
    for pid in Path("/proc/thread-self/children").read_text().split():
        with contextlib.suppress(OSError):
            if flag in Path(f"/proc/{pid}/cmdline").read_bytes():
                return int(pid)
    return None
