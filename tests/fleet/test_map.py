"""`hopfleet map` and `hopfleet demo`, as a user runs them."""

import json
import os
import re
import signal
import socket
import subprocess

import msgspec
import psutil
import pyarrow.parquet as pq
import pytest

from hopfleet.client import Client
from hopfleet.core import addresses
from hopfleet.fleet.one_round import running_processes
from hopfleet.lab.audit import audit
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import free_addresses
from tests.support.etcd import needs_etcd
from tests.support.lab import TINY

MAP = "map", "--targets=targets.csv", "--vantages=vantages.csv", "--state=state", "--out=out"
SLOW = "--rate=2", "--burst=1"  # so that the round outlasts the test


def probing(site, api):
    def status():
        fleet = Client(api).status()
        return fleet.round and fleet.round.probes and fleet

    return site.eventually(status)


def test_a_terminal_is_shown_the_progress(site):
    screen, terminal = os.openpty()
    site.start(*MAP, *SLOW, stdout=terminal, stderr=terminal)
    os.close(terminal)
    shown = b""
    with os.fdopen(screen, "rb", buffering=0) as file:
        while f"{TINY.agents} of {TINY.agents} agents  probing".encode() not in shown:
            shown += file.read(1000)  # fails once the command has ended


def test_a_live_trace_to_a_blocked_address_is_refused(site):
    (site.directory / "blocked.txt").write_text(site.network.prefix_text(0))
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, "--blocklist=blocked.txt", f"--api={api}")
    probing(site, api)
    target = addresses.text(site.network.target(0))
    complaint = site.run("trace", "--vantage=v000", target, "--state=state", status=2)
    assert complaint == f"hopfleet: {target} is on the blocklist\n"
    fleet.terminate()
    fleet.wait()


@pytest.mark.longest
def test_a_live_trace_fails_if_its_vantage_cannot_probe(site):
    with socket.socket(type=socket.SOCK_DGRAM) as dead_gateway:
        dead_gateway.bind(("127.0.0.1", 0))
        with (site.directory / "vantages.csv").open("a") as file:
            file.write(f"deaf,2001:db8:dead::1,127.0.0.1:{dead_gateway.getsockname()[1]}\n")
        (api,) = free_addresses(1)
        site.start(*MAP, *SLOW, f"--api={api}")
        probing(site, api)
        trace = "trace", addresses.text(site.network.target(0)), "--state=state"
        assert "deaf hears no replies" in site.run(*trace, "--vantage=deaf", status=2)
        site.eventually(lambda: [a.name for a in Client(api).status().agents if a.deaf] == ["deaf"])
        psutil.Process(site.pid_of("v000")).suspend()
        assert "the agent of v000 is down" in site.run(*trace, "--vantage=v000", status=2)


@pytest.mark.longest
def test_a_round_without_replies_leaves_the_good_map_in_place(site):
    vantages, (api,) = site.directory / "vantages.csv", free_addresses(1)
    working = vantages.read_text()
    (site.directory / "targets.csv").write_text(site.network.prefix_text(0))
    site.run(*MAP)
    with socket.socket(type=socket.SOCK_DGRAM) as dead_gateway:
        dead_gateway.bind(("127.0.0.1", 0))
        dead = f"127.0.0.1:{dead_gateway.getsockname()[1]}"
        vantages.write_text(re.sub(r"127\.0\.0\.1:\d+", dead, working))
        complaint = site.run(*MAP, status=1)
    assert "round 2 traced nothing" in complaint
    assert "vantages with no_reply" in complaint
    assert read_manifest(site.directory / "out").version == 1
    vantages.write_text(working)
    fleet = site.start(*MAP, f"--api={api}")
    assert site.eventually(Client(api).manifest).version == 1
    assert fleet.wait() == 0
    assert read_manifest(site.directory / "out").version == 3


@pytest.mark.longest
def test_rounds_follow_one_another(site):
    (site.directory / "blocked.txt").write_text(site.network.prefix_text(0))
    out = site.directory / "out"
    assert "needs an earlier round's map in --out" in site.run(*MAP, "--dry-run", status=2)
    summary = site.run(*MAP, "--routers=routers.csv", "--receipts=receipts")
    assert "Map 1 is in out" in summary
    assert "linked address pairs" in summary
    score = audit(site.network, out, site.emulator.counters())
    assert score.targets.accounted.share == 1
    assert score.targets.last_hops.share > 0.95
    assert score.load.overruns == score.links.false == 0
    assert len(list((site.directory / "receipts").iterdir())) == TINY.agents
    assert running_processes(site.directory / "state") == []
    assert "a round of 120 targets would take" in site.run(*MAP, "--dry-run")

    (out / "notes.txt").write_text("the user's own")
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, "--blocklist=blocked.txt", "--shards=2", f"--api={api}")
    assert site.eventually(Client(api).manifest).version == 1
    assert fleet.wait() == 0
    assert read_manifest(out).version == 2
    assert (out / "notes.txt").exists()
    reasons = {
        row["prefix"]: row["reason"]
        for row in pq.read_table(out / "destinations.parquet").to_pylist()
    }
    assert reasons[site.network.prefix_text(0)] == "blocked"
    assert "--replicas 3" in site.run(*MAP, "--replicas=5", status=2)


@pytest.mark.parametrize(
    ("stop", "control"),
    [
        (signal.SIGINT, "embedded"),
        (signal.SIGTERM, "embedded"),
        pytest.param(signal.SIGKILL, "etcd", marks=needs_etcd),
    ],
)
def test_every_process_is_listed_and_none_is_left_behind(site, stop, control):
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, f"--control={control}", f"--api={api}")
    probing(site, api)

    def all_listed():
        running = psutil.Process(fleet.pid).children(recursive=True)
        listed = running_processes(site.directory / "state")
        return {each.pid for each in listed} == {each.pid for each in running} and running

    processes = site.eventually(all_listed)
    processes[-1].suspend()
    fleet.send_signal(stop)
    assert fleet.wait() != 0
    site.wait_until_gone(processes)


def test_an_interrupted_round_goes_on_under_the_new_budget(site):
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, f"--api={api}")
    started = probing(site, api).round.started
    assert "in use" in site.run(*MAP, status=2)

    psutil.Process(killed := site.pid_of("v000")).kill()
    site.eventually(lambda: site.pid_of("v000") != killed)
    assert "1, probing" in site.run("status", "--state=state")
    fleet.kill()
    fleet.wait()

    site.run(*MAP)
    manifest = read_manifest(site.directory / "out")
    assert (manifest.version, manifest.started, manifest.partial) == (1, started, False)


def test_mistakes_get_one_clear_line(site):
    (site.directory / "bad.txt").write_text("2001:db8::/32\n2001:db8::/129\n")
    (site.directory / "raw.csv").write_text("name,address\noslo,2001:db8::1\n")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        for option, cause in {
            "--share=1.5": "--share",
            "--rate=nan": "--rate",
            "--blocklist=bad.txt": "bad.txt",
            "--targets=absent.csv": "absent.csv",
            "--vantages=raw.csv": "--real-network",
            f"--api=127.0.0.1:{taken.getsockname()[1]}": "in use",
        }.items():
            (line,) = site.run(*MAP, option, status=2).splitlines()
            assert cause in line
    assert site.emulator.counters().probes == 0
    assert "no `hopfleet map` is running" in site.run("status", "--state=state", status=2)


def test_the_demo_fails_when_a_gate_does(site):
    (site.directory / "all.txt").write_text("::/0")
    shape = [f"--set={name}={value}" for name, value in msgspec.structs.asdict(TINY).items()]
    demo = site.start("demo", *shape, "--json", "--", "--blocklist=all.txt", stdout=subprocess.PIPE)
    outcome = json.loads(demo.communicate()[0])
    assert demo.returncode == 1
    assert "link recall" in outcome["failures"]
    assert outcome["score"]["load"]["probes"] == 0
    assert outcome["usage"]["cpu_s"]["coordinator"] > 0
