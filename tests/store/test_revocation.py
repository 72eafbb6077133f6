"""A revoked agent is shut out even where no word of that arrives."""

import asyncio

from hopfleet.coordinator.replicas.admission import bar_revoked, change_access
from hopfleet.core.access import Entry
from hopfleet.net import Client, Role, Server, Unavailable
from hopfleet.relay.calls import HELLO, Hello


async def test_a_relay_serves_agents_only_while_it_knows_who_is_revoked(cluster):
    async def served():
        names = []
        for name in "oslo", "bergen":
            try:
                agent = Client(cluster.switch.network(name, Role.AGENT), "relay:1")
                await agent.call(HELLO, Hello("1"))
            except Unavailable:
                continue
            names.append(name)
        return names

    server = Server(cluster.switch.network("relay"))
    server.handle(HELLO, lambda *_: None)
    await server.listen("relay:1")
    barring = asyncio.create_task(bar_revoked(server, cluster.client("relay")))
    assert await served() == []
    await (await cluster.start()).settle()
    await asyncio.sleep(5)
    assert await served() == ["oslo", "bergen"]
    for replica in "r0", "r1":
        cluster.switch.cut("relay", replica)
    await change_access(cluster.client(), Entry(0, True, "agent", "oslo"))
    await asyncio.sleep(5)
    assert await served() == []
    cluster.switch.heal()
    await asyncio.sleep(5)
    assert await served() == ["bergen"]
    barring.cancel()
