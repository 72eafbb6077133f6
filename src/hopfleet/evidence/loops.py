"""Paths that loop, and their last router: the last one that is new to the path.

In `a b c b c`, `c` is mostly the way back into the router of `a`. It is a new router if `b`
answers from one address whichever way a packet comes. Unless a probe has told, no one sign does.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Mapping
from typing import TypeAlias

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.probes import LONG_LOOK
from hopfleet.evidence.trace import Trace, WayBack

SHORTEST_TURN = 2  # hops
USUAL_ENDS = 16  # at a router, which make it likelier to be a loop's last than one that has none

# Counts, by hop, the other paths that have ended at a router.
EndsAt: TypeAlias = Callable[[Address], Counter[int]]


def first_turn(routers: Mapping[int, Hashable], look: int = LONG_LOOK) -> range | None:
    """Its hops, if the last `look` hops have brought only routers that were met before.

    Branches of two lengths, a shared address and a router that forwards expired packets bring
    an address up again too, but not for long.
    """
    met: dict[Hashable, list[int]] = {}
    for hop in sorted(routers):
        met.setdefault(routers[hop], []).append(hop)
    newest = max((hops[0] for hops in met.values()), default=0)
    if max(routers, default=0) < newest + look:
        return None
    members = [hops for hops in met.values() if hops[-1] > newest]
    gaps = [hops[-1] - hop for hops in members for hop in hops if hop < hops[-1] - 1]
    if not gaps:
        return None
    start, period = members[0][0], min(gaps)
    for _ in range(period - 1):  # it may be entered at a silent router
        start -= start > 1 and routers.keys().isdisjoint((start - 1, start - 1 + period))
    return range(start, start + period)


def readings(trace: Trace, ends_at: EndsAt) -> list[int]:
    """The hops at which a loop's last router may be, the likelier first.

    Other paths that come to the way back through the last hop take another route, mostly of
    another length.
    """
    assert trace.turn
    turn, routers = trace.turn, trace.routers
    *earlier, last = (hop for hop in (turn[0] - 1, *turn) if hop in routers)
    if (is_way_back := _is_way_back(trace)) is not None:
        return [earlier[-1] if is_way_back else last]
    ends_at_c, before = ends_at(routers[last]), earlier[-1]
    # Ends as far away as `a` bear out probes that found both on one router.
    agreeing = ends_at_c[before] * (trace.way_back is WayBack.LIKELY)
    is_new = last in ends_at_c or ends_at_c.total() - agreeing >= USUAL_ENDS
    is_new |= trace.way_back is WayBack.APART
    is_way_back = not is_new or (_fits(trace) and bool(ends_at(routers[before])))
    return [before, last] if is_way_back else [last, before]


def is_plain(trace: Trace) -> bool:
    """Whether no other flow could show more of where its loop turns, if it has one."""
    if not trace.turn:
        return True
    if trace.is_fickle or _is_unreadable(trace) or may_begin_later(trace):
        return False
    if _is_way_back(trace) is not None:
        return True
    return trace.way_back is WayBack.UNTOLD and _fits(trace)


def may_begin_later(trace: Trace) -> bool:
    """Whether its loop's last router follows an address that any router may answer from. The first
    such answer may be from one before the loop, and the last hop then comes a hop later."""
    if not trace.turn or _is_way_back(trace) is not False:
        return False
    first, last = (trace.routers.get(hop) for hop in (trace.turn[0], trace.turn[-1]))
    return bool(first and last and trace.names_router(last) and not trace.names_router(first))


def is_a_guess(trace: Trace, ends_at: EndsAt) -> bool:
    """Whether nothing favours one reading of a loop. Other prefixes decide by ending at just one of
    the two routers, and as far away."""
    if _is_unreadable(trace):
        return True
    chosen, *others = readings(trace, ends_at)
    if not others:
        return False
    if chosen < others[0] and (_fits(trace) or not trace.names_router(trace.routers[others[0]])):
        return not _fits(trace)  # other prefixes say little of an address that many may share
    at = {hop: hop in ends_at(trace.routers[hop]) for hop in (chosen, *others)}
    return not at[chosen] or at[others[0]]


def _is_unreadable(trace: Trace) -> bool:
    """Whether its routers cannot be counted. They may all hide behind one address. Or some answer
    a hop early, and per-packet branches leave open which."""
    assert trace.turn
    first, *others = (trace.routers.get(hop) for hop in trace.turn)
    is_hidden = first is not None and {*others} == {first} and not trace.names_router(first)
    return is_hidden or (trace.is_fickle and bool(trace.zeroes))


def _is_way_back(trace: Trace) -> bool | None:
    """Whether the first turn ends in the router before it, as far as the trace itself tells."""
    assert trace.turn
    first, last = trace.turn[0] - 1, trace.turn[-1]
    if first not in trace.routers or last not in trace.routers:
        return False
    is_unlike = trace.come_back_alike(first, last) is False
    if trace.way_back is WayBack.YES:
        return None if is_unlike else True
    return False if is_unlike or trace.way_back is WayBack.NO else None


def _fits(trace: Trace) -> bool:
    """Whether `b` and `c` look like the two ends of a link that is crossed there and back."""
    assert trace.turn
    if trace.way_back is WayBack.LIKELY:
        return True
    b, c = (trace.routers.get(hop) for hop in trace.turn[-2:])
    if not (b and c) or trace.way_back not in (WayBack.UNTOLD, WayBack.OPEN):
        return False
    return len(trace.turn) > 2 or share_a_link(b, c)
