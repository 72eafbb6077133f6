"""A deployed fleet of real processes finishes its round while a cut lasts."""

import json
import os
import signal
from collections import Counter
from contextlib import ExitStack

import pyarrow.parquet as pq
import pytest

from hopfleet.coordinator import calls
from hopfleet.lab.audit import audit
from hopfleet.mapfile.manifest import read_manifest
from tests.fleet.conftest import Site
from tests.support.etcd import needs_etcd
from tests.support.machines import HOSTS, Machines, private_network

pytestmark = needs_etcd


@pytest.fixture
def fleet(tmp_path):
    """Paused in mid-round, so that the cut comes in time on any machine."""
    with private_network() as spaces, ExitStack() as stack:
        fleet = Machines(Site(tmp_path, stack), spaces)
        fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
        fleet.operator().ask(calls.COMMAND, calls.Command.START)
        fleet.site.eventually(lambda: fleet.site.emulator.counters().probes > 20)
        fleet.operator().ask(calls.COMMAND, calls.Command.PAUSE)
        fleet.until(lambda status: sum(len(each.shards) for each in status.replicas) == 2)
        yield fleet


def assert_goes_on(fleet, *order):
    fleet.operator(*order).ask(calls.COMMAND, calls.Command.RESUME)
    fleet.until(lambda status: status.version == 1)
    site, out = fleet.site, fleet.site.directory / "out"
    site.run("fetch", "--state=data", "--out=out")
    assert not read_manifest(out).partial
    score = audit(site.network, out, site.emulator.counters())
    assert score.targets.accounted.share == 1
    assert score.targets.last_hops.share > 0.95
    assert score.load.overruns == score.links.false == 0

    def counted(rows):
        columns = "vantage", "target", "flow", "hop_limit", "responder"
        return Counter(tuple(row[column] for column in columns) for row in rows)

    receipts = "".join(path.read_text() for path in (site.directory / "receipts").iterdir())
    saved = counted(map(json.loads, receipts.splitlines()))
    assert saved and not saved - counted(pq.read_table(out / "hops.parquet").to_pylist())


def test_a_leader_that_is_cut_off_takes_no_command(fleet):
    (leader,) = (each.name for each in fleet.until(bool).replicas if each.leader)
    others = sorted(HOSTS.keys() - {leader})
    fleet.cut(leader, *others)
    assert_goes_on(fleet, leader, *others)
    complaint = fleet.site.run(
        "status", f"--coordinator={HOSTS[leader]}:7400", "--credentials=credentials", status=1
    )
    assert "the fleet has no leader" in complaint


def test_a_broken_link_between_a_shard_and_the_keeper_is_named_and_gone_round(fleet):
    keeper = fleet.site.eventually(lambda: fleet.host_of("keeper"))
    shard = next(r.name for r in fleet.until(bool).replicas if r.shards and r.name != keeper)
    fleet.cut(shard, keeper)
    fleet.until(lambda status: f"{shard} cannot reach {keeper}" in (status.problem or ""))
    assert_goes_on(fleet)


def test_the_member_between_the_ends_of_a_broken_link_can_restart(fleet):
    def problem_names_the_cut(status):
        return "a cannot reach b" in (status.problem or "")

    fleet.cut("a", "b")
    fleet.until(problem_names_the_cut)
    listing = json.loads((fleet.site.directory / "data" / "c.processes.json").read_text())
    os.kill(next(each["pid"] for each in listing if each["role"] == "etcd"), signal.SIGKILL)
    sent = fleet.site.emulator.counters().probes
    fleet.site.eventually(lambda: fleet.operator().ask(calls.COMMAND, calls.Command.RESUME))
    fleet.site.eventually(lambda: fleet.site.emulator.counters().probes > sent + 50)


def test_a_replica_that_nobody_can_call_gives_up_its_roles(fleet):
    fleet.deafen(fleet.site.eventually(lambda: fleet.host_of("shard")))
    fleet.until(bool)
    assert_goes_on(fleet)
