"""Drawn networks that lead many probes to one router unawares."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Quirk, Source

MIX = [Fate.DARK] * 5 + [Fate.ANSWERS, Fate.UNREACHABLE, Fate.LATE_UNREACHABLE]
MIX += [Fate.DARK, Fate.NO_ROUTE, Fate.LOOP]
SHAPES = {}


def shape(draw):
    SHAPES[draw.__name__] = draw
    return draw


@shape
def tree600(**options):
    drawing = Drawing(600, "gw#", **options)
    for v in range(600):
        drawing.link(f"gw{v} m{v // 20} r{v // 120} core")
    for n in range(30):
        drawing.sites(f"core t{n % 3} a{n % 9} edge#", 1, 30, MIX)
    return drawing


@shape
def egress_hubs(**options):
    drawing = Drawing(24, **options)
    for n in range(160):
        drawing.sites(f"core in{n % 16} hub{n % 2} next# edge#", 1, 6, MIX)
    return drawing.set("hub#", source=Source.TO_DESTINATION)


@shape
def egress_depths(**options):
    """One egress hub that vantages meet at different hop limits, by different ways in."""
    drawing = Drawing(24, "gw#", **options)
    for v in range(24):
        drawing.link(" ".join([f"gw{v}", *(f"u{v}x{i}" for i in range(v % 8)), "hub"]))
    return drawing.sites("hub next# edge#", 150, 6, MIX).set("hub", source=Source.TO_DESTINATION)


@shape
def ingress_depths(**options):
    drawing = Drawing(60, "gw#", **options)
    for v in range(60):
        drawing.link(" ".join([f"gw{v}", *(f"u{v}x{i}" for i in range(v % 8)), "hub"]))
    return drawing.sites("hub next# edge#", 60, 12, MIX)


@shape
def faces(**options):
    """One last hop, entered by 80 links from 80 origins' chains of different lengths."""
    drawing = Drawing(12, **options)
    for n in range(80):
        drawing.sites(
            " ".join(["core", *(f"c#x{i}" for i in range(1 + n % 5)), "bras"]), 1, 25, MIX
        )
    return drawing


@shape
def bundles(**options):
    return (
        Drawing(16, **options)
        .sites("core a b c edge#", 12, 150, MIX)
        .widen("core a b c", 16)
        .set("core b", hashed=0)
    )


@shape
def refuser(**options):
    """Half of all origins have no route at a core router."""
    drawing = Drawing(12, **options)
    for n in range(120):
        drawing.sites("core x a# edge#", 1, 20, MIX) if n < 60 else drawing.sites(
            "core x", 1, 19, [Fate.NO_ROUTE]
        )
    return drawing


@shape
def sorted_fates(**options):
    """One origin, whose later prefixes all loop or are refused late."""
    return Drawing(8, **options).sites(
        "core a edge",
        1,
        3000,
        [Fate.DARK] * 1500 + [Fate.LOOP] * 700 + [Fate.LATE_UNREACHABLE] * 800,
    )


@shape
def loops(**options):
    return Drawing(12, **options).sites("core a pe cpe#", 300, 2, [Fate.LOOP])


@shape
def uneven(**options):
    drawing = (
        Drawing(12, **options).link("core x p q r y").link("x y").sites("y edge#", 30, 60, MIX)
    )
    return drawing.set("x", hashed=Hashed.PACKET)


@shape
def uneven_dest(**options):
    return (
        Drawing(12, **options)
        .link("core x p q r y")
        .link("x y")
        .sites("y edge#", 30, 100, MIX)
        .set("x", hashed=0)
    )


@shape
def singles(**options):
    return Drawing(12, **options).sites("core a pe cpe#", 900, 1, MIX)


@shape
def silent_cpes(**options):
    return (
        Drawing(12, **options).sites("core a pe cpe#", 600, 2, [Fate.DARK]).set("cpe#", silent=True)
    )


@shape
def short_tail(**options):
    """Large origins are deep, and the many small ones lie just behind one router."""
    drawing = Drawing(12, **options).sites("core a# b# c# edge#", 20, 100, MIX)
    return drawing.sites("core p q r pe cpe#", 300, 2, MIX)


@shape
def slow_routers(**options):
    return (
        Drawing(12, **options).sites("core a edge#", 10, 150, MIX).set("a edge#", quirks=Quirk.SLOW)
    )


@shape
def listed_mixed(**options):
    return (
        Drawing(12, **options)
        .sites("core a# b# edge#", 12, 60, MIX)
        .set("b0 b1 edge2 edge3 up1", inventory=True, rate=10, burst=5)
        .set("a4 edge5", inventory=True, rate=100, burst=3)
    )


@shape
def detour(**options):
    return (
        Drawing(8, "gw# core", **options)
        .sites("core a pop edge#", 32, 150, MIX)
        .reroute("core a pop", "core p q r pop", 12)
    )


@shape
def lossy(**options):
    return Drawing(12, loss=0.05, **options).sites("core a#|b# c# d# edge#", 40, 10, MIX)
