"""Nodes: the addresses behind which a path goes on in the same way.

Mostly that is a router. But one that answers from its egress, or forwards by its ingress, is a node
for each next router. Aliases that no probe has confirmed count if they lead to the same interface.
"""

from collections.abc import Iterable

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    components,
    distinct,
    find,
    first_rows,
    hashed,
    in_threads,
    neighbours,
    octets,
    packed,
    pairs_in_runs,
    strings,
)
from hopfleet.core.findings import Signals
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under

MOST_COMPARED = 4  # of the others before the same address; the rest follow from those
PAIRS_PER_TASK = 5_000  # of addresses, each with up to a key for every vantage
LEAST_OVERLAP = 3  # vantages that would have seen both addresses, were they not reply sources
LEAST_VIEWERS = 4  # of two reply sources together; in a smaller fleet all, with that many flows
LEAST_REPLIES = 12  # to each viewer, of which a balancer would have drawn some from the other
SURE_WAYS_OUT = 6  # in common, beyond which more make two reply sources no surer
MANY_WAYS_OUT = 4  # in common and by the same addresses, which two routers seldom have
LEAST_ALIASES = 3  # before one set of links, for it to be all that their router has

_ID_HABITS = Signals.COUNTER | Signals.RANDOM_IDS
_PORT_HABITS = Signals.OWN_SOURCE | Signals.COMMON_SOURCE


def find_nodes(index: ix.Index, identity: Array, ends: Array, views: Array) -> Array:
    """For each address, its node's lowest.

    `identity` is equal for addresses that the budget took for one router. `ends` and `views` are
    sorted keys: (tree, last hop) and (address, vantage that saw it).
    """
    links = index.links
    near, far, gap = (column[links.doubt == 0] for column in (links.near, links.far, links.gap))
    kinds = _Kinds(index, identity)
    leading, ending = (np.bincount(a, minlength=len(identity)) > 0 for a in (near, ix.low(ends)))
    heard = heard_for(index, leading & np.isin(identity, identity[ending]))

    def parted(router: Array) -> Array:
        return _by_way_out(router, near, ix.pair_key(gap, router[far]), ends, heard)

    # All that precedes an ingress is one router, but many precede a loopback, a LAN or an egress.
    after, a, b = neighbours(distinct(ix.pair_key(far, kinds.router[near])[gap == 0]))
    telling = ~_is_shared(index, far[gap == 0], after[kinds.differ(a, b)])[after]
    telling &= ~np.isin(identity[after], identity[egresses(index)])
    after, a, b = after[telling], a[telling], b[telling]
    generous = parted(_with_last_hops(kinds, _joined(kinds.router, a, b), near, ends))
    wiring = kinds.router[near[gap == 0]], far[gap == 0]
    telling = ~np.isin(after, after[_are_wired_apart(*wiring, generous, a, b)])
    telling &= ~np.isin(after, _sole_ties(*wiring, len(identity)))
    after, a, b = after[telling], a[telling], b[telling]
    is_ingress = varies(generous, views)[after]  # it is neither a loopback nor a reply source
    is_ingress &= ~_may_be_exchange(index, near, far)[after]
    router = _joined(kinds.router, a[is_ingress], b[is_ingress])
    generous = _joined(generous, np.arange(len(router)), identity)
    a, b = _alike(router[near], far, generous, (gap == 0) & np.isin(far, after))
    # A search sends few flows by each way in, so each may lack one of many next hops.
    ways_out = distinct(ix.pair_key(router[near], generous[far])[gap == 0])
    agree = _in_common(ways_out, a, b) >= MANY_WAYS_OUT
    agree |= ~_are_routed_apart(index, router, generous, a, b)
    # Last hops stay apart. Two that one tree ends at may each serve prefixes of their own too.
    router = _joined(router, a[agree], b[agree])

    a, b = _reply_sources(index, router, identity, views)
    by_ingress = _are_chosen_by_ingress(index, _joined(router, a, b), a, b)
    chosen, a, b = np.append(a[by_ingress], b[by_ingress]), a[~by_ingress], b[~by_ingress]
    router = _joined(router, a, b)
    has_faces = np.isin(router, router[a]) & ~varies(router, views)
    node = np.where(has_faces, router, parted(router))
    return _renamed(ix.pair_key(node, _sides(index, chosen) * ~has_faces))


def _are_chosen_by_ingress(index: ix.Index, router: Array, a: Array, b: Array) -> Array:
    """Whether each two that seem to be reply sources are two routers, between which the one before
    chooses by its way in, as with two VRFs. They lead on apart, or the inventory has both."""
    links, listed = index.links, index.addresses.inventory
    onward = distinct(ix.pair_key(links.near, router[links.far])[links.doubt == 0])
    leads_on = np.bincount(ix.high(onward), minlength=len(router)) > 0
    are_two: Array = leads_on[a] & leads_on[b] & (_in_common(onward, a, b) == 0)
    are_two |= (listed[a] != listed[b]) & (listed[a] != NONE) & (listed[b] != NONE)
    are_two &= _in_common(distinct(ix.pair_key(links.far, links.near)), a, b) == 0
    return are_two


def _sides(index: ix.Index, chosen: Array) -> Array:
    """By address, a number that those share which lead to one of the `chosen`, and else 0."""
    links, count = index.links.take(np.isin(index.links.far, chosen)), len(index.addresses.router)
    _, a, b = neighbours(distinct(ix.pair_key(links.far, links.near)))
    sides: Array = (components(count, a, b) + 1) * np.isin(np.arange(count), links.near)
    return sides


def _renamed(group: Array) -> Array:
    _, firsts, which = np.unique(group, return_index=True, return_inverse=True)
    return firsts[which].astype(np.int32)


LAN_SHARE = 1 / 3  # of a subnet; in a pool of links, only the few egresses follow several routers


def _is_shared(index: ix.Index, far: Array, shared: Array) -> Array:
    """For each address: whether it is among those that are known to follow several routers, or in
    a /64 where most are that follow several addresses. That is a LAN, or a pool of loopbacks."""
    address = index.addresses.address
    subnet = np.unique(strings(octets(address)[:, :8]), return_inverse=True)[1]
    is_shared = np.bincount(shared, minlength=len(address)) > 0
    joins = np.bincount(far, minlength=len(address)) > 1
    found: Array = (
        is_shared
        | (np.bincount(subnet, is_shared) > LAN_SHARE * np.bincount(subnet, joins))[subnet]
    )
    return found


def _may_be_exchange(index: ix.Index, near: Array, far: Array) -> Array:
    """For each address: whether no link stays inside its /48. An exchange's holds only its LAN,
    which a path crosses once."""
    network = np.unique(strings(octets(index.addresses.address)[:, :6]), return_inverse=True)[1]
    return ~np.isin(network, network[near][network[near] == network[far]])


def egresses(index: ix.Index) -> Array:
    """The addresses that were followed by the other end of their own link."""
    links = index.links.take((index.links.doubt == 0) & (index.links.gap == 0))
    networks = octets(np.asarray(index.addresses.address)).view(np.uint64)[:, 0]
    links = links.take(networks[links.near] == networks[links.far])  # which spares most calls
    ends = (packed(index.addresses.address[each]) for each in (links.near, links.far))
    return np.compress(np.fromiter(map(share_a_link, *ends), bool, len(links.near)), links.near)


def _sole_ties(near: Array, far: Array, count: int) -> Array:
    """The addresses that alone would join two sets of aliases, each of which shares several of its
    own. So does an exchange's LAN, where no alias probe has told its members apart."""
    before = distinct(ix.pair_key(far, near))
    a, b = (ix.low(before[each]) for each in pairs_in_runs(ix.high(before), MOST_COMPARED))
    pairs = distinct(ix.pair_key(a, b))  # those that share many addresses are compared once
    a, b = ix.high(pairs), ix.low(pairs)
    is_firm = _in_common(distinct(ix.pair_key(near, far)), a, b) > 1
    group = components(count, a[is_firm], b[is_firm])
    ties = distinct(ix.pair_key(far, group[near])[np.bincount(group)[group[near]] >= LEAST_ALIASES])
    return neighbours(ties)[0]


def _are_wired_apart(near: Array, far: Array, node: Array, a: Array, b: Array) -> Array:
    """Whether each two routers reach one node by separate sets of links, as aliases would not.

    Few of a wide bundle's links are seen from each alias, so a set must serve several.
    """
    ways = distinct(key := ix.pair_key(near, node[far]))
    _, one, other = neighbours(distinct(ix.pair_key(far, ways.searchsorted(key))))
    links = components(len(ways), one, other)
    sure = np.bincount(links, minlength=len(ways))[links] >= LEAST_ALIASES
    ways, links = ways[sure], links[sure]
    owners, ours = rows_under(ways, a)
    theirs = find(ways, ix.pair_key(b[owners], ix.low(ways[ours])))
    apart = (theirs != NONE) & (links[ours] != links[theirs])
    return np.bincount(owners[apart], minlength=len(a)) > 0


def _are_routed_apart(index: ix.Index, router: Array, node: Array, a: Array, b: Array) -> Array:
    """Whether each of two routers has a next node that the other lacks, and one tree passes both.
    Routing follows the destination, so aliases would each lead to both."""
    ways = distinct(ix.pair_key(router[index.links.near], node[index.links.far]))
    # Many aliases vouch for one another, and each is seen with few of their router's ways out.
    group = components(len(node), a, b)
    few = np.flatnonzero(np.bincount(group)[group[a]] <= MOST_COMPARED)

    def trees_beyond(one: Array, other: Array) -> Array:
        pairs, rows = rows_under(ways, one)
        is_own = find(ways, ix.pair_key(other[pairs], ix.low(ways[rows]))) == NONE
        pairs, far = pairs[is_own], ix.low(ways[rows[is_own]])
        heard = heard_for(index, np.isin(node, far))
        passing = distinct(ix.pair_key(node[ix.low(heard)], ix.high(heard)))
        owners, rows = rows_under(passing, far)
        return ix.pair_key(few[pairs[owners]], ix.low(passing[rows]))

    both = np.intersect1d(trees_beyond(a[few], b[few]), trees_beyond(b[few], a[few]))
    return np.bincount(ix.high(both), minlength=len(a)) > 0


def _reply_sources(
    index: ix.Index, router: Array, identity: Array, views: Array
) -> tuple[Array, Array]:
    """Pairs of addresses behind one router that lead on alike, and share no vantage."""
    sure = index.links.doubt == 0
    near, far, steady = index.links.near[sure], index.links.far[sure], ~varies(router, views)
    met = index.links.take(sure | (index.links.doubt == ix.PER_PACKET))
    way_in = distinct(ix.pair_key(met.far, router[met.near])[steady[met.far]])
    way_out = distinct(ix.pair_key(met.near, met.far)[steady[met.near]])
    # They may lead to another router's reply sources, which the budget has mostly put together.
    before = distinct(ix.pair_key(identity[ix.low(way_out)], ix.high(way_out)))
    pairs = ix.pair_key(*_behind_one_router(before, way_in, identity))

    viewers = np.bincount(ix.high(views), minlength=len(router))
    fleet = ix.low(views).max(initial=0) + 1
    # Few vantages will do where each has sent many flows.
    is_busy = index.replies.counts(len(router)) >= LEAST_REPLIES * viewers
    is_busy &= viewers > 0
    is_end = np.bincount(near, minlength=len(router)) == 0  # and so has no way out to share
    # A doubted link may pass over a router, so it counts only where no proven one leads.
    is_known = among(way_in, ix.pair_key(far, router[near])) | ~np.isin(ix.high(way_in), far)
    rivals = _in_one_tree(index, way_in[is_known], is_end, is_busy, identity)
    pairs = distinct(np.append(pairs, rivals))
    a, b = ix.high(pairs), ix.low(pairs)
    together = viewers[a] + viewers[b]
    kept = (together >= min(LEAST_VIEWERS, fleet)) | is_busy[a] & is_busy[b]
    kept &= together <= fleet
    kept[kept] = _in_common(way_in, a[kept], b[kept]) > 0
    a, b = a[kept], b[kept]
    # Few vantages may have missed each other by chance, so they need a second sign.
    is_one = identity[a] == identity[b]
    kept = is_one | (viewers[a] * viewers[b] >= LEAST_OVERLAP * viewers.max(initial=1))
    kept |= is_busy[a] & is_busy[b] & (find(rivals, ix.pair_key(a, b)) != NONE)
    kept[~kept] = _in_common(way_out, a[~kept], b[~kept]) > 0
    kept[~kept] = _in_common(way_in, a[~kept], b[~kept]) > 1
    kept[kept] = _in_common(views, a[kept], b[kept]) == 0
    few = kept & (viewers[a] + viewers[b] < LEAST_VIEWERS)
    few[few] = _in_common(way_out, a[few], b[few]) == 0
    # One time in eight, a balancer deals that many flows by vantage. So those need a second sign.
    least = np.where(is_one[few], LEAST_VIEWERS, 2 * LEAST_VIEWERS)
    kept[few] = _flows(index.replies, np.stack([a[few], b[few]])).sum(axis=0) >= least
    a, b, is_one = a[kept], b[kept], is_one[kept]
    # The budget joins routers on slight signs, so common ways out count for more.
    common = _in_common(way_out, a, b)
    surest = (is_one & (common >= least) for least in range(SURE_WAYS_OUT, 1, -1))
    ranks = *surest, common > 1, is_one, np.ones(len(a), bool)
    sound = _agreeing(router, views, a, b, ranks)
    return a[sound], b[sound]


def _flows(replies: ix.Replies, addresses: Array) -> Array:
    """How many each has answered. A proof's repeats give a balancer no new draw."""
    some = replies.take(replies.sent_by(addresses.ravel()))
    rows = first_rows(hashed(some.address, some.key, some.flow))
    return np.bincount(some.address[rows], minlength=addresses.max(initial=0) + 1)[addresses]


def _agreeing(router: Array, views: Array, a: Array, b: Array, ranks: Iterable[Array]) -> Array:
    """The pairs that can be joined without any vantage having seen two reply sources of one router.

    Each of `ranks` chooses some, the surest first, so that a false pair costs no router the
    reply sources that are surer.
    """
    sound = np.zeros(len(a), bool)
    views = views[np.isin(router, router[np.append(a, b)])[ix.high(views)]]
    for chosen in ranks:
        viewers = distinct(ix.pair_key(router[ix.high(views)], ix.low(views)))
        clash = (router[a] != router[b]) & (_in_common(viewers, router[a], router[b]) > 0)
        fits = chosen & ~clash
        sound |= fits & ~varies(_joined(router, a[fits], b[fits]), views)[a]
        router = _joined(router, a[sound], b[sound])
    return sound


def _in_one_tree(
    index: ix.Index, way_in: Array, is_end: Array, is_busy: Array, identity: Array
) -> Array:
    """The sorted keys of pairs that answered for one tree behind one router. They need share no
    way out if one has none, or if both are busy: the next router may have reply sources too."""
    address, before = ix.high(way_in), ix.low(way_in)
    wanted = before[(is_end | is_busy)[address]]
    way_in = way_in[(np.bincount(before)[before] > 1) & np.isin(before, wanted)]
    met = heard_for(index, np.bincount(ix.high(way_in), minlength=len(identity)) > 0)
    a, b = _behind_one_router(met, way_in, identity)
    return distinct(ix.pair_key(a, b)[is_end[a] | is_end[b] | is_busy[a] & is_busy[b]])


def _behind_one_router(keys: Array, way_in: Array, identity: Array) -> tuple[Array, Array]:
    """Pairs of addresses in one group of the keys (group, address), that follow one router."""
    owners, rows = rows_under(way_in, ix.low(keys))
    place = hashed(ix.high(keys[owners]), ix.low(way_in[rows]))
    order = np.lexsort((identity[ix.low(keys[owners])], place))  # the likeliest side by side
    a, b = (ix.low(keys[owners[order[k]]]) for k in pairs_in_runs(place[order], MOST_COMPARED))
    return a, b


def heard_for(index: ix.Index, chosen: Array) -> Array:
    """The sorted keys (tree, address that answered toward it), for the chosen addresses."""

    def trees_of(some: ix.Replies) -> Array:
        rows = np.flatnonzero(chosen[some.address])
        trees = index.prefixes.tree[ix.high(some.key[rows])]
        return np.compress(trees != NONE, ix.pair_key(trees, some.address[rows]))

    return index.replies.keys_of(trees_of)


def _in_common(keys: Array, a: Array, b: Array) -> Array:
    """How many low halves of the sorted pair keys each two high halves share."""

    def count(some: slice) -> Array:
        owners, rows = rows_under(keys, a[some])
        shared = find(keys, ix.pair_key(b[some][owners], ix.low(keys[rows]))) != NONE
        return np.bincount(owners[shared], minlength=len(a[some]))

    if len(a) <= PAIRS_PER_TASK:
        return count(slice(None))
    parts = (slice(n, n + PAIRS_PER_TASK) for n in range(0, len(a), PAIRS_PER_TASK))
    return np.concatenate(list(in_threads(count, parts)))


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
        signals = signals[router]
        self._habit = signals & _ID_HABITS
        self._refuses = signals & _PORT_HABITS != 0
        # Such a router's aliases would have been confirmed.
        is_listed = index.addresses.inventory != NONE
        self._is_whole = is_listed | (np.bincount(router, minlength=len(router)) > 1)[router]
        # But a common source is missed when a reply is lost, or comes by a way of another length.
        self._has_source = ~is_listed & (signals & Signals.COMMON_SOURCE != 0)
        self._lacks_source = ~self._is_whole & (signals & Signals.OWN_SOURCE == 0)

    def differ(self, a: Array, b: Array) -> Array:
        contrary = self._habit[a] ^ self._habit[b] == _ID_HABITS
        # Both answer Echo Requests, so it is no filter that keeps one from refusing a port.
        by_port = (self._habit[a] & self._habit[b] != 0) & (self._refuses[a] != self._refuses[b])
        may_be_missed = self._has_source[a] & self._lacks_source[b]
        may_be_missed |= self._has_source[b] & self._lacks_source[a]
        may_be_missed &= self._habit[a] == self._habit[b]
        differ: Array = (by_port | self._is_whole[a] | self._is_whole[b]) & ~may_be_missed
        differ |= contrary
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


def _by_way_out(router: Array, near: Array, way: Array, ends: Array, heard: Array) -> Array:
    """Part each router's addresses that have no next router in common.

    `heard` has the keys (tree, address that answered for it) of those that something follows.
    """
    count = len(router)
    is_past_silence = ix.high(way) > 0  # all such may lie behind one next router
    way = distinct(way).searchsorted(way)
    out = ix.pair_key(router[near], way)
    outs = distinct(out)
    _, a, b = neighbours(distinct(ix.pair_key(outs.searchsorted(out), near)))
    node = components(count, a, b)
    # An address that nothing follows belongs with a part that has several ways out, and so is no
    # egress. Failing that, it belongs with its aliases at which the same tree ends.
    ways_out = np.bincount(
        ix.high(distinct(ix.pair_key(node[near], (way + 1) * ~is_past_silence))), minlength=count
    )
    is_end = ways_out[node] == 0
    _, a, b = neighbours(ends[is_end[ix.low(ends)]])
    node = _joined(node, a[router[a] == router[b]], b[router[a] == router[b]])
    home = np.full(count, NONE, np.int32)
    forks = np.flatnonzero(ways_out > 1)
    home[router[forks]] = forks
    # The next router's egresses pass for several ways out too. So a last hop stays apart, unless
    # such a part has answered for its tree: it may be its router's address for its own prefixes.
    tree, last = ix.high(ends), ix.low(ends)
    homes = distinct(ix.pair_key(ix.high(heard), router[ix.low(heard)]))
    is_shared = find(homes, ix.pair_key(tree, router[last])) != NONE
    is_homed = ~np.isin(node, node[last]) | np.isin(node, node[last[is_shared]])
    return np.where(is_end & is_homed & (home[router] != NONE), home[router], node)
