"""Whether a pair's branches pass a router or a link, and whether they all do."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array
from hopfleet.maps.branching.arcs import near_of, rows_at
from hopfleet.maps.branching.layers import lay_out
from hopfleet.maps.branching.widening import Graphs, widen
from hopfleet.maps.candidates import Subject
from hopfleet.maps.paths import infer
from hopfleet.maps.walk import END, SILENT, answering_before, chunks, unmask, walk_masked


def uses(
    index: ix.Index, vantages: Array, prefixes: Array, subject: Subject
) -> tuple[Array, Array]:
    """By pair: whether a branch crosses the subject, and whether all do."""
    found = np.zeros((2, len(prefixes)), bool)
    for chunk in chunks(len(prefixes)):
        vantage, prefix, verdicts = vantages[chunk], prefixes[chunk], found[:, chunk]
        rest = np.ones(len(prefix), bool)
        if len(index.arcs.key):
            graphs = widen(index, walk_masked(index, vantage, prefix), vantage, prefix)
            verdicts[:] = _by_graph(index, graphs, prefix, subject)
            rest[lay_out(graphs, len(prefix)).paths] = False
        verdicts[:, rest] = _by_hop(index, vantage[rest], prefix[rest], subject)
    return found[0], found[1]


def _by_graph(index: ix.Index, graphs: Graphs, prefixes: Array, subject: Subject) -> Array:
    """A link crosses if it does so from any address of its near place, which are one router's."""
    near, far = graphs.near[graphs.edge], graphs.far[graphs.edge]
    address = unmask(index, graphs.address, prefixes[graphs.path[far]])
    order = far.argsort()
    links, rows = rows_at(far[order], near)
    crosses = subject(np.full_like(address, END), address)
    crosses[links[subject(address[order[rows]], address[links])]] = True

    crossing, clear = np.zeros((2, len(graphs.near)), bool)
    crossing[graphs.edge[crosses]] = clear[graphs.edge[~crosses]] = True
    reached = graphs.node == NONE
    while (fresh := clear & reached[graphs.near] & ~reached[graphs.far]).any():
        reached[graphs.far[fresh]] = True
    is_open = np.bincount(graphs.near, minlength=len(reached)) == 0  # where it rejoins is unknown
    found = np.zeros((2, len(prefixes)), bool)
    found[:, graphs.path[graphs.far[crossing]]] = True
    found[1, graphs.path[reached & (graphs.is_end | is_open)]] = False
    return found


def _by_hop(index: ix.Index, vantages: Array, prefixes: Array, subject: Subject) -> Array:
    """For paths that have no graph: each branch is taken to follow the hop before's first."""
    paths = infer(index, vantages, prefixes)
    paths.cells.flat[paths.doubted] = SILENT  # either way, its two ends follow one another
    before = answering_before(paths.cells).ravel()
    some = subject(before, paths.cells.ravel())
    every, across = some.copy(), subject(before[paths.branch_cells], paths.branches)
    some[paths.branch_cells[across]] = True
    every[paths.branch_cells[~across]] = False
    every &= ~np.isin(np.arange(len(every)) - 1, paths.branch_cells)
    return np.asarray(np.reshape([some, every], (2, *paths.cells.shape)).any(axis=2))


def forks(index: ix.Index, subject: Subject) -> Array:
    """The addresses at which a branch may leave a spine for the subject."""
    links, steps, leads = index.links, index.steps, index.leads
    near = np.zeros(len(index.addresses.router), bool)
    near[links.near[subject(links.near, links.far)]] = True
    if not len(index.arcs.key):
        return near
    node = index.nodes.node
    goals = np.zeros(len(node), bool)
    goals[node[near]] = True
    is_branch = np.zeros(len(index.arcs.key) + 1, bool)  # the last is for NONE
    forked = np.flatnonzero(steps.key[1:] == steps.key[:-1])
    is_branch[index.forks.arc] = is_branch[steps.arc[forked]] = True
    is_branch[steps.arc[forked + 1]] = True
    toward = leads.arc[goals[ix.low(leads.key)]]
    goals[near_of(index.arcs.key[toward[is_branch[toward]]])] = True
    forking: Array = goals[node]
    return forking
