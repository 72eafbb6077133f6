"""One slow vantage of many holds up no other's paths, and still gets its own."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.planner.paths.steps.spanning import Spanning
from tests.planner.test_passing_ends import as_one_origin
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
