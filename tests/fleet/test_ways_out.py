"""Whatever has gone wrong with one round, the next one starts, and no reader goes back."""

import resource
import shutil
import subprocess
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from hopfleet.client import Client
from hopfleet.coordinator.config import read_config
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import free_addresses
from tests.fleet.test_map import MAP, SLOW, probing
from tests.support.deployment import Deployment
from tests.support.etcd import needs_etcd
from tests.support.store import flip_bit

BROKEN = Path(__file__).with_name("broken_builder.py")


def few_targets(site):
    (site.directory / "targets.csv").write_text("\n".join(map(site.network.prefix_text, range(2))))


def short_round(fleet):
    fleet.round("start")
    fleet.round("cancel", "--wait")


@pytest.mark.parametrize("when", ["findings", "always"])
@pytest.mark.longest
def test_a_round_that_no_replica_can_build_keeps_its_results_and_ends(site, when):
    def short_map(number, program=("-m", "hopfleet")):
        """Cancelled once some results are saved. Its exit status, and what it complained of."""
        receipts = site.directory / f"receipts-{number}"
        options = {"program": program, "stderr": subprocess.PIPE}
        fleet = site.start(*MAP, *SLOW, f"--receipts={receipts}", **options)
        site.eventually(lambda: any(each.stat().st_size for each in receipts.glob("*")))
        site.run("round", "cancel", "--state=state")
        complaint = fleet.communicate(timeout=240)[1]
        return (
            fleet.returncode,
            "a flaw" in complaint,
            read_manifest(site.directory / "out").version,
        )

    assert short_map(1) == (0, False, 1)
    assert short_map(2, (BROKEN, when)) == (1, True, 1)
    assert short_map(3) == (0, False, 3)
    if when == "always":
        assert list(site.directory.glob("state/*/store/segments/shard0.2.*"))
    else:
        site.run("fetch", "2", "--state=state", "--out=bare")
        receipts = sum(len(each.read_text().splitlines()) for each in site.directory.glob("r*-2/*"))
        assert len(pq.read_table(site.directory / "bare" / "hops.parquet")) >= receipts > 0
        assert read_manifest(site.directory / "bare").is_empty


@needs_etcd
def test_an_old_copy_of_etcd_takes_back_neither_the_latest_map_nor_a_pause(site):
    fleet, data = Deployment(site, "a", "etcd", every_hours=0), site.directory / "data"
    short_round(fleet)
    fleet.stop()
    shutil.copytree(data / "a.control", site.directory / "backup")
    fleet.start()
    short_round(fleet)
    short_round(fleet)
    fleet.round("pause")
    fleet.stop()
    shutil.rmtree(data / "a.control")
    (site.directory / "backup").rename(data / "a.control")
    fleet.start()
    assert site.eventually(fleet.client.manifest).version == 3
    assert fleet.until(bool).paused
    assert "Round 4 has started" in fleet.round("start")


@needs_etcd
def test_a_round_whose_job_is_lost_gives_way_to_the_next(site):
    fleet = Deployment(site, "a", "etcd", every_hours=0)
    fleet.round("pause")
    fleet.round("start")
    fleet.stop()
    for path in site.directory.glob("data/a/store/bundles/job.1.*/content/targets.arrow"):
        flip_bit(path, 100)
    fleet.start()
    fleet.until(lambda status: status.round is None)
    assert "Round 2 has started" in fleet.round("start")


def test_a_cancel_outlasts_the_map_command_and_a_pause_does_not(site):
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, f"--api={api}")
    probing(site, api)
    site.run("round", "pause", "--state=state")
    for name in "coordinator-0", "coordinator-1", "coordinator-2":  # where no builder can work
        (site.directory / "state" / name / "building").touch()
    site.run("round", "cancel", "--state=state")
    fleet.kill()
    fleet.wait()
    for path in site.directory.glob("state/*/building"):
        path.unlink()
    site.run(*MAP)
    manifest = read_manifest(site.directory / "out")
    assert (manifest.version, manifest.cancelled) == (1, True)
    site.start(*MAP, *SLOW, f"--api={api}")
    status = probing(site, api)
    assert (status.round.number, status.paused) == (2, False)


def test_a_map_that_names_many_absent_vantages_is_followed_by_the_next(site):
    absent = [f"{number:0200}" for number in range(400)]
    rows = [f"{name},2001:db8:ab::{n + 1:x},127.0.0.1:9" for n, name in enumerate(absent)]
    listed = (site.directory / "vantages.csv").read_text().splitlines()
    (site.directory / "many.csv").write_text("\n".join(listed + rows))
    few_targets(site)
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.configure(vantages="many.csv")
    fleet.round("start")
    fleet.until(lambda status: status.round is None or status.round.probes)
    fleet.site.run("round", "cancel", "--config=fleet.toml", status=None)
    assert site.eventually(fleet.client.manifest).missing.vantages.keys() >= set(absent)
    assert "Round 2 has started" in fleet.round("start")


def test_a_leader_whose_disk_turns_read_only_hands_over(site):
    disks = {name: site.small_disk(f"data/{name}", 400).parent for name in "abc"}
    fleet = Deployment(site, "abc", "embedded", every_hours=0)
    fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
    fleet.round("pause")
    fleet.round("start")
    (leader,) = (each.name for each in fleet.until(bool).replicas if each.leader)
    site.make_read_only(disks[leader])
    fleet.until(lambda status: any(each.leader and each.name != leader for each in status.replicas))
    fleet.round("cancel", "--wait")
    status = fleet.until(lambda status: status.version == 1 and status.problem)
    assert status.problem == f"on {leader}: its disk takes no writes (Read-only file system)"
    assert {each.name: each.state for each in status.replicas}[leader] == "disk failing"


def test_two_maps_do_not_share_one_out(site):
    site.start(*MAP, *SLOW)
    site.pid_of("v000")
    assert "out is in use" in site.run(*MAP, "--state=other", status=2)


def test_too_low_a_limit_on_open_files_is_refused(site):
    lower = partial(resource.setrlimit, resource.RLIMIT_NOFILE, (20, 20))
    fleet = site.start(*MAP, preexec_fn=lower, stderr=subprocess.PIPE)
    assert "limit on open files is 20" in fleet.communicate(timeout=120)[1]


def test_a_lower_keep_maps_applies_at_once(site):
    fleet, config = Deployment(site, "a", "embedded", every_hours=0), site.directory / "fleet.toml"
    two = config.read_text()
    config.write_text(two.replace("keep_maps = 2", "keep_maps = 28"))
    fleet.round("reload")
    for _ in range(3):
        short_round(fleet)
    assert fleet.client.versions() == [1, 2, 3]
    config.write_text(two)
    fleet.round("reload")
    site.eventually(lambda: fleet.client.versions() == [2, 3])


@needs_etcd
def test_a_replica_alone_on_another_control_store_does_not_lead(site):
    fleet, config = Deployment(site, "abc", "etcd", every_hours=0), site.directory / "fleet.toml"
    fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
    fleet.replicas["a"].terminate()
    fleet.replicas["a"].wait()
    (site.directory / "a.toml").write_text(config.read_text().replace('"etcd"', '"embedded"'))
    site.start("coordinator", "--config=a.toml", "--name=a")
    others = Client([fleet.apis["b"], fleet.apis["c"]])
    site.eventually(lambda: "differ in `control`" in (others.status().problem or ""))
    alone = f"--coordinator={read_config(config).addresses[0]}", "--credentials=credentials"
    assert "the fleet has no leader" in site.run("status", *alone, status=1)
