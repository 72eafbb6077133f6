"""Networks that change or stall while the round runs."""

from random import Random

from hopfleet.lab.emulator.drawing import Drawing
from tests.cases.shapes import seeded_shapes


@seeded_shapes(
    longer=("core a# edge#", "core p# q# r# s# edge#"),
    shorter=("core p# q# r# edge#", "core a# edge#"),
)
def test_routes_change_in_mid_round(judge, shape, seed):
    drawing, random = Drawing(seed=seed).sites(shape[0], 16, targets=4), Random(seed)
    for site in range(16):
        old, new = (chain.replace("#", str(site)) for chain in shape)
        drawing.reroute(old, new, at_s=random.uniform(0.1, 12))
    judge(drawing)


@seeded_shapes(at_the_edge="edge#", also_before_it="agg# edge#")
def test_router_answers_late(judge, shape, seed):
    drawing = Drawing(seed=seed).sites("core agg# edge#", 24, targets=1)
    judge(drawing.set(shape, late_s=1.5))


@seeded_shapes(short="core agg# edge#", balanced="core mid a#|b# edge#")
def test_all_packets_are_lost_for_a_while(judge, shape, seed):
    drawing = Drawing(seed=seed, blackout_at_s=Random(seed).uniform(0.5, 8), blackout_s=25)
    judge(drawing.sites(shape, 16, targets=8))
