"""Routers that answer from the way back, found by who saw which address.

Two addresses of a node that follow the same node are mostly parallel links, and then a vantage that
sees one soon sees the other. If none ever saw two of the node's, each vantage has its own. Should
they be parallel links after all, a path through the one that the vantage saw is as true as before.
"""

import numpy as np

from hopfleet.core.arrays import NONE, Array, components, distinct, neighbours
from hopfleet.evidence.nodes import varies
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arc_key, rows_under

LEAST_AGREEMENT = 0.8  # between two vantages' reply sources, for one to stand in for the other


def find_reply_sources(node: Array, links: ix.Links, seen: Array) -> tuple[ix.ReplySources, Array]:
    """Each vantage's reply sources, and a mask of them all. `seen` are keys (address, vantage)."""
    # A reply source's own link may be left unproved, since another's says as much of the routers.
    met = links.take(np.isin(links.doubt, (0, ix.UNCONFIRMED, ix.PER_PACKET)))
    met = met.take(node[met.near] != node[met.far])
    arc = arc_key(node[met.near], node[met.far], met.gap)
    _, a, b = neighbours(distinct(ix.pair_key(distinct(arc).searchsorted(arc), met.far)))
    steady = ~varies(node, seen)[a]
    a, b = a[steady], b[steady]
    has_faces = np.zeros(len(node), bool)
    has_faces[a] = has_faces[b] = True
    members = np.flatnonzero(has_faces)
    _, group = np.unique(components(len(node), a, b)[members], return_inverse=True)

    owners, rows = rows_under(seen, members)
    reply_sources = np.full(
        (group.max(initial=0) + 1, ix.low(seen).max(initial=0) + 1), NONE, np.int32
    )
    reply_sources[group[owners], ix.low(seen[rows])] = members[owners]
    _borrow(reply_sources)
    vantages, rows = np.nonzero(reply_sources[group].T != NONE)
    return ix.ReplySources(
        ix.pair_key(vantages, members[rows]), reply_sources[group[rows], vantages]
    ), has_faces


def _borrow(reply_sources: Array) -> None:
    """Vantages whose replies go back the same way elsewhere tend to share a reply source here."""
    saw = reply_sources >= 0
    telling = reply_sources[saw.sum(axis=1) >= reply_sources.shape[1] / 2]
    heard = (telling >= 0).astype(float)
    shown, reply_source = np.unique(telling[telling >= 0], return_inverse=True)
    viewers = np.zeros((len(shown), reply_sources.shape[1]))
    viewers[reply_source, np.nonzero(heard)[1]] = 1
    agreement = viewers.T @ viewers / (heard.T @ heard + 1)
    for own, seen in zip(reply_sources, saw, strict=True):
        if len(lenders := np.flatnonzero(seen)):
            scores = agreement[:, lenders]
            lacking = np.flatnonzero(~seen & (scores.max(axis=1) >= LEAST_AGREEMENT))
            own[lacking] = own[lenders[scores[lacking].argmax(axis=1)]]
