"""A backup's job does not bring back what has been blocked since."""

import shutil

import pytest

from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError
from tests.support.deployment import Deployment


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
    held = fleet.until(lambda status: sum(agent.alive for agent in status.agents) == 3)
    fleet.until(lambda status: status.time > held.time + 6)
    assert site.emulator.counters().probes == sent
    fleet.until(lambda status: "only the files on b were edited" in (status.problem or ""))
    with pytest.raises(HopfleetError, match="files"):
        fleet.client.trace("v000", addresses.text(site.network.target(0)))

    assert "Reloaded the files on b" in fleet.round("reload")
    site.eventually(fleet.client.versions)
    assert site.emulator.counters().probes == sent
    (site.directory / "a" / "blocklist.txt").write_text("2001:db8::/32")
    assert "--from a" in fleet.round("reload", status=1)
    assert "unblock ::/0" in fleet.round("reload", "--from=a")
