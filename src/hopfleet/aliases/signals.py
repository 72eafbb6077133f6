"""What alias probes can show about an address. These values are stored in findings."""

from enum import IntFlag


class Signals(IntFlag):
    COUNTER = 1  # its fragment ids count up
    RANDOM_IDS = 2
    COMMON_SOURCE = 4  # its Port Unreachable came from another address
    OWN_SOURCE = 8


def contradict(a: int, b: int) -> bool:
    """Whether two sets of addresses behave as one router would not.

    Error sources prove nothing: a router may answer from the interface that faces the vantage,
    which is the probed address for some and not for others.
    """
    counter, random = Signals.COUNTER.value, Signals.RANDOM_IDS.value
    return {a & (counter | random), b & (counter | random)} == {counter, random}
