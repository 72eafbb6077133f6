"""The last map, in this round's ids. Nothing in it is a fact: it only says where to look."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from random import Random
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job
from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, inverse, packed, run_starts, strings
from hopfleet.maps.branching.arcs import far_of, near_of, rows_under
from hopfleet.maps.paths import infer
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import END, SILENT, WIDTH, is_complete, lengths, walk_steps
from hopfleet.planner import constants
from hopfleet.planner.graph import THE_TARGET, Between
from hopfleet.planner.proving import Pair


class Passage(NamedTuple):
    """A flow that met a pair, whose far end answered at `hop`. An id that is gone is NONE."""

    pair: Pair
    vantage: int
    prefix: int
    hop: int
    target: Address
    flow: int


class Spot(NamedTuple):
    """Where some flows may meet a pair's far end."""

    vantage: int
    prefix: int
    hop: int


class Stop(NamedTuple):
    """A router on a spine. The last of a spine has no address, and stands for its end."""

    address: Address | None
    hop: int
    between: Between


class OldTree(NamedTuple):
    steps: set[tuple[int, int]]  # from node to node, with all branches
    met: list[Address]  # that answered its flows


class Recall:
    def __init__(self, last: Map, job: Job) -> None:
        self.round = last.manifest.version + 1
        self._index = index = last.index
        self._old_vantage, self._old_prefix = last.ids_of(job)
        # The operator may have chosen another address, and then the old ones are not to be probed.
        is_same = index.prefixes.address[self._old_prefix] == strings(job.targets.address)
        self._old_prefix[~is_same] = NONE
        self._vantage = inverse(self._old_vantage, len(last.vantages))
        self._prefix = inverse(self._old_prefix, len(index.prefixes.key))
        self._addresses = packed(index.addresses.address)
        self._ids = {address: number for number, address in enumerate(self._addresses)}
        self._shown = {
            address: THE_TARGET if shown == NONE else self._addresses[shown]
            for address, shown in zip(
                index.stand_ins.address.tolist(), index.stand_ins.shown.tolist(), strict=True
            )
        }
        self.proven = set(self._pairs(_beyond_doubt(index.links)))

    def node(self, address: Address | None) -> int:
        """Equal for the addresses of one router, and NONE for a new one."""
        number = self._ids.get(address or b"", NONE)
        return NONE if number == NONE else int(self._index.nodes.node[number])

    def _pairs(
        self, table: ix.Links | ix.Passages, rows: Array | slice = slice(None)
    ) -> list[Pair]:
        columns = (column[rows].tolist() for column in (table.near, table.far, table.gap))
        addresses = self._addresses
        return [(addresses[a], addresses[b], gap) for a, b, gap in zip(*columns, strict=True)]

    def passages(self, shard: int, shards: int) -> list[Passage]:
        table = self._index.passages
        rows = np.flatnonzero(table.flow % shards == shard)
        place = (
            self._vantage[table.vantage[rows]],
            self._prefix[table.prefix[rows]],
            table.hop[rows],
        )
        flows = packed(table.target[rows]), table.flow[rows].tolist()
        return list(map(Passage, self._pairs(table, rows), *(c.tolist() for c in place), *flows))

    def spots(self, passages: Sequence[Passage], random: Random) -> list[list[Spot]]:
        """For each pair, other places where its ends answered, or where spines pass them."""
        replies, wanted = self._index.replies, np.zeros(len(self._addresses), bool)
        wanted[[self._ids[end] for each in passages for end in each.pair[:2]]] = True
        rows = np.flatnonzero(wanted[replies.address])
        rows = rows[replies.address[rows].argsort()]
        responders = replies.address[rows]

        def answers(address: Address, shift: int) -> Iterator[Spot]:
            # With any other type, numpy would convert all the responders for each search.
            ends = np.array([self._ids[address], self._ids[address] + 1], responders.dtype)
            start, stop = responders.searchsorted(ends)
            drawn = random.sample(range(start, stop), min(stop - start, constants.AIMED_TRIES))
            for key in replies.key[rows[drawn]].tolist():
                vantage, prefix = self._vantage[ix.vantage_of(key)], self._prefix[ix.high(key)]
                if vantage != NONE and prefix != NONE:
                    yield Spot(int(vantage), int(prefix), int(ix.hop_of(key)) + shift)

        found = []
        for each in passages:
            near, far, gap = each.pair
            beside = list(self._beside(each, random))
            mixed = [*answers(far, 0), *answers(near, gap + 1)][:: 1 + bool(beside)]
            found.append(beside + mixed)
        return found

    def _beside(self, passage: Passage, random: Random) -> Iterator[Spot]:
        """Other vantages' ways toward the same prefix."""
        if passage.prefix == NONE:
            return
        known = np.flatnonzero(self._old_vantage != NONE).tolist()
        vantages = random.sample(known, min(len(known), constants.CHECKS))
        cells = walk_steps(self._index, *self._old_pairs(vantages, passage.prefix))
        meets = (cells >= 0) & (self._index.nodes.node[cells] == self.node(passage.pair[0]))
        for path, column in np.argwhere(meets)[: constants.AIMED_TRIES].tolist():
            yield Spot(vantages[path], passage.prefix, column + passage.pair[2] + 2)

    def viewers(self) -> Iterator[tuple[Address, int]]:
        """Each address, with a bit for each vantage that has seen it lately."""
        views = self._index.views
        key = views.key[(views.age < constants.ROTATION) & (self._vantage[ix.low(views.key)] >= 0)]
        starts, vantage = run_starts(ix.high(key)), self._vantage[ix.low(key)]
        bits = np.zeros((len(starts), len(self._old_vantage) // 8 + 1), np.uint8)
        row = np.arange(len(starts)).repeat(np.diff(starts, append=len(key)))
        np.bitwise_or.at(bits, (row, vantage >> 3), np.uint8(1) << (vantage & 7).astype(np.uint8))
        for number, seen in zip(ix.high(key[starts]).tolist(), bits, strict=True):
            yield self._addresses[number], int.from_bytes(seen.tobytes(), "little")

    def knows(self, vantage: int) -> bool:
        return bool(self._old_vantage[vantage] != NONE)

    def sites(self, prefixes: list[int]) -> dict[int, dict[int, list[int]]]:
        """Those that were in a tree: by their class's base, and then by their own tree."""
        old, table = self._old_prefix[prefixes], self._index.prefixes
        trees = np.where(old == NONE, NONE, table.tree[old])
        bases = np.where(table.base[trees] == NONE, trees, table.base[trees])
        found: defaultdict[int, dict[int, list[int]]] = defaultdict(dict)
        for prefix, tree, base in zip(prefixes, trees.tolist(), bases.tolist(), strict=True):
            if tree != NONE:
                found[base].setdefault(tree, []).append(prefix)
        return found

    def last_hop(self, prefix: int) -> Address | None:
        old = self._old_prefix[prefix]
        number = NONE if old == NONE else self._index.prefixes.last_hop[old]
        return None if number == NONE else self._addresses[number]

    def spines(self, vantages: list[int], prefix: int) -> dict[int, list[Stop]]:
        """By vantage, for those that had a whole path."""
        vantages = [vantage for vantage in vantages if self.knows(vantage)]
        cells = walk_steps(self._index, *self._old_pairs(vantages, prefix))
        is_whole, cells = is_complete(cells), cells[:, : lengths(cells).max(initial=0) + 1]
        rows = zip(vantages, cells.tolist(), is_whole.tolist(), strict=True)
        return {vantage: self._stops(row) for vantage, row, is_whole in rows if is_whole}

    def tail(self, prefix: int) -> dict[Address, list[Stop]]:
        """The way on from each address that its tail had a step for."""
        onward, table = self._index.onward, self._index.prefixes
        trees = table.tree[self._old_prefix[[prefix]]]
        rows = rows_under(onward.key, trees[table.base[trees] != NONE])[1]
        columns = ix.low(onward.key[rows]), onward.far[rows], onward.gap[rows]
        steps = {near: step for near, *step in zip(*(c.tolist() for c in columns), strict=True)}
        ways = {}
        for start in sorted(steps.keys() - self._shown):
            cells = [start]
            while cells[-1] in steps and len(cells) < MAX_HOP_LIMIT:
                far, gap = steps[cells[-1]]
                cells += [SILENT] * gap + [END if far == NONE else far]
            if cells[-1] == END:
                ways[self._addresses[start]] = self._stops(cells)[1:]
        return ways

    def _stops(self, cells: list[int]) -> list[Stop]:
        stops: list[Stop] = []
        between: Between = ()
        for hop, cell in enumerate(cells, 1):
            if cell == END:
                break
            if cell == SILENT or cell in self._shown:
                between += (self._shown.get(cell),)
            else:
                stops.append(Stop(self._addresses[cell], hop, between))
                between = ()
        return [*stops, Stop(None, hop, between)]

    def tree(self, prefix: int) -> OldTree:
        index = self._index
        tree = index.prefixes.tree[self._old_prefix[[prefix]]]
        arcs = index.steps.arc[rows_under(index.steps.key, tree)[1]]
        keys = index.arcs.key[arcs[arcs != NONE]]
        met = ix.low(
            index.bundles.key[ix.low(index.taken.key[rows_under(index.taken.key, tree)[1]])]
        )
        steps = zip(near_of(keys).tolist(), far_of(keys).tolist(), strict=True)
        return OldTree(set(steps), [self._addresses[each] for each in met.tolist()])

    def listed(self, spots: Sequence[Spot]) -> list[set[Address]]:
        """The addresses that the published paths had there. Most of a call's cost is fixed."""
        vantages, prefixes, hops = np.array(spots).T
        paths = infer(self._index, self._old_vantage[vantages], self._old_prefix[prefixes])
        places = np.arange(len(hops)) * WIDTH + hops - 1
        starts, stops = (paths.branch_cells.searchsorted(places + n).tolist() for n in (0, 1))
        rows = zip(paths.cells.ravel()[places].tolist(), starts, stops, strict=True)
        return [
            {self._addresses[n] for n in (own, *paths.branches[start:stop]) if n >= 0}
            for own, start, stop in rows
        ]

    def _old_pairs(self, vantages: list[int], prefix: int) -> tuple[Array, Array]:
        return self._old_vantage[vantages], np.full(len(vantages), self._old_prefix[prefix])


def _beyond_doubt(links: ix.Links) -> ix.Links:
    """Those that one sighting renews. A silence where a router is known to answer may be a lost
    reply, so it needs its whole proof in every round."""
    links = links.take(links.were_travelled())
    least = np.full(links.far.max(initial=0) + 1, MAX_HOP_LIMIT)
    np.minimum.at(least, links.far, links.gap)
    return links.take(links.gap == least[links.far])
