"""Outages that cut off only the hops beyond some distance, in virtual time."""

import pytest

from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.scripted import Round

ALL, ONE = {0, 1, 2, 3}, {0}


@pytest.fixture
def play(tmp_path, monkeypatch):
    """Paths have 7 hops. For 25 s from `at_s`, the vantages' probes get no further than `edge`:
    toward all sites, or only toward `site`."""

    def play(vantages, edge, at_s, *incidents, site=None):
        drawing, draft = Drawing(vantages=4, access="gw# up# in#"), Routers.draft
        network = drawing.sites("in0|in1|in2|in3 mid# a#|b# m# edge#", 4, targets=4).network()
        addresses = network.job().targets.address.tobytes()
        space = b"" if site is None else addresses[64 * site :][:4]

        def cut(self, vantage, method, target, label, ports, hop_limit, sent_s):
            answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
            is_cut = vantage in vantages and 0 <= sent_s - self._began_s - at_s < 25
            is_cut &= target.startswith(space)
            is_cut &= sent_s > 0  # the audit asks at time 0 how paths truly end
            return None if is_cut and hop_limit > edge else answer

        monkeypatch.setattr(Routers, "draft", cut)
        conditions = Conditions(incidents=incidents)
        return Round(network, network.job(), tmp_path, drawing.names, conditions=conditions)

    return play


def check_whole(result):
    score, manifest = result.check_promises().score, result.run.manifest
    assert score.targets.last_hops.share == score.links.recall.share == 1
    assert score.paths.accuracy.share == 1
    assert manifest.estimate.path_accuracy.high > 0.99
    assert not manifest.partial


def takeover(at_s):
    return Incident(at_s + 1, Mishap.CRASH, "shard")


@pytest.mark.parametrize("at_s", [26, 32, 40])
@pytest.mark.parametrize("vantages", [ONE, ALL])
def test_a_successor_waits_out_an_outage_that_is_on(play, vantages, at_s):
    check_whole(play(vantages, 3, at_s, takeover(at_s)))


@pytest.mark.parametrize(
    ("edge", "at_s", "is_taken_over"), [(5, 40, 0), (6, 40, 0), (6, 32, 1), (6, 32, 0), (6, 40, 1)]
)
def test_an_outage_beyond_the_mean_distance_is_waited_out(play, edge, at_s, is_taken_over):
    check_whole(play(ALL, edge, at_s, *[takeover(at_s)] * is_taken_over))


@pytest.mark.parametrize(("edge", "at_s"), [(4, 40), (5, 32)])
def test_a_false_end_gives_way_to_what_other_flows_met(play, edge, at_s):
    check_whole(play(ALL, edge, at_s))


@pytest.mark.parametrize(("edge", "is_taken_over"), [(5, 0), (3, 1)])
def test_an_outage_that_is_on_when_the_round_starts_is_waited_out(play, edge, is_taken_over):
    check_whole(play(ALL, edge, 0, *[takeover(0)] * is_taken_over))


def test_an_outage_toward_one_site_is_waited_out(play):
    for at_s in range(24, 44, 2):
        check_whole(play(ALL, 4, at_s, site=0))
