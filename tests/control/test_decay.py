"""A flipped bit in one member's database, on real etcd."""

import asyncio

from hopfleet.control.etcd import EtcdStore
from hopfleet.net import etcd_file
from tests.support.etcd import Cluster, eventually, needs_etcd
from tests.support.store import flip_bit

SOUND = b"a value that is nowhere else"


@needs_etcd
def test_a_member_whose_copy_differs_is_replaced(tmp_path):
    async def run():
        async with Cluster(tmp_path) as cluster:
            cluster.start()
            await cluster.settle()
            await cluster.put("k", SOUND)
            database = tmp_path / "a/etcd/member/snap/db"
            await eventually(lambda: asyncio.sleep(0, SOUND in database.read_bytes()))
            seat = (await cluster.ask("a", "maintenance/status"))["header"]["member_id"]
            alone = EtcdStore([cluster.members["a"].client], etcd_file(cluster.credentials))
            while (at := database.read_bytes().find(SOUND)) >= 0:
                flip_bit(database, at)

            async def is_mended():
                await cluster.put("other", b"")  # until a write, etcd answers from its memory
                status = await cluster.ask("a", "maintenance/status")
                return status["header"]["member_id"] != seat and await alone.get("k") == SOUND

            await eventually(is_mended)
            await alone.close()

    asyncio.run(run())
