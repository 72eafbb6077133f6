"""Loops behind a per-packet balancer, or across a route change.

Each reply may come by another branch. So the first turn is put together from many replies, and
every address before it may be the way back's twin.
"""

from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome
from hopfleet.evidence.trace import WayBack
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Asker
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.way_back import passed_toward, way_back


class _Order(NamedTuple):
    """The two routers of a first turn that begins at `hop`. One may be silent."""

    hop: int
    first: Address | None
    second: Address | None

    def lay(self, trace: Trace, before: Address | None) -> range:
        """Make it the trace's, and return its hops."""
        results = trace.flow.results
        for hop, router in enumerate((before, self.first, self.second), self.hop - 1):
            if router and hop > 0:
                trace.routers[hop] = router
            else:
                trace.routers.pop(hop, None)
            if hop in results and (hop < self.hop or results[hop].responder != router):
                del results[hop]
        return range(self.hop, self.hop + 2)


async def read_fickle(
    asker: Asker, trace: Trace, turn: range, members: set[Address]
) -> tuple[range, WayBack]:
    trace.is_fickle = True
    if len(turn) > 2:
        return turn, WayBack.TORN
    heard = {hop: await sample(asker, trace, hop, members) for hop in (turn[0] - 1, *turn)}
    for hop in range(turn[0], turn[0] + constants.LONG_LOOK + 1):
        if hop + 1 not in heard:
            heard[hop + 1] = await sample(asker, trace, hop + 1, members)
        suspects = (heard[hop] | heard[hop + 1]) - heard[hop - 1]
        members = await _with_missed(asker, trace, members, suspects)
        if members & heard[hop]:
            break
    else:
        return turn, WayBack.TORN
    one = min(heard[hop] & members)
    others = heard[hop + 1] & members - {one}
    later = others - heard[hop]
    if max(trace.misses, default=0) <= hop:  # neither router is silent
        others = others or members - {one}
    if not others:
        heard[hop - 2] = await sample(asker, trace, hop - 2, members)
    befores = set().union(*heard.values()) - members
    # The router before `one` may be silent, or have gone unheard on a rare short branch.
    other = min(later or others, default=None)
    orders = [_Order(hop, one, other)] * bool(other) + [_Order(hop - 1, other, one)]
    return await _choose(asker, trace, orders, befores, sorted(heard), bool(later) or not other)


async def _with_missed(
    asker: Asker, trace: Trace, members: set[Address], suspects: set[Address]
) -> set[Address]:
    """An address of a bundle that no later turn has shown would pass for a way in. So the more
    addresses a loop has, the longer it is asked for the `suspects`."""
    for waves in range(2, constants.MOST_NEXT_HOPS):
        if suspects <= members or waves >= len(members):
            break
        for hop in trace.top - 1, trace.top:
            members = members | await sample(asker, trace, hop, members)
    return members


async def _choose(
    asker: Asker,
    trace: Trace,
    orders: list[_Order],
    befores: set[Address],
    hops: list[int],
    is_ordered: bool,
) -> tuple[range, WayBack]:
    """`befores` have answered at these `hops`. If it `is_ordered`, replies favour the first."""
    context = asker.context
    doubtful: dict[_Order, tuple[Address | None, WayBack]] = {}
    for order in orders:
        passed = await passed_toward(context, trace, order.second, hops)
        is_ordered &= order is orders[0] or order.first not in passed
        for before in sorted(befores - passed) * (order.hop > 1):
            turn = order.lay(trace, before)
            verdict = await way_back(context, trace, turn)
            if verdict is WayBack.NO or before in passed:
                continue
            passed |= await passed_toward(context, trace, order.second, hops, 2)  # it may be rare
            if before in passed:
                continue
            if verdict is WayBack.YES:
                return turn, verdict
            doubtful.setdefault(order, (before, verdict))
    order, *rivals = orders[:1] if is_ordered else doubtful or orders
    way_in, verdict = doubtful.get(order, (max(befores, default=None), WayBack.NO))
    return order.lay(trace, way_in), WayBack.TORN if rivals else verdict


async def sample(
    asker: Asker, trace: Trace, hop: int, members: set[Address], tries: int = constants.MOST_TRIES
) -> set[Address]:
    """Who answers at a hop now."""
    footprint = [(each, 1 / len(members)) for each in sorted(members)]
    asks = [(hop, footprint)] * tries * (hop > 0)
    results = await asker.ask_of(trace, asks, "among")
    if asks and not any(each.responder for each in results):  # its bucket may be empty
        await asker.pause()
        results = await asker.ask_of(trace, asks[: constants.PROBE_TRIES], "among")
    return {r.responder for r in results if r.responder and r.outcome is Outcome.TIME_EXCEEDED}
