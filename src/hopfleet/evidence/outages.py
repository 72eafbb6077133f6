"""When a silence, a refusal or a loop is more than an outage.

While routing converges, routers drop, refuse and loop packets that they otherwise forward. No
number of probes within that time tells this from the network's shape, wherever the outage lies.
"""

from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.evidence.rules import Value

OUTAGE_S = 40.0  # routing converges sooner
REFUTING = 8  # later repeats of a probe, none of which draws its reply again


def got_through(outcome: Value, code: Value, is_from_target: Value) -> Value:
    """Whether a probe went as far as its hop limit allowed, or to a host."""
    is_answer = (outcome == Outcome.TIME_EXCEEDED) | (outcome == Outcome.REACHED)
    is_about_a_port = (outcome == Outcome.UNREACHABLE) & (code == PORT_UNREACHABLE)
    return is_answer | is_about_a_port | is_from_target


def due(first: Value) -> Value:
    """When to ask again about what a probe that was sent at `first` has met."""
    return first + OUTAGE_S


def closing(first: Value) -> Value:
    """The soonest time for a last look at an end, by which a router may have restarted."""
    return due(due(first))


def has_lasted(first: Value, last: Value) -> Value:
    """Whether what probes met at these two times, with no reply between to contradict it, has
    outlasted an outage. A time that is not known is NaN, and proves nothing."""
    return last >= due(first)
