"""Real host processes, over the UDP tunnel on loopback."""

import os
import signal
import socket
import subprocess
import sys
import time

import pytest

from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.probes import Method, Probe
from hopfleet.lab.emulator import Change, Kind, Transient
from hopfleet.lab.emulator.buckets import MAX_LAG_S
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.emulator.host import CLOCK_WINDOW_S, ClockOffset
from hopfleet.lab.emulator.sockets import resolve
from hopfleet.packets import probes, replies
from tests.support.lab import tiny

NETWORK = tiny(silent=0, per_packet=0, rate=1, burst=10)
KEY = b"test"


@pytest.fixture(scope="module")
def network_dir(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    NETWORK.save(directory)
    return directory


@pytest.fixture
def emulator(network_dir):
    with Emulator(network_dir, hosts=3) as running:
        yield running


@pytest.fixture
def udp():
    with socket.socket(type=socket.SOCK_DGRAM) as opened:
        opened.settimeout(30)
        yield opened


SOURCE = bytes(NETWORK.vantages["address"][0])


def packet(hop_limit, prefix=0):
    probe = Probe(0, Method.UDP, NETWORK.target(prefix), 7, hop_limit, 0, 0)
    return probes.build(SOURCE, KEY, probe, hop_limit)


def eventually(emulator, condition):
    deadline = time.monotonic() + 30
    while not condition(counters := emulator.counters()):
        assert time.monotonic() < deadline, counters
        time.sleep(0.02)
    return counters


def test_a_trace_sees_the_true_path_and_replies_come_from_the_gateway(emulator, udp):
    ports = probes.flow_port(7) << 16 | probes.UDP_PORT
    path = NETWORK.path(0, NETWORK.target(0), probes.flow_label(7), ports)
    udp.connect(resolve(emulator.gateways[1]))
    for hop_limit in range(1, len(path) + 1):
        udp.send(packet(hop_limit))
    heard = [replies.parse(udp.recv(2000), SOURCE, KEY) for _ in path]
    assert {r.tag: r.responder for r in heard} == {n: h.address for n, h in enumerate(path, 1)}
    assert emulator.counters().probes == len(path)


def test_all_gateways_draw_on_one_bucket(emulator, udp):
    for gateway in emulator.gateways * 8:
        udp.sendto(packet(1), resolve(gateway))
    counters = eventually(emulator, lambda c: c.tallies["requests"].sum() == 24)
    (tally,) = counters.overruns
    assert 5 < tally["drops"] <= 14
    emulator.reset()
    assert (emulator.counters().probes, len(emulator.counters().tallies)) == (0, 0)


def test_bad_packets_are_counted_and_ask_nothing(emulator, udp):
    good = packet(1)
    stranger = probes.build(bytes(15) + b"\1", KEY, Probe(0, Method.UDP, SOURCE, 0, 1, 0, 0), 1)
    bad = [b"", good[:30], good[:-1] + bytes([good[-1] ^ 1]), good + b"\0", stranger]
    for datagram in bad:
        udp.sendto(datagram, resolve(emulator.gateways[0]))
    assert eventually(emulator, lambda c: c.malformed == len(bad)).probes == 0


def test_a_stalled_host_counts_by_kernel_time_and_voids_the_run(network_dir, udp):
    with Emulator(network_dir) as emulator:
        emulator.processes[0].send_signal(signal.SIGSTOP)
        os.waitpid(emulator.processes[0].pid, os.WUNTRACED)
        for _ in range(2):
            udp.sendto(packet(1), resolve(emulator.gateways[0]))
            time.sleep(1.05)
        emulator.processes[0].send_signal(signal.SIGCONT)
        counters = eventually(emulator, lambda c: c.probes == 2)
    assert counters.tallies["peak"].tolist() == [1]
    assert counters.lag_s > MAX_LAG_S and counters.void


def test_socket_overflows_are_counted(network_dir, udp):
    with Emulator(network_dir) as emulator:
        emulator.processes[0].send_signal(signal.SIGSTOP)
        for _ in range(600):
            udp.sendto(bytes(60_000), resolve(emulator.gateways[0]))
        emulator.processes[0].send_signal(signal.SIGCONT)
        assert eventually(emulator, lambda c: c.overflows + c.malformed == 600).overflows > 0


def test_a_link_fails_on_every_host(emulator):
    (link,) = NETWORK.busiest_links(1)
    emulator.fail_link(link)
    assert emulator.counters().failed_links == (link,)
    with pytest.raises(InputError, match="not a redundant link"):
        emulator.fail_link(10**6)


def test_a_link_returns_on_every_host_once_its_transient_has_ended(emulator):
    (link,) = NETWORK.busiest_links(1)
    emulator.fail_link(link)
    began_s = time.time()
    entry = emulator.change(Change(Kind.LINK_UP, link, 0, Transient.LOOP, 0.2))
    assert began_s <= entry.at_s <= time.time()
    counters = eventually(emulator, lambda c: len(c.changed_at_s) == 3 * len(emulator.gateways))
    assert not counters.failed_links and max(counters.changed_at_s) >= entry.settled_s


def test_a_dead_host_is_an_error(emulator):
    emulator.processes[2].kill()
    emulator.processes[2].wait()
    with pytest.raises(HopfleetError, match="does not answer"):
        emulator.counters()


def test_hosts_end_with_a_killed_parent(network_dir):
    script = f"""
import os, pathlib
from hopfleet.lab.emulator.cluster import Emulator
with Emulator(pathlib.Path({str(network_dir)!r}), hosts=2):
    os.kill(os.getpid(), 9)
"""
    # The hosts inherit stderr, so reading it to the end waits for them too.
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=60)
    assert (result.returncode, result.stderr) == (-9, b"")


def test_clock_offsets_ignore_slow_messages_and_follow_drift():
    clock = ClockOffset()
    assert clock.update(0, 100) == 100
    assert clock.update(1, 101.5) == 100
    for step in (1, 2, 3):
        offset = clock.update(step * CLOCK_WINDOW_S * 1.1, step * CLOCK_WINDOW_S * 1.1 + 100.25)
    assert offset == pytest.approx(100.25)
