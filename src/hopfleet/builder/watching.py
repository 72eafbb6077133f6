"""A watched pair was traced in full. That flow, read to its own end, is its path."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array, find, search
from hopfleet.core.findings import Ending
from hopfleet.core.probes import LONG_LOOK, TIMINGS, Outcome, Result, spread_ms
from hopfleet.evidence import ends, rules
from hopfleet.evidence.ends import Basis
from hopfleet.evidence.trace import distance, is_about_a_port
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at, rows_under
from hopfleet.maps.endings import ending_toward
from hopfleet.maps.inference.walk import END, SILENT, UNKNOWN, WIDTH, chunks
from hopfleet.maps.paths import Paths, infer, replies_of


class _Reading(NamedTuple):
    """The first nine are as in `WatchedEnds`, `TargetTimes` and `TargetSpreads`."""

    ending: int
    code: int
    length: int = 0
    last_hop: int = NONE
    rtt_ms: float = 0.0
    is_shown: bool = False
    basis: int = NONE
    target_ms: float = 0.0
    spread_ms: float = NONE
    cells: Sequence[int] = ()  # none if the tree's path is better
    leaves_tree: bool = False


def with_traces(index: ix.Index, traces: Mapping[int, list[Result]]) -> ix.Index:
    """`traces` is from `OwnResults`."""
    if not traces:
        return index
    pairs = np.array(sorted(traces), np.int64)
    readings = list(_read(index, pairs, traces))
    rows = [
        (pair, hop, cell, each.leaves_tree)
        for pair, each in zip(pairs.tolist(), readings, strict=True)
        for hop, cell in enumerate(each.cells, 1)
    ]
    owner, hop, cell, leaves = np.array(rows, np.int64).reshape(-1, 4).T
    key, cell = ix.reply_key(ix.high(owner), ix.low(owner), hop, 0), cell.astype(np.int32)
    types = np.uint8, np.uint8, np.uint8, np.int32, np.float32, bool, np.int8, *[np.float32] * 2
    *columns, times, spreads = (
        np.array([each[n] for each in readings], dtype) for n, dtype in enumerate(types)
    )
    return replace(
        index,
        traces=_over(index.traces, key[leaves > 0], cell[leaves > 0]),
        watched=_over(index.watched, key, cell),
        watched_ends=ix.WatchedEnds(pairs, *columns),
        target_times=ix.TargetTimes(times),
        target_spreads=ix.TargetSpreads(spreads),
    )


def _over(old: ix.Traces, key: Array, cell: Array) -> ix.Traces:
    """These take the place of any that their pairs had."""
    if not len(old.key):
        return ix.Traces(key, cell)
    kept = ~np.isin(old.key >> 16, key >> 16)
    key, cell = np.append(old.key[kept], key), np.append(old.cell[kept], cell)
    return ix.Traces(key[order := key.argsort()], cell[order])


def _read(index: ix.Index, pairs: Array, traces: Mapping[int, list[Result]]) -> Iterator[_Reading]:
    unheard = ix.Replies(*(column[:0] for column in vars(index.replies).values()))
    links = _Links(index)
    for chunk in chunks(len(pairs)):
        paths = infer(replace(index, replies=unheard), ix.low(pairs[chunk]), ix.high(pairs[chunk]))
        for n, pair in enumerate(pairs[chunk].tolist()):
            yield _Trace(index, links, pair, _listed(paths, n), traces[pair]).read()


def _listed(paths: Paths, n: int) -> list[list[int]]:
    """Each hop's cell, and then its further branches."""
    listed = [[cell] for cell in paths.cells[n].tolist() if cell != END]
    for row in range(*search(paths.branch_cells, np.array([n, n + 1]) * WIDTH).tolist()):
        listed[paths.branch_cells[row] % WIDTH].append(int(paths.branches[row]))
    return listed


class _Links:
    def __init__(self, index: ix.Index) -> None:
        links = index.links
        sure = links.take(links.were_travelled() & (links.gap > 0))
        self.gaps = {*zip(sure.far.tolist(), sure.gap.tolist(), strict=True)}
        doubted = links.take(links.doubt == ix.PER_PACKET)
        self.mixed = {*zip(doubted.near.tolist(), doubted.far.tolist(), strict=True)}
        self.wavering = {*doubted.far.tolist()}
        self.goes_on = np.bincount(links.near, minlength=len(index.addresses.router)) > 0


class _Trace:
    """One flow, beside what its tree has `listed` for the pair."""

    def __init__(
        self,
        index: ix.Index,
        links: _Links,
        pair: int,
        listed: list[list[int]],
        seen: list[Result],
    ) -> None:
        self._index, self._links, self._listed, self._seen = index, links, listed, seen
        self._prefix, self._vantage = divmod(pair, 1 << 32)
        senders = list({each.responder for each in seen if each.responder})
        ids = find(index.addresses.address, np.array(senders, "S16")).tolist()
        self._ids: dict[Address | None, int] = dict(zip(senders, ids, strict=True))
        self._theirs = index.prefixes.ending[self._prefix]
        placed = [each for each in seen if not self._is_early(each)]
        # Once the census has seen the loop go on, one turn shows it.
        look = 1 if self._theirs == Ending.LOOP else LONG_LOOK
        self._trace = ends.read(self._vantage, seen[0].target, placed, look)
        self._routers = {hop: self._ids[each] for hop, each in self._trace.routers.items()}
        met = {(r.hop_limit, r.responder) for r in placed if r.outcome is Outcome.TIME_EXCEEDED}
        self._is_fickle = len(met) > len(dict(met))
        self._last_hop = int(index.prefixes.last_hop[self._prefix])
        self._has_end = bool(listed) and listed[-1][0] >= 0
        self._ends = [self._last_hop, *(listed[-1] if self._has_end else []), *self._tree_ends()]

    def read(self) -> _Reading:
        ending, code, has_ended = self._bear_out()
        basis, listed = self._verdict.basis, self._listed
        reading = _Reading(ending, code, basis=basis if basis is Basis.AMBIGUOUS else NONE)
        if arrival := self._trace.arrival:
            answer = arrival.responder, arrival.outcome
            times = [r.rtt_ms for r in self._seen if (r.responder, r.outcome) == answer]
            spread = NONE if (it := spread_ms(times)) is None else it
            reading = reading._replace(target_ms=min(times), spread_ms=spread)
        if not (hops := sorted(self._routers)):
            return reading
        top, addresses = hops[-1], [self._routers[hop] for hop in hops]
        is_steady = not self._is_fickle and self._links.mixed.isdisjoint(pairwise(addresses))
        is_whole = is_steady and (
            ending != ix.NO_ENDING or (has_ended and ends.falls_silent(self._trace))
        )
        if is_whole:
            last = [each for each in self._seen if self._ids.get(each.responder) == addresses[-1]]
            times = [each.rtt_ms for each in [r for r in last if r.hop_limit == top] or last]
            length = top + (not has_ended)
            reading = reading._replace(length=length, last_hop=addresses[-1], rtt_ms=min(times))
        if is_whole and has_ended:
            is_agreed = basis is not Basis.QUOTED and self._is_agreed(top)
            reading = reading._replace(basis=Basis.AGREED if is_agreed else basis)
        cells = self._cells(hops) + [UNKNOWN] * (not has_ended)
        is_listed = top <= len(listed) and all(self._routers[h] in listed[h - 1] for h in hops)
        is_as_long = top == len(listed) and [UNKNOWN] not in listed
        leaves_tree = not is_listed or (has_ended and is_steady and not is_as_long)
        # The tree's path is better than a flow that has holes, or may mix per-packet branches.
        has_holes = UNKNOWN in (cells[:top] if is_whole else cells)
        if not leaves_tree and (has_holes or not is_steady):
            return reading
        return reading._replace(cells=cells, leaves_tree=leaves_tree, is_shown=is_whole)

    def _is_agreed(self, hop: int) -> bool:
        index, prefix = self._index, self._prefix
        is_tracer = self._vantage == index.prefixes.vantage[prefix]
        theirs = index.bases.basis[prefix]
        is_borne_out = theirs == Basis.AGREED or (theirs <= Basis.QUOTED and not is_tracer)
        return bool(is_borne_out) and self._is_among(hop, [self._last_hop])

    def _is_early(self, seen: Result) -> bool:
        """Whoever answers in place of a router that forwards expired packets is not at that hop.
        The index has left such replies out, by what all flows show of the router."""
        if not rules.arrived_expired(seen.outcome, seen.quoted_hop_limit):
            return False
        replies = self._index.replies
        _, rows = replies_of(replies, np.array([self._vantage]), np.array([self._prefix]))
        placed = replies.address[rows[replies.hop(rows) == seen.hop_limit]]
        return self._ids[seen.responder] not in placed

    def _tree_ends(self) -> list[int]:
        """Where its tree's flows end, and the last hop's fellows at a balancer."""
        steps, siblings = self._index.steps, self._index.siblings
        _, rows = rows_under(steps.key, self._index.prefixes.tree[[self._prefix]])
        _, twins = rows_at(siblings.a, np.array([self._last_hop], siblings.a.dtype))
        ends = ix.low(steps.key[rows[steps.arc[rows] == NONE]])
        return [*ends.tolist(), *siblings.b[twins[siblings.terminal[twins]]].tolist()]

    def _bear_out(self) -> tuple[int, int, bool]:
        """Its ending and code, and whether the map agrees that `_routers` reaches the last hop."""
        trace = self._trace
        if (refusal := trace.refusal) and self._ending_by(refusal) is Ending.REACHED:
            trace.arrival = refusal
        if trace.arrival:  # any refusal was a fault's
            trace.refusal = None
        self._verdict = end, code, basis, _ = ends.verdict(trace, self._ends_at)
        if turn := trace.turn:
            # A loop in mid-path may be a passing fault's, and the path may go on.
            is_usual = self._theirs == Ending.LOOP or self._is_among(end.hop, self._ends)
            has_ended = is_usual and basis is not Basis.AMBIGUOUS
            top = end.hop if has_ended else turn[-1]
            self._routers = {hop: each for hop, each in self._routers.items() if hop <= top}
            return Ending.LOOP, 0, has_ended
        if reply := trace.arrival or trace.refusal:
            if self._may_be_proxied(reply):
                return ix.NO_ENDING, 0, False
            return self._ending_by(reply), reply.code, self._reaches(end, reply)
        if not (top := trace.top):
            return ix.NO_ENDING, 0, False
        is_silent = ends.falls_silent(trace) and end.ending is Ending.DARK
        has_ended = self._is_last(top) or (is_silent and self._is_dead_end(top))
        # A refusal may have been lost to a rate limit, and another site may drop all probes.
        is_dark = self._theirs == Ending.DARK or (
            self._theirs in (Ending.REACHED, Ending.LOOP) and self._is_among(top, [self._last_hop])
        )
        return Ending.DARK if is_dark and has_ended and is_silent else ix.NO_ENDING, code, has_ended

    def _may_be_proxied(self, reply: Result) -> bool:
        """Then `withdraw_proxied_arrivals` has left the pair out."""
        pair = ix.pair_key(np.array([self._prefix]), np.array([self._vantage]))
        return reply.outcome is Outcome.REACHED and find(self._index.arrivals.key, pair)[0] == NONE

    def _ending_by(self, reply: Result) -> Ending:
        sender = NONE if reply.responder == reply.target else self._ids[reply.responder]
        return ending_toward(self._index, self._prefix, sender, reply.outcome, reply.code)

    def _ends_at(self, address: Address) -> Counter[int]:
        """The prefix's own last hop says more of a loop than where its tree's flows end."""
        turn = self._trace.turn or range(0)
        has_last_hop = any(self._is_among(hop, [self._last_hop]) for hop in (turn.start - 1, *turn))
        known = [self._last_hop] if has_last_hop else self._ends
        hops = (hop for hop, each in self._trace.routers.items() if each == address)
        return Counter(hop for hop in hops if self._is_among(hop, known))

    def _reaches(self, end: ends.End, reply: Result) -> bool:
        """Whether the probe that drew the last reply went the way of the others, and to the end."""
        top, far = self._trace.top, distance(reply)
        is_reached = reply is self._trace.arrival
        is_no_hop = is_reached or is_about_a_port(reply)
        is_short = far < top + is_reached or (
            0 < top <= far <= top + is_no_hop and self._is_bypassed(top, reply)
        )
        if reply.hop_limit <= top or is_short or self._has_repeats():
            self._is_fickle = True
            return top > 0 and self._is_last(top)
        if is_no_hop:
            return top > 0 and (far <= top + 1 or self._is_last(top))
        self._routers.setdefault(top := end.hop, self._ids[end.last_hop])
        # A refusal in mid-path may be a passing fault's, and the path may go on.
        return end.ending == self._theirs or self._is_last(top) or self._is_dead_end(top)

    def _is_bypassed(self, top: int, reply: Result) -> bool:
        """Whether the reply's probe may have gone a shorter way than by the router at `top`, which
        did not send it, is no last hop of the prefix, and passes other probes on."""
        is_end = self._is_among(top, [self._ids[reply.responder]]) or self._is_last(top)
        is_end = is_end or self._is_repeated(top, reply)
        return not is_end and bool(self._links.goes_on[self._routers[top]])

    def _is_repeated(self, top: int, reply: Result) -> bool:
        """Whether both have answered most of their repeats, which they could not on two ways."""
        heard = Counter((each.hop_limit, each.responder) for each in self._seen)
        ends = (top, self._trace.routers[top]), (top + 1, reply.responder)
        return not self._is_fickle and all(2 * heard[each] > TIMINGS for each in ends)

    def _has_repeats(self) -> bool:
        named = list(filter(self._trace.names_router, self._trace.routers.values()))
        return len(set(named)) < len(named)

    def _is_last(self, hop: int) -> bool:
        """It may have come to another of the last hop's interfaces."""
        is_as_far = hop == len(self._listed) and self._is_dead_end(hop)
        return is_as_far or self._is_among(hop, self._ends)

    def _is_dead_end(self, hop: int) -> bool:
        """Whether no flow got past it, though this vantage's others get to an end."""
        return self._has_end and not self._links.goes_on[self._routers[hop]]

    def _cells(self, hops: list[int]) -> list[int]:
        cells: list[int] = []
        for before, hop in pairwise([0, *hops]):
            address, between = self._routers[hop], np.arange(before + 1, hop)
            missed = ix.reply_key(
                np.array([self._prefix]), self._vantage, between, Outcome.UNANSWERED
            )
            is_met = (find(self._index.misses.key, missed) != NONE).all()
            # No link proves a silence at the start, where an outage would leave the same.
            is_usual = not before and self._listed[: hop - 1] == [[SILENT]] * (hop - 1)
            is_silent = is_met and (is_usual or (address, len(between)) in self._links.gaps)
            cells += [SILENT if is_silent else UNKNOWN] * len(between) + [address]
        return cells

    def _is_among(self, hop: int, others: Iterable[int]) -> bool:
        known = [each for each in others if each >= 0]
        groups = self._index.nodes.node, self._index.addresses.router
        return hop in self._routers and any(g[self._routers[hop]] in g[known] for g in groups)
