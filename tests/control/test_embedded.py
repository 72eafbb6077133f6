"""The embedded store starts with all that it had or with nothing, whatever befell its file."""

import asyncio

from hopfleet.control.embedded import EmbeddedStore, serve
from tests.support.network import Switch
from tests.support.simulated_loop import simulate
from tests.support.store import flip_bit

ENTRIES = {"holder/leader": b'{"epoch":7}', "state/1": b"{}"}


async def found_before(path, *writes):
    network = Switch(0.001).network("store")
    server = asyncio.create_task(serve(path, network, "store:1", fleet_stopped=True))
    await asyncio.sleep(1)
    assert not server.done(), server.exception()
    found = await (store := EmbeddedStore(network, "store:1")).get_all("")
    for write in writes:
        assert await store.swap({}, write)
    server.cancel()
    await asyncio.wait([server])
    return found


def test_a_flipped_bit_neither_stops_it_nor_changes_a_value(tmp_path):
    async def scenario():
        await found_before(path := tmp_path / "db", {"a": b"1", "state/1": b"2"}, {"a": None})
        assert await found_before(path, ENTRIES) == {"state/1": b"2"}
        sound = path.read_bytes()
        for position in (n for n, byte in enumerate(sound) if byte or n < 100):
            path.write_bytes(sound)
            flip_bit(path, position)
            assert await found_before(path, {"b": b"3"}) in (ENTRIES, {}), position

    simulate(scenario())
