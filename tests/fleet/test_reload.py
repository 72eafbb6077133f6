"""The inputs are kept once, whichever replica's files they came from."""

import pyarrow.parquet as pq

from hopfleet.core import addresses
from tests.support.deployment import CONFIG, Deployment
from tests.support.etcd import needs_etcd


@needs_etcd
def test_an_edit_on_one_replica_holds_after_it_and_the_leader_are_gone(site):
    targets = (site.directory / "targets.csv").read_text().splitlines()
    (site.directory / "targets.csv").write_text("\n".join(targets[:21]))
    fleet = Deployment(site, "abc", "etcd", every_hours=0, apart=True)
    fleet.round("start")
    fleet.round("cancel", "--wait")
    (leader,) = (each.name for each in fleet.until(bool).replicas if each.leader)
    editor, bystander = sorted(fleet.replicas.keys() - {leader})
    blocked = targets[1].split(",")[0]
    (site.directory / editor / "blocklist.txt").write_text(blocked)
    (site.directory / editor / "targets.csv").write_text("\n".join(targets[:11]))
    assert "Reloaded" in fleet.round("reload")
    trace = "trace", addresses.text(addresses.parse(blocked.split("/")[0])), "--vantage=v000"
    site.eventually(lambda: "on the blocklist" in site.run(*trace, CONFIG, status=None))
    assert "Nothing to reload" in fleet.round("reload")

    (stale := site.directory / bystander / "blocklist.txt").write_text("2001:db8:ffff::/48")
    assert f"on {bystander} were out of date" in fleet.round("reload", status=1)
    stale.write_text("")

    for name in leader, editor:
        fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
        fleet.replicas[name].kill()
        fleet.replicas[name].wait()
        fleet.until(lambda now, name=name: any(r.leader and r.name != name for r in now.replicas))
        if name == leader:
            fleet.start_replica(name)
    assert f"{editor} did not answer" in fleet.round("reload", status=1)
    fleet.round("start", "--wait")
    fleet.client.download(site.directory / "map")
    rows = pq.read_table(site.directory / "map" / "destinations.parquet").to_pylist()
    assert len(rows) == 10
    assert [row["prefix"] for row in rows if row["reason"] == "blocked"] == [blocked]


def test_an_edit_is_taken_from_a_replica_whose_disk_is_full(site):
    ballast = site.small_disk("data/c", 400)
    fleet = Deployment(site, "abc", "embedded", every_hours=0, apart=True)
    fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
    fleet.round("reload")
    site.fill(ballast)
    fleet.until(lambda status: any(r.leader and r.name != "c" for r in status.replicas))
    (site.directory / "c" / "blocklist.txt").write_text("2001:db8::/32")
    assert "Reloaded the files on c" in fleet.round("reload")
