"""How long three guarded etcd members take to start, rejoin and hand over a role lease.

python -m bench.etcd_failover
"""

import asyncio
import os
import signal
import statistics
import tempfile
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path
from time import monotonic

from hopfleet.control.etcd import EtcdStore
from hopfleet.control.role_lease import claim, wait_for_vacancy
from hopfleet.net import etcd_file
from tests.support.etcd import Cluster, etcd_pid, eventually

TRIALS = 10
seconds = defaultdict(list)


@contextmanager
def timed(what):
    began = monotonic()
    yield
    seconds[what].append(monotonic() - began)


async def acquire(store, role):
    return await claim(store, await wait_for_vacancy(store, role))


async def fail_over(cluster, fault):
    """A holder fails along with etcd's leader, which its rival and a bystander were using."""
    leader = await eventually(cluster.leader)
    nearest_first = sorted(cluster.members.values(), key=lambda member: member.name != leader)
    store = EtcdStore([member.client for member in nearest_first], etcd_file(cluster.credentials))
    holder, bystander = [await acquire(store, f"{fault}/{who}") for who in ("holder", "bystander")]
    holding, standing_by = asyncio.create_task(holder.keep()), asyncio.create_task(bystander.keep())
    rival = asyncio.create_task(acquire(store, holder.role))
    await asyncio.sleep(1.02)  # just after a renewal, which is the worst moment
    holding.cancel()
    least_s = bystander.authority_until - monotonic()
    with timed(f"takeover after {fault} of holder and leader"):
        if fault == "kill":
            await cluster.kill(leader)
        else:
            os.kill(etcd_pid(cluster, leader), signal.SIGSTOP)
        while not rival.done():
            least_s = min(least_s, bystander.authority_until - monotonic())
            await asyncio.sleep(0.01)
    seconds[f"least authority left to a bystander, {fault}"].append(least_s)
    standing_by.cancel()
    await store.close()
    if fault == "freeze":
        await cluster.kill(leader)
    with timed("a returning member votes again"):
        cluster.start(leader)
        await cluster.settle()


async def trial(directory):
    async with Cluster(directory) as cluster:
        with timed("first write to a new cluster"):
            cluster.start()
            await cluster.put("key", b"")
        await cluster.settle()
        for fault in "kill", "freeze":
            await fail_over(cluster, fault)
        await cluster.kill(*cluster.members)
        with timed("first write after a whole restart"):
            cluster.start()
            await cluster.put("key", b"")


if __name__ == "__main__":
    for _ in range(TRIALS):
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(trial(Path(scratch)))
    for what, each in seconds.items():
        print(f"{what}: {min(each):.2f} / {statistics.median(each):.2f} / {max(each):.2f} s")
