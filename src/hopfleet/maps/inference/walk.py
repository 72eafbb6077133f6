"""Path inference: join approaches, crossings and trees, for many pairs at once.

Paths are the rows of a matrix. Column 0 is hop 1, and a cell is an address id or a marker.
"""

from collections.abc import Iterator

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.maps import index as ix
from hopfleet.maps.arcs import arcs_between, rows_at
from hopfleet.maps.arrays import NONE, Array, find, packed, run_starts, search, spans

END, SILENT, UNKNOWN = -1, -2, -3
WIDTH = MAX_HOP_LIMIT + 1  # leaves room to say that a path goes on
PAIRS_PER_CHUNK = 5_000  # the most to walk at once: more would leave the CPU's cache


def walk(index: ix.Index, vantages: Array, prefixes: Array) -> Array:
    """The spine of each pair: one flow's path. A path whose end is not known ends with UNKNOWN."""
    cells = walk_masked(index, vantages, prefixes)
    unmask_cells(index, cells, prefixes)
    follow_traces(index.traces, cells, vantages, prefixes)
    return cells


def follow_traces(traces: ix.Traces, cells: Array, vantages: Array, prefixes: Array) -> Array:
    """Give the pairs that have a trace of their own its cells. Returns whether each has."""
    is_traced = np.zeros(len(cells), bool)
    if len(traces.key):
        start = ix.reply_key(prefixes, vantages, 0, 0)
        paths, rows = spans(search(traces.key, start), search(traces.key, start + (1 << 16)))
        is_traced[paths], cells[paths] = True, END
        cells[paths, ix.hop_of(traces.key[rows]) - 1] = traces.cell[rows]
    return is_traced


def walk_masked(index: ix.Index, vantages: Array, prefixes: Array) -> Array:
    """The same, with stand-ins."""
    cells = walk_steps(index, vantages, prefixes)
    if len(index.nodes.node):
        _cut_detours(index, cells, prefixes)
    if len(index.faces.key):
        _turn_faces(index.faces, cells, vantages)
    return cells


def walk_steps(index: ix.Index, vantages: Array, prefixes: Array) -> Array:
    """The same, with whichever face of a router the steps hold."""
    trees, loops = index.prefixes.tree[prefixes], index.prefixes.loops(prefixes)
    cells = np.full((len(trees), WIDTH), END, np.int32)
    crossing = _crossing(index, trees, vantages)
    grafted = np.flatnonzero((crossing == NONE) & (trees != NONE))
    bases = index.prefixes.base[trees[grafted]]
    crossing[grafted] = _crossing(index, bases, vantages[grafted])

    cells[crossing == NONE, 0] = UNKNOWN
    paths = np.flatnonzero(crossing != NONE)
    crossing = crossing[paths]
    hop, address = index.crossings.hop[crossing].astype(np.int64), index.crossings.address[crossing]
    _fill(cells, paths, np.zeros_like(hop), hop, UNKNOWN)
    cells[paths, hop - 1] = address
    _go_back(index.approaches, cells, paths, hop, index.crossings.approach[crossing])
    _go_on(index.onward, cells, paths, hop, index.crossings.step[crossing], loops)
    if len(grafted):
        _graft(index.onward, cells, grafted, trees[grafted], loops)
    return cells


def chunks(pairs: int) -> Iterator[slice]:
    return (slice(start, start + PAIRS_PER_CHUNK) for start in range(0, pairs, PAIRS_PER_CHUNK))


def lengths(cells: Array) -> Array:
    counts: Array = (cells != END).sum(axis=1)
    return counts


def is_complete(cells: Array) -> Array:
    complete: Array = (cells != UNKNOWN).all(axis=1)
    return complete


def answering(cells: Array) -> tuple[Array, Array, Array]:
    """The path, column and address of each cell that has one, in order."""
    paths, columns = np.nonzero(cells >= 0)
    return paths, columns, cells[paths, columns]


def answering_before(cells: Array) -> Array:
    """For each cell, the last one before it that is not SILENT, or END at the start."""
    before = np.full_like(cells, END)
    for column in range(1, lengths(cells).max(initial=0)):
        last = cells[:, column - 1]
        before[:, column] = np.where(last == SILENT, before[:, column - 1], last)
    return before


def _crossing(index: ix.Index, trees: Array, vantages: Array) -> Array:
    return find(index.crossings.key, ix.pair_key(trees, vantages))


def _fill(cells: Array, paths: Array, start: Array, stop: Array, marker: int) -> None:
    owners, columns = spans(start, stop)
    cells[paths[owners], columns] = marker


def _go_back(
    approaches: ix.Approaches, cells: Array, paths: Array, hop: Array, rows: Array
) -> None:
    """Fill in the hops before `hop`, starting with the approaches in `rows`."""
    while (going := rows != NONE).any():
        paths, rows, hop = paths[going], rows[going], hop[going]
        near, gap = approaches.near[rows], approaches.gap[rows]
        before = np.maximum(hop - 1 - gap, 0)
        if gap.any():
            _fill(cells, paths, before, hop - 1, SILENT)
        named = (near != NONE) & (before > 0)
        cells[paths[named], before[named] - 1] = near[named]
        rows, hop = approaches.previous[rows], before


def _go_on(
    onward: ix.Onward, cells: Array, paths: Array, hop: Array, rows: Array, loops: Array
) -> None:
    """Fill in the hops after `hop`, starting with the steps in `rows`."""
    while len(paths):
        missing = rows == NONE
        if missing.any():
            cells[paths[missing], hop[missing]] = UNKNOWN
            paths, rows, hop = paths[~missing], rows[~missing], hop[~missing]
        far, gap = onward.far[rows], onward.gap[rows]
        after = hop + 1 + gap
        going = far != NONE
        # Coming round again ends a prefix that loops. Elsewhere the steps contradict each other.
        again = going & (cells[paths, : hop.max(initial=0)] == far[:, None]).any(axis=1)
        lost = (again & ~loops[paths]) | (going & ~again & (after > MAX_HOP_LIMIT))
        cells[paths[lost], hop[lost]] = UNKNOWN
        going &= ~(again | lost)
        paths, rows, hop, after = paths[going], rows[going], hop[going], after[going]
        if gap.any():
            _fill(cells, paths, hop, after - 1, SILENT)
        cells[paths, after - 1] = far[going]
        rows, hop = onward.next[rows], after


def _graft(onward: ix.Onward, cells: Array, paths: Array, trees: Array, loops: Array) -> None:
    """`paths` run through their trees' bases. Switch each to its tree where it first meets it."""
    owners, columns = np.nonzero(cells[paths] >= 0)
    rows = find(onward.key, ix.pair_key(trees[owners], cells[paths[owners], columns]))
    met = np.flatnonzero(rows != NONE)
    joined, first = np.unique(owners[met], return_index=True)
    met = met[first]
    hop = np.zeros(len(paths), np.int64)
    hop[joined] = columns[met] + 1
    steps = np.full(len(paths), NONE)
    steps[joined] = rows[met]
    cells[paths] = np.where(np.arange(WIDTH) < hop[:, None], cells[paths], END)
    _go_on(onward, cells, paths, hop, steps, loops)


def _cut_detours(index: ix.Index, cells: Array, prefixes: Array) -> None:
    """A path that comes back to a router goes on from its first visit, unless flows toward its
    tree were seen to leave that way."""
    paths, columns, addresses = answering(cells)
    keys = ix.pair_key(paths, index.nodes.node[addresses])
    order = keys.argsort(kind="stable")
    is_again = keys[order[1:]] == keys[order[:-1]]
    first, again = order[:-1][is_again], order[1:][is_again]
    turns = _turns_back(index, paths, columns, addresses)
    first, again = np.append(first, turns), np.append(again, turns + 2)
    is_detour = (again - first > 1) & ~index.prefixes.loops(prefixes[paths[first]])
    first, again = first[is_detour], again[is_detour]
    gaps = columns[first + 1] - columns[first] - 1
    arcs = arcs_between(index, addresses[first], addresses[first + 1], gaps)
    trees = index.prefixes.tree[prefixes[paths[first]]]
    owners, rows = rows_at(index.steps.key, ix.pair_key(trees, ix.low(keys[first])))
    seen = owners[index.steps.measured[rows] & (index.steps.arc[rows] == arcs[owners])]
    first, again = np.delete(first, seen), np.delete(again, seen)
    widest = np.lexsort((first - again, paths[first]))
    widest = widest[run_starts(paths[first[widest]])]
    for path, start, stop in zip(
        paths[first[widest]], columns[first[widest]], columns[again[widest]], strict=True
    ):
        cells[path, start + 1 :] = np.append(cells[path, stop + 1 :], [END] * (stop - start))


def _turns_back(index: ix.Index, paths: Array, columns: Array, addresses: Array) -> Array:
    """The hops whose router a path may be back at two hops later, if more speaks for that.

    It does if those two are the ends of one link, which no flow met in a row. Or the step away was
    never proved, and lies behind a per-packet balancer: it then leads back into a longer branch.
    """
    identity, links = index.identities.identity, index.links
    rows = np.flatnonzero((paths[:-2] == paths[2:]) & (columns[:-2] + 2 == columns[2:]))
    router = identity if len(identity) else index.addresses.router
    rows = rows[router[addresses[rows]] == router[addresses[rows + 2]]]
    is_mixed = arcs_between(index, addresses[rows], addresses[rows + 1], np.array(0)) == NONE
    if is_mixed.any():
        is_mixed &= np.isin(addresses[rows], links.far[np.asarray(links.doubt) == ix.PER_PACKET])
    mixed, rows = rows[is_mixed], rows[~is_mixed]
    owners, known = rows_at(links.near, addresses[rows + 1])
    rows = np.delete(rows, owners[links.far[known] == addresses[rows[owners] + 2]])
    ends = (packed(index.addresses.address[addresses[rows + n]]) for n in (1, 2))
    return np.append(mixed, np.compress(list(map(share_a_link, *ends)), rows))


def _turn_faces(faces: ix.Faces, cells: Array, vantages: Array) -> None:
    """Some routers answer each vantage from the interface that leads back to it."""
    paths, columns = np.nonzero(cells >= 0)
    rows = find(faces.key, ix.pair_key(vantages[paths], cells[paths, columns]))
    turned = rows != NONE
    cells[paths[turned], columns[turned]] = faces.face[rows[turned]]


def unmask(index: ix.Index, addresses: Array, prefixes: Array) -> Array:
    """What a router answers from, toward each prefix, in the place of its stand-in."""
    shown = index.stand_ins.show(addresses)
    targets = index.prefixes.address[prefixes[shown == NONE]]
    shown[shown == NONE] = find(index.addresses.address, targets)
    return shown


def unmask_cells(index: ix.Index, cells: Array, prefixes: Array) -> None:
    if len(index.stand_ins.address):
        paths, columns, addresses = answering(cells)
        cells[paths, columns] = unmask(index, addresses, prefixes[paths])
