"""A wave of flows of one probe each, which their planner never repeats, meets a tight router."""

from functools import partial

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.shard.shard import Shard
from tests.support import traces

HOP = 4


class Wave(traces.Survey):
    silences = 0  # where the router was half expected, before the wave

    async def run(self):
        async def ask(hop, footprint=()):
            flow = self._flows.draw(0, self._random.randrange(self._targets), 0, roam=False)
            return await self._prober.probe(flow, hop, footprint, ("wave", hop))

        footprint = [((await ask(HOP)).responder, 0.6)]
        await self._prober.tasks.gather(ask(HOP + 1, footprint) for _ in range(self.silences))
        await self._prober.sleep(25)
        await self._prober.tasks.gather(ask(HOP, footprint) for _ in range(1_000))


@pytest.mark.parametrize("silences", [0, 8])
def test_its_limit_is_found_within_seconds(tmp_path, monkeypatch, silences):
    monkeypatch.setattr(Wave, "silences", silences)
    drawing = Drawing().sites("core edge", targets=100).set("edge", rate=10, burst=5)
    network, make_shard = drawing.network(), partial(Shard, make_plan=Wave)
    run = simulate(network, network.job(), tmp_path, make_shard=make_shard, limit_s=80)
    [tally] = run.counters.overruns
    assert drawing.names[tally["router"]] == "edge"
    assert tally["last_overrun_s"] - tally["first_overrun_s"] < 12, tally
