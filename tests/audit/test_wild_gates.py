"""What the gates of `internet` excuse, and what they do not."""

import json
from dataclasses import replace

import pytest
from msgspec.structs import replace as changed

from hopfleet.core.addresses import text
from hopfleet.lab.audit import audit
from hopfleet.lab.audit.score import Ratio
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from tests.audit.test_audit import edit, trace_everything


def drawn(**shape):
    return Drawing(**shape).sites("core agg# edge#", count=4, targets=2)


def audited(network, directory, length_s=300.0):
    counters = replace(Routers(network).counters(), began_s=1000.0, ended_s=1000.0 + length_s)
    return audit(network, directory, counters)


@pytest.fixture(scope="module")
def wild(tmp_path_factory):
    network = drawn(wild_gates=True).network()
    return audited(network, trace_everything(network, tmp_path_factory.mktemp("map")))


@pytest.mark.parametrize(
    ("first_round", "drops", "passes"),
    [(True, 19, True), (True, 20, False), (False, 2, True), (False, 3, False)],
)
def test_tight_routers_are_judged_by_their_share_of_drops(wild, first_round, drops, passes):
    load = changed(wild.load, overruns=1, overruns_tight=1, tight_drops=Ratio.of(drops, 1000))
    score = changed(wild, load=load, first_round=first_round)
    assert score.failures() == ([] if passes else ["drops at tight routers"])
    assert changed(score, wild_gates=False).failures() == ["overruns"]


def test_no_other_router_may_be_overrun(wild):
    score = changed(wild, load=changed(wild.load, overruns=1))
    assert score.failures() == ["overruns of configured budgets"]


def test_fewer_last_hops_will_do_but_none_may_be_false(wild):
    def failures(right, false=0, wild_gates=True):
        targets = changed(wild.targets, last_hops=Ratio.of(right, 1000), false_last_hops=false)
        return changed(wild, targets=targets, wild_gates=wild_gates).failures()

    assert failures(995) == []
    assert failures(994) == failures(995, wild_gates=False) == ["last hops"]
    assert failures(999, false=1) == ["false last hops"]


@pytest.mark.parametrize(
    ("outage", "is_named", "is_excused"),
    [
        ({"down_s": 300, "period_s": 9000, "phase_s": 200}, True, True),
        ({"down_s": 300, "period_s": 9000, "phase_s": 200}, False, False),
        ({"down_s": 100, "period_s": 9000, "phase_s": 100}, True, False),  # back in good time
        ({"down_s": 10, "period_s": 40}, True, False),
    ],
)
def test_a_vantage_is_excused_if_it_was_down_and_the_map_says_so(
    tmp_path, outage, is_named, is_excused
):
    network = (drawing := drawn().set_vantage(0, **outage)).network()
    trace_everything(network, tmp_path)
    own = {text(a) for router in drawing.routers("gw0 up0") for a in network.addresses_of(router)}
    edit(tmp_path, "links", lambda rows: [row for row in rows if row["near"] not in own])
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    manifest["missing"]["vantages"] = {"v000": "no_path"} if is_named else {}
    (tmp_path / "manifest.json").write_text(json.dumps(manifest))
    score = audited(network, tmp_path)
    assert score.absent_vantages == is_excused
    assert ("link recall" not in score.failures()) == is_excused
    assert score.paths.accuracy.whole == 8 * (3 - is_excused)


def test_a_router_that_lacks_a_route_is_no_last_hop(tmp_path):
    network = drawn().set_vantage(2, lacking=1).network()
    score = audited(network, trace_everything(network, tmp_path))  # its ends are the last vantage's
    assert score.targets.false_last_hops == 8
    assert score.paths.accuracy.share == 1
