"""What replicas and workers read from the control store."""

import asyncio

import msgspec

from hopfleet.control import embedded
from hopfleet.control.membership import sole_change
from hopfleet.control.role_lease import claim, wait_for_vacancy
from hopfleet.coordinator.state import KEEPER, Duty, Seat, read_seats, succession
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


def test_a_failed_replicas_workers_are_dealt_out_among_the_others():
    duty, replicas = Duty(1, 4), ["a", "b", "c"]
    assert [succession(duty, role, {}, replicas)[0] for role in duty.roles] == list("abcab")
    seats = {role: Seat(host, "", 1) for role, host in zip(duty.roles, "aaabc", strict=True)}
    orders = [succession(duty, role, seats, replicas) for role in duty.roles[:3]]
    assert sorted(orders[1][0] + orders[2][0]) == ["b", "c"]
    assert [order[-1] for order in orders] == ["a"] * 3
