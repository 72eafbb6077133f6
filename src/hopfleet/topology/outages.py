"""When a silence, a refusal or a loop is more than an outage.

While routing converges, routers drop, refuse and loop packets that they otherwise forward. No
number of probes within that time tells this from the network's shape, wherever the outage lies.
"""

from hopfleet.topology.rules import Value

OUTAGE_S = 40.0  # routing converges sooner


def due(first: Value) -> Value:
    """When to ask again about what a probe that was sent at `first` has met."""
    return first + OUTAGE_S


def has_lasted(first: Value, last: Value) -> Value:
    """Whether what probes met at these two times, with no reply between to contradict it, has
    outlasted an outage. A time that is not known is NaN, and proves nothing."""
    return last >= due(first)
