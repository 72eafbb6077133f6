"""A cancel takes no learned limit from the rounds that follow."""

import pytest
from msgspec.structs import replace

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.rounds import chores
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.addresses import parse
from hopfleet.core.findings import LimitKind
from hopfleet.mapfile.limits import read_limits
from hopfleet.planner.notebook import to_findings
from tests.coordinator.test_recovery import CONFIG
from tests.support.maps import Sketch, ip
from tests.support.simulated_loop import simulate

LIMIT = parse(ip(2)), LimitKind.TOTAL, 5.0, 3


@pytest.mark.parametrize("is_lifted", [False, True])
def test_a_round_that_is_cancelled_before_its_first_shard_has_saved(
    cluster, tmp_path, monkeypatch, is_lifted
):
    async def scenario():
        store, sketch = (await cluster.start()).client(), Sketch()
        monkeypatch.setattr(Config, "store", lambda *_: store)
        sketch.route(0, 0, [1, 2, 3])
        traced = list(sketch.batches())
        sketch.add("limits", ip(2), *LIMIT[1:])
        last = sketch.build(tmp_path / "last", 1)
        await store.publish(1, 1, last.directory, epoch=1)
        await store.save_job(2, sketch.job, epoch=1)
        log = await store.take_over(2, 1, epoch=1)
        for batch in traced:
            await log.save(batch)
        if is_lifted:
            log = await store.take_over(2, 0, epoch=1)
            await log.save(to_findings({"limits": [(*LIMIT[:2], None, 0)]}))

        state = State(manifest=last.manifest, round=Round(2, Phase.SEALED, 0.0, 2, cancelled=True))
        assert (await chores.publish(replace(CONFIG, data=tmp_path), "a", 1, state)).traced
        async with store.open_map(2) as directory:
            return read_limits(directory)

    assert simulate(scenario()) == ([] if is_lifted else [LIMIT])
