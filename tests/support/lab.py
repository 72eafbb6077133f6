"""A network small enough to trace exhaustively."""

from functools import cache

from msgspec.structs import replace

from hopfleet.core import addresses
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.tables import Fate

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


def host_that_answers(network):
    """A live trace to it is quick."""
    return addresses.text(network.target(network.prefixes["fate"].tolist().index(Fate.ANSWERS)))
