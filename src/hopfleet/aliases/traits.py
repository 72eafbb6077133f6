"""What an address's own replies show of its router, as bits. A group has all its members' bits."""

import numpy as np
from numpy.typing import NDArray

from hopfleet.aliases.positions import LANDMARKS
from hopfleet.aliases.signals import differ

_STARTS = 0b111  # its errors set out with a hop limit of 64, 128 or 255
PROBED = 1 << 3  # for alias signals, so that a lack of them counts too
_ECHOES = 4  # from here on, a bit for each landmark and hop limit with which an Echo came back


def starts(reply_hop_limits: NDArray[np.uint8]) -> NDArray[np.int64]:
    bits: NDArray[np.int64] = 1 << np.searchsorted([64, 128], reply_hop_limits)
    return bits


def echo(landmark: int, reply_hop_limit: int) -> int:
    return 1 << _ECHOES + 256 * landmark + reply_hop_limit


def are_strangers(a: int, b: int, signals_a: int, signals_b: int) -> bool:
    """Whether they are likely to be two routers.

    A lost probe hides a signal, and one router's Echoes may take ways of several lengths. So
    neither counts without the other.
    """
    if a & _STARTS and b & _STARTS and not a & b & _STARTS:
        return True
    is_elsewhere = (a | b) >> _ECHOES and 2 * ((a & b) >> _ECHOES).bit_count() < LANDMARKS
    return bool(a & b & PROBED and is_elsewhere) and differ(signals_a, signals_b)
