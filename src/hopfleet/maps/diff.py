"""What changed between two maps.

Two rounds rarely probe the same flows, so a difference counts only where a balancer, an alias or a
gap in the probing cannot explain it.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import TypeAlias

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.answers import Diff, LinkChanges, Move, Reroute
from hopfleet.maps.arrays import NONE, Array, components, distinct, find, first_rows, spans
from hopfleet.maps.labels import is_traced
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import chunks, is_complete, walk

PAIRS_COMPARED = 20_000
WITNESSES = 4  # pairs that saw a link, asked again in the other map

Routers: TypeAlias = list[int]  # a path's answering hops


@dataclass(frozen=True)
class _Side:
    """One map, with routers numbered alike in both."""

    map: Map
    address: Array  # by the map's id, the shared one
    router: Array  # by the map's address id

    def paths(self, vantages: Array, prefixes: Array) -> Iterator[list[int] | None]:
        """The answering addresses of each path, or None where a part is unknown."""
        for chunk in chunks(len(prefixes)):
            cells = walk(self.map.index, vantages[chunk], prefixes[chunk])
            answering = cells >= 0
            flat, start = cells[answering].tolist(), 0
            ends = answering.sum(axis=1).cumsum().tolist()
            for complete, end in zip(is_complete(cells).tolist(), ends, strict=True):
                yield flat[start:end] if complete else None
                start = end

    def routers(self, path: list[int]) -> Routers:
        routers: Routers = self.router[path].tolist()
        return routers

    def link_keys(self) -> Array:
        links = self.map.index.links
        return ix.pair_key(self.router[links.near], self.address[links.far])

    def ids_in(self, other: "_Side", vantages: Array, prefixes: Array) -> tuple[Array, Array]:
        """The other map's ids for these, or NONE."""
        names = [other.map.vantage_ids.get(vantage.name, NONE) for vantage in self.map.vantages]
        keys = self.map.index.prefixes.key[prefixes]
        return np.array(names, np.int64)[vantages], other.map.exact(keys)


class _Balancers:
    """The routers that either map saw as branches of one balancer."""

    def __init__(self, *sides: _Side) -> None:
        pairs = [(side.router, side.map.index.siblings) for side in sides]
        self._keys = distinct(np.concatenate([ix.pair_key(r[s.a], r[s.b]) for r, s in pairs]))
        self.branches = cache(self._branches)

    def _branches(self, router: int) -> frozenset[int]:
        start, stop = self._keys.searchsorted([router << 32, router + 1 << 32])
        return frozenset([router, *ix.low(self._keys[start:stop]).tolist()])

    def alike(self, a: int, b: int) -> bool:
        # A balancer's branches are recorded in pairs, and not in every pairing.
        return a == b or not self.branches(a).isdisjoint(self.branches(b))

    def parting(self, old: Routers, new: Routers) -> tuple[int, int] | None:
        """The places at which two paths first part for another reason than a balancer."""
        i = j = 0
        while i < len(old) and j < len(new):
            if not self.alike(old[i], new[j]):
                return i, j
            if old[i] != new[j]:
                rest = set(new[j:])
                meeting = next((k for k in range(i, len(old)) if old[k] in rest), None)
                if meeting is None:
                    return None if self.alike(old[-1], new[-1]) else (i, j)
                i, j = meeting, new.index(old[meeting], j)
            i, j = i + 1, j + 1
        if not (old and new) or self.alike(old[-1], new[-1]):
            return None
        return len(old) - 1, len(new) - 1


def diff(old: Map, new: Map, limit: int = 100) -> Diff:
    before, after = _sides(old, new)
    balancers = _Balancers(before, after)
    gone, not_looked_at = _missing_links(before, after, balancers)
    appeared, first_seen = _missing_links(after, before, balancers)

    counterparts = new.exact(old.index.prefixes.key)
    common = np.flatnonzero(counterparts != NONE)
    was, now = old.index.prefixes.ending[common], new.index.prefixes.ending[counterparts[common]]
    traced = common[is_traced(was) & is_traced(now)]
    moved = _moved(before, after, balancers, traced, counterparts[traced])
    compared, rerouted, reroutes = _reroutes(before, after, balancers, traced, limit)

    def changes(map_: Map, rows: Array) -> LinkChanges:
        return LinkChanges(len(rows), map_.links(rows[:limit]))

    shown = moved[:limit]
    return Diff(
        old=old.manifest.version,
        new=new.manifest.version,
        appeared=changes(new, appeared),
        first_seen=changes(new, first_seen),
        gone=changes(old, gone),
        not_looked_at=changes(old, not_looked_at),
        moved_count=len(moved),
        moved=list(
            map(
                Move,
                old.prefix_texts(shown),
                old.interfaces(old.index.prefixes.last_hop[shown]),
                new.interfaces(new.index.prefixes.last_hop[counterparts[shown]]),
            )
        ),
        targets_added=new.manifest.targets - len(common),
        targets_removed=old.manifest.targets - len(common),
        newly_unfinished=int((is_traced(was) & ~is_traced(now)).sum()),
        newly_traced=int((~is_traced(was) & is_traced(now)).sum()),
        pairs_compared=compared,
        pairs_rerouted=rerouted,
        reroutes=reroutes,
    )


def _sides(old: Map, new: Map) -> tuple[_Side, _Side]:
    """An alias that either round confirmed holds for both."""
    tables = old.index.addresses, new.index.addresses
    # A stable sort merges the two sorted runs in one pass.
    union = np.sort(np.concatenate([table.address for table in tables]), kind="stable")
    shared = [union.searchsorted(table.address) for table in tables]
    lowest = [ids[table.router] for ids, table in zip(shared, tables, strict=True)]
    router = components(len(union), np.concatenate(shared), np.concatenate(lowest))
    return _Side(old, shared[0], router[shared[0]]), _Side(new, shared[1], router[shared[1]])


def _missing_links(here: _Side, there: _Side, balancers: _Balancers) -> tuple[Array, Array]:
    """The rows of links that only `here` has: those that `there` looked for, and the rest."""
    links, keys = here.map.index.links, here.link_keys()
    rows = np.flatnonzero((links.doubt == 0) & (find(distinct(there.link_keys()), keys) == NONE))
    rows = rows[first_rows(keys[rows])]
    owners, vantages, prefixes = _witnesses(here, rows)
    other_vantages, other_prefixes = here.ids_in(there, vantages, prefixes)
    both = (other_vantages != NONE) & (other_prefixes != NONE)
    explored = set(there.router[there.map.index.explored.address].tolist())
    looked = np.zeros(len(rows), bool)
    for owner, was, now in zip(
        owners[both].tolist(),
        here.paths(vantages[both], prefixes[both]),
        there.paths(other_vantages[both], other_prefixes[both]),
        strict=True,
    ):
        if was is None or now is None or looked[owner]:
            continue
        near, far = here.routers([links.near[rows[owner]], links.far[rows[owner]]])
        route = there.routers(now)
        if near in route:
            # The other flow may have taken another branch, unless all of them were enumerated.
            parallel = far in route
            looked[owner] = near in explored or not (parallel or len(balancers.branches(far)) > 1)
        else:
            looked[owner] = balancers.parting(here.routers(was), route) is not None
    return rows[looked], rows[~looked]


def _witnesses(side: _Side, rows: Array) -> tuple[Array, Array, Array]:
    """(position in `rows`, vantage, prefix) of a few pairs that saw each link."""
    index = side.map.index
    replies, far = index.replies, index.links.far[rows]
    wanted = np.zeros(len(side.router), bool)
    wanted[far] = True
    seen = np.flatnonzero(wanted[replies.address])
    seen = seen[replies.address[seen].argsort(kind="stable")]
    start = replies.address[seen].searchsorted(far)
    sizes = replies.address[seen].searchsorted(far, "right") - start
    counts = np.minimum(sizes, WITNESSES)
    owners, nth = spans(np.zeros_like(counts), counts)
    picked = seen[start[owners] + nth * sizes[owners] // counts[owners]]
    vantages, prefixes = replies.vantage(picked), ix.high(replies.key[picked])

    # The far end may have several routers before it: the pair must have passed this one.
    near = side.router[index.links.near[rows[owners]]]
    passed = np.zeros(len(owners), bool)
    pairs, own = replies_of(replies, vantages, prefixes)
    passed[pairs[side.router[replies.address[own]] == near[pairs]]] = True
    for chunk in chunks(len(owners)):
        cells = walk(index, vantages[chunk], prefixes[chunk])
        pairs, columns = np.nonzero(cells >= 0)
        passed[chunk][pairs[side.router[cells[pairs, columns]] == near[chunk][pairs]]] = True
    return owners[passed], vantages[passed], prefixes[passed]


def _moved(
    before: _Side, after: _Side, balancers: _Balancers, old_ids: Array, new_ids: Array
) -> Array:
    """The old ids of the prefixes whose last router is another one."""
    was = before.map.index.prefixes.last_hop[old_ids]
    now = after.map.index.prefixes.last_hop[new_ids]
    rows = np.flatnonzero((was != NONE) & (now != NONE))
    rows = rows[before.router[was[rows]] != after.router[now[rows]]]
    # Two vantages may meet one router on different interfaces, so compare from the same vantage.
    vantages, _ = before.ids_in(after, before.map.index.prefixes.vantage[old_ids[rows]], rows[:0])
    vantages = np.where(vantages == NONE, after.map.index.prefixes.vantage[new_ids[rows]], vantages)
    moved = [
        not balancers.alike(old, new)
        and not (path and balancers.alike(old, after.routers(path)[-1]))
        for old, new, path in zip(
            before.router[was[rows]].tolist(),
            after.router[now[rows]].tolist(),
            after.paths(vantages, new_ids[rows]),
            strict=True,
        )
    ]
    ids: Array = old_ids[rows[np.array(moved, bool)]]
    return ids


def _reroutes(
    before: _Side, after: _Side, balancers: _Balancers, traced: Array, limit: int
) -> tuple[int, int, list[Reroute]]:
    """Compare the paths of random pairs, and group the changed ones by where they part."""
    total = len(before.map.vantages) * len(traced)
    drawn = np.random.default_rng(0).choice(total, min(total, PAIRS_COMPARED), replace=False)
    places, vantages = np.divmod(np.sort(drawn), len(before.map.vantages))
    new_vantages, new_prefixes = before.ids_in(after, vantages, traced[places])
    both = new_vantages != NONE
    vantages, prefixes = vantages[both], traced[places[both]]
    paths = before.paths(vantages, prefixes), after.paths(new_vantages[both], new_prefixes[both])
    compared, counts, examples = 0, Counter[tuple[int, int]](), {}
    for pair, (was, now) in enumerate(zip(*paths, strict=True)):
        if was is None or now is None:
            continue
        compared += 1
        old, new = before.routers(was), after.routers(now)
        if old != new and (parting := balancers.parting(old, new)):
            i, j = parting
            counts[old[i], new[j]] += 1
            examples[old[i], new[j]] = pair, was[max(i - 1, 0) : i + 1], now[j]
    reroutes = []
    for key, count in counts.most_common(limit):
        pair, left, taken = examples[key]
        *at, was_next = before.map.interfaces(np.array(left))
        (now_next,) = after.map.interfaces(np.array([taken]))
        vantage = before.map.vantages[vantages[pair]].name
        (prefix,) = before.map.prefix_texts(prefixes[pair : pair + 1])
        reroutes.append(Reroute(at[0] if at else None, was_next, now_next, count, vantage, prefix))
    return compared, counts.total(), reroutes
