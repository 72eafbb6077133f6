"""Routers that answer from the way back, found by who saw which address.

Two addresses between the same two routers are mostly parallel links, and then a vantage that sees
one soon sees the other. If none ever saw both, each vantage has its own. Should they be parallel
links after all, a path through the one that the vantage saw is as true as before.
"""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import (
    NONE,
    Array,
    components,
    distinct,
    first_rows,
    run_starts,
    search,
    spans,
)

MOST_NEIGHBOURS = 16  # of an address, on either side, that are compared
LEAST_VIEWERS = 4  # of two addresses together
LEAST_AGREEMENT = 0.8  # between two vantages' faces, for one to stand in for the other


def complete(
    known: ix.Faces, replies: ix.Replies, links: ix.Links, siblings: ix.Siblings, router: Array
) -> ix.Faces:
    """The faces that all replies together show, and the planners' where these do not object."""
    seen = distinct(ix.pair_key(replies.address, replies.vantage(np.arange(len(replies.key)))))
    viewers = _viewers(seen, len(router))
    sound = ~(viewers[ix.low(known.key)] & viewers[known.face]).any(axis=1)
    known = ix.Faces(known.key[sound], known.face[sound])
    a, b = _stand_ins(links, siblings, router)
    apart = ~(viewers[a] & viewers[b]).any(axis=1)
    apart &= np.bitwise_count(viewers[a] | viewers[b]).sum(axis=1) >= LEAST_VIEWERS
    a, b = a[apart], b[apart]
    if not len(a):
        return known
    members = distinct(np.concatenate([a, b]))
    _, group = np.unique(components(len(router), a, b)[members], return_inverse=True)

    owners, saw = _partners(seen, members)
    faces = np.full((group.max() + 1, ix.low(seen).max(initial=0) + 1), NONE, np.int32)
    faces[group[owners], saw] = members[owners]
    _borrow(faces)
    wanted = faces[group]
    wanted[owners, saw] = NONE  # what a vantage saw stands
    rows, vantages = np.nonzero((wanted >= 0) & (wanted != members[:, None]))
    key = np.concatenate([ix.pair_key(vantages, members[rows]), known.key])
    face = np.concatenate([wanted[rows, vantages], known.face])
    rows = first_rows(key)
    return ix.Faces(key[rows], face[rows])


def _partners(keys: Array, firsts: Array, most: int = 1 << 16) -> tuple[Array, Array]:
    """The low halves of the sorted pair keys of each of `firsts`, after its position."""
    start, stop = (search(keys, ix.pair_key(firsts + n, np.zeros(1, np.int64))) for n in (0, 1))
    owners, rows = spans(start, np.minimum(stop, start + most))
    return owners, ix.low(keys[rows])


def _stand_ins(links: ix.Links, siblings: ix.Siblings, router: Array) -> tuple[Array, Array]:
    """Pairs of addresses that follow one router and lead to one address."""
    sure = links.doubt == 0
    near, far = links.near[sure], links.far[sure]
    backward = distinct(ix.pair_key(far, router[near]))
    middles = distinct(ix.high(backward))
    owners, before = _partners(backward, middles, MOST_NEIGHBOURS)
    middle = middles[owners]
    # Where nothing follows, the last hops of one prefix take the place of a common successor.
    ends = components(len(router), siblings.a[siblings.terminal], siblings.b[siblings.terminal])
    owners, after = _partners(distinct(ix.pair_key(near, far)), middle, MOST_NEIGHBOURS)
    after = np.concatenate([after, ends[middle] + len(router)])
    owners = np.concatenate([owners, np.arange(len(middle))])
    place = ix.pair_key(before[owners], after)
    order = place.argsort()
    middle, starts = middle[owners[order]], run_starts(place[order])
    sizes = np.diff([*starts, len(order)])
    first, second = spans(np.arange(len(order)) + 1, (starts + sizes).repeat(sizes))
    a, b = middle[first], middle[second]
    pairs = distinct(ix.pair_key(np.minimum(a, b), np.maximum(a, b)))
    return ix.high(pairs), ix.low(pairs)


def _viewers(seen: Array, addresses: int) -> Array:
    """For each address, a bit for each vantage that saw it."""
    vantage = ix.low(seen)
    bits = np.zeros((addresses, vantage.max(initial=0) // 64 + 1), "u8")
    np.bitwise_or.at(bits, (ix.high(seen), vantage // 64), 1 << (vantage % 64).astype("u8"))
    return bits


def _borrow(faces: Array) -> None:
    """Vantages whose replies go back the same way elsewhere are likely to share a face here."""
    saw = faces >= 0
    telling = faces[saw.sum(axis=1) >= faces.shape[1] / 2]
    own = faces.copy()
    for vantage in range(faces.shape[1]):
        rows = telling[telling[:, vantage] >= 0]
        agreement = (rows == rows[:, vantage, None]).sum(axis=0) / ((rows >= 0).sum(axis=0) + 1)
        lacking = np.flatnonzero(~saw[:, vantage])
        scores = saw[lacking] * agreement
        lender = scores.argmax(axis=1)
        is_alike = scores.max(axis=1) >= LEAST_AGREEMENT
        faces[lacking[is_alike], vantage] = own[lacking, lender][is_alike]
