"""Sending that cannot happen late, even if the process is paused just after it read the clock."""

import os
import socket
import time
from typing import Any

from hopfleet.agent import _fence


def clock() -> float:
    """The agent's clock. It is never stepped, and it runs on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Fence:
    """Sends through a *gate*: a copy of the socket that a kernel timer replaces with /dev/null.

    A thread that wakes after the deadline runs the timer's signal handler before anything else,
    so its send fails. Delay after the system call has begun is not covered.
    """

    def __init__(self, sock: socket.socket) -> None:
        self._socket, self._gate = sock, sock.dup()
        self._closed = os.open(os.devnull, os.O_RDONLY)

    def send(self, packet: bytes, to: Any, deadline: float) -> float | None:
        """When the packet left, or None if it was too late. Raises the socket's own errors."""
        gate = self._gate
        timer = _fence.arm(self._socket.fileno(), gate.fileno(), self._closed, int(deadline * 1e9))
        try:
            # A timer armed in the past takes a moment to fire.
            if (now := clock()) >= deadline:
                return None
            gate.sendto(packet, to)
            return now
        except OSError:
            if clock() < deadline:
                raise
            return None
        finally:
            _fence.disarm(timer)

    def close(self) -> None:
        self._gate.close()
        os.close(self._closed)
