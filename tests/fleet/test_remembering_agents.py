"""Agents outlive the disks that are put back, and know what those have forgotten."""

import shutil

import pytest

from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError
from tests.support.deployment import Deployment
from tests.support.lab import host_that_answers

OWN_DISKS = "--data=agents-disks"


def until_agents_are_back(fleet):
    """Then they have heard of the present round, and of every map before it."""
    return fleet.until(lambda status: sum(agent.alive for agent in status.agents) == 3)


def snapshot(site, fleet):
    """Return how to go back to it. The fleet goes on in a copy, so the original's inodes and their
    times are kept, as on a block device."""
    data, kept = site.directory / "data", site.directory / "snapshot"
    fleet.stop()
    shutil.copytree(data.rename(kept), data)
    fleet.start()
    fleet.until_up()

    def go_back():
        fleet.stop()
        shutil.rmtree(data)
        kept.rename(data)

    return go_back


def blocked_on_c_after_a_snapshot(site, *agents_options):
    """The fleet is stopped, and only the files on c have the block. etcd would wait for c."""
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
    def has_chosen(status):
        return site.emulator.counters().probes > sent or "c did not" in (status.problem or "")

    held = fleet.until(has_chosen)
    fleet.until(lambda status: status.time > held.time + 6)
    assert site.emulator.counters().probes == sent


def test_snapshots_wait_for_the_late_replica_that_has_the_block(site):
    fleet, sent = blocked_on_c_after_a_snapshot(site)
    fleet.start("ab")
    until_it_waits_for_c(site, fleet, sent)
    fleet.start("c")
    fleet.until(lambda status: "only the files on c were edited" in (status.problem or ""))
    fleet.round("reload")
    assert site.eventually(fleet.client.manifest).missing.targets.keys() == {"blocked"}
    assert site.emulator.counters().probes == sent


def test_the_operator_can_go_on_without_it(site):
    fleet, sent = blocked_on_c_after_a_snapshot(site)
    fleet.start("ab")
    until_it_waits_for_c(site, fleet, sent)
    fleet.round("reload", "--from=a")
    until_agents_are_back(fleet)
    site.eventually(lambda: site.emulator.counters().probes > sent)
    fleet.start("c")
    fleet.until(lambda status: "only the files on c were edited" in (status.problem or ""))


def test_agents_that_have_restarted_wait_for_it_too(site):
    fleet, sent = blocked_on_c_after_a_snapshot(site, OWN_DISKS)
    fleet.restart_agents(OWN_DISKS)
    fleet.start("ab")
    until_it_waits_for_c(site, fleet, sent)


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
    fleet.stop()
    data, later = site.directory / "data" / "c", site.directory / "later"
    data.rename(later)
    go_back()
    shutil.rmtree(data)
    later.rename(data)
    fleet.start("ab")
    until_it_waits_for_c(site, fleet, site.emulator.counters().probes)
    fleet.start("c")
    fleet.until(lambda status: not status.problem)
    saved = receipts()
    fleet.round("cancel", "--wait")
    assert fleet.client.manifest(1).probes >= saved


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
    fleet.until(lambda status: "agents keep a block of ::/0" in (status.problem or ""))
    fleet.round("reload")
    fleet.round("start", "--wait")
    assert not fleet.client.manifest().traced
    assert site.emulator.counters().probes == 0
    until_agents_are_back(fleet)
    assert "drop their block of ::/0" in fleet.round("reload", "--from=a")
    assert fleet.client.trace("v000", host).hops
    fleet.until(lambda status: "agents keep" not in (status.problem or ""))


def test_a_forgotten_block_and_cut_hold_at_agents_that_never_heard_of_them(site):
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
    for name in "v001", "v002":
        (site.directory / "agents-disks" / "agents" / f"{name}.mem").unlink()
    fleet.restart_agents(OWN_DISKS)
    restore()
    fleet.until(lambda status: "agents remember rate = 20" in (status.problem or ""))
    assert "rate = 20" in fleet.round("reload", status=1)
    fleet.configure(rate=20)
    fleet.round("reload")
    fleet.round("start", "--wait")
    assert site.emulator.counters().probes == 0
    until_agents_are_back(fleet)
    fleet.round("reload", "--from=a")
    assert fleet.client.trace("v001", host).hops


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


@pytest.mark.parametrize(("agents", "next_map"), [("running", 4), ("restarted", 4), ("wiped", 2)])
def test_a_restore_uses_no_lost_id_again_nor_a_number_that_an_agent_knows(site, agents, next_map):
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
        fleet.restart_agents(OWN_DISKS if agents == "restarted" else "--data=empty-disks")
    restore()

    def is_on_standby():
        with pytest.raises(HopfleetError) as refusal:
            fleet.client.trace("v000", addresses.text(site.network.target(0)))
        return "on the blocklist" in str(refusal.value)

    site.eventually(is_on_standby)
    fleet.round("start", "--wait")
    assert fleet.client.versions() == [1, next_map]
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
    until_agents_are_back(fleet)
    fleet.round("pause")
    assert fleet.client.status().round.number == 1
    fleet.round("cancel", "--wait")
    assert fleet.client.manifest(1).probes > site.emulator.counters().probes - sent
    assert "Round 3 has started" in fleet.round("start")
