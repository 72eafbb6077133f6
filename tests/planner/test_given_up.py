"""Why a target is unfinished."""

from hopfleet.planner.census.inquiry import Inquiry
from tests.support.scripted import Script


def test_a_target_given_up_while_agents_live_is_not_blamed_on_them(tmp_path, monkeypatch):
    async def disagree(*_):
        return None

    monkeypatch.setattr(Inquiry, "_confirm", disagree)
    result = Script("v a b", vantages="v", prefixes={"b": 5}).run(tmp_path)
    assert {row["reason"] for row in result.rows("destinations")} == {"inconclusive"}
