"""Routers that would keep the planner probing for ever."""

import pytest

from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from tests.support.scripted import Round


def play(drawing, out):
    network = drawing.network()
    return Round(network, network.job(), out, drawing.names, limit_s=600)


def test_a_router_that_loops_packets_to_itself(tmp_path, monkeypatch):
    """It routes only each prefix's listed address."""
    drawing, draft = Drawing().sites("core mid agg edge", fates=[Fate.DARK]), Routers.draft

    def loop(self, vantage, method, target, label, ports, hop_limit, sent_s):
        reach = hop_limit if target.endswith(b"\0\1") else min(hop_limit, 4)
        return draft(self, vantage, method, target, label, ports, reach, sent_s)

    monkeypatch.setattr(Routers, "draft", loop)
    result = play(drawing, tmp_path).check_promises()
    assert result.ends() == {("dark", "edge", 6)}
    assert "edge" in result.path().split()[5]
    assert max(row["hop_limit"] for row in result.rows("hops")) <= MAX_HOP_LIMIT


@pytest.mark.parametrize("odd", ["odd#", "odd0"])
def test_a_router_whose_address_follows_the_destination(tmp_path, monkeypatch, odd):
    """Toward the first site only."""
    drawing, draft = Drawing().sites(f"core {odd} mid agg# edge#", 2, targets=8), Routers.draft
    site = drawing.network().target(0)[:4]

    def vary(self, vantage, method, target, label, ports, hop_limit, sent_s):
        answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
        if answer and hop_limit == 4 and target.startswith(site):
            answer.responder = answer.responder[:14] + target[14:]
        return answer

    monkeypatch.setattr(Routers, "draft", vary)
    result = play(drawing, tmp_path)
    assert result.run.finished
    assert result.run.counters.probes < 22_000  # not once for each address of the router before
    assert result.ends() == {(end, f"edge{n}", 7) for n in (0, 1) for end in ("dark", "reached")}
    assert result.path(prefix=8).endswith("mid agg1 edge1")
