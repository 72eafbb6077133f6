"""An operator's commands get round a broken link between the leader and another replica."""

import subprocess
from contextlib import ExitStack

import pytest

from hopfleet.coordinator import calls
from tests.fleet.conftest import PATIENCE_S, Site
from tests.support.deployment import CONFIG
from tests.support.etcd import needs_etcd
from tests.support.machines import HOSTS, Machines, private_network

pytestmark = needs_etcd


@pytest.fixture
def cut(tmp_path):
    """A fleet, and the replica that has no link with its leader, and that one's namespace."""
    with private_network() as spaces, ExitStack() as stack:
        fleet = Machines(Site(tmp_path, stack), spaces)
        status = fleet.until(lambda status: {each.state for each in status.replicas} == {"up"})
        (leader,) = (each.name for each in status.replicas if each.leader)
        fleet.cut(far := min(HOSTS.keys() - {leader}), leader)
        fleet.until(lambda status: f"{far} cannot reach {leader}" in (status.problem or ""))
        yield fleet, far, spaces[far]


def test_a_reload_reads_the_files_beyond_the_link(cut):
    fleet, far, _ = cut
    assert (
        fleet.operator().ask(calls.COMMAND, calls.Order(calls.Command.RELOAD, source=far)).source
        == far
    )
    assert "Nothing to reload" in fleet.site.run("round", "reload", CONFIG)


def test_the_fleet_is_paused_from_beyond_the_link(cut):
    fleet, _, space = cut
    under = "ip", "netns", "exec", space
    pause = fleet.site.start("round", "pause", CONFIG, under=under, stderr=subprocess.PIPE)
    _, complaint = pause.communicate(timeout=PATIENCE_S)
    assert pause.returncode == 0, complaint
    assert fleet.until(bool).paused
