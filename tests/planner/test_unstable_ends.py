"""Outages that outlast the second look, and routes that come and go. None leaves a false end."""

import pytest

from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.planner.last_hops.closing import Closing
from tests.support.known import known_issue
from tests.support.scripted import Round

FATES = [Fate.DARK, Fate.ANSWERS, Fate.LATE_UNREACHABLE, Fate.LOOP]
KINDS = ["hole", "no route", "loop"]
HOP = 4  # of `agg`


def play(monkeypatch, out, kind, prefixes, is_down, seed=0, hop=HOP):
    """While it `is_down`, by the round's seconds, probes toward these get no further than `hop`."""
    drawing = Drawing(seed=seed).sites("core agg# pop# edge#", 2, 8, FATES)
    network, draft = drawing.network(), Routers.draft
    space = {network.target(prefix, 0)[:8] for prefix in prefixes}

    def disturbed(self, vantage, method, target, label, ports, hop_limit, sent_s):
        def ask(hops):
            return draft(self, vantage, method, target, label, ports, hops, sent_s)

        answer = ask(hop_limit)
        # The audit asks at time 0 how paths truly end.
        is_on = sent_s > 0 and is_down(sent_s - self._began_s)
        if not (is_on and target[:8] in space and hop_limit > hop):
            return answer
        if kind == "loop":
            return ask(hop - (hop_limit - hop) % 2)
        if kind == "no route" and (answer := ask(hop)):
            answer.outcome, answer.quoted_hop_limit = Outcome.UNREACHABLE, hop_limit - hop + 1
            return answer
        return None

    monkeypatch.setattr(Routers, "draft", disturbed)
    return Round(network, network.job(), out, drawing.names, limit_s=3000)


@pytest.mark.parametrize("prefixes", [[4], range(8)], ids=["one", "a site"])
@pytest.mark.parametrize("kind", KINDS)
def test_an_outage_that_outlasts_the_second_look_is_no_end(monkeypatch, tmp_path, kind, prefixes):
    result = play(monkeypatch, tmp_path, kind, prefixes, lambda at_s: at_s < 75)
    assert result.check_promises().score.targets.last_hops.share == 1


@pytest.mark.parametrize(("down_s", "period_s"), [(30, 90), (20, 41)])
@pytest.mark.parametrize("kind", KINDS)
def test_a_route_that_flaps_leaves_no_false_end(monkeypatch, tmp_path, kind, down_s, period_s):
    result = play(monkeypatch, tmp_path, kind, range(8), lambda s: (s - 3) % period_s < down_s, 1)
    assert result.run.finished and result.score.targets.false_last_hops == 0
    reasons = [row["reason"] for row in result.rows("destinations")]
    assert set(reasons[:8]) <= {None, "unstable"} and not any(reasons[8:])


@pytest.mark.parametrize("silent", ["q0", "q0 q1"])
def test_the_last_look_gets_past_a_router_that_only_a_rare_long_branch_showed(
    monkeypatch, tmp_path, silent
):
    drawing = Drawing().sites(f"core fork join agg {silent} edge", 1, 6, [Fate.DARK])
    drawing.link("fork s t u v join").link("fork m join").set("fork", hashed=Hashed.PACKET)
    network, draft = drawing.set("q#", silent=True).network(), Routers.draft
    (edge,), finish, is_closing = drawing.routers("edge"), Closing.finish, []

    def unlucky(self, vantage, method, target, *probe):
        answer = draft(self, vantage, method, target, *probe)
        is_missed = target[:8] == network.target(5)[:8] and not is_closing
        return None if is_missed and answer and answer.router == edge else answer

    async def closing(self):
        is_closing.append(True)
        await finish(self)

    monkeypatch.setattr(Routers, "draft", unlucky)
    monkeypatch.setattr(Closing, "finish", closing)
    result = Round(network, network.job(), tmp_path, drawing.names, limit_s=3000)
    assert {name for _, name, _ in result.ends()} == {"edge"}


@pytest.mark.parametrize(("at_s", "for_s", "hop"), [(7, 8, 4), (11, 3, 5)])
def test_a_brief_loop_beside_lasting_ones_leaves_nothing(monkeypatch, tmp_path, at_s, for_s, hop):
    result = play(monkeypatch, tmp_path, "loop", range(8), lambda s: 0 < s - at_s < for_s, hop=hop)
    assert result.check_promises().score.paths.false_measured == 0


@known_issue("A loop that comes and goes at a last hop")
def test_a_loop_that_is_there_more_often_than_not_is_no_ending(monkeypatch, tmp_path):
    for seed in range(5):
        out = tmp_path / str(seed)
        result = play(monkeypatch, out, "loop", range(4), lambda s: s % 60 < 52, seed, 6)
        assert result.score.targets.wrong_ends == result.score.links.false == 0
        monkeypatch.undo()
