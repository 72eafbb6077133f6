"""The prober on a real tunnel socket."""

import asyncio
import socket
import time
from contextlib import closing
from random import Random

import pytest

from hopfleet.agent import links
from hopfleet.agent.links import clock
from hopfleet.agent.sender import Sender
from hopfleet.agent.session import Session
from hopfleet.core.errors import InputError
from hopfleet.core.probes import Method, Outcome, Probe
from hopfleet.packets import wire

SOURCE, TARGET, ROUTER = b"A" * 16, b"D" * 16, b"R" * 16
WAIT_S = 0.05


def time_exceeded(probe):
    message = wire.icmpv6(ROUTER, SOURCE, wire.TIME_EXCEEDED, 0, bytes(4) + probe)
    return wire.ipv6(ROUTER, SOURCE, wire.ICMPV6, message)


def after_a_pause(packets_for):
    """Send one probe, then stall the agent past its wait while `packets_for` it arrive."""

    async def run(gateway):
        link = links.tunnel(f"127.0.0.1:{gateway.getsockname()[1]}")
        link.receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 20_000)
        with closing(Sender(SOURCE, link, flush=lambda: None)) as sender:
            session = Session("a", 1, Random(0))
            session.clock.observe(now := clock(), 0.0, 0.0, now)
            while sender.prober.timeout_at == float("inf"):  # a loaded machine may miss a slot
                session.unsaved.clear()
                probe = Probe(1, Method.UDP, TARGET, 0, 1, clock() - now, WAIT_S)
                sender.prober.schedule(session, [probe])
                sender.attend()
                while not session.unsaved and sender.prober.timeout_at == float("inf"):
                    await asyncio.sleep(0.001)
                    sender.settle()
            packet, agent = gateway.recvfrom(2000)
            for reply in packets_for(packet):
                gateway.sendto(reply, agent)
            arrived_ms = (clock() - now) * 1000
            time.sleep(4 * WAIT_S)
            sender.settle()
            return session.unsaved[-1], sender.prober.counters, arrived_ms

    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        return asyncio.run(run(gateway))


def test_a_reply_that_came_during_a_pause_is_a_hop_with_its_true_rtt():
    result, _, arrived_ms = after_a_pause(lambda probe: [time_exceeded(probe)])
    assert (result.outcome, result.responder) == (Outcome.TIME_EXCEEDED, ROUTER)
    assert result.rtt_ms < arrived_ms + 100


def test_silence_is_unanswered_whatever_else_arrives():
    result, counters, _ = after_a_pause(
        lambda probe: [
            b"",
            time_exceeded(probe[:39]),
            time_exceeded(probe[:47] + bytes([probe[47] ^ 1])),
        ]
    )
    assert result.outcome == Outcome.UNANSWERED
    assert [counters[name] for name in ("malformed", "unmatchable", "foreign")] == [1, 1, 1]


def test_a_reply_lost_to_an_overflow_is_not_silence():
    result, counters, _ = after_a_pause(lambda probe: [b"junk"] * 500 + [time_exceeded(probe)])
    assert (result.outcome, counters["overflows"]) == (Outcome.NOT_SENT, 1)


def test_a_gateway_needs_a_port():
    with pytest.raises(InputError, match="HOST:PORT"):
        links.tunnel("127.0.0.1")


@pytest.mark.parametrize("step_s", [-3600, 3600])
def test_a_stepped_wall_clock_loses_no_hop_and_gives_no_absurd_rtt(monkeypatch, step_s):
    wall_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: wall_ns() + step_s * 10**9)
    result, _, _ = after_a_pause(lambda probe: [time_exceeded(probe)])
    assert result.outcome == Outcome.TIME_EXCEEDED
    assert 0 <= result.rtt_ms < 60_000


def test_a_flood_is_read_in_bounded_parts_and_hides_no_reply(monkeypatch):
    monkeypatch.setattr("hopfleet.agent.sender.MOST_PACKETS", 3)
    settle, parts = Sender.settle, []

    def settle_twice(sender):
        for _ in range(2):
            settle(sender)
            parts.append(sender.prober.counters["malformed"])

    monkeypatch.setattr(Sender, "settle", settle_twice)
    result, _, _ = after_a_pause(lambda probe: [b"junk"] * 4 + [time_exceeded(probe)])
    assert (parts[-2:], result.outcome) == ([3, 4], Outcome.TIME_EXCEEDED)
