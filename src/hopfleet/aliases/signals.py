"""What the signals that alias probes draw can rule out."""

from hopfleet.core.findings import Signals


def contradict(a: int, b: int) -> bool:
    """Whether two sets of addresses behave as one router would not.

    Error sources prove nothing: a router may answer from the interface that faces the vantage,
    which is the probed address for some and not for others.
    """
    counter, random = Signals.COUNTER.value, Signals.RANDOM_IDS.value
    return {a & (counter | random), b & (counter | random)} == {counter, random}


def differ(a: int, b: int) -> bool:
    """Whether one gives a kind of signal that the other does not."""
    sources = (Signals.COMMON_SOURCE | Signals.OWN_SOURCE).value
    return a & ~sources != b & ~sources or bool(a & sources) != bool(b & sources)
