"""Nodes: the addresses behind which a path goes on in the same way.

Mostly that is a router. But one that answers from its egress is a node for each next router, and
aliases that no probe has confirmed count if they lead to the same interface.
"""

import numpy as np

from hopfleet.core.findings import Signals
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import (
    NONE,
    Array,
    components,
    distinct,
    find,
    hashed,
    neighbours,
    pairs_in_runs,
)
from hopfleet.maps.branching.arcs import rows_under

MOST_COMPARED = 4  # of the others before the same address; the rest follow from those
LEAST_OVERLAP = 3  # vantages that would have seen both of two addresses, were they not faces
LEAST_VIEWERS = 4  # of two addresses together, for them to be faces

_ID_HABITS = Signals.COUNTER | Signals.RANDOM_IDS


def find_nodes(index: ix.Index, identity: Array, ends: Array, views: Array) -> Array:
    """For each address, its node's lowest.

    `identity` is equal for addresses that the budget took for one router. `ends` and `views` are
    sorted keys: (tree, last hop) and (address, vantage that saw it).
    """
    links = index.links
    near, far, gap = (column[links.doubt == 0] for column in (links.near, links.far, links.gap))
    kinds, faces = _Kinds(index, identity), _FaceSearch(index, identity, views)

    def nodes(router: Array) -> Array:
        router = _with_last_hops(kinds, router, near, ends)
        a, b = faces.pairs(router)
        router = _joined(router, a, b)
        node = _by_way_out(router, near, ix.pair_key(gap, router[far]), ends)
        has_faces = np.isin(router, router[a]) & ~varies(router, views)
        return np.where(has_faces, router, node)

    # All that precedes an ingress is one router, but many precede a loopback, a LAN or an egress.
    after, a, b = neighbours(distinct(ix.pair_key(far, kinds.router[near])[gap == 0]))
    telling = ~np.isin(after, after[kinds.differ(a, b)])
    after, a, b = after[telling], a[telling], b[telling]
    generous = nodes(_joined(kinds.router, a, b))
    is_ingress = varies(generous, views)[after]  # it is neither a loopback nor a face
    router = _joined(kinds.router, a[is_ingress], b[is_ingress])
    rows = (gap == 0) & np.isin(far, after)
    return nodes(
        _joined(
            router,
            *_alike(router[near], far, _joined(generous, np.arange(len(router)), identity), rows),
        )
    )


class _FaceSearch:
    """Finds pairs of addresses behind one router that lead on alike, and share no vantage."""

    def __init__(self, index: ix.Index, identity: Array, views: Array) -> None:
        links, replies, self._views = index.links, index.replies, views
        self._near, self._far = links.near[links.doubt == 0], links.far[links.doubt == 0]
        self._identity, self._links = identity, distinct(ix.pair_key(self._near, self._far))
        self._goes_on = np.bincount(self._near, minlength=len(identity)) > 0
        rows = np.flatnonzero(~varies(index.addresses.router, views)[replies.address])
        trees = index.prefixes.tree[ix.high(replies.key[rows])]
        self._met = distinct(ix.pair_key(trees, replies.address[rows])[trees != NONE])

    def pairs(self, router: Array) -> tuple[Array, Array]:
        near, far, views = self._near, self._far, self._views
        steady = ~varies(router, views)
        way_in = distinct(ix.pair_key(far, router[near])[steady[far]])
        # They may lead to another router's faces, which the budget has mostly put together.
        a, b = _pairs(distinct(ix.pair_key(self._identity[far], near)[steady[near]]))
        # Where nothing follows one of them, they must have answered for one tree.
        owners, rows = rows_under(way_in, ix.low(self._met))
        place = hashed(ix.high(self._met[owners]), ix.low(way_in[rows]))
        order = place.argsort()
        one, other = pairs_in_runs(place[order], MOST_COMPARED)
        c, d = ix.high(way_in[rows[order[one]]]), ix.high(way_in[rows[order[other]]])
        open_ = ~(self._goes_on[c] & self._goes_on[d])
        pairs = distinct(ix.pair_key(np.append(a, c[open_]), np.append(b, d[open_])))
        a, b = ix.high(pairs), ix.low(pairs)

        viewers = np.bincount(ix.high(views), minlength=len(router))
        kept = (viewers[a] + viewers[b] >= LEAST_VIEWERS) & (_in_common(way_in, a, b) > 0)
        a, b = a[kept], b[kept]
        # Few vantages may have missed each other by chance, so they need a second sign.
        expected = viewers[a] * viewers[b] / viewers.max(initial=1)
        likely = (expected >= LEAST_OVERLAP) | (self._identity[a] == self._identity[b])
        likely |= _in_common(self._links, a, b) > 0
        apart = likely & (_in_common(views, a, b) == 0)
        a, b = a[apart], b[apart]
        # One false pair must not cost a router the faces that the budget knows too.
        sure = self._identity[a] == self._identity[b]
        sound = sure & ~varies(_joined(router, a[sure], b[sure]), views)[a]
        sound |= ~varies(_joined(router, a, b), views)[a]
        return a[sound], b[sound]


def _pairs(keys: Array) -> tuple[Array, Array]:
    """Of sorted pair keys, the low halves that share a high one."""
    one, other = pairs_in_runs(ix.high(keys), MOST_COMPARED)
    return ix.low(keys[one]), ix.low(keys[other])


def _in_common(keys: Array, a: Array, b: Array) -> Array:
    """How many low halves of the sorted pair keys each two high halves share."""
    owners, rows = rows_under(keys, a)
    shared = find(keys, ix.pair_key(b[owners], ix.low(keys[rows]))) != NONE
    return np.bincount(owners[shared], minlength=len(a))


def varies(node: Array, views: Array) -> Array:
    """For each address, whether one vantage saw two of its node's."""
    seen = np.sort(ix.pair_key(node[ix.high(views)], ix.low(views)))
    return np.isin(node, ix.high(seen[1:][seen[1:] == seen[:-1]]))


def _alike(near: Array, far: Array, node: Array, telling: Array) -> tuple[Array, Array]:
    """Routers before one address, if they share that of another node too or lead nowhere else."""
    before = distinct(ix.pair_key(far, near)[telling])
    one, other = pairs_in_runs(ix.high(before), MOST_COMPARED)
    key = ix.pair_key(ix.low(before[one]), ix.low(before[other]))
    pairs = distinct(key)
    shared = distinct(ix.pair_key(pairs.searchsorted(key), node[ix.high(before[one])]))
    a, b = ix.high(pairs), ix.low(pairs)
    onward = distinct(ix.pair_key(near, node[far]))
    ways_out, count = np.bincount(ix.high(onward)), np.bincount(ix.high(shared))
    # Two routers have different links to a neighbour that answers from its ingress.
    alike = count >= np.minimum(np.maximum(ways_out[a], ways_out[b]), 2)
    alike[alike] = count[alike] == _in_common(onward, a[alike], b[alike])
    return a[alike], b[alike]


class _Kinds:
    """What alias probes, the inventory and the budget say against two addresses being aliases."""

    def __init__(self, index: ix.Index, identity: Array) -> None:
        self._identity = identity
        self.router = router = index.addresses.router
        signals = np.zeros(len(router), np.uint8)
        np.bitwise_or.at(signals, router[index.aliases.address], index.aliases.signals)
        self._habit = (signals & _ID_HABITS)[router]
        # Such a router's aliases would have been confirmed.
        is_listed = index.addresses.inventory != NONE
        self._is_whole = is_listed | (np.bincount(router, minlength=len(router)) > 1)[router]

    def differ(self, a: Array, b: Array) -> Array:
        contrary = self._habit[a] ^ self._habit[b] == _ID_HABITS
        differ: Array = contrary | self._is_whole[a] | self._is_whole[b]
        differ |= self._identity[a] != self._identity[b]
        differ &= self.router[a] != self.router[b]
        return differ


def _joined(router: Array, a: Array, b: Array) -> Array:
    return components(len(router), router[a], router[b])[router]


def _with_last_hops(kinds: _Kinds, router: Array, near: Array, ends: Array) -> Array:
    """Where nothing follows, the last hops of one tree take the place of a common successor."""
    goes_on = np.zeros(len(router), bool)
    goes_on[router[near]] = True
    tree, a, b = neighbours(ends)
    # Before a silent last hop, they are several routers.
    alike = ~np.isin(tree, tree[kinds.differ(a, b)]) & ~(goes_on[router[a]] | goes_on[router[b]])
    return _joined(router, a[alike], b[alike])


def _by_way_out(router: Array, near: Array, way: Array, ends: Array) -> Array:
    """Part each router's addresses that have no next router in common."""
    count = len(router)
    way = distinct(way).searchsorted(way)
    out = ix.pair_key(router[near], way)
    outs = distinct(out)
    _, a, b = neighbours(distinct(ix.pair_key(outs.searchsorted(out), near)))
    node = components(count, a, b)
    # An address that nothing follows belongs with a part that has several ways out, and so is no
    # egress. Failing that, it belongs with its aliases at which the same tree ends.
    ways_out = np.bincount(ix.high(distinct(ix.pair_key(node[near], way))), minlength=count)
    is_end = ways_out[node] == 0
    _, a, b = neighbours(ends[is_end[ix.low(ends)]])
    node = _joined(node, a[router[a] == router[b]], b[router[a] == router[b]])
    home = np.full(count, NONE, np.int32)
    forks = np.flatnonzero(ways_out > 1)
    home[router[forks]] = forks
    return np.where(is_end & (home[router] != NONE), home[router], node)
