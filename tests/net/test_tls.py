"""The transport, on real sockets that fill up."""

import asyncio
import socket
from random import Random

from hopfleet.net import TlsNetwork, coordinator_file
from hopfleet.net.authority import make_credentials


class Collector(asyncio.Protocol):
    def __init__(self):
        self.received, self.lost = bytearray(), asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 50_000)

    def data_received(self, data):
        self.received += data

    def connection_lost(self, exc):
        self.lost.set()


def test_writes_of_any_size_arrive_in_order_though_both_ends_stall(tmp_path):
    make_credentials(tmp_path)
    random = Random(0)
    sizes = [1, (1 << 14) - 1, 1 << 14, (1 << 14) + 1, 300_000]
    pieces = [random.randbytes(random.choice(sizes)) for _ in range(100)]

    async def run():
        network, ends = TlsNetwork(coordinator_file(tmp_path)), (Collector(), Collector())
        listener, address = await network.listen("127.0.0.1:0", lambda: ends[1])
        await network.connect(address, ends[0])
        while not hasattr(ends[1], "transport"):
            await asyncio.sleep(0.01)
        waited = 0
        for piece in pieces:
            for end in ends:
                end.transport.write(piece)
                waited = max(waited, end.transport.get_write_buffer_size())
            await asyncio.sleep(0)
        while any(len(end.received) < sum(map(len, pieces)) for end in ends):
            await asyncio.sleep(0.01)
        ends[0].transport.abort()
        await asyncio.gather(*(end.lost.wait() for end in ends))
        listener.close()
        return waited, [end.received == b"".join(pieces) for end in ends]

    waited, are_whole = asyncio.run(asyncio.wait_for(run(), 60))
    assert waited > 100_000
    assert are_whole == [True, True]
