"""Snapshots lose events that agents have heard of."""

import asyncio

from hopfleet.agent.guard import Guard
from hopfleet.agent.routes import Routes
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.directory import Directory
from hopfleet.core.history import Memory
from hopfleet.net import Role, Server
from hopfleet.relay.relay import Relay
from tests.support.network import Switch
from tests.support.simulated_loop import simulate


def state(number, phase):
    return State(round=Round(number=number, phase=phase, started=0.0, shards=1), editions=())


def test_an_agent_tells_of_an_event_that_the_fleet_has_forgotten(tmp_path):
    async def told(last_event):
        switch, history = Switch(), state(1, Phase.PUBLISHED).history
        relay = Relay(
            "a", switch.network("a"), lambda: Directory(history=history, event=last_event)
        )
        relay.mount(server := Server(switch.network("a")))
        network, relays = switch.network("oslo", Role.AGENT), [await server.listen("a:1")]
        routes = Routes(network, relays, list, list, Guard(tmp_path / "oslo"))
        for task in (
            await asyncio.wait(map(asyncio.create_task, (relay.run(), routes.run())), timeout=5)
        )[1]:
            task.cancel()
        return relay.memories()

    simulate(told(7))
    assert simulate(told(3)) == {Memory(event=7)}
