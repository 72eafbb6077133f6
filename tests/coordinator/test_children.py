"""What a replica learns of the children that it runs."""

import asyncio
import os
import signal
import socket
from functools import partial

import pytest

from hopfleet.coordinator import processes
from hopfleet.coordinator.processes import MAX_FAILURES, Crashed, Died, ForkServer, kill


async def measure(order):
    return len(order)


async def suffer(number):
    os.kill(os.getpid(), number)


@pytest.fixture
def children():
    server = ForkServer("forks")
    (process,) = server.listing()
    yield server
    kill(process.pid)
    os.waitpid(process.pid, 0)


def test_an_order_may_be_of_any_size(children):
    work = partial(measure, bytes(3 << 20))
    assert asyncio.run(children.run("loader", "a.loader", work)) == 3 << 20


def test_a_segfault_counts_as_a_failure_and_a_kill_does_not(children):
    for number, outcome in (signal.SIGKILL, Died), (signal.SIGSEGV, Crashed):
        assert children.failing is None
        for _ in range(MAX_FAILURES):
            with pytest.raises(outcome):
                asyncio.run(children.run("builder", "a.builder", partial(suffer, number)))
    assert "Segmentation fault" in children.failing


def test_a_fork_server_that_is_killed_with_an_order_unread_was_struck():
    ours, theirs = socket.socketpair()
    with ours:
        ours.sendall(b"order")
        ours.setblocking(False)
        theirs.close()
        server = object.__new__(processes.ForkServer)
        server._orders, server._pid = ours, os.posix_spawnp("sleep", ["sleep", "60"], {})
        os.kill(server._pid, signal.SIGKILL)
        with pytest.raises(processes.Struck):
            asyncio.run(server.watch())
