import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import closing

import pytest

from hopfleet.agent.fence import Fence, clock

# The audit hook runs inside `sendto`: after the clock was checked, and before the system call.
STOPPED_SENDER = """
import os, signal, socket, sys
from hopfleet.agent.fence import Fence, clock

to, fenced = ("127.0.0.1", int(sys.argv[1])), sys.argv[2] == "fenced"
sock = socket.socket(type=socket.SOCK_DGRAM)
fence, stops = Fence(sock), [signal.SIGSTOP]
sys.addaudithook(
    lambda event, _: event == "socket.sendto" and stops and os.kill(os.getpid(), stops.pop())
)
while stops:
    deadline = clock() + 0.2
    if fenced:
        assert fence.send(b"late", to, deadline) is None
    elif clock() < deadline:
        sock.sendto(b"late", to)
fence.send(b"next", to, clock() + 60)
"""


@pytest.fixture
def receiver():
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind(("127.0.0.1", 0))
        sock.settimeout(30)
        yield sock


@pytest.mark.parametrize(("mode", "first"), [("fenced", b"next"), ("checked", b"late")])
def test_a_stop_between_check_and_send_leaks_only_without_the_fence(receiver, mode, first):
    port = str(receiver.getsockname()[1])
    with subprocess.Popen([sys.executable, "-c", STOPPED_SENDER, port, mode]) as sender:
        assert os.WIFSTOPPED(os.waitpid(sender.pid, os.WUNTRACED)[1])
        time.sleep(0.25)
        sender.send_signal(signal.SIGCONT)
        assert receiver.recv(16) == first
    assert sender.returncode == 0


def test_a_passed_deadline_sends_nothing_and_the_next_probe_leaves(receiver):
    with socket.socket(type=socket.SOCK_DGRAM) as sock, closing(Fence(sock)) as fence:
        assert fence.send(b"late", receiver.getsockname(), clock() - 1) is None
        assert fence.send(b"next", receiver.getsockname(), clock() + 60) <= clock()
        with pytest.raises(OSError, match="too long"):
            fence.send(bytes(70_000), receiver.getsockname(), clock() + 60)
    assert receiver.recv(16) == b"next"
