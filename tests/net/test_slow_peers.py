import asyncio

from hopfleet.net import Client, Method, Server, TlsNetwork, coordinator_file, network
from hopfleet.net.authority import make_credentials

ECHO = Method("echo", int, int)


def test_a_handshake_with_a_busy_peer_is_not_thrown_away(tmp_path):
    async def scenario():
        tls, lines = TlsNetwork(coordinator_file(tmp_path)), []
        server = Server(tls)
        server.handle(ECHO, lambda number, _: number)
        address = network.split_address(await server.listen())

        async def pump(reader, writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

        async def backlog(reader, writer):
            lines.append(writer)
            await asyncio.sleep(11)  # longer than a connection may take
            far_reader, far_writer = await asyncio.open_connection(*address)
            lines.append(far_writer)
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

        async with await asyncio.start_server(backlog, "127.0.0.1", 0) as slow:
            client = Client(tls, f"127.0.0.1:{slow.sockets[0].getsockname()[1]}")
            try:
                assert await client.call(ECHO, 7, timeout_s=60) == 7
            finally:
                for each in client, server, *lines:
                    each.close()

    make_credentials(tmp_path)
    asyncio.run(scenario())


def test_a_round_trip_is_the_networks_and_not_a_busy_peers(tmp_path):
    async def scenario():
        server = Server(tls := TlsNetwork(coordinator_file(tmp_path)))
        server.handle(ECHO, lambda number, _: asyncio.sleep(0.6, number))
        client = Client(tls, await server.listen())
        assert client.round_trip_s is None
        for number in range(3):
            await client.call(ECHO, number, timeout_s=60)
        assert 0 < client.round_trip_s < 0.2
        client.close()
        server.close()

    make_credentials(tmp_path)
    asyncio.run(scenario())
