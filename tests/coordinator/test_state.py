"""What replicas and workers read from the control store."""

import asyncio

import msgspec

from hopfleet.control import embedded
from hopfleet.control.membership import sole_change
from hopfleet.control.tenure import claim, wait_for_vacancy
from hopfleet.coordinator.state import KEEPER, Seat, read_seats
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

ADDRESS = "store:1"


def test_seats_can_be_read_while_an_etcd_member_rejoins(tmp_path):
    async def scenario():
        switch, seat = Switch(), Seat("a", "a:7404", 1)
        server = asyncio.create_task(
            embedded.serve(tmp_path / "db", switch.network("store"), ADDRESS, fleet_stopped=True)
        )
        control = embedded.EmbeddedStore(switch.network("a"), ADDRESS)
        vacancy = await wait_for_vacancy(control, KEEPER)
        await claim(control, vacancy, msgspec.json.encode(seat).decode())
        async with sole_change(control):
            assert await read_seats(control) == {KEEPER: seat}
        server.cancel()

    simulate(scenario())
