"""What a map may state as fact: only what this round's saved rows prove, whatever a planner has
concluded. A link that lacks its proof is doubtful. `ends` does the same for targets."""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    distinct,
    find,
    first_rows,
    hashed,
    last_rows,
    octets,
    run_starts,
    spans,
    to_numpy,
)
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.probes import Outcome
from hopfleet.evidence import outages, rules
from hopfleet.evidence.hops import flow_hashes
from hopfleet.evidence.loops import SHORTEST_TURN
from hopfleet.evidence.sightings import NO_HOP, Answers, Habits, link_key, proved, sight
from hopfleet.mapfile import index as ix


def verified_links(links: ix.Links, proofs: Array) -> ix.Links:
    """Paths are inferred along likely links too, but only those with their own proof are links."""
    lacks_proof = (links.doubt == 0) & ~among(link_key(links.near, links.far, links.gap), proofs)
    return replace(links, doubt=np.where(lacks_proof, np.uint8(ix.UNCONFIRMED), links.doubt))


class Turns:
    """A flow that comes back to a router, toward a prefix that does not end in that loop, has met
    one that passed. Its way back is no link, though it held for as long as a proof takes."""

    def __init__(self, found: Findings, book: AddressBook, is_doubted: Array) -> None:
        """`is_doubted` is by prefix, and up to date for the results that it is given."""
        self._is_doubted = is_doubted
        prefix, ending = (to_numpy(found["ends"][name]) for name in ("prefix", "ending"))
        rows = last_rows(prefix.astype(np.int64))
        # Both are sorted, so that a part of the results need not go through all prefixes.
        self._straight = prefix[rows][ending[rows] < Ending.LOOP]
        # The census's end has lasted, though its router may stand at an earlier hop too.
        self._ends = np.sort(ix.pair_key(prefix, book.ids(found["ends"]["last_hop"]))[rows])
        self._recurring = book.ids(found["stand_ins"]["shown"])

    def replies(self, heard: Answers, prefix: Array, is_old: Array) -> tuple[Array, Array]:
        """The rows that such loops may have drawn, which prove no link. And those that no
        per-packet branch explains either, which place no router."""
        back = _comebacks(heard)
        back = back[~np.isin(heard.responder[back], self._recurring)]
        key = ix.pair_key(prefix[back], heard.responder[back])
        loops = (find(self._straight, prefix[back]) == NONE) & among(key, key[~is_old[back]])
        stands = loops | (is_end := find(self._ends, key) != NONE)
        stands &= ~self._is_doubted.take(prefix[back], mode="clip")
        # A prefix whose answers have changed may have gone round another loop than its end's.
        changed = np.append(prefix[is_old], prefix[_switched(heard, back[loops])])
        is_suspect = ~stands | ~is_end & among(prefix[back], changed)
        if not is_suspect.any():
            return back[:0], back[:0]
        misplaced = self._past_their_place(heard, prefix, back[is_suspect])
        reversals, back = self._reversals(heard, prefix, key[is_suspect]), back[~stands]
        return np.concatenate([back, _in_later_turns(heard, prefix, back), reversals]), misplaced

    def _past_their_place(self, heard: Answers, prefix: Array, back: Array) -> Array:
        """A router that always answers at its nearest hop lies on no uneven per-packet branch. So
        if it has come `back`, there was a loop. Any such router may then have answered from a later
        turn, toward any prefix with that last hop."""
        if not len(looped := prefix[back[_are_fixed(heard, back)]]):
            return back[:0]
        toward, last_hop = ix.high(self._ends), ix.low(self._ends)
        alike = toward[among(last_hop, last_hop[among(toward, looped.astype(np.int64))])]
        is_near = among(prefix.astype(np.int64), np.append(alike, looped))
        rows = np.flatnonzero(is_near & (heard.responder >= 0))
        rows = rows[heard.hop[rows] >= _nearest(heard, rows) + SHORTEST_TURN]
        rows = rows[find(self._ends, ix.pair_key(prefix[rows], heard.responder[rows])) == NONE]
        return np.compress(_are_fixed(heard, rows), rows)

    def _reversals(self, heard: Answers, prefix: Array, circling: Array) -> Array:
        """The rows by which flows stepped back to an address that their vantage knows as nearer.
        One end of the step is `circling`, as (prefix, address), if only for another flow."""
        rows = np.flatnonzero(among(prefix, ix.high(circling)) & (heard.responder >= 0))
        key = ix.pair_key(prefix[rows], heard.responder[rows])
        turns_there = (find(self._ends, key) != NONE) & (find(self._straight, prefix[rows]) == NONE)
        turns_there &= ~self._is_doubted.take(prefix[rows], mode="clip")
        rows, is_circling = rows[~turns_there], among(key[~turns_there], circling)
        probe, nearest = _probes(heard, rows), _nearest(heard, rows)
        answers = first_rows(hashed(probe, heard.responder[rows]))
        answers = answers[probe[answers].argsort()]
        far = np.flatnonzero(heard.hop[rows] >= nearest + SHORTEST_TURN)
        before = probe[far] - np.uint64(1)
        owners, near = spans(*(probe[answers].searchsorted(k) for k in (before, probe[far])))
        near, far = answers[near], far[owners]
        is_back = (nearest[far] < nearest[near]) & (is_circling[near] | is_circling[far])
        return np.compress(is_back, rows[far])


def unproved(heard: Answers, void: Array) -> Array:
    """The keys of the pairs whose proof rests on those rows."""
    if not len(void):
        return np.zeros(0, np.int64)
    rest = heard._replace(responder=heard.responder.copy())
    rest.responder[void] = NO_HOP
    rows = np.flatnonzero(among(heard.flow, heard.flow[void]))
    with_them, without = (proved(sight(each.take(rows))[0]) for each in (heard, rest))
    found: Array = np.setdiff1d(with_them, without)
    return np.setdiff1d(found, proved(sight(rest)[0])) if len(found) else found


def _probes(heard: Answers, rows: Array) -> Array:
    probes: Array = heard.flow[rows] >> np.uint64(8) << np.uint64(8) | heard.hop[rows]
    return probes


def _switched(heard: Answers, rows: Array) -> Array:
    """Those whose probe has also drawn another reply."""
    others = np.flatnonzero(among(heard.flow, heard.flow[rows]) & (heard.responder != NONE))
    probe = _probes(heard, others)
    probe = np.sort(probe[first_rows(hashed(probe, heard.responder[others]))])
    return np.compress(among(_probes(heard, rows), np.delete(probe, run_starts(probe))), rows)


def _nearest(heard: Answers, rows: Array) -> Array:
    """The nearest hop at which each one's vantage has met its address, toward any prefix."""
    met = np.flatnonzero(among(heard.responder, heard.responder[rows]))
    views = distinct(ix.pair_key(heard.vantage[met], heard.responder[met]) << 8 | heard.hop[met])
    wanted = ix.pair_key(heard.vantage[rows], heard.responder[rows]) << 8
    nearest: Array = views[views.searchsorted(wanted)] & 0xFF
    return nearest


def _are_fixed(heard: Answers, rows: Array) -> Array:
    """Whether each one's vantage has often repeated a probe that drew its address at the nearest
    hop, and no such probe has drawn another reply."""
    view = ix.pair_key(heard.vantage, heard.responder)
    met = np.flatnonzero(among(view, view[rows]))
    met = met[heard.hop[met] == _nearest(heard, met)]
    _, first, times = np.unique(_probes(heard, met), return_index=True, return_counts=True)
    repeated = view[met[first[times >= outages.REFUTING]]]
    return among(view[rows], np.setdiff1d(repeated, view[_switched(heard, met)]))


def _in_later_turns(heard: Answers, prefix: Array, back: Array) -> Array:
    """The rows of other flows in those loops, which were asked only far out. A vantage's flows
    differ in length too, so between them only a second turn tells."""
    key, looped = (ix.pair_key(prefix[k], heard.responder[k]) for k in (slice(None), back))
    rows = np.flatnonzero(among(key, looped))
    return np.compress(heard.hop[rows] >= _nearest(heard, rows) + 2 * SHORTEST_TURN, rows)


def _comebacks(heard: Answers) -> Array:
    """The rows of replies from an address that their flow has met before, a turn or more nearer.
    It has not, where it answered for routers that forward expired packets."""
    rows = np.flatnonzero((heard.responder >= 0) & ~heard.expired)
    meeting = hashed(heard.flow[rows], heard.responder[rows])
    at_hops = distinct(meeting >> np.uint64(8) << np.uint64(8) | heard.hop[rows]) >> np.uint64(8)
    is_apart = among(meeting >> np.uint64(8), at_hops[1:][at_hops[1:] == at_hops[:-1]])
    rows, meeting = rows[is_apart], meeting[is_apart]  # the others need no sorting by time
    order = np.lexsort((heard.id[rows], meeting))
    rows, starts = rows[order], run_starts(meeting[order])
    # Each meeting's hops lie below all those before, so that one running minimum serves them all.
    hop = heard.hop[rows] - (np.arange(len(starts)) << 8).repeat(np.diff(starts, append=len(rows)))
    return np.compress(hop >= np.minimum.accumulate(hop) + SHORTEST_TURN, rows)


def lossy_starts(approaches: ix.Approaches, replies: ix.Replies, habits: Habits) -> Array:
    """The keys of the gaps with which paths begin, and inside which their vantage has heard a
    router that loses replies. No count of unanswered probes proves those."""
    first = np.flatnonzero((approaches.near == NONE) & (approaches.gap > 0))
    key, gap = approaches.key[first], approaches.gap[first]
    heard = replies.sent_by(np.flatnonzero(rules.is_limited(habits.lost, habits.asked_again)))
    nearest = np.full(1 << 16, np.inf)  # by vantage
    np.minimum.at(nearest, replies.vantage(heard), replies.hop(heard))
    gaps = link_key(approaches.near[first], ix.low(key), gap)
    return np.compress(nearest[ix.high(key) >> 8] <= gap, gaps)


def refuted_replies(hops: pa.Table) -> Array:
    """For each result, whether its probe was often sent again once an outage would have passed, and
    never drew that router's reply."""
    probe = hashed(flow_hashes(hops), to_numpy(hops["vantage"]), to_numpy(hops["hop_limit"]))
    time, order = to_numpy(hops["time"].fill_null(np.nan)), probe.argsort()
    counts = np.diff(run_starts(probe[order]), append=len(order))
    rows = order[(counts > outages.REFUTING).repeat(counts)]
    rows, counts = rows[np.lexsort((time[rows], probe[rows]))], counts[counts > outages.REFUTING]
    asked_again = time[rows[counts.cumsum() - outages.REFUTING]].repeat(counts)

    is_reply = to_numpy(hops["outcome"])[rows] == Outcome.TIME_EXCEEDED
    rows, asked_again = rows[is_reply], asked_again[is_reply]
    responder = octets(to_numpy(hops["responder"].take(rows))).view("<u4")
    reply = np.unique(hashed(probe[rows], *responder.T), return_inverse=True)[1]
    last_drawn, is_refuted = np.full(len(rows), np.nan), np.zeros(len(hops), bool)
    np.fmax.at(last_drawn, reply, time[rows])
    is_refuted[rows] = outages.has_lasted(last_drawn[reply], asked_again)
    return is_refuted
