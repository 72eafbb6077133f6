"""Fleets whose release, inventory, vantages, distances or disks have changed."""

import json
import shutil
import subprocess

import psutil

from hopfleet.client import Client
from hopfleet.coordinator.processes import MAX_FAILURES
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import free_addresses
from tests.fleet.test_map import MAP, SLOW
from tests.fleet.test_mishaps import flawed
from tests.support.deployment import CONFIG, HOPFLEET, Deployment
from tests.support.etcd import needs_etcd


def test_an_address_that_a_reload_delists_leaves_its_router(site):
    fleet, config = Deployment(site, "a", "embedded", every_hours=0), site.directory / "fleet.toml"
    config.write_text(config.read_text().replace("[job]", '[job]\nrouters = "listed.csv"'))
    head = "router,address,rate\nbig,2001:db8:b::1,1000\n"
    (site.directory / "listed.csv").write_text(head + "big,2001:db8:e::1,\n")
    for command in "reload", "pause", "start":
        fleet.round(command)

    def rates():
        asking = site.start("status", "--identities", "--json", CONFIG, stdout=subprocess.PIPE)
        loads = json.loads(asking.communicate()[0] or "[]")
        return {each["identity"]: (each["interfaces"], each["rate"]) for each in loads}

    site.eventually(lambda: rates() == {"2001:db8:b::1": (2, 1000)})
    (site.directory / "listed.csv").write_text(head)
    fleet.round("reload")
    alone = {"2001:db8:b::1": (1, 1000)}
    site.eventually(lambda: rates() in (alone, alone | {"2001:db8:e::1": (1, 100)}))


def test_a_pause_from_before_an_upgrade_outlasts_the_control_store(site):
    fleet = flawed(site, "a", "pauses_are_only_in_the_record")
    fleet.round("pause")
    fleet.round("start")
    fleet.stop()
    fleet.program = HOPFLEET
    fleet.start()
    fleet.round("reload")  # so a leader has taken office
    fleet.stop()
    shutil.rmtree(site.directory / "data" / "a.control")
    fleet.start()
    assert fleet.until(lambda status: status.round).paused


def test_an_interrupted_map_does_not_wait_for_vantages_that_it_is_no_longer_given(site):
    (api,), targets = free_addresses(1), site.directory / "targets.csv"
    targets.write_text("\n".join(targets.read_text().splitlines()[:7]))
    first = site.start(*MAP, "--rate=20", f"--api={api}")
    site.eventually(lambda: (round := Client(api).status().round) and round.probes > 100)
    first.terminate()
    first.wait()
    vantages = site.directory / "vantages.csv"
    vantages.write_text("\n".join(vantages.read_text().splitlines()[:2]))
    site.run(*MAP)
    manifest = read_manifest(site.directory / "out")
    assert manifest.traced
    assert manifest.missing.vantages.keys() == {"v001", "v002"}


def test_a_distant_replica_is_up(site):
    fleet = flawed(site, "a", "reads_take_two_long_round_trips")
    assert [each.state for each in fleet.until(bool).replicas] == ["up"]


@needs_etcd
def test_a_replica_keeps_running_when_etcds_disk_turns_read_only(site):
    disks = [site.small_disk(f"data/{name}", 400).parent for name in ("c", "c.control")]
    fleet = Deployment(site, "abc", "etcd", every_hours=0)
    fleet.until_up()
    replica, members = psutil.Process(fleet.replicas["c"].pid), set()
    for disk in disks:
        site.make_read_only(disk)
    next(each for each in replica.children(recursive=True) if each.name() == "etcd").kill()

    def has_failed_often():
        assert fleet.replicas["c"].poll() is None
        members.update(each.pid for each in replica.children())
        return len(members) > len(before) + MAX_FAILURES

    before = replica.children()
    site.eventually(has_failed_often)
    status = fleet.until(lambda status: status.replicas[2].state == "disk failing")
    assert "on c: its disk takes no writes" in status.problem


def test_a_map_ends_when_its_disk_turns_read_only(site):
    site.small_disk("state", 400)
    fleet = site.start(*MAP, *SLOW, stderr=subprocess.PIPE)
    site.pid_of("v000")
    site.make_read_only(site.directory / "state")
    assert "the disk takes no writes" in fleet.communicate(timeout=120)[1]
