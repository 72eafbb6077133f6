"""Calls across a broken link, in virtual time."""

import asyncio
from contextlib import suppress
from unittest import mock

import msgspec
import pytest

from hopfleet.coordinator import calls
from hopfleet.coordinator.detours import RETURN_S, Junction, Route
from hopfleet.coordinator.view import View
from hopfleet.net import Client, Denied, Method, Refused, Role, Server, Unavailable
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

REPLICAS = ["a:1", "b:1", "c:1"]
DOUBLE = Method("double", int, int)


def double(number, _peer):
    if number < 0:
        raise Refused("negative")
    return 2 * number


async def fleet():
    switch = Switch(delay_s=0.01)
    for address in REPLICAS:
        server = Server(network := switch.network(address[0]))
        Junction(network, REPLICAS).mount(server)
        await server.listen(address)
    worker = Server(switch.network("a"))
    worker.handle(DOUBLE, double)
    await worker.listen("a:5")
    return switch, Route(switch.network("b"), "a:5", REPLICAS)


async def time_of_a_call(route):
    """Of the first that succeeds."""
    clock = asyncio.get_running_loop().time
    while True:
        began = clock()
        with suppress(Unavailable):
            assert await route.call(DOUBLE, 21, 1.0) == 42
            return clock() - began


@pytest.mark.parametrize("cuts", [["ab"], ["ba"], ["ab", "ba"]])
def test_calls_go_round_a_broken_link_and_return_to_it(cuts):
    async def scenario():
        switch, route = await fleet()
        await time_of_a_call(route)
        direct_s = await time_of_a_call(route)
        for ends in cuts:
            switch.cut(*ends)
        await asyncio.wait_for(time_of_a_call(route), 10)
        with pytest.raises(Refused, match="negative"):
            await route.call(DOUBLE, -1)
        assert await time_of_a_call(route) > 1.5 * direct_s
        switch.heal()
        for _ in range(3):
            await asyncio.sleep(RETURN_S)
            last_s = await time_of_a_call(route)
        assert last_s == pytest.approx(direct_s)

    simulate(scenario())


def test_only_what_no_replica_reaches_is_silent():
    async def scenario():
        switch, route = await fleet()
        found = []
        for fault in lambda: switch.cut("b", "a"), lambda: switch.isolate("a"), switch.heal:
            fault()
            await route.find_way()
            found.append(route.is_silent)
        return found

    assert simulate(scenario()) == [False, True, False]


def test_a_replica_passes_nothing_on_to_other_hosts():
    async def scenario():
        switch, _ = await fleet()
        with pytest.raises(Refused, match="no replica's host"):
            await Client(switch.network("b"), "c:1").call(calls.REACHES, "elsewhere:1")

    simulate(scenario())


def test_a_replica_lends_an_operator_no_rights():
    async def scenario():
        switch, _ = await fleet()
        client = Client(switch.network("desk", Role.OPERATOR), "c:1")
        assert await client.call(calls.REACHES, "a:1")
        nothing = msgspec.Raw(msgspec.msgpack.encode(None))
        for address, method in ("a:1", calls.COPY), ("a:1", calls.PASS_ON), ("a:5", calls.LEADS):
            with pytest.raises(Denied):
                await client.call(calls.PASS_ON, calls.Passed(address, method.name, nothing, 1.0))

    assert all(Role.OPERATOR in each.callers for each in calls.FOR_OPERATORS)
    simulate(scenario())


def test_routes_to_shards_that_are_gone_keep_no_connections_of_their_own():
    async def scenario():
        switch, _ = await fleet()
        view = View(mock.Mock(addresses=REPLICAS, network=lambda: switch.network("b")), "b")
        switch.cut("b", "a")
        await asyncio.gather(*(view.ask(f"a:{port}", DOUBLE, 1) for port in range(100, 150)))
        await asyncio.sleep(60)
        assert len(switch.pipes) <= 2 * len(REPLICAS)

    simulate(scenario())
