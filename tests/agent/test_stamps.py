"""Replies that wait in the socket while the wall clock is stepped."""

import socket
import time
from contextlib import closing

import pytest

from hopfleet.agent import links


def arrival(monkeypatch, step_s, is_stamped_after):
    """When a packet was sent, by when it had come, and the time that it got."""
    wall_ns = time.time_ns

    def step(seconds):
        monkeypatch.setattr(time, "time_ns", lambda: wall_ns() + int(seconds * 1e9))

    step(-step_s * is_stamped_after)  # the kernel's stamps are always those of the true clock
    with closing(links.tunnel("127.0.0.1:9")) as link, socket.socket(type=socket.SOCK_DGRAM) as far:
        time.sleep(0.05)  # the kernel turns stamps on a little later
        link.receive(10)
        sent = links.clock()
        far.sendto(b"reply", link.receiver.getsockname())
        came = links.clock()
        time.sleep(0.1)
        step(0 if is_stamped_after else step_s)
        [(_, at)] = link.receive(10)
        return sent, came, at


@pytest.mark.parametrize("is_stamped_after", [False, True])
@pytest.mark.parametrize("step_s", [0, 60, -60, 86_400])
def test_a_step_changes_no_time(monkeypatch, step_s, is_stamped_after):
    sent, came, at = arrival(monkeypatch, step_s, is_stamped_after)
    assert sent - 1e-4 <= at <= came + 0.02


@pytest.mark.parametrize("is_stamped_after", [False, True])
@pytest.mark.parametrize("step_s", [0.03, -0.03])
def test_one_that_is_shorter_than_the_wait_shortens_none(monkeypatch, step_s, is_stamped_after):
    sent, came, at = arrival(monkeypatch, step_s, is_stamped_after)
    assert sent - 1e-4 <= at <= came + abs(step_s) + 0.02
