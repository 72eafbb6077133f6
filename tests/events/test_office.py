"""Whose reports the leader saves, how they reach it, and what says that none come."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from hopfleet.control.role_lease import Holder, holder_key
from hopfleet.coordinator import calls
from hopfleet.coordinator.calls import Observed, Office
from hopfleet.coordinator.detours import Junction, Route
from hopfleet.coordinator.rounds import reporting
from hopfleet.coordinator.rounds.events import mount_events
from hopfleet.coordinator.rounds.status import _blinded, _unwatched
from hopfleet.coordinator.state import State, as_record
from hopfleet.core.events import Blindness, Kind
from hopfleet.net import Role, Server, Unavailable
from tests.coordinator.test_recovery import manifest, probing, rounds
from tests.store.conftest import cluster  # noqa: F401
from tests.store.test_events import Leader
from tests.support.events import change
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

REPLICAS = ["a:1", "b:1"]
IN_OFFICE = Office(2, "shard-0", 5)


@pytest.fixture
def fleet(cluster):  # noqa: F811
    """The leader is on a, and the route is a worker's."""

    async def get_all(prefix):
        holder = {holder_key("shard-0"): msgspec.json.encode(Holder(5, "", 4.0, ""))}
        return {k: v for k, v in (as_record(probing(2)) | holder).items() if k.startswith(prefix)}

    async def start():
        await (await cluster.start()).settle()
        switch, leader = Switch(delay_s=0.01), await Leader(cluster, 1).ready()
        view = SimpleNamespace(control=SimpleNamespace(get_all=get_all))
        for address in REPLICAS:
            server = Server(network := switch.network(address[0]))
            Junction(network, REPLICAS).mount(server)
            mount_events(server, view, lambda: leader)
            await server.listen(address)
        return switch, leader, Route(switch.network("w", Role.WORKER), "a:1", REPLICAS)

    return start


@pytest.mark.parametrize("former", [Office(2, "shard-0", 4), Office(1, "shard-0", 5)])
def test_only_the_monitor_in_office_saves_events(fleet, former):
    async def scenario():
        _, leader, route = await fleet()
        with pytest.raises(Unavailable, match="not in office"):
            await route.call(calls.REPORT, Observed([change("stale")], [], former))
        await route.call(calls.REPORT, Observed([change("true")], [], IN_OFFICE))
        return list(leader.saved.open)

    assert simulate(scenario()) == ["true"]


def test_a_worker_that_is_cut_from_the_leader_reports_by_way_of_another(fleet):
    async def scenario():
        switch, _, route = await fleet()
        switch.cut("w", "a")
        await route.find_way()
        await route.call(calls.REPORT, Observed([change("l")], [], IN_OFFICE))
        return await route.call(calls.HISTORY, 0.0)

    assert [each.subject for each in simulate(scenario())] == ["l"]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_reroute_counts_until_a_whole_round_has_mapped_it(cluster, is_cancelled):  # noqa: F811
    async def scenario():
        store, leader = await rounds(cluster, 1), await Leader(cluster, 1).ready()
        await leader.report([change("route", at=150.0, kind=Kind.REROUTED)])
        state = State().published(replace(manifest(2), cancelled=is_cancelled))
        server = Server(network := Switch(delay_s=0.01).network("a"))
        Junction(network, REPLICAS[:1]).mount(server)
        mount_events(server, SimpleNamespace(state=state, store=store), lambda: leader)
        await server.listen(REPLICAS[0])
        return await Route(network, REPLICAS[0], REPLICAS[:1]).call(reporting.MONITORING, None)

    assert simulate(scenario()).open.get(Kind.REROUTED, 0) == is_cancelled


def test_the_status_says_when_nothing_monitors():
    def problem(silent_s, **state):
        return _unwatched(State(**state), [calls.ShardReport(None, [], 0.5, silent_s)])

    assert "nothing has monitored the network for 200 s" in problem(200)
    assert not problem(5) and not problem(200, paused=True)


def test_the_status_names_an_agent_that_cannot_watch():
    def problem(why):
        return _blinded([calls.ShardReport(None, [], 0.5, 0.5, {"v2": why})])

    assert problem(Blindness.MISSED).endswith("that no kept map has: v2")
    assert problem(Blindness.LATE).endswith("too late: v2") and not problem(Blindness.NEW)
