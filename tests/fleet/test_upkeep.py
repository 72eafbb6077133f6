"""One round goes through an upgrade, a growth, a backup and a restore, on real processes."""

import asyncio
import json
import shutil
import subprocess
from contextlib import ExitStack

import pytest

from hopfleet.client import Client
from hopfleet.coordinator.config import read_config
from hopfleet.core import addresses
from hopfleet.core.access import Entry
from hopfleet.core.errors import InputError
from hopfleet.core.release import RELEASE
from hopfleet.core.staging import new_directory
from hopfleet.fleet import upkeep
from hopfleet.lab.faults import Evidence, Readers
from hopfleet.lab.faults.promises import maps_are_whole_and_in_order
from hopfleet.store.disk import Disk
from hopfleet.store.marks import Marks
from tests.fleet.flawed import LATER
from tests.fleet.test_mishaps import FLAWED
from tests.fleet.test_workers import until_probing
from tests.support.deployment import CONFIG, PORTS, Deployment, free_range
from tests.support.etcd import needs_etcd
from tests.support.released import unpack
from tests.support.rounds import assert_sound
from tests.support.store import flip_bit

UPGRADED = FLAWED, "is_a_later_release"


def with_a_first_map(site, control):
    """Which traced nothing, to save time. The next round is too slow to end by itself."""
    fleet = Deployment(site, "abc", control, every_hours=0, rate=10, shards=2)
    (blocklist := site.directory / "blocklist.txt").write_text("::/0")
    fleet.round("reload")
    fleet.round("start", "--wait")
    blocklist.write_text("")
    fleet.round("reload")
    return fleet


def releases(status):
    return [each.release for each in (*status.replicas, *status.workers, *status.agents)]


def upgrade(site, fleet, worker):
    fleet.until(lambda status: releases(status) == [RELEASE] * 7)
    fleet.program, config = UPGRADED, read_config(site.directory / "fleet.toml")
    for number, name in enumerate("abc"):
        fleet.stop(name)
        assert fleet.client.manifest().version == 1
        fleet.start(name)
        fleet.until_up()
        vantage, agent = config.vantage(f"v00{number}"), fleet.agents[number]
        agent.kill()
        options = {"name": vantage.name, "address": addresses.text(vantage.address)}
        options |= {"gateway": vantage.gateway, "credentials": "credentials", "data": "data"}
        given = [*options.items(), *(("coordinator", each) for each in config.addresses)]
        given = [f"--{option}={value}" for option, value in given]
        fleet.agents[number] = site.start("agent", *given, "--receipts=receipts", program=UPGRADED)
        fleet.until(lambda status, count=2 * number + 2: releases(status).count(LATER) == count)
        until_probing(fleet)
    worker.terminate()
    worker.wait()
    fleet.start_worker("x", program=UPGRADED)
    fleet.until(lambda status: releases(status) == [LATER] * 7)
    assert site.run("status", CONFIG).count(LATER) == 5


def invite(site, later_answer=None):
    text, first = (site.directory / "fleet.toml").read_text(), free_range(2 * PORTS)
    for name, port in ("d", first), ("e", first + PORTS):
        text += f'[[replica]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {port}\n'
    (site.directory / "five.toml").write_text(text)
    growing = site.start("grow", "--config=five.toml", stdout=subprocess.PIPE)
    if later_answer:
        assert any(later_answer in growing.stdout.readline() for _ in range(2))
    else:
        assert "Start d and e" in growing.stdout.readline()
    return growing


def start_newcomers(site, fleet):
    for name in "de":
        fleet.replicas[name] = site.start("coordinator", "--config=five.toml", f"--name={name}")


@needs_etcd
@pytest.mark.longest
def test_a_round_goes_on_through_an_upgrade_a_growth_and_a_backup_and_ends_after_a_restore(site):
    fleet, root = with_a_first_map(site, "etcd"), site.directory
    fleet.restart_agents("--receipts=receipts")
    worker = fleet.start_worker("x")
    fleet.client.download(root / "map-1")
    fleet.round("start")
    with ExitStack() as stack:
        readers = [stack.enter_context(Readers(api)) for api in fleet.apis.values()]
        until_probing(fleet)
        upgrade(site, fleet, worker)

        growing = invite(site)
        start_newcomers(site, fleet)
        assert "a, b, c, d, e, and all are up" in growing.communicate(timeout=240)[0]
        for name in "ab":
            fleet.replicas[name].kill()
        until_probing(fleet)
        sizes = sum(each.stat().st_size for each in (root / "receipts").iterdir())
        site.eventually(
            lambda: sum(r.stat().st_size for r in (root / "receipts").iterdir()) > sizes
        )

        shutil.copytree(root / "receipts", root / "confirmed")
        assert "has map 1 and" in site.run("backup", "--config=five.toml", "--out=backup")
        assert "in use" in site.run("restore", "backup", CONFIG, "--name=c", status=2)
        for process in *fleet.agents, *fleet.replicas.values():
            process.kill()
            process.wait()
        for each in [*root.glob("data/[bde]"), root / "receipts"]:
            shutil.rmtree(each)
        (root / "confirmed").rename(root / "receipts")
        for name in "abc":
            said = site.run("restore", "backup", CONFIG, f"--name={name}", "--lost=d", "--lost=e")
            assert "now has map 1" in said
        fleet.start()
        fleet.confirm()
        fleet.restart_agents("--receipts=receipts")
        until_probing(fleet)
        fleet.configure(shards=2)
        fleet.round("reload", "--from=a")
        fleet.until(lambda status: status.version == 2)
        readers[0].wait_for(out := assert_sound(site, 2))
    readings = [each for some in readers for each in some.readings]
    checked, breaches = maps_are_whole_and_in_order(
        Evidence(None, None, out, None, readings, [root / "map-1"])
    )
    assert checked > 100 and not breaches


@needs_etcd
def test_a_growth_ends_by_itself_although_its_command_and_then_every_replica_is_killed(site):
    fleet = with_a_first_map(site, "etcd")
    invite(site).kill()
    head, _, tail = (site.directory / "five.toml").read_text().rpartition("127.0.0.1")
    (site.directory / "uncertified.toml").write_text(f"{head}127.0.0.2{tail}")
    refusal = site.run("coordinator", "--config=uncertified.toml", "--name=e", status=2)
    assert "etcd.pem is not for 127.0.0.2" in refusal
    start_newcomers(site, fleet)
    site.eventually((site.directory / "data" / "d.control" / "etcd").exists)
    for replica in fleet.replicas.values():
        replica.kill()
        replica.wait()
    fleet.start()
    start_newcomers(site, fleet)
    for api in fleet.apis.values():
        fleet.client = Client(api)
        fleet.until(lambda status: [each.state for each in status.replicas] == ["up"] * 5)
    assert fleet.client.manifest().version == 1
    lists = [site.directory / "data" / name / "replicas" for name in "abc"]
    site.eventually(lambda: all("a b c d e" in each.read_text() for each in lists))
    assert "and then two new ones" in site.run("grow", CONFIG, status=2)


@needs_etcd
def test_a_growth_waits_for_a_dead_replica_and_a_mended_file_and_outlasts_a_death(site):
    fleet, root = Deployment(site, "abc", "etcd", every_hours=0), site.directory
    fleet.until_up()
    fleet.stop("c")
    fleet.until(lambda status: status.replicas[2].state == "down")
    invite(site, later_answer="Nothing changes without c").kill()
    head, _, tail = (root / "five.toml").read_text().rpartition("127.0.0.1")
    (root / "mistyped.toml").write_text(f"{head}127.0.0.2{tail}")
    start_newcomers(site, fleet)
    assert "e is at 127.0.0.2" in site.run("grow", "--config=mistyped.toml", status=2)
    growing = site.start("grow", "--config=five.toml", stdout=subprocess.PIPE)
    assert "Paused" in fleet.round("pause")
    for each in root.glob("data/c*/"):
        shutil.rmtree(each)
    replacement = site.start("coordinator", "--config=five.toml", "--name=c")
    site.eventually((root / "data" / "a" / "newcomers").exists)
    replacement.kill()
    site.eventually((root / "data" / "d.control" / "etcd").exists)
    assert [each.name for each in fleet.until(bool).replicas] == [*"abcde"]  # d or e may lead
    assert "Resumed" in fleet.round("resume")
    fleet.start("c")
    assert "a, b, c, d, e, and all are up" in growing.communicate(timeout=240)[0]


def test_a_restore_renames_a_replica_on_its_own_machine(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.until_up()
    site.run("access", "grant", "noc", CONFIG)
    site.run("backup", CONFIG, "--out=backup")
    site.run("access", "revoke", "noc", CONFIG)
    config = site.directory / "fleet.toml"
    config.write_text(config.read_text().replace('name = "a"', 'name = "x"'))
    assert "in use" in site.run("restore", "backup", CONFIG, "--name=x", status=2)
    fleet.stop()
    site.run("restore", "backup", CONFIG, "--name=x")
    fleet.start("x")
    assert "revoked" in site.run("access", "list", CONFIG)


def test_a_restore_brings_back_no_revoked_token_and_no_maps_number(site, monkeypatch):
    fleet, root = Deployment(site, "a", "embedded", every_hours=0), site.directory
    (root / "blocklist.txt").write_text("::/0")
    fleet.until_up()
    fleet.round("reload")
    tokens = {}
    for name in "gone", "renewed", "stays":
        tokens[name] = site.run("access", "grant", name, "--scope=operate", CONFIG).strip()
    site.run("backup", CONFIG, "--out=backup")
    for words in "revoke renewed", "grant renewed", "revoke --agent=v001", "revoke gone":
        site.run("access", *words.split(), CONFIG)
    fleet.stop()
    for each in "a", "a.api", "a.control":
        shutil.rmtree(root / "data" / each)
    assert "gone, renewed, stays" in site.run("restore", "backup", CONFIG, "--name=a")
    fleet.start()

    def resume_as(name, status):
        with monkeypatch.context() as patch:
            patch.setenv("HOPFLEET_TOKEN", tokens[name])
            return site.run("round", "resume", f"--api={fleet.apis['a']}", status=status)

    fleet.until_held()
    assert "hopfleet confirm" in resume_as("gone", 1)
    site.run("access", "revoke", "gone", CONFIG)
    fleet.confirm()
    assert "needs a token" in resume_as("gone", 2) and "Resumed" in resume_as("stays", 0)
    first = json.loads(fleet.round("start", "--wait", "--json"))["round"]
    for agent in fleet.agents:
        agent.kill()
    fleet.stop()
    assert ": renewed, stays" in site.run("restore", "backup", CONFIG, "--name=a")
    fleet.start()
    fleet.confirm()
    assert json.loads(fleet.round("start", "--json"))["round"] > first


def test_a_backup_that_is_damaged_anywhere_replaces_nothing(site):
    fleet, root = with_a_first_map(site, "embedded"), site.directory
    site.run("backup", CONFIG, "--out=backup")
    assert "already exists" in site.run("backup", CONFIG, "--out=backup", status=2)
    fleet.stop()
    assert "is sound" in site.run("restore", "backup", "--check")
    site.run("fetch", "--state=backup", "--out=map")
    assert json.loads((root / "map" / "manifest.json").read_text())["version"] == 1
    before = sorted((root / "data").rglob("*"))
    for pattern in "state", "segments/job.1.*", "bundles/map.*/content/links.parquet", "*.json":
        for harm in lambda path: flip_bit(path, 5), lambda path: path.unlink():
            shutil.copytree(root / "backup", root / "harmed", dirs_exist_ok=True)
            harm(next(root.glob(f"harmed/replica/store/{pattern}")))
            assert "harmed" in site.run("restore", "harmed", CONFIG, "--name=a", status=2)
    assert sorted((root / "data").rglob("*")) == before


def test_a_restore_that_was_cut_short_loses_no_revocation(tmp_path):
    text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
    (path := unpack(tmp_path, "fourth") / "fleet.toml").write_text(
        f'{text}[[replica]]\nname = "a"\nhost = "a"\n'
    )
    config, revoked = read_config(path), Entry(2, True, "token", "noc")
    asyncio.run(Disk(config.store_dir("a")).remember(Marks(access={revoked.key: revoked})))
    upkeep.restore(tmp_path / "backup", config, "a")
    shutil.rmtree(config.data / "a")  # its last step
    upkeep.restore(tmp_path / "backup", config, "a")
    assert not upkeep.valid_tokens(config, "a")


def test_a_mount_point_is_refused_before_anything_is_copied(site):
    with (
        pytest.raises(InputError, match="mount point"),
        new_directory(site.small_disk("usb", 1).parent),
    ):
        pass
