"""The steps of a base that serve its tails too.

Up to their origin's network, all prefixes of a routing class are forwarded alike. So the branches
that one search has found there belong to the paths to every last hop.
"""

import numpy as np

from hopfleet.core.arrays import NONE, distinct, find, octets, strings
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import far_of

NETWORK_BYTES = 6  # an operator numbers its routers from a /48


def find_outer(index: ix.Index) -> ix.Outer:
    """Paths to other origins pass such a step's router, and neither of its ends has an address of
    the last hop's network. Either sign alone takes some of the origin's routers for outer ones."""
    steps, prefixes, node = index.steps, index.prefixes, index.nodes.node
    networks = strings(octets(index.addresses.address)[:, :NETWORK_BYTES])
    network = np.unique(networks, return_inverse=True)[1]
    home = np.append(network, NONE)[prefixes.last_hop]
    rows = np.flatnonzero(((prefixes.base == NONE) & (home != NONE))[ix.high(steps.key)])
    tree, near = ix.high(steps.key[rows]), ix.low(steps.key[rows])
    origin = np.where(prefixes.asn[tree] > 0, prefixes.asn[tree], home[tree])
    origins = np.bincount(ix.high(distinct(ix.pair_key(near, origin))))
    wanted = (origins[near] > 1) & steps.measured[rows] & np.isin(tree, prefixes.base)
    rows, tree, near = rows[wanted], tree[wanted], near[wanted]

    numbered = distinct(ix.pair_key(node, network))
    ends = near, far_of(index.arcs.key[steps.arc[rows]])
    rows = rows[np.all([find(numbered, ix.pair_key(k, home[tree])) == NONE for k in ends], axis=0)]
    return ix.Outer(steps.key[rows], steps.arc[rows])
