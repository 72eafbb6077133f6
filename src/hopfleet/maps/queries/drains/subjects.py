"""Some routers and links: whether a pair's branches pass them, and whether they all do."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, in_threads
from hopfleet.evidence.rules import flows_needed
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import far_of, rows_under
from hopfleet.maps.inference import _engine
from hopfleet.maps.inference.engine import Pairs, engine_of, numbers
from hopfleet.maps.inference.walk import UNKNOWN, as_cells, chunks, is_complete
from hopfleet.maps.queries.drains.unseen import Unseen

# The rows of what is counted: pairs with a branch across; with no other; with no other looked for;
# with a way round that a flow of their own took; with only a way back across; and the sole ones
# that have another if some unconfirmed aliases are false. Then, of the others: those that cross if
# these are true; that then have no other way; whose path is not known in full; and the rest that
# may pass a drained AS unseen.
ROWS = 10
ANY, SOLE, UNSEARCHED, SEEN_ROUND, REVERSE, UNDECIDED = range(6)
BY_ALIAS, SOLE_BY_ALIAS, UNTOLD, UNSEEN = range(6, ROWS)
SEARCHED_FLOWS = flows_needed(1, 0.05)  # across the subject, after which an even fork would show


def mask(chosen: Array) -> Array:
    """Addresses, padded so that a path's negative markers index False."""
    return np.pad(chosen, (0, -UNKNOWN))


def has_unknown_part(index: ix.Index, pairs: Pairs) -> Array:
    return ~is_complete(_reference_paths(index, pairs))


def _reference_paths(index: ix.Index, pairs: Pairs) -> Array:
    return as_cells(engine_of(index).spines(pairs, True)[0])


class Part(NamedTuple):
    """The routers with the addresses `far`, or the links to those from `near`."""

    far: Array
    near: Array | None = None
    is_back: bool = False  # the other direction of a link that was asked for


class Subject:
    """Its keys are (address, position of a part), in order. Ways back come last.

    The `wider` one also has the addresses that may be its routers'. Those are no way round.
    Nor is one seen at an address that `is_kin`, or at one that `is_twin` to a link's far end: the
    two may be egresses behind that one link. If it has ASes, paths may pass those `unseen`.
    """

    def __init__(
        self,
        index: ix.Index,
        parts: Sequence[Part],
        wider: "Subject | None" = None,
        is_kin: Array | bool = False,
        is_twin: Array | bool = False,
        unseen: Unseen | None = None,
    ) -> None:
        self.unseen = unseen
        self._index, self._engine, self._wider = index, engine_of(index), wider
        self._is_back = np.array([*(part.is_back for part in parts), False])  # the last for NONE
        self._routers = _keys([part.far if part.near is None else None for part in parts])
        self._far = _keys([None if part.near is None else part.far for part in parts])
        self._near = _keys([part.near for part in parts])
        ids = np.arange(len(index.addresses.router))
        self._is_router = mask(np.isin(ids, ix.high(self._routers)))
        self._is_entrance = self._is_router | mask(np.isin(ids, ix.high(self._far)))
        none = np.zeros(len(ids), bool)
        columns = self._columns(len(parts)) | {"is_kin": none | is_kin, "is_twin": none | is_twin}
        self._roles = _engine.Roles(lambda _, name, __: (columns[name],), len(ids) + 1)

    def touches(self, near: Array, far: Array) -> Array:
        """Whether each step does."""
        touches: Array = self._is_router[near] | self._is_router[far]
        steps = np.flatnonzero(self._is_entrance[far] & ~touches)
        touches.ravel()[steps[self._links(near.ravel()[steps], far.ravel()[steps])[0]]] = True
        return touches

    def judge(self, pairs: Pairs) -> Array:
        """Whether each is in each of the ROWS."""
        found = self._ways(pairs)
        if self._wider:
            wide = self._wider._ways(pairs)
            found[UNDECIDED] = wide[SOLE] & found[ANY] & ~found[SOLE]
            found[[SOLE, UNSEARCHED]] |= wide[[SOLE, UNSEARCHED]] & found[UNDECIDED]
            found[SEEN_ROUND] &= wide[SEEN_ROUND]
            found[[BY_ALIAS, SOLE_BY_ALIAS]] = wide[[ANY, SOLE]] & ~found[ANY]
        cells, is_left = _reference_paths(self._index, pairs), ~found[ANY] & ~found[BY_ALIAS]
        found[UNTOLD] = ~is_complete(cells) & is_left
        if self.unseen:
            found[UNSEEN] = self.unseen.may_pass(pairs.prefixes, cells) & is_left & ~found[UNTOLD]
        return found

    def _ways(self, pairs: Pairs) -> Array:
        verdicts, flows, parts = map(numbers, self._engine.ways_round(pairs, self._roles))
        found = np.zeros((ROWS, len(verdicts)), bool)
        found[ANY] = verdicts != _engine.NOT_CROSSING
        found[SOLE] = verdicts == _engine.NO_WAY_ROUND
        found[UNSEARCHED] = found[SOLE] & (flows < SEARCHED_FLOWS)
        found[SEEN_ROUND] = verdicts == _engine.SEEN_WAY_ROUND
        found[REVERSE] = self._is_back[parts]
        return found

    def crossings(self, pairs: Pairs) -> Array:
        """The keys (position of a pair, part that it crosses)."""
        return numbers(*self._engine.parts(pairs, self._roles))

    @cached_property
    def seen(self) -> Array:
        """The sorted (prefix, vantage) keys of the pairs whose own replies show it."""
        replies = self._index.replies
        rows = np.flatnonzero(self._is_entrance[replies.address])
        met = distinct(ix.pair_key(ix.high(replies.key[rows]), replies.vantage(rows)))

        def among(chunk: slice) -> Array:
            pairs = Pairs(ix.low(met[chunk]), ix.high(met[chunk]))
            return met[chunk].take(numbers(*self._engine.seen(pairs, self._roles)))

        return np.concatenate([met[:0], *in_threads(among, chunks(len(met)))])

    def _links(self, near: Array, far: Array) -> tuple[Array, Array]:
        """The parts that each of these steps is a link of, after its position."""
        steps, rows = rows_under(self._far, far)
        parts = ix.low(self._far[rows])
        is_from = find(self._near, ix.pair_key(near[steps], parts)) != NONE
        return steps[is_from], parts[is_from]

    def _columns(self, count: int) -> dict[str, Array]:
        """What the engine reads. `_crossing.h` describes the roles."""
        index, links, routers = self._index, self._index.links, self._routers
        node = np.asarray(index.nodes.node if len(index.nodes.node) else index.addresses.router)
        ids, is_scrambled = np.arange(len(node)), np.asarray(links.doubt) == ix.PER_PACKET
        barred = _step(_step(routers, ids, node), node, ids)
        near, far = links.near[is_scrambled], links.far[is_scrambled]
        roles = {
            _engine.ROUTER: routers,
            _engine.NEAR: self._near,
            _engine.FAR: self._far,
            _engine.BARRED: barred,
            _engine.BEFORE: _spread(np.union1d(barred, self._near), far, near),
            _engine.AFTER: _spread(np.union1d(barred, self._far), near, far),
        }
        key = distinct(np.concatenate(list(roles.values())))
        gaps = np.zeros(count, np.int64)  # by part, a bit for that of each of its links
        rows, parts = self._links(np.asarray(links.near), np.asarray(links.far))
        np.bitwise_or.at(gaps, parts, 1 << links.gap[rows].astype(np.int64))
        gaps[ix.low(routers)] = ~0
        inlets = ix.pair_key(links.far, node[links.near].astype(np.int64) << 1 | is_scrambled)
        return {
            "key": key,
            "roles": np.sum([role * np.isin(key, each) for role, each in roles.items()], axis=0),
            "gaps": gaps,
            "is_entrance": self._is_entrance,
            "inlets": distinct(inlets),  # keys (address, node before it, whether per packet)
            "is_terminal": np.isin(ids, index.siblings.a[np.asarray(index.siblings.terminal)]),
            **_surroundings(index, node, self._is_entrance[: len(node)]),
        }


def _surroundings(index: ix.Index, node: Array, is_entrance: Array) -> dict[str, Array]:
    """The addresses for which a path may show an entrance. A branch can lead to one of those only
    toward an address that may follow it, or if it is in the tree or its base."""
    may_show, stand_ins, merges = is_entrance.copy(), index.stand_ins, index.merges
    may_show[ix.high(merges.key[is_entrance[merges.other]])] = True
    may_show[stand_ins.address[np.append(may_show, True)[stand_ins.shown]]] = True
    may_show = np.isin(node, node[may_show])
    enters = np.append(may_show[far_of(index.arcs.key)], False)  # by arc
    following = [ix.low(table.key[enters[table.arc]]) for table in (index.forks, index.leads)]
    is_in_tree = np.zeros(len(index.prefixes.key) + 1, bool)  # the last is for NONE
    is_in_tree[ix.high(index.steps.key[enters[index.steps.arc]])] = True
    return {
        "may_show": may_show,
        "may_follow": np.isin(node, np.concatenate(following)),
        "is_in_tree": is_in_tree[:-1] | is_in_tree[index.prefixes.base],
    }


def _keys(addresses: Sequence[Array | None]) -> Array:
    keys = [ix.pair_key(each, np.array(n)) for n, each in enumerate(addresses) if each is not None]
    return distinct(np.concatenate([np.zeros(0, np.int64), *keys]))


def _step(keys: Array, tails: Array, heads: Array) -> Array:
    """The same parts, at the heads of the edges whose tails they have."""
    edges = np.sort(ix.pair_key(tails, heads))
    owners, rows = rows_under(edges, ix.high(keys))
    return distinct(ix.pair_key(ix.low(edges[rows]), ix.low(keys[owners])))


def _spread(keys: Array, tails: Array, heads: Array) -> Array:
    while len(more := np.union1d(keys, _step(keys, tails, heads))) > len(keys):
        keys = more
    return keys
