"""Replies whose source address does not tell who sent them, or from which hop."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from tests.cases.shapes import shapes


@shapes(shared="core X0 agg# edge#", before_the_edge="core agg# X# edge#")
def test_router_answers_as_the_destination(judge, shape):
    judge(Drawing().sites(shape, 3).set("X#", answers_from="destination"))


@shapes(
    apart=("core X0 agg# X1# edge#", "fe80::1"),
    in_a_row=("core agg# X1# X2# edge#", "::"),
)
def test_two_routers_of_a_path_share_an_address(judge, shape):
    chain, address = shape

    def also(result):
        assert len(result.path().split()) == 7

    judge(Drawing().sites(chain, 3).set("X#", answers_from=address), also)


@shapes(
    last=("core a# X#", "fd00::1"),
    midway=("core a# X# b# edge#", "fc00::1"),
)
def test_sites_share_a_unique_local_address(judge, shape):
    chain, address = shape

    def also(result):
        assert [result.path(prefix=p).split()[3] for p in (0, 10)] == ["a0", "a1"]

    judge(Drawing().sites(chain, 2).set("X#", answers_from=address), also)


@shapes(shared="core X0 agg# edge#", before_the_edge="core agg# X# edge#")
def test_router_forwards_expired_packets(judge, shape):
    def also(result):
        assert result.path().split()[2:] == shape.replace("#", "0").replace("X0", "*").split()

    judge(Drawing().sites(shape, 3).set("X#", quirks=Quirk.FORWARDS_EXPIRED), also)


@shapes(two="X0# X1#", three="X0# X1# X2#")
def test_routers_in_a_row_forward_expired_packets(judge, shape):
    def also(result):
        assert result.path().split()[4:] == ["*"] * len(shape.split()) + ["pop0", "edge0"]

    drawing = Drawing().sites(f"core agg# {shape} pop# edge#", 3)
    judge(drawing.set("X#", quirks=Quirk.FORWARDS_EXPIRED), also)


@shapes(in_the_prefix=Fate.ANSWERS_AS_SIBLING, outside_it=Fate.ANSWERS_AS_STRANGER)
def test_target_answers_from_another_address(judge, shape):
    judge(Drawing().sites("core agg# edge#", 3, fates=[shape, Fate.DARK]))
