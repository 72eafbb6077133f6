"""A watched pair was traced in full. That flow, read to its own end, is its path."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.probes import LONG_LOOK, MAX_HOP_LIMIT, PORT_UNREACHABLE, Outcome, distance_of
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, packed, search
from hopfleet.maps.branching.arcs import rows_at, rows_under
from hopfleet.maps.doubts import was_missed
from hopfleet.maps.endings import ending_by
from hopfleet.maps.own_results import Sighting
from hopfleet.maps.paths import LEAST_TURNS, Paths, infer, replies_of
from hopfleet.maps.walk import END, SILENT, UNKNOWN, WIDTH, chunks


class _Reading(NamedTuple):
    """The first six are as in `WatchedEnds`."""

    ending: int
    code: int
    length: int = 0
    last_hop: int = NONE
    rtt_ms: float = 0.0
    is_shown: bool = False
    cells: Sequence[int] = ()  # none if the tree's path is better
    leaves_tree: bool = False


def with_traces(index: ix.Index, traces: Mapping[int, list[Sighting]]) -> ix.Index:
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
    types = np.uint8, np.uint8, np.uint8, np.int32, np.float32, bool
    ends = (np.array([each[n] for each in readings], dtype) for n, dtype in enumerate(types))
    return replace(
        index,
        traces=ix.Traces(key[leaves > 0], cell[leaves > 0]),
        watched=ix.Traces(key, cell),
        watched_ends=ix.WatchedEnds(pairs, *ends),
    )


def _read(
    index: ix.Index, pairs: Array, traces: Mapping[int, list[Sighting]]
) -> Iterator[_Reading]:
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
        seen: list[Sighting],
    ) -> None:
        self._index, self._links, self._listed, self._seen = index, links, listed, seen
        self._prefix, self._vantage = divmod(pair, 1 << 32)
        self._unanswered = {each.hop for each in seen if each.outcome == Outcome.UNANSWERED}
        met = [(each.hop, each.sender) for each in seen if self._is_placed(each)]
        self._routers = dict(reversed(met))
        self._is_fickle = len(set(met)) > len(self._routers)
        self._last_hop = int(index.prefixes.last_hop[self._prefix])
        self._has_end = bool(listed) and listed[-1][0] >= 0
        self._ends = [self._last_hop, *(listed[-1] if self._has_end else []), *self._tree_ends()]

    def read(self) -> _Reading:
        ending, code, has_ended = self._find_end()
        reading, listed = _Reading(ending, code), self._listed
        if not (hops := sorted(self._routers)):
            return reading
        top, addresses = hops[-1], [self._routers[hop] for hop in hops]
        is_steady = not self._is_fickle and self._links.mixed.isdisjoint(pairwise(addresses))
        is_whole = is_steady and (ending != ix.NO_ENDING or (has_ended and self._falls_silent()))
        if is_whole:
            last = [each for each in self._seen if each.sender == addresses[-1]]
            times = [each.rtt_ms for each in [r for r in last if r.hop == top] or last]
            length = top + (not has_ended)
            reading = reading._replace(length=length, last_hop=addresses[-1], rtt_ms=min(times))
        cells = self._cells(hops) + [UNKNOWN] * (not has_ended)
        is_listed = top <= len(listed) and all(self._routers[h] in listed[h - 1] for h in hops)
        is_as_long = top == len(listed) and [UNKNOWN] not in listed
        leaves_tree = not is_listed or (has_ended and is_steady and not is_as_long)
        # The tree's path is better than a flow that has holes, or may mix per-packet branches.
        has_holes = UNKNOWN in (cells[:top] if is_whole else cells)
        if not leaves_tree and (has_holes or not is_steady):
            return reading
        return reading._replace(cells=cells, leaves_tree=leaves_tree, is_shown=is_whole)

    def _is_placed(self, seen: Sighting) -> bool:
        """Whoever answers in place of a router that forwards expired packets is not at that hop."""
        if seen.outcome != Outcome.TIME_EXCEEDED or seen.hop > MAX_HOP_LIMIT:
            return False
        if seen.quoted:
            return True
        again = seen.hop + 1, seen.outcome, seen.sender
        if any(
            each.quoted and (each.hop, each.outcome, each.sender) == again for each in self._seen
        ):
            return False
        replies = self._index.replies
        _, rows = replies_of(replies, np.array([self._vantage]), np.array([self._prefix]))
        return seen.sender in replies.address[rows[replies.hop(rows) == seen.hop]]

    def _tree_ends(self) -> list[int]:
        """Where its tree's flows end, and the last hop's fellows at a balancer."""
        steps, siblings = self._index.steps, self._index.siblings
        _, rows = rows_under(steps.key, self._index.prefixes.tree[[self._prefix]])
        _, twins = rows_at(siblings.a, np.array([self._last_hop], siblings.a.dtype))
        ends = ix.low(steps.key[rows[steps.arc[rows] == NONE]])
        return [*ends.tolist(), *siblings.b[twins[siblings.terminal[twins]]].tolist()]

    def _find_end(self) -> tuple[int, int, bool]:
        """Its ending and code, and whether `_routers` then reaches as far as its last hop."""
        if last_words := [each for each in self._seen if each.outcome > Outcome.TIME_EXCEEDED]:
            return self._end_at(min(last_words, key=self._rank))
        if not self._routers:
            return ix.NO_ENDING, 0, False
        theirs, turn = self._index.prefixes.ending[self._prefix], self._turn()
        last = self._last_of_loop(turn) if turn or theirs == Ending.LOOP else 0
        if turn or (last and any(each.hop > last and each.outcome for each in self._seen)):
            top = last or turn.stop - 1
            self._routers = {hop: each for hop, each in self._routers.items() if hop <= top}
            return Ending.LOOP, 0, bool(last)
        top = max(self._routers)
        has_ended = self._is_last(top) or (self._falls_silent() and self._is_dead_end(top))
        # A refusal may have been lost to a rate limit, and another site may drop all probes.
        is_dark = theirs == Ending.DARK or (
            theirs in (Ending.REACHED, Ending.LOOP) and self._is_among(top, [self._last_hop])
        )
        is_dark &= has_ended and self._falls_silent()
        return Ending.DARK if is_dark else ix.NO_ENDING, 0, has_ended

    def _rank(self, reply: Sighting) -> tuple[int, ...]:
        """A refusal may be from a fault that passed, so the flow's best reply comes first."""
        is_refusal, top = self._ending_by(reply) != Ending.REACHED, max(self._routers, default=0)
        return is_refusal, reply.hop <= top, not reply.quoted, _distance(reply)

    def _ending_by(self, reply: Sighting) -> int:
        return ending_by(self._index, self._prefix, reply.sender, reply.outcome, reply.code)

    def _end_at(self, reply: Sighting) -> tuple[int, int, bool]:
        ending = self._ending_by(reply)
        top, far = max(self._routers, default=0), _distance(reply)
        is_host = ending == Ending.REACHED or reply.code == PORT_UNREACHABLE
        is_short = far < top + (ending == Ending.REACHED) or (
            0 < top <= far <= top + is_host and self._is_bypassed(top, reply)
        )
        if reply.hop <= top or is_short or self._has_repeats():
            self._is_fickle = True
            return ending, reply.code, top > 0 and self._is_last(top)
        if is_host:  # such a reply is no hop
            return ending, reply.code, top > 0 and (far <= top + 1 or self._is_last(top))
        # One that lowers the hop limit before it refuses seems a hop further than it is.
        is_lowered = top > 0 and far == top + 1 and self._is_lowering(top, reply)
        if far > MAX_HOP_LIMIT:
            return ending, reply.code, False
        if far > top and not is_lowered:
            self._routers[top := far] = reply.sender
        # A refusal in mid-path may be a passing fault's, and the path may go on.
        is_usual = ending == self._index.prefixes.ending[self._prefix]
        return ending, reply.code, is_usual or self._is_last(top) or self._is_dead_end(top)

    def _is_bypassed(self, top: int, reply: Sighting) -> bool:
        """Whether the reply's probe may have gone a shorter way than by the router at `top`, which
        did not send it, is no last hop of the prefix, and passes other probes on."""
        is_end = self._is_among(top, [reply.sender]) or self._is_last(top)
        return not is_end and bool(self._links.goes_on[self._routers[top]])

    def _is_lowering(self, top: int, reply: Sighting) -> bool:
        router, senders = self._index.addresses.router, [self._last_hop, reply.sender]
        return any(each != NONE and router[each] == router[self._routers[top]] for each in senders)

    def _has_repeats(self) -> bool:
        named = list(filter(self._is_named, self._routers.values()))
        return len(set(named)) < len(named)

    def _turn(self) -> range:
        """The hops of a loop's first turn, if it has one. Per-packet branches of two lengths bring
        a router up twice as well."""
        hops = sorted(self._routers)
        addresses = [self._routers[hop] for hop in hops]
        loops = self._index.prefixes.ending[self._prefix] == Ending.LOOP
        if not loops and (self._is_fickle or not self._links.wavering.isdisjoint(addresses)):
            return range(0)
        for hop, address in zip(hops, addresses, strict=True):
            first = hops[addresses.index(address)]
            is_again = self._is_named(address) or addresses.count(address) >= LEAST_TURNS
            if is_again and first < hop - 1:  # as the planner tells a loop
                return range(first, hop)
        return range(0)

    def _last_of_loop(self, turn: range) -> int:
        """The hop at which it first came to its last hop, or 0. The router at which a loop is
        entered may answer from another interface in later turns."""
        entry, passed = turn.start - 1, [each for hop in self._listed for each in hop]
        hops = [*(hop for hop in sorted(self._routers) if hop > entry), entry]
        known = (
            h for ends in ([self._last_hop], self._ends) for h in hops if self._is_among(h, ends)
        )
        last = next(known, 0)
        if not (turn and last == turn.stop - 1 and entry in self._routers):
            return last
        is_new = self._has_end and not any(self._is_among(h, passed) for h in range(entry, last))
        return entry if is_new or self._is_among(entry, self._ends) else last

    def _is_last(self, hop: int) -> bool:
        """It may have come to another of the last hop's interfaces."""
        is_as_far = hop == len(self._listed) and self._is_dead_end(hop)
        return is_as_far or self._is_among(hop, self._ends)

    def _is_dead_end(self, hop: int) -> bool:
        """Whether no flow got past it, though this vantage's others get to an end."""
        return self._has_end and not self._links.goes_on[self._routers[hop]]

    def _falls_silent(self) -> bool:
        top = max(self._routers)
        return self._unanswered.issuperset(range(top + 1, top + 1 + LONG_LOOK))

    def _cells(self, hops: list[int]) -> list[int]:
        cells: list[int] = []
        for before, hop in pairwise([0, *hops]):
            address, between = self._routers[hop], np.arange(before + 1, hop)
            pair = np.array([self._vantage]), np.array([self._prefix])
            is_met = was_missed(self._index, *pair, between).all()
            # No link proves a silence at the start, where an outage would leave the same.
            is_usual = not before and self._listed[: hop - 1] == [[SILENT]] * (hop - 1)
            is_silent = is_met and (is_usual or (address, len(between)) in self._links.gaps)
            cells += [SILENT if is_silent else UNKNOWN] * len(between) + [address]
        return cells

    def _is_named(self, address: int) -> bool:
        """Whether one router alone answers from it."""
        own, target = self._index.addresses.address[[address]], self._index.prefixes.address
        return own[0] != target[self._prefix] and all(map(is_identity, packed(own)))

    def _is_among(self, hop: int, others: Iterable[int]) -> bool:
        known = [each for each in others if each >= 0]
        groups = self._index.nodes.node, self._index.addresses.router
        return hop in self._routers and any(g[self._routers[hop]] in g[known] for g in groups)


def _distance(reply: Sighting) -> int:
    return distance_of(reply.hop, reply.quoted)
