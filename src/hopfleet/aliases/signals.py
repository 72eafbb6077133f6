"""What the signals that alias probes draw can rule out."""

from hopfleet.core.findings import Signals

_COUNTER, _RANDOM = Signals.COUNTER.value, Signals.RANDOM_IDS.value
_SOURCES = (Signals.COMMON_SOURCE | Signals.OWN_SOURCE).value


def contradict(a: int, b: int) -> bool:
    """Whether two sets of addresses behave as one router would not.

    Error sources prove nothing: a router may answer from the interface that faces the vantage,
    which is the probed address for some and not for others.
    """
    return {a & (_COUNTER | _RANDOM), b & (_COUNTER | _RANDOM)} == {_COUNTER, _RANDOM}


def kind(signals: int) -> int:
    """The same for all addresses of one router, whichever source its errors have."""
    return signals | _SOURCES * bool(signals & _SOURCES)


def differ(a: int, b: int) -> bool:
    """Whether one gives a kind of signal that the other does not."""
    return kind(a) != kind(b)
