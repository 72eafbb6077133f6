"""The set of replicas changes by a restore, and in no other way."""

import re

import pytest

from tests.support.deployment import CONFIG, PORTS, Deployment, free_range
from tests.support.etcd import needs_etcd


@needs_etcd
def test_a_replica_with_a_longer_file_or_a_name_in_use_costs_no_vote(site):
    fleet = Deployment(site, "abc", "etcd", every_hours=0)
    fleet.until_up()
    text = same = (site.directory / "fleet.toml").read_text().replace('/data"', '/elsewhere"')
    first = free_range(2 * PORTS)
    for name, port in ("d", first), ("e", first + PORTS):
        text += f'[[replica]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {port}\n'
    (site.directory / "longer.toml").write_text(text)
    refusal = site.run("coordinator", "--config=longer.toml", "--name=d", status=2)
    assert "the fleet's are a, b, c" in refusal
    moved = re.sub(r"port = \d+", f"port = {first}", same, count=1)
    (site.directory / "moved.toml").write_text(moved)
    assert "running already" in site.run("coordinator", "--config=moved.toml", "--name=a", status=2)
    fleet.stop("c")
    assert "Paused" in fleet.round("pause")


def test_a_backup_is_restored_on_more_replicas(site):
    fleet, data = Deployment(site, "a", "embedded", every_hours=0), site.directory / "data"
    (site.directory / "blocklist.txt").write_text("::/0")
    fleet.round("reload")
    fleet.round("start", "--wait")
    first = fleet.client.manifest()
    fleet.stop()
    backup, old = (
        data.rename(site.directory / "backup"),
        (site.directory / "fleet.toml").read_text(),
    )
    fleet = Deployment(site, "xyz", "embedded", every_hours=0)
    (site.directory / "old.toml").write_text(old.replace(str(data), str(backup)))
    site.run("retire", "--config=old.toml", "--name=a")
    fleet.stop()
    for name in "xyz":
        site.run("restore", backup / "a" / "store", CONFIG, f"--name={name}", "--retired=a")
    fleet.start()
    fleet.confirm()
    fleet.round("start", "--wait")
    assert fleet.client.manifest(1) == first and len(fleet.client.versions()) == 2


def test_a_restore_waits_until_each_replica_that_it_leaves_out_is_gone(site):
    fleet, root = Deployment(site, "abc", "embedded", every_hours=0), site.directory
    fleet.until_up()
    site.run("backup", CONFIG, "--out=backup")
    lone = (root / "fleet.toml").read_text().partition('[[replica]]\nname = "b"')[0]
    (root / "lone.toml").write_text(lone.replace('/data"', '/elsewhere"'))
    restore = "restore", "backup", "--config=lone.toml", "--name=a"
    fleet.stop("a")
    assert "still runs, with b at" in site.run(*restore, "--lost=b", "--lost=c", status=2)
    assert "in use" in site.run("retire", CONFIG, "--name=b", status=2)
    fleet.stop("bc")
    site.run("retire", CONFIG, "--name=b")
    assert "leaves out c at" in site.run(*restore, "--retired=b", status=2)
    assert not (root / "elsewhere" / "a").exists()
    site.run(*restore, "--retired=b", "--lost=c")
    assert "retired" in site.run("coordinator", CONFIG, "--name=b", status=2)


@needs_etcd
@pytest.mark.parametrize("stopped", ["abc", "bc"])
def test_the_others_wait_for_a_replica_until_it_is_named_as_lost(site, stopped):
    fleet = Deployment(site, "abc", "etcd", every_hours=0)
    fleet.until_up()
    site.run("access", "grant", "noc", CONFIG)
    assert "c is running" in site.run("lost", "c", CONFIG, status=2)
    assert "no majority" in site.run("lost", "b", "c", CONFIG, status=2)
    fleet.stop(stopped)
    fleet.start(stopped[:-1])
    assert "hopfleet lost" in fleet.round("pause", status=1)
    site.run("lost", "c", CONFIG)
    assert "noc" in site.run("access", CONFIG) and "Resumed" in fleet.round("resume")
    fleet.start("c")
    fleet.until_up()
