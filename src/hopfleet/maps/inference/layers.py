"""From a graph of branches to a list of hops, through which one whole flow runs."""

from typing import NamedTuple

import numpy as np

from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.maps.arcs import rows_at
from hopfleet.maps.arrays import NONE, Array, first_rows, run_starts, spans
from hopfleet.maps.inference.walk import END, SILENT, WIDTH
from hopfleet.maps.inference.widening import Graphs

# A flow's price is the sum over its edges. A silent hop hides other flows' answers, so the list
# follows a flow with the least silence. Of those it takes one whose silences raise the least
# misgivings, and of those the longest.
_OFF_SPINE, _MISGIVING, _SILENCE, _NO_ADDRESS = 1, WIDTH, WIDTH**3, WIDTH**4
_UNREACHED = WIDTH**5


class Layers(NamedTuple):
    paths: Array  # those that have a whole flow, and no cycle
    cells: Array  # for each of them, that flow, as from `walk`
    places: Array  # the flat position of every address that some flow meets
    addresses: Array


def lay_out(graphs: Graphs, least: Array, misgivings: Array) -> Layers:
    """A list has at `least` so many hops, if any of its flows has. `misgivings` has a row for each
    path, and a column for each hop."""
    shown = np.full(len(graphs.near), NONE)
    firsts = run_starts(graphs.edge)
    shown[graphs.edge[firsts]] = graphs.address[firsts]
    arrivals, prices, ways = _spread(graphs, shown, misgivings)

    length, end = np.zeros(len(misgivings), int), np.zeros(len(misgivings), int)
    ends = np.flatnonzero(graphs.is_end)
    silences = np.full(len(misgivings), most := _NO_ADDRESS // _MISGIVING - 1)
    for hops, price in enumerate(prices):
        silences[length < least] = most
        whole = ends[price[ends] // _MISGIVING <= silences[graphs.path[ends]]]
        whole = whole[price[whole].argsort(kind="stable")[::-1]]  # the cheapest is assigned last
        length[graphs.path[whole]], end[graphs.path[whole]] = hops, whole
        silences[graphs.path[whole]] = price[whole] // _MISGIVING
    if len(prices) > MAX_HOP_LIMIT + 1:
        length[graphs.path[prices[-1] < _UNREACHED]] = 0
    paths = np.flatnonzero(length)
    cells = np.where(np.arange(WIDTH) < length[paths, None], SILENT, END).astype(np.int32)
    rows, hop, place = np.arange(len(paths)), length[paths], end[paths]
    way = np.stack(ways)
    while len(rows):
        edge = way[hop, place]
        cells[rows, hop - 1] = shown[edge]
        hop, place = hop - 1 - graphs.gap[edge], graphs.near[edge]
        rows, hop, place = rows[hop > 0], hop[hop > 0], place[hop > 0]

    edge = np.concatenate(arrivals)
    hop = np.arange(len(arrivals)).repeat(list(map(len, arrivals)))
    path = graphs.path[graphs.far[edge]]
    listed = hop <= length[path]
    owners, rows = rows_at(graphs.edge, edge[listed])
    places = (path * WIDTH + hop - 1)[listed]
    return Layers(paths, cells, places[owners], graphs.address[rows])


def _spread(graphs: Graphs, shown: Array, misgivings: Array) -> tuple[list[Array], ...]:
    """By hop: the edges that end there, and for each place the least price and its last edge."""
    cost = _OFF_SPINE * ~graphs.on_spine + _NO_ADDRESS * (shown == NONE)
    cost += _SILENCE * graphs.gap.astype(np.int64)
    count = len(graphs.path)
    bounds = graphs.near.searchsorted(np.arange(count + 1))
    reached = np.flatnonzero(graphs.node == NONE)
    prices, ways = [np.full(count, _UNREACHED, np.int32)], [np.zeros(count, np.int32)]
    prices[0][reached] = 0
    arrivals = [np.zeros(0, np.int64)]
    edge = due = offer = arrivals[0]  # flows on their way, through silent hops
    for hop in range(1, MAX_HOP_LIMIT + 2):
        owners, leaving = spans(bounds[reached], bounds[reached + 1])
        edge, due = np.append(edge, leaving), np.append(due, hop + graphs.gap[leaving])
        price = prices[-1][reached[owners]]
        misgiving = (graphs.gap[leaving] > 0) * misgivings[graphs.path[reached[owners]], hop - 1]
        offer = np.append(offer, price + cost[leaving] + _MISGIVING * misgiving)
        if not len(edge):
            break
        now = (due == hop) | (hop > MAX_HOP_LIMIT)
        order = offer[now].argsort(kind="stable")  # no tie may depend on the other paths
        arriving, offered = edge[now][order], offer[now][order]
        edge, due, offer = edge[~now], due[~now], offer[~now]
        cheapest = first_rows(graphs.far[arriving])
        reached = graphs.far[arriving[cheapest]]
        arrivals.append(arriving)
        prices.append(np.full(count, _UNREACHED, np.int32))
        ways.append(np.zeros(count, np.int32))
        prices[-1][reached] = np.minimum(offered[cheapest], _NO_ADDRESS)
        ways[-1][reached] = arriving[cheapest]
    return arrivals, prices, ways
