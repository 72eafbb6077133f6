"""Saved replies that contradict an end: a flow has met its last hop, and has also gone on.

It does not matter when. An end that a reply from beyond came before may be an outage's as well as
one that it followed, and a route that flaps gives a look at any time a fair chance to agree.
"""

from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.builder.verifier import refuted_replies
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    distinct,
    find,
    gather,
    hashed,
    last_rows,
    run_starts,
    strings,
    to_numpy,
)
from hopfleet.core.findings import NO_PREFIX, Ending, Findings, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome
from hopfleet.evidence import outages
from hopfleet.evidence.hops import Outdated, are_due, flow_hashes
from hopfleet.evidence.loops import SHORTEST_TURN
from hopfleet.mapfile import index as ix

STRAYS = 2  # replies that a passing loop may leave, and that repeats can refute
QUICK_S = 1.0  # within which a route seldom changes
OCCASIONS = 4  # which a flapping route's outages seldom all meet


class Contradictions:
    def __init__(self, found: Findings, job: Job, book: AddressBook) -> None:
        ends, self._book = found["ends"], book
        rows = last_rows(to_numpy(ends["prefix"]))
        rows = rows[to_numpy(ends["ending"])[rows] <= Ending.LOOP]
        standing = np.full(len(job.targets) + 1, NONE)  # the last is for NO_PREFIX
        standing[to_numpy(ends["prefix"])[rows]] = rows
        self._last_hops = gather(ends["last_hop"].combine_chunks(), standing)
        self._last_ids = book.ids(self._last_hops)
        self._endings, self._vantages, self._hops = (
            np.append(to_numpy(ends[name].fill_null(0)), 0)[standing]
            for name in ("ending", "vantage", "hop")
        )
        self._targets = strings(job.targets.address)
        self._outdated = Outdated(found, len(job.targets))
        none = np.zeros(0, np.int64)
        self._beyond = [none]  # keys (prefix, address), the furthest last
        self._passed = [none]  # those of them whose flow had met the last hop by then
        self._known = [none]  # keys (last hop, address before it or in its loop)
        self._misread = [none]  # prefixes whose target has answered after all, or that loop
        # By prefix, as far as its own part's results tell. The last is for NO_PREFIX.
        self.is_doubted = are_due(found, len(job.targets))

    def hear(self, hops: pa.Table) -> None:
        """All results toward a range of prefixes, in any thread."""
        prefix, purpose = to_numpy(hops["prefix"]), to_numpy(hops["purpose"])
        counts = (prefix != NO_PREFIX) & (purpose != Purpose.LINK)
        last_hop = self._last_hops.take(np.minimum(prefix, len(self._targets)))
        is_last = to_numpy(pc.equal(hops["responder"], last_hop).fill_null(False)) & counts
        hashes = hashed(flow_hashes(hops), to_numpy(hops["vantage"]))
        flow = find(distinct(hashes[is_last]), hashes)
        rows = np.flatnonzero((flow != NONE) & counts)
        self._read(hops.take(rows), flow[rows], is_last[rows], hops)

    def _read(self, hops: pa.Table, flow: Array, is_last: Array, whole: pa.Table) -> None:
        """Of the `whole`, those of the flows that have met their prefix's last hop."""
        prefix, vantage, outcome = (to_numpy(hops[k]) for k in ("prefix", "vantage", "outcome"))
        ending, address = self._endings[prefix], self._book.ids(hops["responder"])
        is_target = to_numpy(pc.equal(hops["responder"], hops["target"]).fill_null(False))
        is_own = vantage == self._vantages[prefix]
        is_own &= to_numpy(hops["target"]) == self._targets[prefix]
        has_arrived = is_own & is_target & ~is_last & (outcome != Outcome.TIME_EXCEEDED)
        self._misread.append(distinct(prefix[has_arrived & (ending != Ending.REACHED)]))

        flows = _Flows(hops, flow, address, is_last, is_loop := ending == Ending.LOOP)
        wavers = flows.waver()
        hop = to_numpy(hops["hop_limit"])
        is_turn = is_last & flows.has_expired & (ending == Ending.DARK) & ~wavers
        is_turn &= self._book.is_identity[address]
        is_looped = np.isin(flow, _go_round(distinct((flow << 8 | hop)[is_turn])))
        is_back = is_looped & is_turn & flows.has_turned
        # A vantage's first hop has no router to send its packets back to, as it has for the others.
        is_back &= is_own | (self._hops[prefix] > 1)
        lasting = np.setdiff1d(prefix[is_back], _brief(prefix[is_back], flows.time[is_back]))
        is_made_up = is_turn & is_own & (hop <= self._hops[prefix])  # its end is a later turn
        made_up = prefix[np.isin(flow, _go_round(distinct((flow << 8 | hop)[is_made_up])))]
        self._misread += lasting, distinct(made_up)
        # A loop's last hop has refused, on and off, a probe that also went round.
        is_refusal = is_last & is_loop & (outcome == Outcome.UNREACHABLE) & ~wavers
        refused = prefix[is_refusal & flows.have_ever_expired()]
        self._misread.append(
            np.setdiff1d(refused, _brief(prefix[is_refusal], flows.time[is_refusal]))
        )

        is_other = flows.has_expired & ~is_last & ~is_target & self._book.is_identity[address]
        comes_back = flows.come_back()
        goes_round, key = is_other & comes_back, ix.pair_key(prefix, address)
        loops_there = np.isin(flow, flow[comes_back & is_last])
        # A flow whose route has changed may have gone round two loops. The end's is the one that
        # brought it back to the last hop at the same time.
        has_switched = np.isin(flow, flow[flows.have_switched()])
        is_current = ~(is_outdated := self._outdated.covers(hops))
        is_same = wavers | flows.coincide(is_last & is_loop & has_switched & flows.has_turned)
        is_member = is_loop & np.where(has_switched, is_current & is_same, is_current | loops_there)
        is_known = np.where(goes_round, is_member, flows.past <= 0)
        is_known &= is_other
        beside = ix.pair_key(self._last_ids[prefix], address)
        self._known.append(known := distinct(beside[is_known]))
        # A target that answers may be a router, and its neighbours lie further on. Another flow may
        # go round a loop by other links, and so may this one in its first turn.
        is_beyond = is_other & (flows.past > 0) & (is_own | (ending != Ending.REACHED) & ~is_loop)
        is_beyond &= ~is_loop | (flows.past >= SHORTEST_TURN) | flows.have_switched()
        # No outage makes a target answer, so what lay further before a change was a longer way.
        is_beyond &= (ending != Ending.REACHED) | ~is_outdated
        is_beyond &= is_own | ~loops_there  # it loops for some others
        is_beyond &= ~wavers & (find(known, beside) == NONE)
        brief = _brief(key[is_beyond], flows.time[is_beyond])
        is_beyond &= ~among(key, np.intersect1d(brief, key[goes_round]))
        is_silent = (outcome == Outcome.UNANSWERED) & np.isin(prefix, prefix[is_beyond])
        is_silent &= ~np.isin(flow, flow[is_beyond])
        others = np.flatnonzero(is_beyond & ~is_own)
        place = ix.pair_key(prefix, flows.past & 0xFF)
        branches = key[_on_branches(place, flows.time, others, is_silent)]
        is_beyond &= is_own | ~among(key, branches)
        if len(rows := np.flatnonzero(is_beyond)):
            # Any flow may have shown that a passing loop's router lies nearer than the last hop.
            nearest = self._nearest(whole, hops["responder"].take(rows), vantage[rows])
            rows = rows[nearest > hop[rows] - np.maximum(flows.past[rows], SHORTEST_TURN)]
        if len(rows):
            _, owner, times = np.unique(prefix[rows], return_inverse=True, return_counts=True)
            near = np.flatnonzero(np.isin(flow, flow[rows]))
            is_stray = refuted_replies(hops.take(near))[near.searchsorted(rows)]
            rows = rows[~is_stray | (times[owner] > STRAYS)]
            rows = rows[flows.past[rows].argsort(kind="stable")]
            self._beyond.append(key[rows])
            met_at = np.full(len(flow), np.inf)
            np.minimum.at(met_at, flow[is_last], flows.time[is_last])
            self._passed.append(key[rows[met_at[flow[rows]] < flows.time[rows] + QUICK_S]])
            self.is_doubted[prefix[rows]] = True

    def _nearest(self, hops: pa.Table, responders: pa.ChunkedArray, vantages: Array) -> Array:
        """The nearest hop at which each has sent that vantage a Time Exceeded."""
        is_met = pc.is_in(hops["responder"], responders.unique())
        met = hops.filter(pc.and_(is_met, pc.equal(hops["outcome"], Outcome.TIME_EXCEEDED.value)))
        views = ix.pair_key(to_numpy(met["vantage"]), self._book.ids(met["responder"]))
        keys = distinct(views << 8 | to_numpy(met["hop_limit"]))
        wanted = ix.pair_key(vantages, self._book.ids(responders)) << 8
        nearest: Array = keys[keys.searchsorted(wanted)] & 0xFF
        return nearest

    def rivals(self, router: Array, links: ix.Links) -> tuple[Array, Array]:
        """By prefix: whether its end is contradicted, and the furthest router from beyond it."""
        beyond, known = np.concatenate(self._beyond), np.concatenate(self._known)
        prefix, address = ix.high(beyond), ix.low(beyond)
        known = ix.pair_key(router[ix.high(known)], router[ix.low(known)])
        last, other = router[self._last_ids[prefix]], router[address]
        counts = (other != last) & ~among(ix.pair_key(last, other), known)
        # One that leads nowhere, and came only later, is the end of a way that has got shorter.
        counts &= np.isin(last, router[links.near]) | among(beyond, np.concatenate(self._passed))
        rival = np.full(len(self._targets), NONE, np.int32)
        rival[prefix[counts]] = address[counts]
        is_refuted = rival != NONE
        is_refuted[np.concatenate(self._misread)] = True
        return is_refuted, rival


class _Flows:
    """What each result's flow, numbered from 0, says about it."""

    def __init__(
        self, hops: pa.Table, flow: Array, address: Array, is_last: Array, is_loop: Array
    ) -> None:
        hop, quoted = (to_numpy(hops[k]).astype(int) for k in ("hop_limit", "quoted_hop_limit"))
        self._flow, self._hop, self._address = flow, hop, address
        self.time = time = to_numpy(hops["time"].fill_null(0))
        self.has_expired = to_numpy(hops["outcome"]) == Outcome.TIME_EXCEEDED
        distance = np.where(self.has_expired | (quoted == 0), hop, hop - quoted + 1)
        nearest, furthest = _extremes(flow[is_last], distance[is_last])
        self.has_turned = hop >= nearest[flow] + SHORTEST_TURN  # since it met the last hop
        self.past = hop - np.where(is_loop, nearest[flow], furthest[flow])  # the last hop

        self._probe, rows = flow << 8 | hop, np.flatnonzero(self.has_expired)
        rows = rows[np.lexsort((time[rows], self._probe[rows]))]
        differs = (np.diff(self._probe[rows]) == 0) & (np.diff(address[rows]) != 0)
        self._switches = rows[1:][differs]  # whose probe had last expired at another address
        self._are_quick = np.diff(time[rows])[differs] < QUICK_S

    def have_switched(self) -> Array:
        return among(self._probe, self._probe[self._switches])

    def have_ever_expired(self) -> Array:
        """Whether its probe has, past the last hop."""
        return among(self._probe, self._probe[self.has_expired & (self.past > 0)])

    def waver(self) -> Array:
        """Whether it has taken several ways to its last hop, or passes a per-packet balancer."""
        flow, switches = self._flow, self._switches
        quick = np.sort(flow[switches[self._are_quick]])
        on_way = flow[switches[self.past[switches] <= 0]]
        return np.isin(flow, np.append(on_way, np.delete(quick, run_starts(quick))))

    def coincide(self, is_marked: Array) -> Array:
        """Whether it has a marked result within `QUICK_S`."""
        found = np.zeros(len(self._flow), bool)
        rows = np.flatnonzero(np.isin(self._flow, self._flow[is_marked]))
        time = self.time[rows] - self.time[rows].min(initial=np.inf)
        # One clock, on which the flows follow each other.
        clock = self._flow[rows] * (time.max(initial=0) + 2 * QUICK_S) + time
        marks = np.sort(clock[is_marked[rows]])
        found[rows] = marks.searchsorted(clock - QUICK_S) < marks.searchsorted(clock + QUICK_S)
        return found

    def come_back(self) -> Array:
        """Whether it has met that address at hops a turn apart, as in a loop."""
        rows, found = np.flatnonzero(self.has_expired), np.zeros(len(self._hop), bool)
        meeting = np.unique(ix.pair_key(self._flow, self._address)[rows], return_inverse=True)[1]
        nearest, furthest = _extremes(meeting, self._hop[rows])
        found[rows] = (furthest - nearest >= SHORTEST_TURN)[meeting]
        return found


def _go_round(turns: Array) -> Array:
    """Of sorted keys (flow, hop at which it met one router): the flows that did in three turns.
    Behind heavy loss, a loop can seem to fall silent."""
    is_turn = (np.diff(turns >> 8) == 0) & (np.diff(turns) >= SHORTEST_TURN)
    return np.compress(is_turn[1:] & is_turn[:-1], turns[2:] >> 8)


def _on_branches(place: Array, time: Array, rows: Array, is_silent: Array) -> Array:
    """Those replies beside which other flows have a branch to a silent router. Those never got
    further on several occasions: right before and after a reply, or beside one and between two."""
    silences: defaultdict[int, list[float]] = defaultdict(list)
    for each, at in zip(place[is_silent].tolist(), time[is_silent].tolist(), strict=True):
        silences[each].append(at)
    found = [rows[:0]]
    rows = rows[np.lexsort((time[rows], place[rows]))]
    for own in np.split(rows, run_starts(place[rows]))[1:]:
        heard, silent = time[own], np.sort(silences[place.item(own[0])])
        occasions = silent[np.diff(silent, prepend=-np.inf) > 2 * QUICK_S]
        between = occasions[(occasions > heard[0]) & (occasions < heard[-1])]
        before, after = (
            np.diff(silent.searchsorted(np.add.outer([-QUICK_S, 0, QUICK_S], heard)), axis=0) > 0
        )
        is_amid = (before & after).any() and len(occasions) >= OCCASIONS
        if is_amid or ((before | after).any() and len(between) >= OCCASIONS):
            found.append(own)
    return np.concatenate(found)


def _brief(keys: Array, time: Array) -> Array:
    """The keys whose replies all came within one outage."""
    order = np.lexsort((time, keys))
    keys, time, starts = keys[order], time[order], run_starts(keys[order])
    has_lasted = outages.has_lasted(time[starts], np.maximum.reduceat(time, starts))
    return np.compress(~has_lasted, keys[starts])


def _extremes(owners: Array, hops: Array) -> tuple[Array, Array]:
    """By owner, the nearest and the furthest."""
    nearest, furthest = np.full(len(owners), 255), np.zeros(len(owners), np.int64)
    np.minimum.at(nearest, owners, hops)
    np.maximum.at(furthest, owners, hops)
    return nearest, furthest
