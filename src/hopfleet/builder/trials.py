"""Published paths put to the test of the sample.

No trace shows that a path is wrong, since the flows that bear it out may be rare. But a path says
how rare they are. So each address that it lists is a claim, with a known chance of going unseen.
"""

import math
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, run_starts, spans
from hopfleet.evidence import rules
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.walk import SILENT, WIDTH, lengths, unmask
from hopfleet.maps.inference.widening import Graphs, widen
from hopfleet.maps.paths import Paths

_GOES_ON = SILENT + 1  # an answer that is neither silence nor an address


class Probes(NamedTuple):
    """The sample's results."""

    place: Array  # the pair's number times WIDTH, plus the hop less one
    flow: Array
    responder: Array
    is_hop: Array


class Claims(NamedTuple):
    path: Array
    seen: Array
    unseen_odds: Array  # the chance that the sample would miss it, although it is true


def claims_of(
    index: ix.Index, vantages: Array, prefixes: Array, paths: Paths, probes: Probes
) -> Claims:
    """Each listed address and silent hop, and for each path that no router follows its end."""
    flat, loops = paths.cells.ravel(), index.prefixes.loops(prefixes)
    places = np.flatnonzero((flat >= 0) | (flat == SILENT))
    ends = (np.arange(len(prefixes)) * WIDTH + lengths(paths.cells))[~loops]
    listed = _key(places, flat[places]), _key(paths.branch_cells, paths.branches)
    key = distinct(np.concatenate([*listed, _key(ends, SILENT)]))
    place = ix.high(key)

    graphs = widen(index, vantages, prefixes)
    known, shares = _flow_shares(index, graphs, prefixes)
    rows = find(known, key)
    share = np.where(rows == NONE, 1 / np.bincount(place)[place], np.append(shares, 0)[rows])

    answers = distinct(_key(probes.place, _answers(probes, ends)))
    seen = find(answers, key) != NONE
    asked, widths = (np.bincount(a, minlength=len(flat)) for a in (probes.place, ix.high(answers)))
    # Answers that the path does not list are further branches, which take their share.
    unlisted = widths - np.bincount(place[seen], minlength=len(flat))
    listed_here = np.bincount(place)[place]
    share *= listed_here / (listed_here + unlisted[place] + (seen & (widths[place] == 1)))
    # Without this answer, the sample would have stopped sooner.
    enough = np.array([rules.flows_needed(max(n - 1, 1)) for n in range(widths.max() + 1)])
    flows = np.where(seen, np.minimum(asked[place], enough[widths[place]]), asked[place])
    odds = (1 - share) ** flows
    # Each of a hop's addresses may well go unseen, but hardly any so many of them together.
    missed, missed_share = (np.bincount(place, part * ~seen)[place] for part in (1, share))
    choices = np.array(list(map(math.comb, listed_here, missed.astype(int))), float)
    together = choices * (1 - missed_share.clip(max=1)) ** flows
    return Claims(place // WIDTH, seen, np.where(seen, odds, np.minimum(odds, together)))


def _answers(probes: Probes, ends: Array) -> Array:
    """Silence bears out the end of a path only in a flow that meets no router further on."""
    flows, flow = np.unique(probes.flow, return_inverse=True)
    furthest = np.zeros(len(flows), int)
    np.maximum.at(furthest, flow[probes.is_hop], probes.place[probes.is_hop])
    goes_on = np.isin(probes.place, ends) & (furthest[flow] > probes.place)
    return np.select([probes.is_hop, goes_on], [probes.responder, _GOES_ON], SILENT)


def _key(places: Array, addresses: Array | int) -> Array:
    return ix.pair_key(places, np.asarray(addresses) - SILENT)


def _flow_shares(index: ix.Index, graphs: Graphs, prefixes: Array) -> tuple[Array, Array]:
    """The keys of what flows meet, and the share that does if every router splits them evenly
    among its links."""
    links = np.maximum(np.bincount(graphs.edge, minlength=len(graphs.near)), 1)
    split = links / np.bincount(graphs.near, links)[graphs.near]
    arrived = np.zeros((2 * WIDTH, len(graphs.path)))
    arrived[0, graphs.node == NONE] = 1
    for hop in range(WIDTH - 1):
        np.add.at(arrived, (hop + 1 + graphs.gap, graphs.far), arrived[hop, graphs.near] * split)

    hops, edges = np.nonzero(arrived[: WIDTH - 1, graphs.near])
    fits = hops + graphs.gap[edges] < WIDTH - 1
    hops, edges = hops[fits], edges[fits]
    path = graphs.path[graphs.near[edges]]
    start, share = path * WIDTH + hops, arrived[hops, graphs.near[edges]] * split[edges]
    stop = start + graphs.gap[edges]
    silent, silences = spans(start, stop)
    named, rows = spans(graphs.edge.searchsorted(edges), graphs.edge.searchsorted(edges + 1))
    addresses = unmask(index, graphs.address[rows], prefixes[path[named]])
    last_hops, last = np.nonzero(arrived[:WIDTH] * graphs.is_end)
    silences = np.append(silences, graphs.path[last] * WIDTH + last_hops)
    key = np.append(_key(silences, SILENT), _key(stop[named], addresses))
    shares = np.concatenate(
        [share[silent], arrived[last_hops, last], (share / links[edges])[named]]
    )
    order = key.argsort()
    starts = run_starts(key[order])
    return key[order[starts]], np.add.reduceat(shares[order], starts).clip(max=1)
