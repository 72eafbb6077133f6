"""One slow vantage of many holds up no other's paths, and still gets its own."""

from random import Random

import pytest

from hopfleet.core.tasks import Future
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.steps.uplinks import ask_vantages
from hopfleet.planner.paths.tracing.tracer import Tracer
from tests.planner.test_passing_ends import as_one_origin
from tests.support.instant import InstantProber
from tests.support.maps import Sketch
from tests.support.scripted import Round

VANTAGES, DELAY_S = 26, 150


def test_a_late_walk_is_added_to_a_written_tree_and_its_tails(monkeypatch, tmp_path):
    drawing = Drawing(VANTAGES, "gw#")
    for vantage in range(1, VANTAGES):
        drawing.link(f"gw{vantage} core")
    drawing.sites("core pe border edge#", 2, 3, [Fate.ANSWERS])
    for edge in "edge0", "edge1":
        drawing.sites(f"gw0 side gate {edge}", targets=0)
    network, reach, woke_at = as_one_origin(drawing), Spanning._reach, []

    async def slowly(self, tree, first):
        if first.vantage == 0 and tree.ingresses:
            await self._tracer.prober.sleep(DELAY_S)
            woke_at.append(tree)
        return await reach(self, tree, first)

    monkeypatch.setattr(Spanning, "_reach", slowly)
    result = Round(network, network.job(), tmp_path, drawing.names).check_promises()
    rows = result.rows("hops")
    searched, walked = (
        [row["time"] for row in rows if row["step"] == step] for step in ("search", "span")
    )
    assert woke_at and min(searched) < max(walked) - DELAY_S / 2
    for prefix in range(6):
        assert result.path(0, prefix) == f"gw0 side gate edge{prefix // 3}"
        assert result.path(1, prefix) == f"gw1 core pe border edge{prefix // 3}"


@pytest.mark.parametrize(("vantages", "goes_on"), [(25, False), (VANTAGES, True)])
def test_only_a_large_fleet_goes_on_without_a_slow_check_of_an_uplink(vantages, goes_on):
    prober = InstantProber(None, vantages)
    tracer = Tracer(prober, Sketch(1, vantages).job, Random(0))

    async def check():
        await Future()

    asking = prober.tasks.spawn(ask_vantages(tracer, [check()]))
    prober.run(prober.tasks.gather([]))
    assert asking.done == goes_on and not tracer.pairings.is_idle
