import asyncio
from contextlib import nullcontext

import pytest

from hopfleet.control import member
from hopfleet.control.daemon import check_etcd
from hopfleet.core.errors import InputError
from tests.support.etcd import Cluster, etcd_pid, needs_etcd


@pytest.mark.parametrize(
    ("said", "refusal"),
    [
        ("etcd Version: 3.3.25", "is etcd 3.3.25; hopfleet needs 3.4"),
        ("etcd Version: 3.4.23", None),
        ("etcd Version: 3.10.0-rc.1", None),
        ("unsupported architecture", "gives no version"),
    ],
)
def test_only_an_etcd_with_learners_is_taken(tmp_path, monkeypatch, said, refusal):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho {said}\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InputError, match=refusal) if refusal else nullcontext():
        check_etcd()


@needs_etcd
def test_a_member_whose_etcd_is_too_old_keeps_its_seat_and_its_log(tmp_path, monkeypatch, caplog):
    async def seats(cluster):
        return {each["ID"] for each in (await cluster.ask("a", "cluster/member/list"))["members"]}

    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            before = await seats(cluster)
            await cluster.kill("c")
            await cluster.put("key", b"value")
            with monkeypatch.context() as downgraded:
                downgraded.setattr(member, "check_etcd", lambda: (3, 0))
                downgraded.setattr(member, "RECHECK_S", 0.5)
                cluster.start("c")
                await asyncio.sleep(5)
                assert await seats(cluster) == before and etcd_pid(cluster, "c") is None
                assert "c has etcd 3.0, but needs 3." in caplog.text
            await cluster.settle()

    asyncio.run(run())
