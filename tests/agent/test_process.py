"""The whole agent, against shards that are only lessors."""

import asyncio
import itertools
import json
import socket
import subprocess
import sys
from random import Random
from time import monotonic

import pytest
from msgspec.structs import replace

from hopfleet.agent import links, routes
from hopfleet.agent.guard import Guard
from hopfleet.agent.process import _Agent, run_agent
from hopfleet.agent.receipts import ReceiptFile
from hopfleet.agent.session import Session
from hopfleet.core import addresses
from hopfleet.core.directory import Directory
from hopfleet.core.errors import InputError
from hopfleet.core.job import Job, Vantage
from hopfleet.core.probes import Method, Outcome, Probe, Result
from hopfleet.net import Client, Role, Server
from hopfleet.relay.calls import LINE, Parcel
from hopfleet.relay.relay import Relay
from hopfleet.relay.trunks import Trunks
from hopfleet.shard.lease_issuer import OVERDUE_S, LeaseIssuer
from tests.support.network import Switch

SOURCE, TARGET = addresses.parse("2001:db8:a::1"), addresses.parse("2001:db8:f::1")


class Tapped(Server):
    """Tells its fleet which relay carried the last Ask."""

    def handle_stream(self, method, handler):
        def tap(post, *rest):
            if post.asks:
                self.fleet.carrier = post.relay
            handler(post, *rest)

        super().handle_stream(method, tap)


class Fleet:
    def __init__(self, *vantages):
        self.job, self.switch, self.askers = Job(None, vantages), Switch(), set()
        self.directory, self.relays = Directory(), []

    async def coordinator(self, host, stale=None):
        server = Server(network := self.switch.network(host))
        relay = Relay(host, network, lambda: stale or self.directory)
        relay.mount(server)
        self.relays.append(asyncio.create_task(relay.run()))
        return await server.listen(f"{host}:1")

    async def shard(self, host, round, epoch, port=1):
        lease_issuer = self.lease_issuer = LeaseIssuer(self.job, round, epoch, monotonic())
        results = self.results = []

        def receive(ask, send):
            self.askers.add(ask.vantage)
            results.extend(lease_issuer.receive(ask, send, monotonic())[1])

        async def tick():
            while True:
                lease_issuer.expire(monotonic())
                lease_issuer.dispatch(monotonic())
                trunks.flush()
                await asyncio.sleep(0.02)

        self.ticking = asyncio.create_task(tick())
        server = Tapped(self.switch.network(host))
        server.fleet = self
        trunks = Trunks(server, receive, lambda: True)
        self.directory = Directory(round, (await server.listen(f"{host}:{port}"),))

    def sent(self):
        return {r.hop_limit for r in self.results if r.outcome == Outcome.UNANSWERED}

    async def probe(self, hop_limit):
        while hop_limit not in self.sent():  # a loaded machine may miss a slot
            now = monotonic()
            self.lease_issuer.lease(
                0, Probe(int(now * 1e6), Method.UDP, TARGET, 0, hop_limit, now + 0.1, 0)
            )
            await asyncio.sleep(0.3)

    async def save(self):
        self.lease_issuer.cut()
        self.lease_issuer.mark_saved()
        while self.lease_issuer.unsaved_acks:
            await asyncio.sleep(0.01)


def test_an_agent_joins_late_and_follows_failovers_and_rounds(tmp_path):
    def receipts():
        lines = (tmp_path / "oslo.jsonl").read_text().splitlines()
        return {json.loads(line)["hop_limit"] for line in lines}

    async def scenario(vantage):
        fleet = Fleet(vantage)
        stale = await fleet.coordinator("stale", Directory(7, ("gone:1",)))
        coordinators = ["dead:1", stale, await fleet.coordinator("good")]
        network = fleet.switch.network("oslo", Role.AGENT)
        agent = asyncio.create_task(run_agent(vantage, coordinators, network, tmp_path))
        await fleet.shard("first", round=1, epoch=1)
        await fleet.probe(1)
        await fleet.save()
        await fleet.probe(2)
        assert receipts() == {1}

        fleet.switch.reset("first")
        await fleet.shard("second", round=1, epoch=2)
        await fleet.probe(3)
        assert {2, 3} <= fleet.sent()
        await fleet.save()
        assert receipts() == {1, 2, 3}

        await fleet.probe(4)
        fleet.switch.reset("second")
        await fleet.shard("third", round=2, epoch=3)
        await fleet.probe(5)
        assert fleet.sent() == {5}
        agent.cancel()

    play(scenario)


def play(scenario):
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        vantage = Vantage("oslo", SOURCE, f"127.0.0.1:{gateway.getsockname()[1]}")
        asyncio.run(asyncio.wait_for(scenario(vantage), 60))


@pytest.mark.parametrize("fault", ["crash", "silence", "cut from the shard"])
def test_an_agent_goes_round_a_failed_relay_and_loses_no_result(fault):
    async def scenario(vantage):
        fleet = Fleet(vantage)
        switch = fleet.switch
        coordinators = [await fleet.coordinator(host) for host in "abc"]
        await fleet.shard("shard", round=1, epoch=1)
        network = switch.network("oslo", Role.AGENT)
        agent = asyncio.create_task(run_agent(vantage, coordinators, network))
        await fleet.probe(1)
        first = fleet.carrier
        if fault == "crash":
            switch.reset(first)
        elif fault == "silence":
            switch.isolate(first)
        else:
            switch.cut(first, "shard")
        await fleet.probe(2)
        await fleet.save()
        assert len({result.id for result in fleet.results}) == len(fleet.results)
        if fault != "crash":
            switch.heal()
            while fleet.carrier != first:  # so that the relays stay evenly loaded
                await asyncio.sleep(0.05)
        await fleet.probe(3)
        agent.cancel()

    play(scenario)


@pytest.mark.parametrize(("first", "lines"), [("a:1", 3), ("inside:1", 1)])
def test_an_agent_learns_of_added_replicas_if_it_has_the_fleets_addresses(first, lines):
    async def scenario(vantage):
        fleet = Fleet(vantage)
        given, *added = [await fleet.coordinator(host) for host in "abc"]
        await fleet.shard("shard", round=1, epoch=1)
        network, link = fleet.switch.network("oslo", Role.AGENT), links.tunnel(vantage.gateway)
        agent = _Agent(vantage, link, network, [given], None, Guard(None))
        running = asyncio.create_task(agent.routes.run())
        await fleet.probe(1)
        fleet.directory = replace(fleet.directory, replicas=(first, *added))
        while not agent.routes.offered(1).replicas:
            await asyncio.sleep(0.05)
        await fleet.probe(2)
        assert len(agent.routes._relays()) == lines
        if first == given:
            fleet.switch.isolate("a")
            await fleet.probe(3)
        running.cancel()
        agent.sender.close()

    play(scenario)


@pytest.mark.parametrize("host", ["c", "worker"])
def test_a_distant_agent_takes_the_relay_beside_its_shard(host, monkeypatch):
    async def scenario(vantage):
        fleet = Fleet(vantage)
        pairs = itertools.combinations([*"abc", "worker", "oslo"], 2)
        fleet.switch.delays_s = dict.fromkeys(map(frozenset, pairs), 0.14)
        *coordinators, worker = [await fleet.coordinator(each) for each in (*"abc", "worker")]
        await fleet.shard(host, round=1, epoch=1, port=2)
        if host == "worker":
            fleet.directory = Directory(1, fleet.directory.shards, hosts={0: worker})
        network = fleet.switch.network("oslo", Role.AGENT)
        agent = asyncio.create_task(run_agent(vantage, coordinators, network))
        while not fleet.lease_issuer.alive:
            await asyncio.sleep(0.05)
        assert fleet.carrier == host
        agent.cancel()

    monkeypatch.setattr(routes.Routes, "_draw", lambda _, address: address)
    monkeypatch.setattr(routes, "DETOUR_S", (1.0, 1.0))
    play(scenario)


@pytest.mark.parametrize("forgery", [Session("oslo", 1, Random(0)).ask(0.0), "no Ask"])
def test_a_forged_ask_is_dropped_and_spoils_no_other(forgery):
    async def scenario(vantage):
        fleet, grants = Fleet(vantage, Vantage("bergen", SOURCE)), []
        await fleet.shard("shard", round=1, epoch=1)
        client = Client(
            fleet.switch.network("bergen", Role.AGENT), await fleet.coordinator("relay")
        )
        send, _ = client.stream(LINE, lambda delivery: grants.extend(delivery.grants))
        own = Session("bergen", 1, Random(1)).ask(0.0)
        while not grants:
            send([Parcel(0, forgery), Parcel(0, own)])
            await asyncio.sleep(0.05)
        assert fleet.askers == {"bergen"}

    play(scenario)


def test_a_real_network_is_never_probed_by_default():
    with pytest.raises(InputError, match="--real-network"):
        asyncio.run(run_agent(Vantage("oslo", SOURCE), ["nowhere:1"], Switch().network("oslo")))


def test_the_agent_imports_nothing_heavy():
    code = "import sys, hopfleet.agent.process; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"numpy", "pyarrow", "aiohttp", "cryptography"}.isdisjoint(modules)


def test_receipts_hold_only_hops_and_survive_a_torn_line(tmp_path):
    (tmp_path / "oslo.jsonl").write_text('{"old": 1}\n{"vantage": "os')
    file = ReceiptFile(tmp_path, "oslo")
    file.append(
        [
            Result(1, Method.UDP, TARGET, 3, 4, Outcome.TIME_EXCEEDED, SOURCE, 1.234, time=9.5),
            Result(2, Method.TCP, TARGET, 3, 5, Outcome.UNANSWERED, time=9.5),
            Result(2, Method.TCP, TARGET, 3, 5, Outcome.LATE, SOURCE),
            Result(3, Method.UDP, TARGET, 3, 6, Outcome.NOT_SENT),
            Result(5, Method.UDP, TARGET, 3, 7, Outcome.UNANSWERED, live=True),
            Result(4, Method.BIG_ECHO, TARGET, 0, 64, Outcome.REACHED, TARGET),
        ]
    )
    file.close()
    probe = {"vantage": "oslo", "target": "2001:db8:f::1", "flow": 3, "time": 9.5}
    assert [json.loads(line) for line in (tmp_path / "oslo.jsonl").read_text().splitlines()] == [
        {"old": 1},
        probe | {"hop_limit": 4, "responder": "2001:db8:a::1", "rtt_ms": 1.234},
        probe | {"hop_limit": 5, "responder": None, "rtt_ms": None},
    ]


def test_an_agent_that_was_started_twice_still_gets_its_leases():
    async def scenario(vantage):
        fleet = Fleet(vantage)
        coordinators = [await fleet.coordinator("a")]
        await fleet.shard("shard", round=1, epoch=1)
        networks = [fleet.switch.network("oslo", Role.AGENT) for _ in range(2)]
        twins = [asyncio.create_task(run_agent(vantage, coordinators, each)) for each in networks]
        await fleet.probe(1)
        await asyncio.sleep(2)
        before = fleet.lease_issuer.counters.copy()
        for hop in range(2, 20):
            await fleet.probe(hop)
        await asyncio.sleep(OVERDUE_S + 1)
        lost = fleet.lease_issuer.counters - before
        assert (lost["leases_restarted"], lost["leases_overdue"]) == (0, 0)
        assert lost["asks_from_twins"]
        for twin in twins:
            twin.cancel()

    play(scenario)
