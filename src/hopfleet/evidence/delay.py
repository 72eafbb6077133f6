"""Where on a path a change of its round trip begins."""

from collections.abc import Mapping

# A round trip has changed if it is off by both of these.
LEAST_MS, LEAST_PART = 20.0, 0.2


def onset(changes_ms: Mapping[int, float], total_ms: float) -> tuple[int, int] | None:
    """The last hop that lacks the change and the first that has it, from each hop's own. The
    first is 0 for the vantage. One other hop may disagree, as a router may be slow to answer."""
    hops = sorted(changes_ms)
    has = [changes_ms[hop] / total_ms > 0.5 for hop in hops]
    misfits = [sum(has[:n]) + has[n:].count(False) for n in range(len(hops) + 1)]
    first = misfits.index(least := min(misfits))
    if least > 1 or misfits.count(least) > 1 or first == len(hops):
        return None
    step_ms = changes_ms[hops[first]] - (changes_ms[hops[first - 1]] if first else 0.0)
    return ([0, *hops][first], hops[first]) if step_ms / total_ms > 0.5 else None
