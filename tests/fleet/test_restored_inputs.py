"""A backup's job does not bring back what has been blocked since."""

import shutil

import pytest

from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError
from tests.support.deployment import CONFIG, Deployment


def test_a_restored_round_sends_nothing_until_the_files_are_read(site):
    fleet, data = (
        Deployment(site, "abc", "embedded", every_hours=0, apart=True),
        site.directory / "data",
    )
    fleet.round("start")
    fleet.round("pause")

    def stop(name):
        fleet.replicas[name].terminate()
        fleet.replicas[name].wait()

    fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
    site.eventually(lambda: list(data.glob("c/store/bundles/job.1.*")))
    stop("c")
    backup = shutil.copytree(data / "c" / "store", site.directory / "backup")
    fleet.replicas["c"] = fleet.start_replica("c")
    fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
    (site.directory / "b" / "blocklist.txt").write_text("::/0")
    assert "Reloaded the files on b" in fleet.round("reload")
    for name in "abc":
        stop(name)
    shutil.rmtree(data)
    for name in "abc":
        shutil.copytree(backup, data / name / "store")
        fleet.replicas[name] = fleet.start_replica(name)

    fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
    sent = site.emulator.counters().probes
    fleet.round("resume")
    held = fleet.until_held()
    fleet.until(lambda status: status.time > held.time + 6)
    assert site.emulator.counters().probes == sent
    with pytest.raises(HopfleetError, match="hopfleet confirm"):
        fleet.client.trace("v000", addresses.text(site.network.target(0)))

    assert "a, b differ in blocklist" in fleet.confirm(status=1)
    assert "goes on with the files on b" in fleet.confirm("--from=b")
    site.eventually(fleet.client.versions)
    assert site.emulator.counters().probes == sent
    (site.directory / "a" / "blocklist.txt").write_text("2001:db8::/32")
    assert "--from a" in fleet.round("reload", status=1)
    assert "unblock ::/0" in fleet.round("reload", "--from=a")


@pytest.mark.parametrize("is_file_outdated", [False, True])
def test_a_backups_inputs_hold_though_the_control_store_knows_later_rounds(site, is_file_outdated):
    fleet, store = Deployment(site, "a", "embedded", every_hours=0), site.directory / "data/a/store"
    (blocklist := site.directory / "blocklist.txt").write_text("::/0")
    fleet.round("reload")
    fleet.round("start", "--wait")
    fleet.stop()
    backup = shutil.copytree(store, site.directory / "backup")
    fleet.start()
    fleet.round("start", "--wait")
    fleet.stop()
    shutil.rmtree(store.parent)
    shutil.copytree(backup, store)
    if is_file_outdated:
        blocklist.write_text("")
    fleet.start()

    def is_refused():
        with pytest.raises(HopfleetError) as refusal:
            fleet.client.trace("v000", addresses.text(site.network.target(0)))
        return "on the blocklist" in str(refusal.value)

    if is_file_outdated:
        assert "would unblock ::/0" in fleet.confirm(status=1)
        blocklist.write_text("::/0")
    fleet.confirm()
    site.eventually(is_refused)
    fleet.round("start", "--wait")
    kept, latest = fleet.client.versions()
    assert kept == 1 and latest > 2
    assert site.emulator.counters().probes == 0


def test_a_replica_that_was_away_at_a_restart_has_its_files_read_when_it_comes(site):
    """After snapshots are put back, its edit may be one that was confirmed."""
    fleet = Deployment(site, "abc", "embedded", every_hours=0, apart=True, rate=2)
    fleet.until_up()
    fleet.round("reload")
    fleet.round("start")
    fleet.stop()
    (site.directory / "c" / "blocklist.txt").write_text("::/0")
    sent = site.emulator.counters().probes
    fleet.start("ab")
    site.run("lost", "c", CONFIG)
    site.eventually(lambda: site.emulator.counters().probes > sent)
    fleet.start("c")
    fleet.until(lambda status: "only the files on c were edited" in (status.problem or ""))
    fleet.round("reload")
    assert site.eventually(fleet.client.manifest).missing.targets.keys() == {"blocked"}
