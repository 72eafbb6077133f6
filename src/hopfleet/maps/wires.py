"""A map's links are directed, and a wire carries two. Which link is the way back of another?"""

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, packed


def same_router(index: ix.Index, addresses: Array) -> Array:
    """By address: whether it is a confirmed alias of one of these, or leads on as one does."""
    found = np.isin(index.addresses.router, index.addresses.router[addresses])
    node = index.nodes.node
    return np.isin(node, node[found]) if len(node) else found


def ways_back(index: ix.Index, near: Array, far: Array) -> Array:
    """The rows of the links that run against those from `near`'s router to the addresses `far`.

    The ends of a wire share a subnet, which tells parallel wires apart and makes up for one
    router's unknown aliases. Where none is shared, all links from one router to the other count.
    """
    links, address = index.links, index.addresses.address
    leaves, enters = same_router(index, far)[links.near], same_router(index, near)[links.far]
    rows = np.flatnonzero((leaves | enters) & ~np.isin(links.far, far))
    ends = packed(address[far])
    is_mate = [
        any(share_a_link(each, end) for end in ends) for each in packed(address[links.far[rows]])
    ]
    mated = rows[np.array(is_mate, bool)]
    # An address from which probes went on to `far` is an egress, and met on the way there.
    mated = mated[~np.isin(links.far[mated], links.near[np.isin(links.far, far)]) | leaves[mated]]
    mated = mated[~np.isin(links.near[mated], far) | enters[mated]]
    between = np.flatnonzero(leaves & enters)
    return mated if len(mated) and len(far) == 1 else np.union1d(mated, between)
