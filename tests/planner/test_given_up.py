"""Why a target is unfinished."""

import pytest

from hopfleet.core.job import Settings
from hopfleet.planner.last_hops.inquiry import Inquiry
from tests.support.scripted import Script


def test_a_target_given_up_while_agents_live_is_not_blamed_on_them(tmp_path, monkeypatch):
    async def disagree(*_):
        return None

    monkeypatch.setattr(Inquiry, "_confirm", disagree)
    result = Script("v a b", vantages="v", prefixes={"b": 5}).run(tmp_path)
    assert {row["reason"] for row in result.rows("destinations")} == {"inconclusive"}


@pytest.mark.parametrize("seed", range(4))
def test_vantages_that_meet_no_router_leave_a_target_to_the_others(tmp_path, seed):
    """Five of six stand right behind the silent router at which its paths end."""
    prefixes = {"quiet": 4, "far": 20}
    script = Script("v a b c quiet x y far", vantages="v" + " quiet" * 5, prefixes=prefixes)
    result = script.set("quiet", silent=True).run(tmp_path, job={"settings": Settings(seed=seed)})
    assert result.check_promises().score.targets.last_hops.share == 1
