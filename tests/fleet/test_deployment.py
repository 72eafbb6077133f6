"""Replicas and agents that are started one by one, and an operator's commands against them."""

import json
import shutil
import signal

import pyarrow.parquet as pq
import pytest

from hopfleet.client import Client, Unavailable
from hopfleet.core import addresses
from tests.support.deployment import CONFIG, Deployment
from tests.support.etcd import needs_etcd


def test_an_operators_day(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    lines = (site.directory / "vantages.csv").read_text().splitlines()
    (site.directory / "two.csv").write_text("\n".join(lines[:-1]))
    assert "no round is probing" in fleet.round("cancel", status=1)
    assert "none yet" in fleet.round("start", "--dry-run", status=1)

    fleet.until_agents_have_read_the_files()  # or the one that is left out would refuse to start
    fleet.configure(vantages="two.csv", rate=4)
    assert "Round 1 has started" in fleet.round("start")
    assert "still running" in fleet.round("start", status=1)
    fleet.until(lambda status: status.round.probes > 20)

    fleet.round("pause")
    paused = fleet.until(lambda status: status.round.phase == "paused")
    assert any(name.startswith("booked_in_") for name in paused.round.counters)
    fleet.until(lambda status: status.time > paused.time + 5)  # the stated delay, and a reply's
    sent = site.emulator.counters().probes
    fleet.until(lambda status: status.time > paused.time + 7)
    assert site.emulator.counters().probes == sent
    fleet.round("resume")
    site.eventually(lambda: site.emulator.counters().probes > sent)

    fleet.configure(vantages="absent.csv")
    assert "absent.csv" in fleet.round("reload", status=1)
    fleet.configure(rate=5)
    fleet.round("reload")
    fleet.until(lambda status: sum(agent.alive for agent in status.agents) == 3)
    fleet.until(lambda status: {each.rate for each in status.round.hottest} == {5})
    assert json.loads(site.run("status", CONFIG, "--identities", "--json"))[0]["known_s"] >= 0

    assert "Map 1 is published" in fleet.round("cancel", "--wait")
    assert fleet.client.manifest().partial
    fleet.client.download(site.directory / "map")
    reasons = pq.read_table(site.directory / "map" / "destinations.parquet")["reason"]
    assert "cancelled" in reasons.to_pylist()

    assert fleet.round("reload", "--dry-run") == "A reload would change nothing.\n"
    fleet.configure()
    config = site.directory / "fleet.toml"
    config.write_text(config.read_text().replace("hours = 0", 'hours = 2400\nat = "6:30"'))
    (site.directory / "blocklist.txt").write_text("2001:db8:ffff::/48")
    assert fleet.round("reload", "--dry-run").splitlines()[1:] == [
        "blocklist: 1 added; 1 in place of 0",
        "  + 2001:db8:ffff::/48",
        "at: None to 6:30",
        "every_hours: 0.0 to 2400.0",
        "rate: 5.0 to 100.0",
        "This will raise the default budget to rate 100, burst 10.",
    ]
    assert "Reloaded" in fleet.round("reload")
    assert fleet.until(lambda status: status.next_round).next_round % 86400 == 6.5 * 3600
    assert json.loads(fleet.round("start", "--dry-run", "--json"))["hottest"]
    target = addresses.text(site.network.target(0))
    assert fleet.client.trace("v002", target).hops


@needs_etcd
@pytest.mark.longest
def test_the_schedule_survives_the_loss_of_the_leaders_machine(site):
    fleet = Deployment(site, "abc", "etcd", every_hours=0.001)
    status = fleet.until(lambda status: status.version and status.round and status.round.probes)
    (leader,) = (replica.name for replica in status.replicas if replica.leader)
    fleet.replicas[leader].kill()
    fleet.replicas[leader].wait()
    fleet.until(lambda later: later.version > status.version)

    for directory in leader, f"{leader}.control":
        shutil.rmtree(site.directory / "data" / directory)
    fleet.replicas[leader] = fleet.start_replica(leader)
    fleet.until(lambda later: {replica.state for replica in later.replicas} == {"up"})
    version = fleet.until(lambda later: later.version >= 3).version
    assert len(fleet.client.versions()) == 2
    assert len(site.emulator.counters().overruns) == 0

    for name in fleet.replicas.keys() - {leader}:
        fleet.replicas[name].send_signal(signal.SIGTERM)
        fleet.replicas[name].wait()
    with pytest.raises(Unavailable, match=r"quorum|in time"):
        Client(fleet.apis[leader]).manifest()
    for name in fleet.replicas.keys() - {leader}:
        fleet.start_replica(name)
    assert site.eventually(fleet.client.manifest).version >= version
