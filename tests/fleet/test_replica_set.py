"""The set of replicas changes by a restore, and in no other way."""

import re
import shutil

from tests.support.deployment import PORTS, Deployment, free_range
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
    backup = data.rename(site.directory / "backup")
    for name in "xyz":
        shutil.copytree(backup / "a" / "store", data / name / "store")
    fleet = Deployment(site, "xyz", "embedded", every_hours=0)
    fleet.until_up()
    fleet.round("start", "--wait")
    assert (fleet.client.manifest(1), fleet.client.versions()) == (first, [1, 2])
