import errno
import math
import os
import select
import signal
import socket
import subprocess
import sys
import time
from contextlib import closing
from random import Random

import pytest

from hopfleet.agent._pacer import Pacer
from hopfleet.agent.links import clock, socket_address

# Stops the process inside its first `sendto`: after the clock was checked, before the system call.
STOPPING_SENDTO = """
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
long sendto(int socket, void *bytes, size_t size, int flags, void *to, unsigned to_size) {
    static int stopped;
    if (!stopped++)
        raise(SIGSTOP);
    return syscall(SYS_sendto, socket, bytes, size, flags, to, to_size);
}
"""
STOPPED_SENDER = """
import errno, socket, sys, time
from hopfleet.agent._pacer import Pacer
from hopfleet.agent.links import clock, socket_address

port, fenced = int(sys.argv[1]), sys.argv[2] == "fenced"
sock = socket.socket(type=socket.SOCK_DGRAM)
pacer, to = Pacer(sock.fileno(), 1), socket_address(socket.AF_INET, bytes([127, 0, 0, 1]), port)

def send(packet, deadline):
    pacer.add(0, packet, to, 0.0, deadline)
    while not (finished := pacer.take()):
        time.sleep(0.01)
    return finished[0][1:]

while True:  # a loaded machine may be too late even for the check
    deadline = clock() + 0.2
    if fenced:
        checked_at, error = send(b"late", deadline)
        assert error == errno.ETIME
    elif (checked_at := clock()) < deadline:
        sock.sendto(b"late", ("127.0.0.1", port))
    if checked_at < deadline:
        break
send(b"next", clock() + 60)
"""


@pytest.fixture
def receiver():
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind(("127.0.0.1", 0))
        sock.settimeout(30)
        yield sock


@pytest.fixture
def to(receiver):
    return socket_address(socket.AF_INET, bytes([127, 0, 0, 1]), receiver.getsockname()[1])


def finish(pacer, count):
    finished, poll = [], select.poll()  # `select` fails on descriptors over 1,023
    poll.register(pacer.bell, select.POLLIN)
    while len(finished) < count:
        assert poll.poll(30_000)
        finished += pacer.take()
    return finished


@pytest.mark.parametrize(("mode", "first"), [("fenced", b"next"), ("checked", b"late")])
def test_a_stop_between_check_and_send_leaks_only_without_the_fence(
    receiver, tmp_path, mode, first
):
    shim = tmp_path / "shim.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(compiler, input=STOPPING_SENDTO, text=True, check=True)
    command = [sys.executable, "-c", STOPPED_SENDER, str(receiver.getsockname()[1]), mode]
    with subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(shim)}) as sender:
        assert os.WIFSTOPPED(os.waitpid(sender.pid, os.WUNTRACED)[1])
        time.sleep(0.25)
        sender.send_signal(signal.SIGCONT)
        assert receiver.recv(16) == first
    assert sender.returncode == 0


def test_a_passed_deadline_sends_nothing_and_the_next_probe_leaves(receiver, to):
    with socket.socket(type=socket.SOCK_DGRAM) as sock, closing(Pacer(sock.fileno(), 1)) as pacer:
        pacer.add(0, b"late", to, 0.0, clock() - 1)
        pacer.add(1, b"next", to, 0.0, clock() + 60)
        pacer.add(2, bytes(70_000), to, 0.0, clock() + 60)
        assert [error for *_, error in finish(pacer, 3)] == [errno.ETIME, 0, errno.EMSGSIZE]
    assert receiver.recv(16) == b"next"


def test_packets_leave_in_the_order_of_their_times_and_never_early(receiver, to):
    start = clock() + 0.5
    times = [start + place / 1000 for place in range(100)]
    with socket.socket(type=socket.SOCK_DGRAM) as sock, closing(Pacer(sock.fileno(), 1)) as pacer:
        for ticket in Random(0).sample(range(100), 100):
            pacer.add(ticket, bytes([ticket]), to, times[ticket], start + 60)
        finished = finish(pacer, 100)
    assert all(at >= times[ticket] and not error for ticket, at, error in finished)
    assert b"".join(receiver.recv(1) for _ in times) == bytes(range(100))


def rings_within(pacer, seconds):
    poll = select.poll()
    poll.register(pacer.bell, select.POLLIN)
    return bool(poll.poll(1000 * seconds))


def test_the_bell_rings_at_its_time_and_for_a_packet_only_once_it_listens(receiver):
    with closing(Pacer(receiver.fileno(), 1)) as pacer:
        pacer.ring(math.inf, clock() + 0.02)
        assert not rings_within(pacer, 0.1)  # a hold that ends without a reply wakes nobody
        receiver.sendto(b"reply", receiver.getsockname())
        assert rings_within(pacer, 30)
        pacer.ring(math.inf, math.inf)
        assert not rings_within(pacer, 0)
        for times in (0.1, math.inf), (math.inf, 0.1):
            began = clock()
            pacer.ring(*(began + each for each in times))
            assert rings_within(pacer, 30)
            assert clock() >= began + 0.1
