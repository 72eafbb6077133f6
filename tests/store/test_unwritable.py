"""Replicas that can be read but not written, and one that cannot ask the others."""

import asyncio
import errno
import os
from pathlib import Path

import pytest

from hopfleet.store import disk
from tests.support.store import batch, map_text, numbers, stalls


def refuse_writes(monkeypatch, directory, code):
    def refusing(write):
        def attempt(path, *more):
            if isinstance(path, Path) and path.is_relative_to(directory):
                raise OSError(code, os.strerror(code))
            return write(path, *more)

        return attempt

    monkeypatch.setattr(disk, "_write_state", refusing(disk._write_state))
    monkeypatch.setattr(os, "utime", refusing(os.utime))


@pytest.mark.parametrize("code", [errno.EROFS, errno.ENOSPC])
async def test_after_a_crash_of_all_the_others_catch_up_from_it(cluster, monkeypatch, code):
    await (await cluster.start()).settle()
    cluster.switch.isolate("r2")
    store = cluster.client()
    await (await store.take_over(1, 0, epoch=1)).save(batch(7))
    await store.publish(1, 1, cluster.built("a"), epoch=1)
    cluster.crash()
    cluster.switch.heal()
    cluster.wipe(1)
    refuse_writes(monkeypatch, cluster.directory(0), code)
    await cluster.start()
    assert await asyncio.wait_for(map_text(cluster.client(), 1), 60) == "a"
    assert numbers(await cluster.client().read(1)) == [7]
    assert not cluster.serving(0)


async def test_its_word_does_not_make_a_fence_last(cluster, monkeypatch):
    await (await cluster.start()).settle()
    refuse_writes(monkeypatch, cluster.directory(0), errno.EROFS)
    cluster.switch.isolate("r2")
    assert await stalls(cluster.client().cancel(1))


@pytest.mark.parametrize("away", [["r2"], ["r0", "r1"], ["r0"]])
async def test_a_replica_is_a_backup_only_if_enough_others_answer(cluster, away):
    await (await cluster.start()).settle()
    replica = cluster.running[2][0]
    cluster.crash(2)
    for host in away:
        cluster.switch.isolate(host)
    assert await replica.fill_gaps() == (away == ["r0"])
