"""Balancers with more next hops than they can use, and which of them they use together."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find
from hopfleet.maps.branching.arcs import near_of, rows_at, rows_under
from hopfleet.maps.branching.steps import Taken

# Routers limit their equal-cost next hops, commonly to this many or more. Past it, one may leave
# out some links of a bundle, and others for another destination.
SURE_WIDTH = 16
LEAST_CHANCE = 0.02  # of a link in use having been missed


def find_company(index: ix.Index, taken: Taken) -> ix.Company:
    arc = ix.high(index.bundles.key)
    near, width = near_of(index.arcs.key[arc]), np.bincount(arc)
    is_wide = (np.bincount(near) > SURE_WIDTH)[near]
    chosen = (is_wide | (width[arc] > 1))[ix.low(taken.key)]
    tree, link = ix.high(taken.key[chosen]), ix.low(taken.key[chosen])
    owners, rows = rows_at(index.steps.key, ix.pair_key(tree, near[link]))
    link, other, flows = link[owners], index.steps.arc[rows], taken.flows[chosen][owners]
    beside = (other != NONE) & (other != arc[link])
    together = distinct(ix.pair_key(link, other)[beside])

    # A loopback hides how wide its bundle is, so a balancer can be crowded without looking it.
    pairs, which = np.unique(ix.pair_key(arc[link], other)[beside], return_inverse=True)
    chance = (1 - 1 / width[ix.high(pairs)]) ** np.bincount(which, flows[beside])
    pairs = pairs[chance < LEAST_CHANCE]
    owners, links = rows_under(index.bundles.key, ix.high(pairs))
    apart = np.setdiff1d(ix.pair_key(links, ix.low(pairs[owners])), together)
    key = np.sort(np.append(together[is_wide[ix.high(together)]], apart))
    return ix.Company(key, find(apart, key) == NONE)


def in_use(company: ix.Company, balancer: Array, arc: Array, owners: Array, links: Array) -> Array:
    """Whether each link is in use. `links` are rows of `Bundles`, after their position in `arc`.

    Arcs with an equal `balancer`, which is sorted, leave one node on one path.
    """
    own = balancer[owners]
    forked = np.flatnonzero(np.bincount(balancer)[own] > 1)
    which, others = rows_at(balancer, own[forked])
    beside = (others != owners[forked[which]]) & (arc[others] != NONE)
    which, others = forked[which[beside]], others[beside]
    rows = find(company.key, ix.pair_key(links[which], arc[others]))
    together = np.bincount(own)[own[which]] <= SURE_WIDTH
    together[rows != NONE] = company.together[rows[rows != NONE]]
    used = np.ones(len(links), bool)
    used[which[~together]] = False
    return used
