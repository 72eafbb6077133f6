"""Routers that answer from the way back, found by who saw which address.

Two addresses of a node that follow the same node are mostly parallel links, and then a vantage that
sees one soon sees the other. If none ever saw two of the node's, each vantage has its own. Should
they be parallel links after all, a path through the one that the vantage saw is as true as before.
"""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import arc_key, rows_under
from hopfleet.maps.arrays import NONE, Array, components, distinct, neighbours
from hopfleet.maps.building.branching.nodes import varies

LEAST_AGREEMENT = 0.8  # between two vantages' faces, for one to stand in for the other


def find_faces(node: Array, links: ix.Links, seen: Array) -> tuple[ix.Faces, Array]:
    """Each vantage's faces, and which addresses are faces. `seen` are keys (address, vantage)."""
    # A face's own link may be left unproved, since another's says as much of the routers.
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
    faces = np.full((group.max(initial=0) + 1, ix.low(seen).max(initial=0) + 1), NONE, np.int32)
    faces[group[owners], ix.low(seen[rows])] = members[owners]
    _borrow(faces)
    vantages, rows = np.nonzero(faces[group].T != NONE)
    return ix.Faces(ix.pair_key(vantages, members[rows]), faces[group[rows], vantages]), has_faces


def _borrow(faces: Array) -> None:
    """Vantages whose replies go back the same way elsewhere are likely to share a face here."""
    saw = faces >= 0
    telling = faces[saw.sum(axis=1) >= faces.shape[1] / 2]
    heard = (telling >= 0).astype(float)
    shown, face = np.unique(telling[telling >= 0], return_inverse=True)
    viewers = np.zeros((len(shown), faces.shape[1]))
    viewers[face, np.nonzero(heard)[1]] = 1
    agreement = viewers.T @ viewers / (heard.T @ heard + 1)
    for own, seen in zip(faces, saw, strict=True):
        if len(lenders := np.flatnonzero(seen)):
            scores = agreement[:, lenders]
            lacking = np.flatnonzero(~seen & (scores.max(axis=1) >= LEAST_AGREEMENT))
            own[lacking] = own[lenders[scores[lacking].argmax(axis=1)]]
