"""Faults and commands that come at the worst moment."""

import asyncio
import json
import shutil
import time
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.processes import MAX_FAILURES
from hopfleet.core import addresses
from hopfleet.net import Client, TlsNetwork, agent_file, free_addresses
from hopfleet.relay.calls import LINE
from tests.fleet.flawed import LONG_STEP_S
from tests.fleet.test_map import MAP, SLOW
from tests.fleet.test_ways_out import short_round
from tests.support.deployment import Deployment
from tests.support.etcd import needs_etcd
from tests.support.rounds import assert_receipts_are_in

FLAWED = Path(__file__).with_name("flawed.py")


def flawed(site, names, flaw, **job):
    program = FLAWED, flaw
    (fleet := Deployment(site, names, "embedded", every_hours=0, program=program, **job)).until_up()
    return fleet


def test_a_block_is_followed_though_its_leader_died_just_after_saving_it(site):
    fleet = flawed(site, "abc", "leader_dies_once_it_has_saved_a_reload", rate=2, shards=3)
    fleet.round("reload")
    fleet.round("start")
    fleet.until(lambda now: now.round.probes and sum(bool(r.shards) for r in now.replicas) > 1)
    (site.directory / "blocklist.txt").write_text("::/0")
    (site.directory / "trigger").touch()
    fleet.round("reload", status=1)
    assert site.eventually(fleet.client.manifest).missing.targets.keys() == {"blocked"}


@pytest.mark.parametrize("command", ["start", "reload"])
def test_a_command_whose_loaders_die_at_their_end_has_changed_nothing(site, command):
    fleet = flawed(site, "a", "loaders_die_at_their_end")
    short_round(fleet)
    (site.directory / "blocklist.txt").write_text("::/0")
    (trigger := site.directory / "trigger").touch()
    assert "a.loader died" in fleet.round(command, status=1)
    trigger.unlink()
    (site.directory / "blocklist.txt").write_text("")
    fleet.stop()
    fleet.start()
    assert fleet.until(bool).round is None
    assert site.eventually(
        lambda: fleet.client.trace("v000", addresses.text(site.network.target(0)))
    )
    assert "Round 2 has started" in fleet.round("start")


def test_results_that_a_shard_failed_to_take_are_not_confirmed_unwritten(site):
    fleet = flawed(site, "a", "a_delivery_fails")
    fleet.restart_agents("--receipts=receipts")
    (trigger := site.directory / "trigger").touch()
    fleet.round("start")
    receipts = [site.directory / "receipts" / f"v00{n}.jsonl" for n in range(3)]
    site.eventually(lambda: all(each.exists() and each.stat().st_size for each in receipts))
    fleet.round("cancel", "--wait")
    assert not trigger.exists()
    site.run("fetch", "1", "--state=data", "--out=map")
    assert_receipts_are_in(site, site.directory / "map")


@pytest.mark.parametrize("who", ["planners", "keepers", "identifiers"])
def test_a_round_ends_although_its_planners_always_crash(site, who):
    fleet = flawed(site, "a", f"{who}_always_crash")
    fleet.round("start", "--wait")
    assert fleet.client.manifest().missing.targets.keys() == {"abandoned"}


def test_a_map_that_stays_heeds_a_new_blocklist_after_an_interrupted_build(site):
    (trigger := site.directory / "trigger").write_text("hang")
    first = site.start(*MAP, *SLOW, "--replicas=1", program=(FLAWED, "builders_die_or_hang"))
    site.eventually(lambda: site.emulator.counters().probes)
    site.run("round", "cancel", "--state=state")
    site.eventually((site.directory / "hanging").exists)
    first.terminate()
    first.wait()
    trigger.unlink()
    (site.directory / "blocked.txt").write_text("::/0")
    (api,) = free_addresses(1)
    site.start(*MAP, "--replicas=1", "--stay", "--blocklist=blocked.txt", f"--api={api}")
    site.eventually((site.directory / "out" / "manifest.json").exists)
    trace = "trace", "--vantage=v000", addresses.text(site.network.target(0)), "--state=state"
    assert "blocklist" in site.run(*trace, status=2)


def test_the_schedule_starts_no_round_after_a_pause(site):
    fleet, config = flawed(site, "a", "loaders_dawdle"), site.directory / "fleet.toml"
    fleet.round("pause")
    config.write_text(config.read_text().replace("every_hours = 0", "every_hours = 1"))
    fleet.round("reload")
    (trigger := site.directory / "trigger").touch()
    fleet.round("resume")
    site.eventually((site.directory / "hanging").exists)
    fleet.round("pause")
    trigger.unlink()
    fleet.round("reload")  # which waits its turn
    assert fleet.until(bool).round is None
    fleet.round("resume")
    fleet.until(lambda status: status.round)


def test_a_builder_that_hangs_is_killed_in_the_end_and_named(site):
    fleet = flawed(site, "a", "builders_hang_past_a_short_limit")
    fleet.round("start")
    fleet.round("cancel")
    fleet.until(lambda status: "a.builder did not end in time" in (status.problem or ""))


def test_a_cancel_ends_a_stuck_build_and_waits_for_no_builder(site):
    fleet = flawed(site, "a", "builders_die_or_hang")
    (trigger := site.directory / "trigger").touch()
    fleet.round("start")
    fleet.round("cancel")
    fleet.until(lambda status: "cannot be built" in (status.problem or ""))
    trigger.write_text("hang")
    site.eventually((site.directory / "hanging").exists)
    fleet.round("cancel")
    status = fleet.until(lambda status: status.round is None)
    assert "cancelled while its builders kept failing" in status.problem
    assert fleet.client.manifest(1).is_empty
    assert "Round 2 has started" in fleet.round("start")


def test_a_distant_replicas_relay_sends_agents_elsewhere(site):
    fleet = flawed(site, "abc", "c_is_far_away")
    fleet.round("pause")
    fleet.round("start")
    config = read_config(site.directory / "fleet.toml")

    async def offer(name):
        network, heard = TlsNetwork(agent_file(config.credentials, "v000")), asyncio.Queue()
        with closing(Client(network, config.replica(name).address)) as client:
            send, _ = client.stream(LINE, heard.put_nowait)
            send([])
            while not (reach := (await asyncio.wait_for(heard.get(), 60)).reach):
                pass
        return any(reach.directory.shards), reach.is_all

    fleet.until(lambda status: "on c: most replicas are over" in (status.problem or ""))
    wanted = [(True, True), (True, True), (False, False)]
    site.eventually(lambda: [asyncio.run(offer(name)) for name in "abc"] == wanted)


def test_a_killed_fork_server_is_no_failure_however_often(site):
    fleet, killed = site.start(*MAP, *SLOW, "--replicas=1"), set()

    def next_one():
        assert fleet.poll() is None
        return {site.pid_of(".forks")} - killed

    for _ in range(MAX_FAILURES + 1):
        (pid,) = site.eventually(next_one)
        psutil.Process(pid).kill()
        killed.add(pid)
    site.eventually(next_one)
    lines = (site.directory / "state" / "fleet.log").read_text().splitlines()
    assert [line for line in lines if json.loads(line)["level"] == "error"] == []


@pytest.mark.parametrize("control", ["embedded", pytest.param("etcd", marks=needs_etcd)])
def test_disks_that_go_back_in_time_together_bring_back_no_lifted_block(site, control):
    fleet = Deployment(site, "a", control, every_hours=0, rate=2)
    data, snapshot = site.directory / "data", site.directory / "snapshot"
    fleet.round("reload")
    fleet.round("start")
    fleet.until(lambda status: status.round.probes)
    fleet.stop()
    for part in (parts := ("a/store", "a.control")):  # the rest stays, as in a snapshot of a volume
        shutil.copytree(data / part, snapshot / part)
    fleet.start()
    (site.directory / "blocklist.txt").write_text("::/0")
    fleet.round("reload")
    site.eventually(fleet.client.versions)
    fleet.stop()
    for part in parts:
        shutil.rmtree(data / part)
        (snapshot / part).rename(data / part)
    sent = site.emulator.counters().probes
    fleet.start()
    fleet.confirm()
    fleet.until(lambda status: status.version or site.emulator.counters().probes > sent)
    assert site.emulator.counters().probes == sent


def test_a_long_step_costs_neither_a_shard_nor_the_keeper_its_role(site, capfd):
    fleet = flawed(site, "a", "a_tick_and_a_booking_hold_the_interpreter", rate=2)
    fleet.round("start")
    fleet.until(lambda now: now.round and now.round.probes)
    for trigger in (site.directory / f"trigger.{kind}" for kind in ("keeper", "shard")):
        trigger.touch()
        site.eventually(lambda trigger=trigger: not trigger.exists())
    time.sleep(LONG_STEP_S)
    probes = fleet.until(bool).round.probes
    fleet.until(lambda now: now.round.probes > probes)
    assert capfd.readouterr().err.count("ready in epoch") == 2
