"""The probes that both rounds sent.

Most paths are inferred, and no map knows every branch, so two that differ prove nothing. But a flow
keeps to its path for as long as routing does. If another interface answered the same probe, the
route has changed. A warm round sends one flow again for each link of the last map.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import (
    NONE,
    Array,
    distinct,
    find,
    first_rows,
    hashed,
    in_threads,
    search,
    spans,
)
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at, rows_under
from hopfleet.maps.answers import Contradiction
from hopfleet.maps.changes.alignment import Alignment, Side

REPLIES_PER_TASK = 1 << 18  # which a thread joins within its cache


class _Found(NamedTuple):
    """Rows of replies, in the old map above those in the new."""

    moved: Array
    held: Array  # once for each probe


class Repeats:
    """Each field has a value for either side. A *proof* is a position in `moved`."""

    def __init__(self, both: Alignment) -> None:
        self._both, sides = both, (both.old, both.new)
        keys, wavering = both.new.index.replies.key, np.concatenate(list(map(_wavering, sides)))
        cuts = [0, *ix.high(keys[::REPLIES_PER_TASK]).tolist(), both.new.map.manifest.targets]
        parts = in_threads(partial(_compare, both, wavering), map(np.arange, cuts, cuts[1:]))
        moved, held = map(np.hstack, zip(*parts, strict=True))
        self.moved = dict(zip(sides, moved, strict=True))  # rows of replies
        self.senders = {side: side.index.replies.address[rows] for side, rows in self.moved.items()}
        self.held = {}  # by address, the probes that it answered in both rounds
        self._held = {}  # the keys (address, vantage) of those
        for side, rows in zip(sides, held, strict=True):
            senders = side.index.replies.address[rows]
            self.held[side] = np.bincount(senders, minlength=len(side.router))
            self._held[side] = distinct(ix.pair_key(senders, side.index.replies.vantage(rows)))

    def have_held(self, side: Side, addresses: Array, vantages: Array) -> Array:
        """Whether each answered one probe from its vantage in both rounds."""
        return np.asarray(find(self._held[side], ix.pair_key(addresses, vantages)) != NONE)

    def pairs(self, side: Side) -> tuple[Array, Array]:
        """The vantage and the prefix of each proof."""
        keys = side.index.replies.key[self.moved[side]]
        return ix.vantage_of(keys), ix.high(keys)

    def contradiction(self, proof: int) -> Contradiction | None:
        if proof == NONE:
            return None
        old, new = self._both.old, self._both.new
        key = new.index.replies.key[self.moved[new][[proof]]]
        return Contradiction(
            vantage=new.map.vantages[ix.vantage_of(key)[0]].name,
            prefix=new.map.prefix_texts(ix.high(key))[0],
            hop=int(ix.hop_of(key)[0]),
            before=old.map.texts(self.senders[old][[proof]])[0],
            after=new.map.texts(self.senders[new][[proof]])[0],
        )


def _compare(both: Alignment, wavering: Array, prefixes: Array) -> _Found:
    """Toward some of the new map's prefixes."""
    old, new = both.old, both.new
    was, now = rows = _same_probes(old, new, prefixes)
    before, after = old.index.replies.address[was], new.index.replies.address[now]
    is_held = old.shared[before] == new.shared[after]
    # A probe that had several answers in one round has moved only if it kept none.
    is_moved = ~np.isin(was, was[is_held]) & ~np.isin(now, now[is_held])
    is_moved &= ~np.isin(old.router[before], wavering) & ~np.isin(new.router[after], wavering)
    probes = hashed(old.index.replies.key[was], old.index.replies.flow[was], before)
    return _Found(rows[:, is_moved], rows[:, is_held][:, first_rows(probes[is_held])])


def _same_probes(old: Side, new: Side, prefixes: Array) -> Array:
    """The rows of each two answers to one probe, which expired in both rounds."""
    # Balancers hash the source address, whatever the vantage's name.
    sources = {vantage.address: n for n, vantage in enumerate(old.map.vantages)}
    answers = []
    for side, toward in (old, new.other_prefixes(prefixes)), (new, prefixes):
        replies = side.index.replies
        senders = np.array([sources.get(each.address, NONE) for each in side.map.vantages], int)
        owners, rows = rows_under(replies.key, toward if len(replies.flow) else toward[:0])
        probes = hashed(
            owners, senders[replies.vantage(rows)], replies.hop(rows), replies.flow[rows]
        )
        kept = np.flatnonzero(replies.outcome(rows) == Outcome.TIME_EXCEEDED)
        kept = kept[probes[kept].argsort()] if side is old else kept
        answers.append((probes[kept], rows[kept]))
    (sent, was), (sent_again, now) = answers
    owners, rows = rows_at(sent, sent_again)
    return np.array([was[rows], now[owners]])


def _wavering(side: Side) -> Array:
    """A route change in mid-round also sends one flow two ways, but not once it is over."""
    links, replies = side.index.links, side.index.replies
    doubted = np.zeros(len(side.router), bool)
    for ends in links.near, links.far:
        doubted[ends[links.doubt == ix.PER_PACKET]] = True
    if len(replies.flow) and (unclear := doubted & side.answered_before).any():
        rows = np.flatnonzero(unclear[replies.address])
        rows = rows[replies.outcome(rows) != Outcome.LATE]
        _, first = np.unique(replies.key[rows], return_index=True)
        owners, others = spans(*(search(replies.key, replies.key[rows[first]] + n) for n in (0, 1)))
        tries = ix.pair_key(owners, replies.flow[others])
        order = np.lexsort((replies.address[others], tries))
        tries, senders = tries[order], replies.address[others[order]]
        differ = (tries[1:] == tries[:-1]) & (senders[1:] != senders[:-1])
        doubted &= ~unclear
        doubted[senders[1:][differ]] = doubted[senders[:-1][differ]] = True
    routers: Array = side.router[doubted]
    return routers
