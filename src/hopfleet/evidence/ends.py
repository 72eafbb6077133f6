"""Where a trace ends or loops, and what that rests on.

The census, walks, the sample, watched pairs and live traces all read their flows here. They differ
only in what they ask, and in what they know of other paths.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from enum import IntEnum
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.probes import LONG_LOOK, Outcome, Result
from hopfleet.evidence import loops
from hopfleet.evidence.loops import EndsAt
from hopfleet.evidence.trace import (
    LONGEST_PATH,
    Trace,
    distance,
    is_about_a_port,
    is_hosts_own,
    may_be_refuser,
)


class Basis(IntEnum):
    """What a last hop rests on. These values are saved."""

    SINGLE = 0  # one vantage heard no router after it
    AGREED = 1  # and another's paths end at that router too
    QUOTED = 2  # the target's own answer puts it right behind
    LIKELY = 3  # the signs favour it, but the packets fit a second reading
    AMBIGUOUS = 4  # no probe could tell the readings apart, so neither is the last hop
    DISPUTED = 5  # other vantages end elsewhere, and nothing shows who got further
    UNSTABLE = 6  # its answers would not hold still, so no router is the last hop


class End(NamedTuple):
    ending: Ending
    last_hop: Address | None
    hop: int
    vantage: int


class Verdict(NamedTuple):
    """What may be published of a trace. It has no last hop if its basis is ambiguous."""

    end: End
    code: int = 0  # of its refusal
    basis: Basis = Basis.SINGLE
    candidates: tuple[Address, ...] = ()  # the last hop by each of two readings

    def row(self) -> tuple[object, ...]:
        """As the table `ends` has it, after the prefix."""
        ending, last_hop, hop, vantage = self.end
        candidates = (*self.candidates, None, None)[:2]
        return ending, self.code, vantage, hop, last_hop, self.basis, *candidates


def _no_others(_: Address) -> Counter[int]:
    return Counter()


def verdict(trace: Trace, ends_at: EndsAt = _no_others) -> Verdict:
    end, code = likeliest_end(trace, ends_at), trace.refusal.code if trace.refusal else 0
    if not trace.turn:
        if candidates := _rivals(trace, end):
            return Verdict(end, code, Basis.LIKELY, candidates)
        return Verdict(end, code, Basis.QUOTED if is_quoted(trace, end) else Basis.SINGLE)
    hop, *others = loops.readings(trace, ends_at)
    candidates = tuple({trace.routers[each]: None for each in (hop, *others)} if others else ())
    if loops.is_a_guess(trace, ends_at):
        return Verdict(
            End(Ending.INCONCLUSIVE, None, 0, end.vantage), 0, Basis.AMBIGUOUS, candidates
        )
    return Verdict(end, code, Basis.LIKELY if others else Basis.SINGLE, candidates)


def is_quoted(trace: Trace, end: End) -> bool:
    """Whether the destination's own quote has put it right behind the last hop."""
    return end.ending is Ending.REACHED and trace.is_at_target() and trace.is_quoted()


def _rivals(trace: Trace, end: End) -> tuple[Address, ...]:
    """Its last hop and the router before it, if the former may be no router of its own: a host that
    says Time Exceeded, or that router itself, which has lowered the hop limit and then refused."""
    if end.last_hop is None:
        return ()
    before, refusal = trace.flow.results.get(trace.top), trace.refusal
    may_be_host = end.ending is Ending.DARK and end.last_hop == trace.flow.target
    may_be_twin = before and refusal and end.hop > trace.top and may_be_refuser(before, refusal)
    other = trace.routers.get(end.hop - 1)
    if other == end.last_hop or not (may_be_host or may_be_twin):
        return ()
    return (end.last_hop, other) if other else (end.last_hop,)


def likeliest_end(trace: Trace, ends_at: EndsAt = _no_others) -> End:
    """As far as the trace has come. It is for planning: only a verdict is published."""
    vantage, routers, top = trace.flow.vantage, trace.routers, trace.top
    if turn := trace.turn:
        address = routers[hop := loops.readings(trace, ends_at)[0]]
        if trace.names_router(address):  # a period may be a multiple of the true one
            hop = next((h for h in turn if h < hop and routers.get(h) == address), hop)
        return End(Ending.LOOP, address, hop, vantage)
    if refusal := trace.refusal:
        too_big = refusal.outcome is Outcome.PACKET_TOO_BIG
        ending = Ending.PACKET_TOO_BIG if too_big else Ending.UNREACHABLE
        met = sorted(hop for hop, address in routers.items() if address == refusal.responder)
        if not met and top and is_about_a_port(refusal) and distance(refusal) <= top + 1:
            return End(ending, routers[top], top, vantage)  # such a reply makes no hop
        if top in trace.zeroes and met[-1:] == [top] and distance(refusal) > top:
            met = []  # it answered there for a router that forwards expired packets
        if met and not trace.is_fickle and (min(met) < top or trace.names_router(routers[top])):
            return End(ending, routers[top], top, vantage)
        return End(ending, refusal.responder, distance(refusal), vantage)
    if not top:
        return End(Ending.NO_REPLY, None, 0, vantage)
    if top >= LONGEST_PATH:
        return End(Ending.HOP_LIMIT, routers[top], top, vantage)
    return End(Ending.REACHED if trace.arrival else Ending.DARK, routers[top], top, vantage)


def read(vantage: int, target: Address, results: Iterable[Result], look: int = LONG_LOOK) -> Trace:
    """The trace of a flow that was asked hop by hop, from its results in the order of sending."""
    trace = Trace.of(vantage, target, results)
    if trace.arrival and trace.top and is_hosts_own(trace.flow.results[trace.top], trace.arrival):
        del trace.routers[trace.top]
    trace.drop_early()
    trace.turn = find_turn(trace, look)
    return trace


def read_finished(target: Address, results: Sequence[Result]) -> Trace:
    """One that has come to no other end was stopped after two turns of a loop."""
    trace = read(0, target, results)
    return trace if has_ended(trace) else read(0, target, results, look=1)


def find_turn(trace: Trace, look: int = LONG_LOOK) -> range | None:
    """The first turn of a trace that was asked hop by hop, if it loops. Many routers in a row may
    hide behind one address, so those make a loop only if no path is as long."""
    if trace.arrival or trace.refusal or not (turn := loops.first_turn(trace.routers, look)):
        return None
    is_named = any(trace.names_router(trace.routers[hop]) for hop in turn if hop in trace.routers)
    return turn if is_named or trace.top >= LONGEST_PATH - len(turn) else None


def falls_silent(trace: Trace, look: int = LONG_LOOK) -> bool:
    """Whether so many hops after its last router were asked in vain."""
    last = min(trace.top + look, LONGEST_PATH)
    return all(hop in trace.misses for hop in range(trace.top + 1, last + 1))


def has_ended(trace: Trace, look: int = LONG_LOOK) -> bool:
    """Whether a trace that is asked hop by hop can stop."""
    return bool(trace.arrival or trace.refusal or trace.turn) or falls_silent(trace, look)
