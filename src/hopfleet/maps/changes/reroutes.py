"""Paths that differ between two maps, and the measurements that prove a reroute.

Most paths are inferred, and balancers give one pair many, so two that differ prove nothing. But a
flow keeps to its path for as long as routing does. If both rounds sent the same probe, and another
router answered it, the route has changed.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import product
from typing import NamedTuple, TypeAlias

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Contradiction
from hopfleet.maps.arrays import NONE, Array, distinct, search, spans
from hopfleet.maps.changes.alignment import Alignment, Path, Side, Split, splits
from hopfleet.maps.changes.ways import Ways, ways_of
from hopfleet.maps.paths import replies_of

REPLIES_PER_CHUNK = 200_000  # each is set against all of the old round's to its pair and hop

Proof: TypeAlias = tuple[int, int]  # the rows of two replies to one probe, the old one first


class Pair(NamedTuple):
    """A pair's whole path in each map. Its ids are the new map's."""

    vantage: int
    prefix: int
    was: Path
    now: Path


class Parting(NamedTuple):
    pair: Pair
    at: int  # an address of the old map, or NONE for the vantage
    before: int  # the one that followed it
    after: int  # and that of the new map which follows it now
    gaps: tuple[int, int]  # the silent hops before those two
    proof: Proof | None


def pairs_of(both: Alignment, vantages: Array, prefixes: Array) -> list[Pair]:
    """Of the new map's pairs, those whose whole path both maps know."""
    old, new = both.old, both.new
    ids = new.vantages_in(old, vantages), new.prefixes_in(old, prefixes)
    shared = (ids[0] != NONE) & (ids[1] != NONE)
    vantages, prefixes = vantages[shared], prefixes[shared]
    paths = old.paths(ids[0][shared], ids[1][shared]), new.paths(vantages, prefixes)
    found = zip(vantages.tolist(), prefixes.tolist(), *paths, strict=True)
    return [Pair(vantage, prefix, was, now) for vantage, prefix, was, now in found if was and now]


def partings(both: Alignment, pairs: Sequence[Pair]) -> list[Parting]:
    """The pairs whose paths part other than at a balancer of their own, or whose own flow moved."""
    moved = zip(pairs, _moved_flows(both, pairs), strict=True)
    asked = [(pair, proof) for pair, proof in moved if proof or any(splits(pair.was, pair.now))]
    ways = _ways(both, [pair for pair, _ in asked])
    parted, found = [], []
    for (pair, proof), (was, now) in zip(asked, ways, strict=True):
        shared = was.routers & now.routers
        split, is_slight = _first_split(pair, was, now)
        if split:
            parted.append((pair, split, is_slight, shared, proof))
        elif proof:
            found.append(_on_a_branch(both, pair, proof, was))
    if not parted:
        return found
    proofs = _Proofs(both, [pair for pair, *_ in parted])
    for pair, split, is_slight, shared, proof in parted:
        proof = proof or proofs.of(pair, split, shared)
        if proof or not is_slight:
            found.append(_on_the_spine(pair, split, proof))
    return found


def _ways(both: Alignment, pairs: Sequence[Pair]) -> Iterator[tuple[Ways, Ways]]:
    old, new = both.old, both.new
    vantages, prefixes = _ids(pairs)
    earlier = new.vantages_in(old, vantages), new.prefixes_in(old, prefixes)
    before = ways_of(old, *earlier, [pair.was for pair in pairs])
    return zip(before, ways_of(new, vantages, prefixes, [pair.now for pair in pairs]), strict=True)


def _ids(pairs: Sequence[Pair]) -> Array:
    """A row of vantages and one of prefixes."""
    return np.array([pair[:2] for pair in pairs], np.int64).reshape(-1, 2).T


def _first_split(pair: Pair, was: Ways, now: Ways) -> tuple[Split | None, bool]:
    """The first that no balancer of the pair's explains. Or else, with True, the first that needs
    a proof: both maps know its routers, and only one knows both of its ways."""
    slight = None
    for split in splits(pair.was, pair.now):
        left, taken, old_stop, new_stop = split
        if split[:2] == split[2:] and pair.was.gap(left) == pair.now.gap(taken):
            return split, False  # neither map met the interface that ends the other's silence
        routers = {*pair.was.routers[left:old_stop], *pair.now.routers[taken:new_stop]}
        knowing = now.has(pair.was, left, old_stop), was.has(pair.now, taken, new_stop)
        if not (any(knowing) and routers <= was.routers & now.routers):
            return split, False
        if not all(knowing):
            slight = slight or split
    return slight, True


def _on_the_spine(pair: Pair, split: Split, proof: Proof | None) -> Parting:
    was, now = pair.was, pair.now
    left, taken = split.left, split.taken
    if left == len(was.hops) or taken == len(now.hops):  # one goes on where the other ends
        left, taken = len(was.hops) - 1, len(now.hops) - 1
    at = was.addresses[left - 1] if left else NONE
    gaps = was.gap(left), now.gap(taken)
    return Parting(pair, at, was.addresses[left], now.addresses[taken], gaps, proof)


def _on_a_branch(both: Alignment, pair: Pair, proof: Proof, ways: Ways) -> Parting:
    """Where the flow left its old way is not known, but it is after the last router before the
    probe's hop that had several ways on."""
    before, after = both.old.index.replies, both.new.index.replies
    hop, was = ix.hop_of(before.key[proof[0]]), pair.was
    onward = Counter(step.near for step in ways.steps)
    earlier = [place for place, each in enumerate(was.hops) if each < hop]
    places = [place for place in earlier if onward[was.routers[place]] > 1] or earlier
    at = was.addresses[places[-1]] if places else NONE
    senders = int(before.address[proof[0]]), int(after.address[proof[1]])
    return Parting(pair, at, *senders, (0, 0), proof)


def _moved_flows(both: Alignment, pairs: Sequence[Pair]) -> list[Proof | None]:
    """For each pair, a probe of its own that expired at another router than before.

    Where its paths differ, one from its vantage to a prefix that shares its tree in both maps
    will do.
    """
    old, new = both.old, both.new
    vantages, prefixes = _ids(pairs)
    trees = new.index.prefixes.tree[prefixes]
    earlier = new.prefixes_in(old, prefixes), new.prefixes_in(old, trees)
    lends = (trees != NONE) & (earlier[1] != NONE)
    lends &= old.index.prefixes.tree[earlier[0]] == old.index.prefixes.tree[earlier[1]]
    lends &= np.array([any(splits(pair.was, pair.now)) for pair in pairs], bool)
    own, lent = (
        ix.pair_key(each, vantages) for each in (prefixes, np.where(lends, trees, prefixes))
    )
    keys = distinct(np.append(own, lent))

    before, after = old.index.replies, new.index.replies
    _, rows = replies_of(after, ix.low(keys), ix.high(keys))
    rows = rows[after.outcome(rows) == Outcome.TIME_EXCEEDED]
    found: dict[int, Proof] = {}
    for was, now in _answered_otherwise(both, rows[_steady(new, old)[after.address[rows]]]):
        expired = before.outcome(was) == Outcome.TIME_EXCEEDED
        pair = ix.pair_key(ix.high(after.key[now]), after.vantage(now))
        for key, old_row, new_row in np.column_stack([pair, was, now])[expired].tolist():
            found.setdefault(key, (old_row, new_row))
    return [found.get(a) or found.get(b) for a, b in zip(own.tolist(), lent.tolist(), strict=True)]


def routers_listed(both: Alignment, pairs: Sequence[Pair]) -> Iterator[tuple[set[int], set[int]]]:
    """For each pair, the routers on all branches of its old path, and of its new one."""
    old, new = both.old, both.new
    vantages, prefixes = _ids(pairs)
    before = old.listed(new.vantages_in(old, vantages), new.prefixes_in(old, prefixes))
    for pair, was, now in zip(pairs, before, new.listed(vantages, prefixes), strict=True):
        yield was.union(pair.was.routers), now.union(pair.now.routers)


def contradiction(both: Alignment, proof: Proof) -> Contradiction:
    old, new = both.old.map, both.new.map
    was, now = (np.array([row]) for row in proof)
    replies = new.index.replies
    return Contradiction(
        vantage=new.vantages[replies.vantage(now)[0]].name,
        prefix=new.prefix_texts(ix.high(replies.key[now]))[0],
        hop=int(replies.hop(now)[0]),
        before=old.texts(old.index.replies.address[was])[0],
        after=new.texts(replies.address[now])[0],
    )


class _Proofs:
    """The probes that bear on some pairs, and that two routers answered in the two rounds.

    One bears on a pair if its vantage sent it, or if it went to a prefix that stands for its own.
    """

    def __init__(self, both: Alignment, pairs: Sequence[Pair]) -> None:
        self._both, old, new = both, both.old, both.new
        prefixes = np.array([pair.prefix for pair in pairs])
        self._kin = dict(zip(prefixes.tolist(), _kin(both, prefixes).tolist(), strict=True))
        replies = new.index.replies
        on_a_path = np.isin(new.router, [router for pair in pairs for router in pair.now.routers])
        rows = np.flatnonzero((on_a_path & _steady(new, old))[replies.address])
        sent = np.isin(replies.vantage(rows), [pair.vantage for pair in pairs])
        rows = rows[sent | np.isin(ix.high(replies.key[rows]), list(self._kin.values()))]

        self._by_vantage: dict[tuple[int, int, int], tuple[int, int]] = {}
        self._by_prefix: dict[tuple[int, int, int], tuple[int, int]] = {}
        for was, now in _answered_otherwise(both, rows):
            routers = old.router[old.index.replies.address[was]], new.router[replies.address[now]]
            proofs = list(zip(was.tolist(), now.tolist(), strict=True))
            for found, ids in (
                (self._by_vantage, replies.vantage(now)),
                (self._by_prefix, ix.high(replies.key[now])),
            ):
                keys = zip(ids.tolist(), routers[0].tolist(), routers[1].tolist(), strict=True)
                found.update(zip(keys, proofs, strict=True))

    def of(self, pair: Pair, split: Split, shared: set[int]) -> Proof | None:
        """A probe that the old path answered and then the new one, where the two differ.

        Another pair's flow may have moved between two `shared` routers, and left this one alone.
        But another number of silent hops puts one of them in the place of another.
        """
        was, now = pair.was, pair.now
        is_shift = split[:2] == split[2:]
        # Any prefix may have moved between two ways that this pair is balanced over.
        is_apart = self._both.are_apart(was, now)
        for i, j in product(range(len(was.hops)), range(len(now.hops))):
            routers = was.routers[i], now.routers[j]
            is_displaced = is_shift and i >= split.left and was.hops[i] == now.hops[j]
            if is_displaced or not shared.issuperset(routers):
                found = [self._by_prefix.get((kin, *routers)) for kin in self._kin[pair.prefix]]
                found.append(self._by_vantage.get((pair.vantage, *routers)) if is_apart else None)
                if proof := next(filter(None, found), None):
                    return proof
        return None


def _kin(both: Alignment, prefixes: Array) -> Array:
    """A row for each of the new map's prefixes: itself, and its tree's prefix in either map. The
    old tree's stands for it no longer if the two are now in different routing classes."""
    table = both.new.index.prefixes
    earlier = both.old.index.prefixes.tree[both.new.prefixes_in(both.old, prefixes)]
    earlier = both.old.prefixes_in(both.new, earlier)
    trees = table.tree[np.stack([prefixes, earlier])]
    own, its = np.where(table.base[trees] == NONE, trees, table.base[trees])
    return np.column_stack([prefixes, trees[0], np.where(own == its, earlier, NONE)])


def _steady(here: Side, there: Side) -> Array:
    """By address: in neither map did one flow take two ways on a link of its router."""
    return ~np.isin(here.router, np.concatenate([_wavering(here), _wavering(there)]))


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


def _answered_otherwise(both: Alignment, rows: Array) -> Iterator[tuple[Array, Array]]:
    """Old rows and new ones, where another router had answered the same probe.

    The new one must be new to that pair and hop, or the two may be a per-packet balancer's.
    """
    old, new = both.old, both.new
    before, after = old.index.replies, new.index.replies
    if not (len(before.flow) and len(after.flow)):
        return
    steady = _steady(old, new)
    # Balancers hash the source address too.
    sources = {vantage.address: n for n, vantage in enumerate(old.map.vantages)}
    senders = np.array([sources.get(vantage.address, NONE) for vantage in new.map.vantages])
    for now in np.split(rows, range(REPLIES_PER_CHUNK, len(rows), REPLIES_PER_CHUNK)):
        toward, places = np.unique(ix.high(after.key[now]), return_inverse=True)
        prefixes, vantages = new.prefixes_in(old, toward)[places], senders[after.vantage(now)]
        # NONE makes a negative key, which no row has.
        start = ix.reply_key(prefixes, vantages, after.hop(now), 0)
        owners, was = spans(search(before.key, start), search(before.key, start + 0x100))
        now = now[owners]
        met = now[old.router[before.address[was]] == new.router[after.address[now]]]
        same_probe = before.flow[was] == after.flow[now]
        was, now = was[same_probe], now[same_probe]
        differ = steady[before.address[was]] & ~np.isin(now, met)
        yield was[differ], now[differ]
