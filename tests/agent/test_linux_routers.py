"""Raw sockets against real Linux routers."""

import json
import sys

import pyarrow.parquet as pq
import pytest

from hopfleet.core.probes import Method, Outcome
from tests.support.namespaces import ANSWERING, LINKS, ROUTERS, VANTAGES, address, linux_routers

# Sends each (method, hop limit) of its argument in turn, and prints what came of it.
PROBE = """
import asyncio, json, random, sys
from hopfleet.agent import links, sender, session
from hopfleet.core import addresses, probes

async def main(source, target, plan):
    agent = sender.Sender(source, links.raw(source), flush=lambda: None)
    shard = session.Session("a", 1, random.Random())
    for method, hop_limit in plan:
        while not shard.unsaved or (result := shard.unsaved.pop()).outcome.name == "NOT_SENT":
            shard.clock.observe(links.clock(), 0.0, 0.0, links.clock())
            wait_s = 0.1 if method == probes.Method.TOO_BIG else 5.0
            probe = probes.Probe(1, method, target, 0, hop_limit, 0.0, wait_s)
            agent.prober.schedule(shard, [probe])
            agent.attend()
            while not shard.unsaved:
                await asyncio.sleep(0.02)
                agent.settle()
        responder = result.responder and addresses.text(result.responder)
        print(json.dumps([result.outcome, responder, result.fragment_id]))

asyncio.run(main(*map(addresses.parse, sys.argv[1:3]), json.loads(sys.argv[3])))
"""


@pytest.fixture
def lab():
    with linux_routers() as lab:
        yield lab


def send(lab, plan):
    arguments = "2001:db8:b::1", ANSWERING[0], json.dumps(plan)
    output = lab.run_as_agent(sys.executable, "-c", PROBE, *arguments)
    return [tuple(json.loads(line)) for line in output.splitlines()]


def test_every_method_works_through_the_kernel(lab):
    core, host = address("core", "east"), ANSWERING[0]
    tracing = Method.UDP, Method.ICMP, Method.TCP
    assert send(lab, [(m, 2) for m in tracing]) == [(Outcome.TIME_EXCEEDED, core, None)] * 3
    assert send(lab, [(m, 64) for m in tracing]) == [
        (Outcome.UNREACHABLE, host, None),
        (Outcome.REACHED, host, None),
        (Outcome.REACHED, host, None),
    ]
    whole, _, split = send(
        lab, [(m, 64) for m in (Method.BIG_ECHO, Method.TOO_BIG, Method.BIG_ECHO)]
    )
    assert whole == (Outcome.REACHED, host, None)
    assert split[:2] == (Outcome.REACHED, host)
    assert split[2] is not None


def test_a_dead_gateway_draws_no_reply(lab):
    """The agent's own kernel says Address Unreachable once neighbour discovery gives up."""
    lab.run("east", "ip", "-6", "address", "flush", "dev", "to-agents")
    assert send(lab, [(Method.UDP, 2)]) == [(Outcome.UNANSWERED, None, None)]


def test_the_drop_counters_notice_a_burst(lab):
    burst = """
import socket
sock = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
sock.bind(("2001:db8:b::1", 0))
sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, 1)
for _ in range(40):
    sock.sendto(b"", ("2001:db8:100::1", 33434))
"""
    send(lab, [(Method.UDP, 1)])  # so that neighbours are known
    lab.run_as_agent(sys.executable, "-c", burst)
    assert lab.drops("east") > 0


def run_map(lab, tmp_path, last_hops, *more):
    """Return a function that reads the map's tables."""
    (tmp_path / "targets").write_text("\n".join(last_hops))
    rows = (f"v{n},{source}\n" for n, source in enumerate(VANTAGES))
    (tmp_path / "vantages").write_text("name,address\n" + "".join(rows))
    options = [f"--{name}={tmp_path / name}" for name in ("targets", "vantages", "state", "out")]
    command = sys.executable, "-m", "hopfleet", "map", *options, *more, "--real-network"
    lab.run_as_agent(*command, timeout_s=1800)

    def rows_of(name, *columns):
        table = pq.read_table(tmp_path / "out" / f"{name}.parquet").to_pydict()
        return set(zip(*(table[column] for column in columns), strict=True))

    return rows_of


def behind_each_edge(count):
    return {
        f"2001:db8:{block + n:x}::/48": address(router, "join")
        for block, router in [(0x100, "north"), (0x200, "south")]
        for n in range(count)
    }


def test_a_round_ends_though_the_kernel_refuses_some_probes_for_good(lab, tmp_path):
    last_hops, refused = behind_each_edge(3), {"2001:db8:101::/48", "2001:db8:201::/48"}
    changes = [f"link set to-{router} mtu 1280" for router in ("west", "east")]
    changes.append("rule add to 2001:db8:201::/48 priority 1 unreachable")  # ENETUNREACH
    changes += [f"route add unreachable 2001:db8:101::/48 table {n}" for n in (10, 11, 12)]
    lab.run("agents", "ip", "-6", "-batch", "-", input="\n".join(changes))
    rows_of = run_map(lab, tmp_path, last_hops)
    assert rows_of("destinations", "prefix", "status", "last_hop") == {
        (prefix, "unfinished", None) if prefix in refused else (prefix, "traced", last_hop)
        for prefix, last_hop in last_hops.items()
    }
    probed = {target.split(":")[2] for (target,) in rows_of("hops", "target")}
    assert "100" in probed
    assert not probed & {"101", "201"}  # or they would pass for silence


@pytest.mark.parametrize("allowed", [True, False])
def test_packet_too_big_can_be_switched_off(lab, tmp_path, allowed):
    run_map(lab, tmp_path, behind_each_edge(1), *["--no-packet-too-big"] * (not allowed))
    counters = dict(map(str.split, lab.run("core", "cat", "/proc/net/snmp6").splitlines()))
    assert (int(counters["Icmp6InPktTooBigs"]) > 0) == allowed


def check_map(rows_of, last_hops):
    # Linux answers from the interface that the probe came in by. A link joins a router to an
    # address, so it needs a row for only one of the router's ways in.
    wired = {
        (address(near, before), address(far, near), 0): (near, far)
        for before, near in LINKS
        for start, far in LINKS
        if start == near and far in ROUTERS
    }
    assert {wired.get(link, link) for link in rows_of("links", "near", "far", "gap")} == {
        *wired.values()
    }
    assert rows_of("destinations", "prefix", "status", "last_hop") == {
        (prefix, "traced", last_hop) for prefix, last_hop in last_hops.items()
    }


def test_the_map_equals_the_wiring_and_no_router_drops_a_reply(lab, tmp_path):
    last_hops = behind_each_edge(60)
    check_map(run_map(lab, tmp_path, last_hops), last_hops)
    assert {router: lab.drops(router) for router in ROUTERS} == dict.fromkeys(ROUTERS, 0)


@pytest.mark.longest
def test_routers_with_the_kernels_own_limit_are_mapped_rightly_and_reported(tmp_path):
    last_hops = behind_each_edge(10)
    with linux_routers(kernel_limit_ms=1000) as lab:
        rows_of = run_map(lab, tmp_path, last_hops)
    check_map(rows_of, last_hops)
    assert rows_of("limits", "address")
