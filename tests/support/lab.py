"""A network small enough to trace exhaustively."""

from functools import cache

from msgspec.structs import replace

from hopfleet.lab.emulator import SIZES, generate

TINY = replace(
    SIZES["small"],
    agents=3,
    prefixes=120,
    routers=120,
    transits=5,
    origins=10,
    core_routers=9,
    hubs=0,
)


@cache
def tiny(seed=0, **changes):
    return generate(replace(TINY, **changes), seed)
