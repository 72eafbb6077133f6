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

MOST_TELLING = 64  # routers, the most widely seen, by which vantages are compared
DISAGREEMENT = 4.0  # in nats, for each at which two have seen different reply sources
MAJORITY = 0.8  # of the votes
NONE_ALIKE = 0.05  # the vote for a reply source that nobody has seen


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
    """Vantages whose replies go back the same way elsewhere tend to share a reply source here.
    So those that saw one vote, each by the odds that it shares the other's ways back."""
    saw = reply_sources >= 0
    telling = reply_sources[np.argsort(-saw.sum(axis=1), kind="stable")[:MOST_TELLING]]
    heard = (telling >= 0).astype(float)
    routers, vantages = np.nonzero(heard)
    shown, reply_source = np.unique(telling[routers, vantages], return_inverse=True)
    viewers, weighted = np.zeros((2, len(shown), reply_sources.shape[1]))
    viewers[reply_source, vantages] = 1
    # The rarer a reply source is, the more it says that two have both seen it.
    share = viewers.sum(axis=1)[reply_source] / heard.sum(axis=1)[routers]
    weighted[reply_source, vantages] = DISAGREEMENT - np.log(share)
    nats = viewers.T @ weighted - DISAGREEMENT * (heard.T @ heard)
    np.fill_diagonal(nats, 0)
    odds = np.exp(nats - nats.max(axis=1, keepdims=True))
    for own, seen in zip(reply_sources, saw, strict=True):
        if seen.any():
            choices, choice = np.unique(own[seen], return_inverse=True)
            votes = odds[:, seen] @ np.eye(len(choices))[choice]
            is_clear = ~seen & (votes.max(axis=1) > MAJORITY * (votes.sum(axis=1) + NONE_ALIKE))
            own[is_clear] = choices[votes[is_clear].argmax(axis=1)]
