"""Store replicas in one process, on real files and a network that can be cut."""

import asyncio
import itertools
import shutil

import pyarrow as pa

from hopfleet.net import Server
from hopfleet.store import Store, StoreServer
from tests.support.network import Switch


def batch(number):
    return {"members": pa.table({"prefix": [number], "tree": [0]})}


def numbers(batches):
    return [number for each in batches for number in each["members"]["prefix"].to_pylist()]


async def stalls(call, seconds=60):
    """Whether the call is still waiting after that long."""
    try:
        await asyncio.wait_for(call, seconds)
    except TimeoutError:
        return True
    return False


class Cluster:
    """Replica 0 runs on the host "r0", and so on."""

    def __init__(self, root, size=3):
        self.root = root
        self.size = size
        self.switch = Switch(delay_s=0.001)
        self.addresses = [f"r{index}:1" for index in range(size)]
        self.running = {}
        self.lost, self.may_found = (), True  # as the operator says
        self.names = itertools.count()

    def directory(self, index):
        return self.root / f"r{index}"

    async def start(self, *indexes):
        for index in indexes or range(self.size):
            network = self.switch.network(f"r{index}")
            words = lambda: self.lost, lambda: self.may_found
            replica = StoreServer(network, self.addresses, index, self.directory(index), *words)
            server = Server(network)
            replica.mount(server)
            await server.listen(self.addresses[index])
            self.running[index] = replica, server, asyncio.create_task(replica.run())
        return self

    def crash(self, *indexes):
        for index in indexes or list(self.running):
            _, server, task = self.running.pop(index)
            assert not task.done(), task.exception()
            task.cancel()
            server.close()

    def stop(self, *indexes):
        for index in indexes or list(self.running):
            replica = self.running[index][0]
            self.crash(index)
            replica.close()

    def serving(self, index):
        return index in self.running and self.running[index][0].serving

    async def settle(self):
        while not all(map(self.serving, self.running)):
            await asyncio.sleep(0.05)
        return self

    def wipe(self, index):
        shutil.rmtree(self.directory(index), ignore_errors=True)

    def back_up(self, index):
        copy = self.root / f"backup{next(self.names)}"
        shutil.copytree(self.directory(index), copy, ignore=shutil.ignore_patterns("scratch"))
        return copy

    def restore(self, index, copy):
        self.wipe(index)
        shutil.copytree(copy, self.directory(index))

    def client(self, host="client", beside=None):
        """It shares the host and directory of the replica `beside`, or has an empty cache."""
        if beside is not None:
            return Store(self.switch.network(f"r{beside}"), self.addresses, self.directory(beside))
        cache = self.root / f"cache{next(self.names)}"
        return Store(self.switch.network(host), self.addresses, cache)

    def built(self, text):
        """A directory as a map builder leaves it."""
        directory = self.root / f"built{next(self.names)}"
        (directory / "hops").mkdir(parents=True)
        (directory / "manifest").write_text(text)
        (directory / "hops" / "part").write_text(text)
        return directory


async def map_text(store, version):
    async with store.open_map(version) as directory:
        text = (directory / "manifest").read_text()
        assert (directory / "hops" / "part").read_text() == text, "a mixed map"
        return text


def flip_bit(path, position):
    with path.open("r+b") as file:
        file.seek(position)
        byte = file.read(1)[0]
        file.seek(position)
        file.write(bytes([byte ^ 1]))
