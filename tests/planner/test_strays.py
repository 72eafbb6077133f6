from types import SimpleNamespace as Stub

import pytest

from hopfleet.core.findings import Purpose
from hopfleet.planner import strays

A, B, C, D, OTHER = (bytes([n]) * 16 for n in range(1, 6))
PATH = [(1, A), (2, B), (4, C), (5, D)]


@pytest.mark.parametrize(
    ("answers", "checked"),
    [
        ([(2, OTHER)], [3]),
        ([(3, OTHER)], [3]),
        ([(4, OTHER), (2, OTHER)], [3]),
        ([(2, B), (4, C), (1, OTHER), (5, OTHER)], []),
    ],
    ids=["before", "in its place", "once for two", "fitting or far off"],
)
def test_a_silence_is_checked_when_a_stray_answer_lies_beside_it(monkeypatch, answers, checked):
    monkeypatch.setattr(strays, "check", lambda _tracer, _tree, doubt: doubt.hop)
    tree, started = Stub(prefix=7, ready=Stub(done=True), path=lambda _: PATH), []
    watcher = strays.Strays(None, Stub(start=started.append), {7: tree})
    for hop, address in answers:
        flow = Stub(prefix=7, vantage=0, purpose=Purpose.MAP)
        watcher.notice(Stub(flow=flow, routers={hop: address}), hop)
    assert started == checked
