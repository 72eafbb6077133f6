"""Frozen processes and full disks."""

import json
import subprocess
from pathlib import Path

import psutil

from hopfleet.client import Client
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import free_addresses
from tests.fleet.test_map import MAP, SLOW, probing
from tests.support.deployment import Deployment
from tests.support.etcd import needs_etcd


def test_a_frozen_builder_loses_its_work(site):
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, f"--api={api}")
    (leader,) = (each.name for each in probing(site, api).replicas if each.leader)
    # A builder waits for a majority, so these hold it until it can be caught.
    others = [f"coordinator-{n}" for n in range(3) if f"coordinator-{n}" != leader]
    held = [psutil.Process(site.pid_of(name)) for name in others]
    site.run("round", "pause", "--state=state")
    for replica in held:
        replica.suspend()
    cancel = site.start("round", "cancel", "--state=state")  # confirmed only by a majority
    psutil.Process(site.pid_of(".builder")).suspend()
    for replica in held:
        replica.resume()
    assert cancel.wait(60) == 0
    assert fleet.wait(60) == 0
    assert read_manifest(site.directory / "out").version == 1


def test_a_frozen_shard_stays_in_the_totals(site):
    (api,) = free_addresses(1)
    site.start(*MAP, *SLOW, "--shards=2", f"--api={api}")
    targets = site.network.shape.prefixes
    status = Client(api).status
    before = site.eventually(lambda: (now := status().round) and now.targets == targets and now)
    before = site.eventually(lambda: (now := status().round).probes > 10 and now)
    psutil.Process(site.pid_of(".shard-1")).suspend()
    after = status().round
    assert after.targets == targets
    assert after.probes >= before.probes


def test_a_map_stops_in_one_line_on_a_full_disk_and_goes_on_afterwards(site):
    ballast = site.small_disk("state", 300)
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, "--receipts=state/r", f"--api={api}", stderr=subprocess.PIPE)
    started = probing(site, api).round.started
    site.fill(ballast)
    complaint = fleet.communicate(timeout=60)[1]
    assert (fleet.returncode, "Traceback" in complaint) == (1, False), complaint
    assert "the disk is full" in complaint.splitlines()[-1]
    site.fill(ballast)
    site.run(*MAP, status=1)
    ballast.unlink()
    site.run(*MAP)
    assert read_manifest(site.directory / "out").started == started


def test_receipts_on_a_full_disk_give_no_traceback(site):
    site.fill(site.small_disk("receipts", 1))
    complaint = site.run(*MAP, *SLOW, "--receipts=receipts", status=1)
    assert ".jsonl: No space left on device" in complaint


def test_output_to_a_full_disk_gets_one_line(site, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    with Path("/dev/full").open("w") as full:
        command = site.start("--version", stdout=full, stderr=subprocess.PIPE)
    (line,) = command.communicate()[1].splitlines()
    assert (command.returncode, "No space left" in line) == (1, True)


@needs_etcd
def test_a_replica_shows_its_full_disk_and_outlasts_it(site):
    ballast = site.small_disk("data", 700)
    fleet = Deployment(site, "a", "etcd", every_hours=0)
    fleet.until(lambda status: status.replicas[0].state == "up")
    listing = site.directory / "data" / "a.processes.json"
    (api,) = (each["pid"] for each in json.loads(listing.read_text()) if each["role"] == "api")
    site.fill(ballast)
    psutil.Process(api).kill()  # so that the supervisor has something to write
    status = fleet.until(lambda status: status.replicas[0].state != "up")
    assert status.replicas[0].state == "disk full"
    assert status.problem == "the disk is full on a; rounds wait until there is room"
    assert status.replicas[0].disk_free_bytes < 1 << 20
    ballast.unlink()
    fleet.until(lambda status: status.replicas[0].state == "up")
    fleet.round("start")
    assert fleet.replicas["a"].poll() is None


def test_no_round_starts_without_room_to_spare(site):
    (ballast := site.small_disk("data", 300)).write_bytes(bytes(100 << 20))
    fleet = Deployment(site, "a", "embedded", every_hours=1)
    assert "rounds wait until there is room" in fleet.round("start", status=1)
    assert not fleet.client.status().round
    ballast.unlink()
    fleet.until(lambda status: status.round)
