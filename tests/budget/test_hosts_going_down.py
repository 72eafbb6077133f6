"""A last hop holds the probes for a host that has gone, and then refuses them all at once."""

import pytest

from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import run
from tests.budget.test_bunched_errors import Discovering
from tests.budget.test_overruns import all_listed, overrun
from tests.shard.test_between_rounds import trace_live
from tests.support.known import known_issue

VANTAGES = 20


@pytest.fixture
def trace_from_all(tmp_path, monkeypatch):
    """After a trace from the first vantage. The host is gone from the `gone_at`th probe on."""

    def trace(drawing, gone_at=0):
        network = drawing.network()

        class Failing(Discovering):
            def draft(self, *probe):
                if self._probes == gone_at:
                    network.prefixes["fate"], network.prefixes["code"] = Fate.LATE_UNREACHABLE, 3
                return super().draft(*probe)

        monkeypatch.setattr(run, "Routers", Failing)
        monkeypatch.setattr("hopfleet.lab.emulator.buckets.DISORDER_S", 5.0)
        pairs = [(vantage, network.target(0)) for vantage in range(network.shape.agents)]
        played, traces = trace_live(network, pairs[:1], pairs[1:], out=tmp_path)
        assert not overrun(drawing, played)
        assert {each[-1].outcome for each in traces[1:]} == {Outcome.UNREACHABLE}
        assert sum(each[-1].code == 3 for each in traces[1:]) > VANTAGES / 2

    return trace


def drawn(fate=Fate.ANSWERS, **shape):
    return all_listed(Drawing(VANTAGES, **shape).sites("core agg edge", 1, 1, [fate]))


@pytest.mark.parametrize("gone_at", [10, 80])
def test_a_host_that_has_answered(trace_from_all, gone_at):
    trace_from_all(drawn(), gone_at)


def test_as_many_traces_as_a_fleet_runs_at_once_all_end(trace_from_all):
    trace_from_all(all_listed(Drawing(64).sites("core agg edge", 1, 1)))


def test_an_unlisted_last_hop_with_many_ingresses_behind_silent_routers(trace_from_all):
    drawing = Drawing(VANTAGES, "gw# a# b# edge").sites("edge", 1, 1)
    trace_from_all(drawing.set("a#", silent=True))


def test_one_vantages_uplink_is_dead(trace_from_all):
    trace_from_all(drawn().set("gw0", filters=Filter.DROPS_PROBES))


def test_traces_from_many_vantages_to_a_dark_address_still_end_in_time(tmp_path):
    network = all_listed(Drawing(60).sites("core agg edge", 1, 1, [Fate.DARK])).network()
    _, traces = trace_live(network, [(v, network.target(0)) for v in range(60)], out=tmp_path)
    assert all(isinstance(each, list) for each in traces)


@pytest.mark.parametrize(
    ("is_listed", "fate"), [(True, Fate.ANSWERS), (False, Fate.ANSWERS), (False, Fate.DARK)]
)
def test_silent_routers_on_their_own_ways_hold_up_no_other_vantages_trace(
    tmp_path, is_listed, fate
):
    drawing = Drawing(64, "gw# a# b# c# d# e# f# g# core").sites("core edge", 1, 1, [fate])
    network = (
        drawing.set("a# c# e# g#", silent=True).set("gw# b# d# f#", inventory=is_listed).network()
    )
    _, traces = trace_live(network, [(v, network.target(0)) for v in range(64)], out=tmp_path)
    assert all(isinstance(each, list) for each in traces)


@pytest.mark.parametrize(
    "least", [12, pytest.param(24, marks=known_issue("Many live traces to a dead address"))]
)
def test_traces_that_must_take_turns_at_a_dead_address_end_one_after_another(tmp_path, least):
    drawing = Drawing(24, "gw# a# b# core").sites("core s t edge", 1, 1, [Fate.LATE_UNREACHABLE])
    network = drawing.set("a# s", silent=True).network()
    pairs = [(vantage, network.target(0)) for vantage in range(24)]
    _, traces = trace_live(network, pairs, out=tmp_path, look=4)
    assert sum(isinstance(each, list) for each in traces) >= least
