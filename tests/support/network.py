"""An in-process network that can be cut, for fault tests in real or virtual time."""

import asyncio
import itertools
from collections import deque

from hopfleet.net import Peer, Role, join_address, split_address


class Switch:
    """Joins named hosts. As with TCP, a cut delays data until it heals and loses none."""

    def __init__(self, delay_s=0.0):
        self.delay_s = delay_s
        self.delays_s = {}  # for some pairs of hosts, as frozen sets
        self.listeners = {}
        self.pipes = {}  # as an ordered set, so that a seed replays
        self.cuts = set()  # (from host, to host)
        self.isolated = set()
        self.ports = itertools.count(10_000)

    def network(self, host, role=Role.COORDINATOR, name=None):
        """The `Network` of one process. An agent is named after its host by default."""
        return _Network(self, host, Peer(role, name or (host if role is Role.AGENT else "")))

    def cut(self, source, destination):
        """One way only."""
        self.cuts.add((source, destination))

    def isolate(self, host):
        self.isolated.add(host)

    def heal(self):
        self.cuts.clear()
        self.isolated.clear()
        for pipe in list(self.pipes):
            pipe.deliver()

    def reset(self, host):
        """Close the host's listeners and connections, as its kernel does after a crash."""
        self.listeners = {at: entry for at, entry in self.listeners.items() if entry[0] != host}
        for pipe in list(self.pipes):
            if pipe.host == host:
                pipe.abort()

    def passes(self, source, destination):
        ends = (source, destination)
        return source == destination or (ends not in self.cuts and self.isolated.isdisjoint(ends))


class _Listener:
    def __init__(self, switch, address):
        self.switch, self.address, self.entry = switch, address, switch.listeners[address]

    def close(self):
        if self.switch.listeners.get(self.address) is self.entry:
            del self.switch.listeners[self.address]


class _Network:
    def __init__(self, switch, host, peer):
        self.switch, self.host, self.peer = switch, host, peer

    async def listen(self, address, accept):
        host, port = split_address(address)
        address = join_address(host, port or next(self.switch.ports))
        if address in self.switch.listeners:
            raise OSError(f"{address} is in use")
        self.switch.listeners[address] = (self.host, accept)
        return _Listener(self.switch, address), address

    async def connect(self, address, protocol):
        switch = self.switch
        await asyncio.sleep(2 * switch.delay_s)
        if address not in switch.listeners:
            raise ConnectionRefusedError(address)
        host, accept = switch.listeners[address]
        if not (switch.passes(self.host, host) and switch.passes(host, self.host)):
            await asyncio.sleep(1)
            raise TimeoutError
        near = _Pipe(switch, self.host, protocol, Peer(Role.COORDINATOR))
        far = _Pipe(switch, host, accept(), self.peer)
        near.other, far.other = far, near
        far.protocol.connection_made(far)
        protocol.connection_made(near)

    def identify(self, transport):
        return transport.peer

    def round_trip_s(self, transport):
        return 2 * transport.delay_s


class _Pipe(asyncio.Transport):
    def __init__(self, switch, host, protocol, peer):
        super().__init__()
        self.switch, self.host, self.protocol, self.peer = switch, host, protocol, peer
        self.loop = asyncio.get_running_loop()
        self.queue = deque()  # None ends the stream
        self.due = 0
        self.closing = False
        switch.pipes[self] = None

    @property
    def delay_s(self):
        ends = frozenset({self.host, self.other.host})
        return self.switch.delays_s.get(ends, self.switch.delay_s)

    def write(self, data):
        if not self.closing:
            self.queue.append(None if data is None else bytes(data))
            self.loop.call_later(self.delay_s, self.deliver, 1)

    def deliver(self, newly_due=0):
        self.due += newly_due
        while self.due and self.switch.passes(self.host, self.other.host):
            self.due -= 1
            data = self.queue.popleft()
            if data is None:
                self.switch.pipes.pop(self, None)
                self.other.abort()
            elif not self.other.closing:
                self.other.protocol.data_received(data)

    def abort(self):
        if not self.closing:
            self.write(None)
            self.closing = True
            self.loop.call_soon(self.protocol.connection_lost, None)

    def is_closing(self):
        return self.closing

    def get_write_buffer_size(self):
        return sum(len(data) for data in self.queue if data)
