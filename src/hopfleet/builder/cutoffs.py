"""A pair that a router on its way refuses has its path end there, whatever its tree says."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import NONE, Array, distinct, find, last_rows, run_starts, to_numpy
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.inference.walk import END, UNKNOWN, WIDTH, chunks, lengths, walk
from hopfleet.maps.paths import replies_of

OWN_HOPS = 2  # as a rule, lie on a vantage's way to everything
WAYS_TRIED = 32  # of a vantage's other paths, for one that passes the router


class Refused:
    """The pairs of the table `cutoffs`, but for rows of which any has got further."""

    def __init__(self, index: ix.Index, table: pa.Table, book: AddressBook) -> None:
        prefix = to_numpy(pc.list_flatten(table["prefixes"])).astype(np.int64)
        row = to_numpy(pc.list_parent_indices(table["prefixes"]))
        key = ix.pair_key(prefix, to_numpy(table["vantage"])[row])
        key, row = key[latest := last_rows(key)], row[latest]
        sender, hop = book.ids(table["responder"])[row], to_numpy(table["hop"])[row]
        prefixes, router = index.prefixes, index.addresses.router
        holds = is_traced(prefixes.ending[ix.high(key)])
        # One that leads nowhere is a last hop, as at another site of the prefix.
        holds &= (hop <= OWN_HOPS) | np.isin(router[sender], router[index.links.near])
        holds &= router[sender] != router[prefixes.last_hop[ix.high(key)]]
        owners, rows = replies_of(replies := index.replies, ix.low(key), ix.high(key))
        is_past = replies.outcome(rows) == Outcome.TIME_EXCEEDED
        has_passed = find(index.arrivals.key, key) != NONE
        has_passed[owners[is_past & (replies.hop(rows) > hop[owners])]] = True
        holds &= ~np.isin(row, row[has_passed])  # the route flaps, or only a branch lacks it
        self._key, self._sender, self._hop = key[holds], sender[holds], hop[holds]
        refusal = ix.pair_key(ix.high(self._key), self._sender)
        row, kept = row[holds], last_rows(refusal)
        columns = (to_numpy(table[name])[row[kept]] for name in ("outcome", "code"))
        self.cutoffs = ix.Cutoffs(refusal[kept], *columns)

    def with_paths(self, index: ix.Index) -> ix.Index:
        """Each of them gets a path of its own, unless its tree's ends at that router."""
        if not len(self._key):
            return index
        usual, way = self._usual_ways(index)
        keys, cells = [], []
        for chunk in chunks(len(self._key)):
            key = self._key[chunk]
            spines = walk(index, ix.low(key), ix.high(key))
            cut = _up_to(index, spines, self._sender[chunk])
            cut = np.where(lengths(cut)[:, None] > 0, cut, usual[way[chunk]])
            pairs, columns = np.nonzero((cut != END) & (cut != spines).any(axis=1)[:, None])
            keys.append(ix.reply_key(ix.high(key[pairs]), ix.low(key[pairs]), columns + 1, 0))
            cells.append(cut[pairs, columns])
        traces = ix.Traces(np.concatenate(keys), np.concatenate(cells))
        return replace(index, traces=traces, watched=traces)

    def whole_trees(self, prefixes: ix.Prefixes) -> Array:
        """The keys (tree, vantage) of the trees without a base whose every prefix is refused."""
        trees, placed = prefixes.tree, prefixes.tree != NONE
        bases = np.where(~placed | (prefixes.base[trees] == NONE), trees, prefixes.base[trees])
        key = self._key[placed[ix.high(self._key)]]
        keys, counts = np.unique(ix.pair_key(bases[ix.high(key)], ix.low(key)), return_counts=True)
        sizes = np.bincount(bases[placed], minlength=len(bases))
        return np.compress(counts == sizes[ix.high(keys)], keys)

    def _usual_ways(self, index: ix.Index) -> tuple[Array, Array]:
        """A vantage's way to each router that refuses it, and the row of each pair."""
        stops = ix.pair_key(ix.low(self._key), self._sender)
        stops, first, way = np.unique(stops, return_index=True, return_inverse=True)
        ways, joined = np.full((len(stops), WIDTH), END, np.int32), index.crossings.key
        joined = joined[np.isin(ix.low(joined), distinct(ix.high(stops)))]
        joined = np.sort(ix.pair_key(ix.low(joined), ix.high(joined)))
        starts = run_starts(ix.high(joined))
        trees = dict(
            zip(ix.high(joined[starts]), np.split(ix.low(joined), starts)[1:], strict=True)
        )
        for n, (vantage, sender) in enumerate(zip(ix.high(stops), ix.low(stops), strict=True)):
            tree, hop = index.prefixes.tree[ix.high(self._key[first[n]])], self._hop[first[n]]
            some = trees.get(vantage, joined[:0])
            some = some[:: len(some) // WAYS_TRIED + 1]
            some = np.append([tree, index.prefixes.base[tree]] if tree != NONE else some[:0], some)
            some = some[some != NONE]
            spines = walk(index, np.full(len(some), vantage), some)
            passing = _up_to(index, spines, np.full(len(some), sender))
            ways[n, :hop], ways[n, hop - 1] = UNKNOWN, sender
            if len(found := np.flatnonzero(lengths(passing))):
                ways[n] = passing[found[0]]
            elif hop <= OWN_HOPS and len(found := np.flatnonzero(lengths(spines) > hop)):
                ways[n, : hop - 1] = spines[found[0], : hop - 1]
        return ways, way


def _up_to(index: ix.Index, spines: Array, senders: Array) -> Array:
    """Each as far as the sender's router, which then has that address. Empty if it is not there."""
    router = index.addresses.router
    is_it = (spines >= 0) & (router[spines.clip(0)] == router[senders, None])
    length = np.where(is_it.any(axis=1), is_it.argmax(axis=1) + 1, 0)
    cut: Array = np.where(np.arange(WIDTH) < length[:, None], spines, np.int32(END))
    cut[length > 0, length[length > 0] - 1] = senders[length > 0]
    return cut
