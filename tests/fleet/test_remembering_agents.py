"""Agents outlive the disks that are put back, and know what those have forgotten."""

import json
import shutil
from contextlib import closing, suppress
from http.client import HTTPConnection

import pytest

from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError
from tests.support.deployment import CONFIG, Deployment
from tests.support.lab import host_that_answers

OWN_DISKS = "--data=agents-disks"
UNCHANGED = "origin", "since"  # by which a replica would tell a copy


def until_agents_are_back(fleet):
    """Then they have heard of the present round, and of every map before it."""
    return fleet.until(lambda status: sum(agent.alive for agent in status.agents) == 3)


def snapshot(site, fleet):
    """Return how to go back to it. Files that have not changed stay, as on a block device."""
    data, kept = site.directory / "data", site.directory / "snapshot"
    fleet.stop()
    shutil.copytree(data, kept, ignore=shutil.ignore_patterns(*UNCHANGED))
    fleet.start()
    fleet.until_up()

    def go_back(names="abc"):
        fleet.stop()
        for folder in (each for name in names for each in (data / name, *data.glob(f"{name}.*/"))):
            for path in sorted(folder.rglob("*"), reverse=True):
                if path.name not in (*UNCHANGED, "store"):
                    path.rmdir() if path.is_dir() else path.unlink()
            shutil.copytree(kept / folder.name, folder, dirs_exist_ok=True)

    return go_back


def blocked_on_c_after_a_snapshot(site, *agents_options):
    """The fleet is stopped, and only the files on c have the block."""
    fleet = Deployment(site, "abc", "embedded", every_hours=0, apart=True, rate=2)
    fleet.restart_agents(*agents_options)
    fleet.until_up()
    fleet.round("reload")
    fleet.round("start")
    fleet.until(lambda status: status.round.probes)
    go_back = snapshot(site, fleet)
    fleet.round("pause")
    (site.directory / "c" / "blocklist.txt").write_text("::/0")
    paused = until_agents_are_back(fleet)
    fleet.until(lambda status: status.time > paused.time + 5)  # the stated delay, and a reply's
    assert "Reloaded the files on c" in fleet.round("reload")
    go_back()
    return fleet, site.emulator.counters().probes


def until_it_waits_for_c(site, fleet, sent):
    assert "hopfleet lost" in fleet.round("resume", status=1)
    assert site.emulator.counters().probes == sent


def test_snapshots_wait_for_the_late_replica_that_has_the_block(site):
    fleet, sent = blocked_on_c_after_a_snapshot(site)
    fleet.start("ab")
    until_it_waits_for_c(site, fleet, sent)
    fleet.start("c")
    assert "a, c differ in blocklist" in fleet.confirm(status=1)
    fleet.confirm("--from=c")
    assert site.eventually(fleet.client.manifest).missing.targets.keys() == {"blocked"}
    assert site.emulator.counters().probes == sent


def test_the_operator_can_go_on_without_it_though_the_agents_have_restarted(site):
    fleet, sent = blocked_on_c_after_a_snapshot(site, OWN_DISKS)
    fleet.restart_agents(OWN_DISKS)
    fleet.start("ab")
    site.run("lost", "c", CONFIG)
    fleet.until(lambda status: "remember a block of ::/0" in (status.problem or ""))
    assert "c did not answer" in site.run("confirm", CONFIG, status=1)
    assert site.emulator.counters().probes == sent
    assert "drop their block of ::/0" in site.run("confirm", "--from=a", CONFIG)
    site.eventually(lambda: site.emulator.counters().probes > sent)


def test_snapshots_that_pass_for_a_clean_stop_lose_no_result_that_the_third_replica_has(site):
    def receipts():
        return sum(each.read_text().count("\n") for each in site.directory.glob("receipts/*"))

    fleet = Deployment(site, "abc", "embedded", every_hours=0, rate=2)
    fleet.restart_agents("--receipts=receipts")
    fleet.round("reload")
    fleet.round("start")
    fleet.round("pause")
    go_back = snapshot(site, fleet)
    before = receipts()
    fleet.round("resume")
    site.eventually(lambda: receipts() > before + 10)
    go_back("ab")
    fleet.start("ab")
    until_it_waits_for_c(site, fleet, site.emulator.counters().probes)
    fleet.start("c")
    fleet.until(lambda status: not status.problem)
    saved = receipts()
    fleet.round("cancel", "--wait")
    assert fleet.client.manifest(1).probes >= saved


def test_a_token_that_snapshots_bring_back_is_never_accepted_while_agents_know_better(site):
    def is_held():
        headers = {"Host": "fleet.example", "Authorization": f"Bearer {token}"}  # no local reader
        with closing(HTTPConnection(fleet.apis["a"])) as api, suppress(ConnectionError):
            api.request("GET", "/v1/openapi.json", headers=headers)
            answer = api.getresponse()
            assert answer.status == 503
            return b"hopfleet confirm" in answer.read()

    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.round("reload")
    token = site.run("access", "grant", "gone", "--scope=operate", CONFIG).split()[-1]
    go_back = snapshot(site, fleet)
    site.run("access", "revoke", "gone", CONFIG)
    revoked = fleet.until(bool)
    fleet.until(lambda status: status.time > revoked.time + 5)
    go_back("a")
    fleet.start()
    site.eventually(is_held)


def test_a_block_that_is_in_no_backup_and_no_file_holds_until_it_is_lifted_by_name(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.restart_agents(OWN_DISKS)
    blocklist, host = site.directory / "blocklist.txt", host_that_answers(site.network)
    (site.directory / "targets.csv").write_text(f"prefix,address\n{host}/64,{host}\n")
    fleet.round("reload")
    restore = backed_up(site, fleet)
    blocklist.write_text("::/0")
    fleet.round("reload")
    fleet.round("start", "--wait")
    until_agents_are_back(fleet)
    fleet.stop()
    blocklist.write_text("")
    fleet.restart_agents(OWN_DISKS)
    restore()
    fleet.confirm()
    fleet.until(lambda status: "agents keep a block of ::/0" in (status.problem or ""))
    fleet.round("reload")
    fleet.round("start", "--wait")
    assert not fleet.client.manifest().traced
    assert site.emulator.counters().probes == 0
    until_agents_are_back(fleet)
    assert "drop their block of ::/0" in fleet.round("reload", "--from=a")
    assert fleet.client.trace("v000", host).hops
    fleet.until(lambda status: "agents keep" not in (status.problem or ""))


def test_a_block_and_a_cut_that_nobody_remembers_wait_for_the_operator(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.restart_agents(OWN_DISKS)
    blocklist, host = site.directory / "blocklist.txt", host_that_answers(site.network)
    (site.directory / "targets.csv").write_text(f"prefix,address\n{host}/64,{host}\n")
    fleet.round("reload")
    restore = backed_up(site, fleet)
    blocklist.write_text("::/0")
    fleet.configure(rate=20)
    fleet.round("reload")
    fleet.round("start", "--wait")
    until_agents_are_back(fleet)
    fleet.stop()
    blocklist.write_text("")
    fleet.configure()
    for name in "v000", "v001", "v002":
        (site.directory / "agents-disks" / "agents" / f"{name}.mem").unlink()
    fleet.restart_agents(OWN_DISKS)
    restore()
    held = fleet.until_held()
    for action in "start", "reload":
        assert "hopfleet confirm" in fleet.round(action, status=1)
    with pytest.raises(HopfleetError, match="hopfleet confirm"):
        fleet.client.trace("v001", host)
    fleet.stop()
    fleet.start()
    fleet.until(lambda status: status.time > held.time + 10)
    assert site.emulator.counters().probes == 0
    fleet.confirm()
    assert site.eventually(lambda: fleet.client.trace("v001", host)).hops


def backed_up(site, fleet):
    """Return how to restore it, as the manual says."""
    data, backup = site.directory / "data", site.directory / "backup"
    fleet.stop()
    shutil.copytree(data / "a" / "store", backup)
    fleet.start()

    def restore():
        fleet.stop()
        shutil.rmtree(data)
        shutil.copytree(backup, data / "a" / "store")
        fleet.start()

    return restore


@pytest.mark.parametrize("agents", ["running", "wiped"])
def test_a_restore_uses_no_lost_id_or_number_again(site, agents):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.restart_agents(OWN_DISKS)
    (site.directory / "blocklist.txt").write_text("::/0")
    fleet.round("reload")
    fleet.round("start", "--wait")
    restore = backed_up(site, fleet)
    for _ in range(2):
        fleet.round("start", "--wait")
    until_agents_are_back(fleet)
    lost = {fleet.client.manifest(version).id for version in (2, 3)}
    if agents != "running":
        fleet.stop()
        fleet.restart_agents("--data=empty-disks")
    restore()
    fleet.confirm()

    def is_on_standby():
        with pytest.raises(HopfleetError) as refusal:
            fleet.client.trace("v000", addresses.text(site.network.target(0)))
        return "on the blocklist" in str(refusal.value)

    site.eventually(is_on_standby)
    fleet.round("start", "--wait")
    kept, next_map = fleet.client.versions()
    assert kept == 1 and next_map > 3
    assert fleet.client.manifest(next_map).id not in lost


def test_a_round_in_the_backup_keeps_its_saved_results_and_the_next_skips_the_lost_maps(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0, rate=2)
    fleet.round("start")
    fleet.until(lambda status: status.round.probes > 5)
    fleet.round("pause")  # so that no new result can pass for a saved one
    restore = backed_up(site, fleet)
    until_agents_are_back(fleet)
    fleet.round("cancel", "--wait")
    fleet.round("start")
    fleet.round("cancel", "--wait")
    until_agents_are_back(fleet)
    sent = site.emulator.counters().probes
    restore()
    fleet.confirm()
    until_agents_are_back(fleet)
    fleet.round("pause")
    assert fleet.client.status().round.number == 1
    fleet.round("cancel", "--wait")
    assert fleet.client.manifest(1).probes > site.emulator.counters().probes - sent
    assert json.loads(fleet.round("start", "--json"))["round"] > 2
