import asyncio
import random
import ssl
import subprocess
import sys
from contextlib import asynccontextmanager

import pytest

from hopfleet.core.errors import InputError
from hopfleet.net import (
    Client,
    Denied,
    Method,
    Refused,
    Role,
    Server,
    TlsNetwork,
    Unavailable,
    agent_file,
    coordinator_file,
    etcd_file,
    operator_file,
    split_address,
)
from hopfleet.net.authority import make_credentials
from hopfleet.net.server import MAX_CONNECTIONS
from hopfleet.net.wire import MAX_CALLS, MAX_UNSENT_BYTES, Framer, frame
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

ODD_NAME = "Zürich/../a b" + "x" * 80
WHO = Method("who", type(None), tuple[str, str], callers=set(Role))
ECHO = Method("echo", memoryview, bytes, max_bytes=16 << 20)
NAP = Method("nap", float, float)
RAISE = Method("raise", str, str)
REPEAT = Method("repeat", int, bytes, max_bytes=1000)
PATIENCE_S = 60


def fail(kind, _):
    raise {"refused": Refused, "denied": Denied, "bug": KeyError}[kind]("because")


@asynccontextmanager
async def serving(network, address="127.0.0.1:0"):
    server = Server(network)
    server.handle(WHO, lambda _, peer: peer)
    server.handle(ECHO, lambda data, _: data)
    server.handle(NAP, lambda seconds, _: asyncio.sleep(seconds, seconds))
    server.handle(RAISE, fail)
    server.handle(REPEAT, lambda count, _: bytes(count))
    try:
        yield await server.listen(address)
    finally:
        server.close()


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    directory = tmp_path_factory.mktemp("keys")
    make_credentials(directory, ["oslo", ODD_NAME])
    return directory


def call_over_tls(server_file, client_network, method, request):
    async def run():
        async with serving(TlsNetwork(server_file)) as address:
            client = Client(client_network, address)
            try:
                return await client.call(method, request, PATIENCE_S)
            finally:
                client.close()

    return asyncio.run(run())


def in_memory(test):
    async def run():
        switch = Switch(delay_s=0.01)
        async with serving(switch.network("server")) as address:
            await test(Client(switch.network("client"), address), switch)

    def wrapper():
        simulate(run())

    return wrapper


def test_handlers_learn_the_role_and_name_in_the_certificate(keys):
    for file, expected in [
        (coordinator_file(keys), ("coordinator", "")),
        (operator_file(keys), ("operator", "")),
        (agent_file(keys, ODD_NAME), ("agent", ODD_NAME)),
    ]:
        assert call_over_tls(coordinator_file(keys), TlsNetwork(file), WHO, None) == expected


def test_large_payloads_arrive_whole(keys):
    data, file = random.Random(1).randbytes(12 << 20), coordinator_file(keys)
    assert call_over_tls(file, TlsNetwork(file), ECHO, data) == data


def test_methods_are_for_coordinators_unless_they_say_otherwise(keys):
    for file in agent_file(keys, "oslo"), operator_file(keys):
        with pytest.raises(Denied, match="may not call echo"):
            call_over_tls(coordinator_file(keys), TlsNetwork(file), ECHO, b"")


@pytest.mark.parametrize("certificate", ["none", "another fleet's", "etcd's"])
def test_strangers_are_shut_out(keys, tmp_path, certificate):
    make_credentials(tmp_path)
    stranger = TlsNetwork(operator_file(keys))
    stranger._client_context = context = ssl.create_default_context(cafile=operator_file(keys))
    if certificate != "none":
        context.load_cert_chain(
            etcd_file(keys) if certificate == "etcd's" else coordinator_file(tmp_path)
        )
    with pytest.raises(Unavailable, match=r"hung up|connection lost|cannot connect"):
        call_over_tls(coordinator_file(keys), stranger, WHO, None)


def test_only_this_fleets_coordinators_can_serve(keys, tmp_path):
    make_credentials(tmp_path)
    for impostor in agent_file(keys, "oslo"), operator_file(keys), coordinator_file(tmp_path):
        with pytest.raises(Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
            call_over_tls(impostor, TlsNetwork(operator_file(keys)), WHO, None)


@in_memory
async def test_calls_overtake_each_other(client, _):
    calls = [asyncio.create_task(client.call(NAP, seconds)) for seconds in (3.0, 1.0, 2.0)]
    assert [await call for call in asyncio.as_completed(calls)] == [1.0, 2.0, 3.0]


@in_memory
async def test_a_late_reply_is_not_taken_for_the_next(client, _):
    with pytest.raises(Unavailable, match="in time"):
        await client.call(NAP, 2.0, timeout_s=1)
    assert await client.call(NAP, 3.0) == 3.0


@in_memory
async def test_a_call_that_timed_out_while_connecting_is_never_sent(client, switch):
    server, seen = Server(switch.network("other")), []
    server.handle(NAP, lambda seconds, _: seen.append(seconds) or seconds)
    client = Client(switch.network("client"), await server.listen())
    with pytest.raises(Unavailable):
        await client.call(NAP, 1.0, timeout_s=0.001)
    await client.call(NAP, 2.0)
    assert seen == [2.0]


@in_memory
async def test_errors_reach_the_caller_and_spare_the_connection(client, _):
    other = asyncio.create_task(client.call(NAP, 4.0))
    for method, request, error, message in [
        (RAISE, "refused", Refused, "because"),
        (RAISE, "denied", Denied, "because"),
        (RAISE, "bug", Unavailable, "because"),
        (NAP, "soon", Refused, "malformed nap request"),
        (Method("nap", float, str), 0.0, Unavailable, "malformed reply"),
        (Method("other", int, int), 1, Refused, "unknown method"),
        (REPEAT, bytes(2000), Refused, "over the limit"),
        (REPEAT, 2000, Refused, "over the limit"),
        (Method("repeat", bytes, bytes), bytes(2000), Refused, "over the limit"),
        (Method("repeat", int, bytes, max_bytes=10), 100, Unavailable, "over the limit"),
    ]:
        with pytest.raises(error, match=message):
            await client.call(method, request)
    assert await other == 4.0


@in_memory
async def test_the_client_outlives_cuts_and_restarts(client, switch):
    switch.isolate("server")
    with pytest.raises(Unavailable):
        await client.call(NAP, 0.0)
    switch.heal()
    pending = asyncio.create_task(client.call(NAP, 100.0, timeout_s=200))
    await asyncio.sleep(1)
    switch.reset("server")
    with pytest.raises(Unavailable, match="hung up"):
        await pending
    async with serving(switch.network("server"), client.address):
        assert await client.call(NAP, 0.0) == 0.0


@in_memory
async def test_both_ends_limit_calls_in_flight(client, _):
    calls = [client.call(NAP, 100.0, timeout_s=1) for _ in range(MAX_CALLS + 1)]
    errors = await asyncio.gather(*calls, return_exceptions=True)
    assert sum("in flight" in str(error) for error in errors) == 1
    with pytest.raises(Unavailable, match="in flight"):  # the server is still napping
        await client.call(NAP, 0.0)
    await asyncio.sleep(100)
    assert await client.call(NAP, 0.0) == 0.0


@in_memory
async def test_neither_end_queues_without_limit_for_a_peer_that_does_not_read(client, switch):
    chunk = bytes(MAX_UNSENT_BYTES // 5)

    async def flood(*cut):
        await client.call(NAP, 0.0)
        switch.cut(*cut)
        calls = []
        for _ in range(7):
            calls.append(asyncio.create_task(client.call(ECHO, chunk)))
            await asyncio.sleep(0.1)
        switch.heal()
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        return [str(outcome) for outcome in outcomes if isinstance(outcome, Unavailable)]

    assert ["not reading" in error for error in await flood("client", "server")] == [True, True]
    assert "hung up" in (await flood("server", "client"))[0]


@in_memory
async def test_one_agent_cannot_crowd_out_another(client, switch):
    def agent(name):
        return Client(switch.network(name, Role.AGENT), client.address)

    greedy = [agent("greedy") for _ in range(MAX_CONNECTIONS[Role.AGENT])]
    await asyncio.gather(*(each.call(WHO, None) for each in greedy))
    with pytest.raises(Unavailable):
        await agent("greedy").call(WHO, None)
    assert await agent("modest").call(WHO, None) == ("agent", "modest")
    greedy[0].close()
    assert await agent("greedy").call(WHO, None) == ("agent", "greedy")


@pytest.mark.parametrize("seed", range(20))
def test_frames_survive_any_split_and_refused_ones_are_skipped(seed):
    class Collector(Framer):
        def admit(self, call, tag, size):
            return tag == 0

        def frame_received(self, call, tag, body):
            received.append((call, bytes(ECHO.decode_request(body))))

    rng, received = random.Random(seed), []
    sent = [(call, rng.randrange(2), rng.randbytes(rng.randrange(60))) for call in range(100)]
    stream, collector = b"".join(frame(*each) for each in sent), Collector()
    while stream:
        size = rng.choice([1, 5, 12, 40, 300])
        collector.data_received(stream[:size])
        stream = stream[size:]
    assert received == [(call, data) for call, tag, data in sent if tag == 0]


def test_addresses():
    assert split_address("[::1]:80") == ("::1", 80)
    for bad in "host", ":80", "host:", "host:65536", "host:-1":
        with pytest.raises(InputError, match="HOST:PORT"):
            split_address(bad)


def test_agents_can_import_it_without_heavy_libraries():
    script = "import sys, hopfleet.net; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert not loaded & {"numpy", "aiohttp", "cryptography", "pyarrow"}


def test_a_stream_carries_replies_unasked_until_a_refusal(keys):
    ways, heard = [], []

    def take(number, _, reply):
        if number < 0:
            raise Refused("negative")
        ways.append(reply)
        reply(number)

    async def run():
        network, method = TlsNetwork(coordinator_file(keys)), Method("count", int, int)
        server = Server(network)
        server.handle_stream(method, take)
        client = Client(network, await server.listen())
        send, ended = client.stream(method, heard.append)
        send(1)
        while not ways:
            await asyncio.sleep(0.01)
        ways[0](2)
        send(3)
        send(-1)
        with pytest.raises(Refused, match="negative"):
            await ended
        client.close()
        server.close()

    asyncio.run(asyncio.wait_for(run(), PATIENCE_S))
    assert heard == [1, 2, 3]
