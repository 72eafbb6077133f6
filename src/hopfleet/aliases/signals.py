"""What alias probes can show about an address. These values are stored in findings."""

from enum import IntFlag


class Signals(IntFlag):
    COUNTER = 1  # its fragment ids count up
    RANDOM_IDS = 2
    COMMON_SOURCE = 4  # its Port Unreachable came from another address
    OWN_SOURCE = 8


_OPPOSITES = (
    (Signals.COUNTER.value, Signals.RANDOM_IDS.value),
    (Signals.COMMON_SOURCE.value, Signals.OWN_SOURCE.value),
)


def contradict(a: int, b: int) -> bool:
    """Whether two sets of addresses behave as one router would not."""
    return any({a & (x | y), b & (x | y)} == {x, y} for x, y in _OPPOSITES)
