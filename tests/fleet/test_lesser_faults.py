"""Faults that cost a deployed fleet no result, but that its operators see."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter

import psutil
import pytest

from hopfleet.coordinator.processes import MAX_FAILURES
from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError
from tests.fleet.conftest import PATIENCE_S
from tests.fleet.test_mishaps import FLAWED, flawed
from tests.support.deployment import CONFIG, Deployment
from tests.support.lab import host_that_answers


def test_a_replica_starts_on_a_read_only_disk_and_catches_up_once_it_is_mended(site, capfd):
    data = site.small_disk("data", 400).parent
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.until_up()
    fleet.stop()
    site.make_read_only(data)
    fleet.start()
    logged = []

    def has_tried_often():
        assert fleet.replicas["a"].poll() is None
        logged.append(capfd.readouterr().err)
        return "".join(logged).count("a.control ended with status 1") > MAX_FAILURES

    site.eventually(has_tried_often)
    assert "in use" in site.run("coordinator", CONFIG, "--name=a", status=2)
    subprocess.run(["umount", "--lazy", data], check=True)
    fleet.until_up()


def test_counters_do_not_fall_when_the_leader_is_lost_with_the_record(site):
    fleet = Deployment(site, "abc", "embedded", every_hours=0, rate=2)
    fleet.until_up()
    fleet.round("start")
    fleet.until(lambda status: status.round.probes)
    fleet.round("pause")
    paused = fleet.client.status()
    before = fleet.until(lambda status: status.time > paused.time + 6)
    assert_counters_outlast(site, fleet, before, processes_of(site))


def test_counters_that_were_shown_a_moment_before_the_record_is_lost_do_not_fall(site):
    fleet = Deployment(site, "abc", "embedded", every_hours=0, rate=2)
    fleet.until_up()
    fleet.round("start")
    earlier = fleet.until(lambda status: status.round.probes)
    listed = processes_of(site)
    while (before := site.eventually(fleet.client.status)).round.counters == earlier.round.counters:
        assert before.time < earlier.time + PATIENCE_S
    assert_counters_outlast(site, fleet, before, listed)


def processes_of(site):
    return {
        each["name"]: psutil.Process(each["pid"])
        for file in (site.directory / "data").glob("*.processes.json")
        for each in json.loads(file.read_text())
    }


def assert_counters_outlast(site, fleet, before, listed):
    """The loss of the leader and of the record."""
    leader = next(each.name for each in before.replicas if each.leader)
    listed[leader].send_signal(signal.SIGSTOP)
    shutil.rmtree(site.directory / "data" / "a.control")
    listed["a.control"].kill()
    site.wait_until_gone([listed["a.control"]])
    after = site.eventually(fleet.client.status)
    assert after.round.probes >= before.round.probes
    assert Counter(after.round.counters) >= Counter(before.round.counters)


def test_a_replica_whose_files_hang_does_not_keep_stopping_a_restarted_fleet(site):
    fleet = Deployment(site, "abc", "embedded", every_hours=0, apart=True)
    fleet.until_up()
    (site.directory / "a" / "blocklist.txt").write_text("::/0")
    fleet.round("reload", "--from=a")
    fleet.round("start", "--wait")
    fleet.stop()
    (hung := site.directory / "c" / "blocklist.txt").unlink()
    os.mkfifo(hung)
    fleet.start()

    def is_checked():
        with pytest.raises(HopfleetError) as refusal:
            fleet.client.trace("v000", addresses.text(site.network.target(0)))
        return "on the blocklist" in str(refusal.value)

    try:
        site.eventually(is_checked)
        until = time.monotonic() + 15
        while time.monotonic() < until:
            assert is_checked()
            time.sleep(0.2)
    finally:
        os.close(os.open(hung, os.O_RDWR))


@pytest.mark.parametrize("is_reloaded", [True, False])
def test_a_live_trace_is_made_before_the_first_round(site, is_reloaded):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.until_up()
    (site.directory / "blocklist.txt").write_text("3fff:b::/32")
    if is_reloaded:
        fleet.round("reload")
    assert fleet.client.trace("v000", host_that_answers(site.network)).hops
    with pytest.raises(HopfleetError, match="on the blocklist"):
        fleet.client.trace("v000", "3fff:b::1")


def test_a_live_trace_is_made_while_the_map_is_built(site):
    (site.directory / "trigger").write_text("hang")
    fleet = flawed(site, "a", "builders_die_or_hang")
    fleet.round("start")
    fleet.round("cancel")
    site.eventually((site.directory / "hanging").exists)
    assert fleet.client.trace("v000", host_that_answers(site.network)).hops
    assert fleet.client.status().round.phase == "publishing"


def test_a_leader_whose_syncs_hang_gives_way_and_its_files_can_still_block(site):
    program = FLAWED, "syncs_hang_on_the_replica_that_the_trigger_names"
    fleet = Deployment(site, "abc", "embedded", every_hours=0, apart=True, program=program)
    fleet.round("reload")
    leader = next(each.name for each in fleet.until_up().replicas if each.leader)
    (site.directory / "trigger").write_text(leader)
    fleet.until(lambda status: f"on {leader}: its disk does not answer" in (status.problem or ""))
    fleet.until(lambda status: any(each.leader for each in status.replicas if each.name != leader))
    (site.directory / leader / "blocklist.txt").write_text("::/0")
    assert f"Reloaded the files on {leader}" in fleet.round("reload")
    fleet.round("start", "--wait")
    assert fleet.client.manifest().missing.targets.keys() == {"blocked"}
