"""An operator who names only a follower."""

import asyncio
from contextlib import ExitStack, closing

import pytest

from hopfleet.coordinator import calls, operator
from hopfleet.core.errors import HopfleetError
from hopfleet.core.status import FleetStatus, ReplicaStatus
from hopfleet.net import Server, TlsNetwork, coordinator_file, free_addresses
from hopfleet.net.authority import make_credentials


async def through_a_follower(home, leads):
    make_credentials(home)
    follower, leader = free_addresses(2)
    named = ReplicaStatus(name="b", state="up", leader=True, address=leader)
    with ExitStack() as stack:
        for number, address in enumerate([follower, leader]):
            server = stack.enter_context(closing(Server(TlsNetwork(coordinator_file(home)))))
            server.handle(calls.LEADS, lambda *_, at=address: leads and at == leader)
            server.handle(calls.FLEET_STATUS, lambda *_: FleetStatus(time=0, replicas=[named]))
            server.handle(calls.COMMAND, lambda *_, number=number: calls.Obeyed(number))
            await server.listen(address)
        ask = operator.Operator([follower], home).ask
        return await asyncio.to_thread(ask, calls.COMMAND, calls.Command.START)


def test_the_call_goes_to_the_leader_that_it_names(tmp_path):
    assert asyncio.run(through_a_follower(tmp_path, leads=True)).round == 1


def test_a_leader_that_is_named_but_no_longer_leads_gets_no_call(tmp_path, monkeypatch):
    monkeypatch.setattr(operator, "PATIENCE_S", 2 * operator.REFERRAL_S)
    with pytest.raises(HopfleetError, match="no leader"):
        asyncio.run(through_a_follower(tmp_path, leads=False))
