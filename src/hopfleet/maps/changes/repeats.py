"""The probes that both rounds sent.

Most paths are inferred, and no map knows every branch, so two that differ prove nothing. But a flow
keeps to its path for as long as routing does. If another interface answered the same probe, the
route has changed. A warm round sends one flow again for each link of the last map.
"""

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Contradiction
from hopfleet.maps.arcs import rows_at
from hopfleet.maps.arrays import NONE, Array, distinct, find, first_rows, hashed, search, spans
from hopfleet.maps.changes.alignment import Alignment, Side

MOST_SIEVE_BITS = 30


class Repeats:
    """Each field has a value for either side. A *proof* is a position in `moved`."""

    def __init__(self, both: Alignment) -> None:
        self._both, old, new = both, both.old, both.new
        was, now = _same_probes(old, new)
        before, after = old.index.replies.address[was], new.index.replies.address[now]
        is_held = old.shared[before] == new.shared[after]
        # A probe that had several answers in one round has moved only if it kept none.
        is_moved = ~np.isin(was, was[is_held]) & ~np.isin(now, now[is_held])
        wavering = np.append(_wavering(old), _wavering(new))
        is_moved &= ~np.isin(old.router[before], wavering) & ~np.isin(new.router[after], wavering)
        self.moved = {old: was[is_moved], new: now[is_moved]}  # rows of replies
        self.senders = {old: before[is_moved], new: after[is_moved]}  # of those
        self._held = {  # keys (address, vantage): it answered that one's same probe in both rounds
            side: distinct(ix.pair_key(senders, side.index.replies.vantage(rows))[is_held])
            for side, senders, rows in ((old, before, was), (new, after, now))
        }
        probes = hashed(old.index.replies.key[was], old.index.replies.flow[was])
        # By address, how many such probes it answered.
        self.held = {
            side: np.bincount(
                senders[is_held][first_rows(probes[is_held])], minlength=len(side.router)
            )
            for side, senders in ((old, before), (new, after))
        }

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


def _same_probes(old: Side, new: Side) -> tuple[Array, Array]:
    """The rows of each two replies to one probe, which expired in both rounds."""
    before, after = old.index.replies, new.index.replies
    was, now = _sieved(before, after)
    was = was[before.outcome(was) == Outcome.TIME_EXCEEDED]
    now = now[after.outcome(now) == Outcome.TIME_EXCEEDED]
    # Balancers hash the source address, whatever the vantage's name.
    sources = {vantage.address: n for n, vantage in enumerate(old.map.vantages)}
    senders = np.array([sources.get(each.address, NONE) for each in new.map.vantages], np.int64)
    theirs = new.other_prefixes(ix.high(after.key[now])), senders[after.vantage(now)]
    ours = hashed(ix.high(before.key[was]), before.vantage(was), before.hop(was), before.flow[was])
    order = ours.argsort()
    owners, rows = rows_at(ours[order], hashed(*theirs, after.hop(now), after.flow[now]))
    return was[order[rows]], now[owners]


def _sieved(*tables: ix.Replies) -> list[Array]:
    """The rows whose flow both tables may have. Few do, so this spares sorting the others."""
    bits = min((16 * max(len(table.flow) for table in tables)).bit_length(), MOST_SIEVE_BITS)
    places = [table.flow[:] & np.uint32((1 << bits) - 1) for table in tables]
    marks = np.zeros(1 << bits, np.uint8)
    marks[places[0]] = 1
    later = np.flatnonzero(marks[places[1]])
    marks[places[1][later]] = 2
    return [np.flatnonzero(marks[places[0]] == 2), later]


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
