"""Which of several vantages has seen where a path ends.

They may end at other addresses of one router, or at other routers before a silent one. Then any
will do. But one of them may also have been stopped on its own way, and that one must not win.
"""

from collections.abc import Callable, Container, Sequence
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.evidence.ends import End, is_quoted
from hopfleet.evidence.loops import may_begin_later
from hopfleet.planner import constants
from hopfleet.planner.blocks import ALLOCATION_BITS
from hopfleet.planner.last_hops.records import RouterRecord
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.view import View


class Opinion(NamedTuple):
    view: View
    trace: Trace
    end: End
    is_brief: bool  # it has had no long look, which it needs before it can win

    @staticmethod
    def of(view: View, trace: Trace, *, is_brief: bool = False) -> "Opinion | None":
        end = view.end_of(trace)
        return Opinion(view, trace, end, is_brief) if end.last_hop else None

    @property
    def address(self) -> Address:
        assert self.end.last_hop
        return self.end.last_hop

    @property
    def network(self) -> bytes:
        return self.address[: constants.NETWORK_BYTES]

    @property
    def is_certain(self) -> bool:
        return is_quoted(self.trace, self.end)

    @property
    def record(self) -> RouterRecord:
        return self.view.record(self.trace, self.address, self.end.hop)

    @property
    def is_usual_end(self) -> bool:
        """Behind per-packet branches of two lengths, each of two views may pass the other's end."""
        return self.record.ends > self.record.passes

    @property
    def is_odd(self) -> bool:
        """Whether it ends so near that two vantages may have been stopped there together."""
        hop = self.end.hop
        return hop <= constants.OWN_HOPS or hop < self.view.start - constants.LONG_LOOK // 2


class Jury:
    def __init__(self, router: Callable[[Address], Address], stops: Container[Address]) -> None:
        self._router, self._stops = router, stops
        self.networks: set[bytes] = set()  # that the block's undisputed last hops are numbered from

    def agree(self, one: Opinion, other: Opinion) -> bool:
        """Whether the other bears the first out, and has come no further."""
        return self._are_one(one, other) and self.is_usual(one, other)

    def _are_one(self, one: Opinion, other: Opinion) -> bool:
        """Identities are too generous for this: they join any two ends of one prefix's paths."""
        return one.address == other.address

    def is_usual(self, one: Opinion, other: Opinion) -> bool:
        """Whether nothing but their last hops speaks against the first, so that a verdict on
        those holds for other prefixes too."""
        if one.trace.is_rewritten() or other.trace.is_rewritten() or other.is_certain:
            return False
        if other.trace.refusal and not one.trace.refusal and self._are_one(one, other):
            return False
        return not (self.gets_past(other, one) or (other.trace.arrival and not one.trace.arrival))

    def may_be_one(self, one: Opinion, other: Opinion) -> bool:
        return self._router(one.address) == self._router(other.address) and self.is_usual(
            one, other
        )

    def gets_past(self, one: Opinion, other: Opinion) -> bool:
        """Whether the first one's path goes on after the router at which the other's ends."""
        router, theirs = self._router, self._router(other.address)
        if self._are_one(one, other) or (one.trace.turn and other.trace.turn):
            return False
        passed = (router(a) for hop, a in one.trace.routers.items() if hop < one.end.hop)
        return theirs in passed or any(
            each.view.leads(other.address, one.address) for each in (one, other)
        )

    def best(self, opinions: Sequence[Opinion], passer: int | None = None) -> Opinion:
        """The first, among equals. The `passer` has got past a stop toward this prefix."""

        def weight(one: Opinion) -> tuple[int, ...]:
            holder = one.trace.flow.target[: ALLOCATION_BITS // 8]
            passing = [other for other in opinions if self.gets_past(other, one)]
            votes = sum(self._are_one(one, other) for other in opinions)
            return (
                # The target may have answered by a shorter per-packet branch.
                one.is_certain and not any(each.trace.has_two_lengths for each in passing),
                not passing,
                one.trace.arrival is not None,
                one.address not in self._stops,  # though it may have targets of its own
                one.view.vantage == passer,
                one.view.vantage not in one.view.asker.context.vantages.deaf,
                not may_begin_later(one.trace),
                votes,
                one.network in self.networks or one.address.startswith(holder),
                sum(other.network == one.network for other in opinions),
                one.trace.turn is not None,
                not passing or one.is_usual_end,
                one.end.hop if votes == 1 else one.trace.refusal is not None,
            )

        return max(opinions, key=weight)
