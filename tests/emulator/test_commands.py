"""The lab's commands as a user runs them, and unmodified tools against the TAP device."""

import json
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from functools import cache

import numpy as np
import pytest

from hopfleet.core.addresses import parse, text
from hopfleet.core.probes import Method, Probe
from hopfleet.inputs import load_job
from hopfleet.lab.emulator import Network
from hopfleet.lab.emulator.service import latest_counters
from hopfleet.lab.emulator.sockets import resolve
from hopfleet.lab.emulator.tables import Fate, Fragments, Hashed
from hopfleet.lab.emulator.truth import Flows
from hopfleet.net import free_addresses
from hopfleet.packets import probes
from tests.support.lab import tiny

HOPFLEET = [sys.executable, "-m", "hopfleet"]
NETWORK = tiny(
    silent=0,
    per_packet=0,
    per_destination=0,
    rate=10_000,
    burst=1000,
    widest_diamond=2,
    answering=0.8,
    longest_delay_s=0.002,
    jitter_s=0,
)


def run(*command):
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@contextmanager
def started(*command):
    """A command that prints one line when it is ready."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline()
            yield process
        finally:
            process.terminate()


def test_generate_emulate_and_stop(tmp_path):
    made = run(*HOPFLEET, "network", "generate", tmp_path, "--set", "agents=5", "--json")
    assert json.loads(made.stdout)["size"]["agents"] == 5
    with started(*HOPFLEET, "emulate", tmp_path, "--processes", "2") as emulator:
        for _ in range(2):
            assert "is down" in run(*HOPFLEET, "network", "fail-link", tmp_path).stdout
        prefix = Network.load(tmp_path).prefix_text(0)
        assert not run(*HOPFLEET, "network", "change", tmp_path, "unreachable", prefix).returncode
        assert "no link" in run(*HOPFLEET, "network", "change", tmp_path, "link_up", prefix).stderr
    assert emulator.returncode == 0
    log = run(*HOPFLEET, "network", "log", tmp_path, "--json").stdout.splitlines()
    assert [json.loads(line)["kind"] for line in log] == ["link_down", "link_down", "unreachable"]
    assert len(set(latest_counters(tmp_path).failed_links)) == 2

    job = load_job(*(tmp_path / f"{name}.csv" for name in ("targets", "vantages", "routers")))
    told = Network.load(tmp_path).job([vantage.gateway for vantage in job.vantages[:2]])
    assert job.vantages == told.vantages
    assert {r.name: set(r.addresses) for r in job.inventory} == {
        r.name: set(r.addresses) for r in told.inventory
    }
    for column, values in vars(told.targets).items():
        assert np.array_equal(getattr(job.targets, column), values), column
    assert run(*HOPFLEET, "network", "evolve", tmp_path).returncode == 0
    assert Network.load(tmp_path).age == 1


def test_hosts_started_apart_work_as_one(tmp_path):
    NETWORK.save(tmp_path)
    hosts = [address.replace(".1:", f".{n}:") for n, address in enumerate(free_addresses(2), 2)]
    (tmp_path / "hosts.toml").write_text(f"hosts = {json.dumps(hosts)}")
    path = NETWORK.path(0, NETWORK.target(0))
    with ExitStack() as stack:
        for index in "01":
            options = "--config", tmp_path / "hosts.toml", "--index", index
            stack.enter_context(started(*HOPFLEET, "emulate", tmp_path, *options))
        udp = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        udp.settimeout(30)
        for hop_limit in range(1, len(path)):
            probe = Probe(0, Method.ICMP, NETWORK.target(0), 1, hop_limit, 0, 0)
            packet = probes.build(bytes(NETWORK.vantages["address"][0]), b"test", probe, 1)
            udp.sendto(packet, resolve(hosts[0]))
            udp.recv(2000)
        assert set(latest_counters(tmp_path).tallies["router"] % 2) == {0, 1}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("emulate DIR/missing", "holds no usable network"),
        ("emulate DIR --host 127.0.0.1:0", "needs the address and port"),
        ("emulate DIR --host 127.0.0.1:9 --index 1", "index"),
        ("audit DIR --map DIR", "no emulator runs"),
        ("network generate DIR --set loss=2", "loss"),
    ],
)
def test_mistakes_get_one_line(tmp_path, arguments, message):
    NETWORK.save(tmp_path)
    result = run(*HOPFLEET, *arguments.replace("DIR", str(tmp_path)).split())
    assert result.returncode == 2 and result.stderr.count("\n") == 1
    assert message in result.stderr


@pytest.fixture(scope="module")
def inside(tmp_path_factory):
    """Runs a tool in a network namespace of its own, whose only way out is vantage 0."""
    if (
        not shutil.which("ip")
        or run("unshare", "-n", "ip", "tuntap", "add", "mode", "tap").returncode
    ):
        pytest.skip("needs root, to make a network namespace with a TAP device")
    directory = tmp_path_factory.mktemp("tap")
    NETWORK.save(directory)
    isolated = "unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"
    with started(*isolated, *HOPFLEET, "emulate", directory, "--processes", "2") as emulator:
        enter = "nsenter", f"--net=/proc/{emulator.pid}/ns/net"

        def tool(*command):
            if not shutil.which(command[0]):
                pytest.skip(f"needs {command[0]}")
            result = run(*enter, *command)
            assert result.returncode == 0, result.stderr
            return result.stdout

        with started(*enter, *HOPFLEET, "network", "tap", directory):
            yield tool


@cache
def truth():
    """The nearest answering target behind a per-flow balancer, and the addresses at each hop."""
    flows, found = Flows(NETWORK), []
    for prefix in np.flatnonzero(NETWORK.prefixes["fate"] == Fate.ANSWERS):
        layers = flows.layers(0, prefix)
        even = sum(any(step.onward < 0 for step in layer) for layer in layers) == 1
        if even and flows.balanced(layers, Hashed.PORTS):
            target = text(NETWORK.target(prefix))
            hops = [{text(NETWORK.address(step.interface)) for step in layer} for layer in layers]
            found.append((target, [*hops, {target}]))
    return min(found, key=lambda each: sum(map(len, each[1])))


def assert_true_path(seen):
    hops = truth()[1]
    assert len(seen) == len(hops)
    assert all(address in hop for address, hop in zip(seen, hops, strict=True))


def scamper(inside, command):
    lines = inside("scamper", "-O", "json", "-p", "1000", "-I", command).splitlines()
    return next(record for record in map(json.loads, lines) if "dst" in record)


@pytest.mark.parametrize("option", ["-U", "-I", "-T"])
def test_traceroute(inside, option):
    lines = inside("traceroute", "-6n", option, "-q1", "-N1", "-w30", truth()[0]).splitlines()
    assert_true_path([line.split()[1] for line in lines[1:]])


def test_mtr(inside):
    report = json.loads(inside("mtr", "-6n", "--json", "-c1", "-G1", truth()[0]))
    assert_true_path([hub["host"] for hub in report["report"]["hubs"]])


@pytest.mark.parametrize("method", ["udp-paris", "icmp-paris", "tcp"])
def test_scamper_trace(inside, method):
    trace = scamper(inside, f"trace -P {method} {truth()[0]}")
    assert_true_path([hop["addr"] for hop in trace["hops"]])


def test_scamper_tracelb_finds_the_branches(inside):
    target, hops = truth()
    record = scamper(inside, f"tracelb -P udp-dport -W 15 {target}")
    seen = {node["addr"] for node in record["nodes"]}
    seen |= {
        hop["addr"] for node in record["nodes"] for link in node.get("links", ()) for hop in link
    }
    assert seen <= set.union(*hops)
    assert len(seen) > len(hops)


@pytest.mark.skipif(not shutil.which("sc_speedtrap"), reason="needs scamper")
def test_speedtrap_finds_true_aliases(inside, tmp_path):
    routers = np.flatnonzero(NETWORK.routers["fragments"] == Fragments.SHARED_COUNTER)[:2]
    aliases = {frozenset(NETWORK.addresses_of(router)[:2]) for router in routers}
    (tmp_path / "addresses").write_text("".join(f"{text(a)}\n" for own in aliases for a in own))
    script = """
        cd "$1"; scamper -p 1000 -U "$1/socket" & trap "kill $!" EXIT
        until [ -S socket ]; do sleep 0.1; done
        sc_speedtrap -a addresses -o warts -U socket && sc_speedtrap -d 1 warts >aliases
    """
    inside("sh", "-c", script, "sh", tmp_path)
    found = (tmp_path / "aliases").read_text().splitlines()
    assert {frozenset(map(parse, line.split())) for line in found} == aliases
