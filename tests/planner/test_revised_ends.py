"""A prefix gets another last hop after it has led or joined a tree."""

from itertools import product

import pytest

from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.planner.test_passing_ends import as_one_origin, disturb  # noqa: F401
from tests.shard.test_deep_outages import check_whole
from tests.support.scripted import Round


def play(drawing, network, out, crash_s):
    conditions = Conditions(incidents=(Incident(crash_s, Mishap.CRASH, "shard"),))
    return Round(network, network.job(), out, drawing.names, conditions=conditions)


@pytest.mark.parametrize("at_s", [12, 16, 20, 24, 28])
def test_a_leader_that_moves_takes_no_other_path_along(monkeypatch, tmp_path, at_s):
    drawing = Drawing(4).sites("core a border edge new", 1, 1, [Fate.ANSWERS])
    network = as_one_origin(drawing.sites("core a border edge", 1, 7, [Fate.DARK]))
    draft, space = Routers.draft, network.target(0, 0)[:6]

    def moving(self, vantage, method, target, label, ports, hop_limit, sent_s):
        answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
        if 0 < sent_s < self._began_s + at_s and target.startswith(space) and hop_limit > 6:
            return draft(self, vantage, method, target, label, ports, hop_limit + 1, sent_s)
        return answer

    monkeypatch.setattr(Routers, "draft", moving)
    result = play(drawing, network, tmp_path, at_s)
    for n, prefix in product(range(4), range(1, 8)):
        assert result.path(n, prefix) == f"gw{n} up{n} core a border edge"


@pytest.mark.parametrize("crash_s", [38, 41, 50, 55])
def test_a_successor_traces_the_way_to_the_ends_that_it_revises(disturb, tmp_path, crash_s):  # noqa: F811
    drawing = Drawing().sites("core a border edge", 1, 14, [Fate.ANSWERS])
    network = as_one_origin(drawing.sites("core a border edge cpe# lan#", 8, 1, [Fate.DARK]))
    disturb(network, "hole", range(14, 22), 6, 0, 36)
    check_whole(play(drawing, network, tmp_path, crash_s))
