"""The last map, in the terms of this round's job."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, packed, strings
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import is_complete, lengths, walk_steps
from hopfleet.planner.approaches import Hop
from hopfleet.planner.blocks import Block
from hopfleet.planner.graph import Link, Passage


class Hint(NamedTuple):
    """Where a prefix's path ended last time."""

    vantage: int
    hop: int
    ending: int
    last_hop: Address
    tree: int | None  # an id of the last round, shared by the prefixes that were routed alike


class OldLink(NamedTuple):
    link: Link
    passage: Passage
    priority: int  # of the passage's block


class Memory:
    """Opening blocks, so do it off the event loop. Trees keep the last round's ids."""

    def __init__(self, map_dir: Path, job: Job) -> None:
        last = Map(map_dir)
        self.version = last.manifest.version
        self._index = index = last.index
        self._addresses = packed(index.addresses.address)
        counts = zip(self._addresses, index.addresses.replies.tolist(), strict=True)
        self.replies = {address: count for address, count in counts if count}
        self.evidence: Findings = {n: last.findings(n) for n in ("links", "siblings", "aliases")}
        now = {vantage.name: position for position, vantage in enumerate(job.vantages)}
        self._vantages = np.array([now.get(vantage.name, NONE) for vantage in last.vantages])
        targets = job.targets
        self._old_prefixes = last.exact(strings(np.column_stack([targets.network, targets.length])))
        self._hints = self._find_hints()

    def _find_hints(self) -> Array:
        old, ids = self._index.prefixes, self._old_prefixes
        hints = np.full((len(ids), len(Hint._fields)), NONE, np.int32)
        rows = np.flatnonzero(ids != NONE)
        rows = rows[(old.ending[ids[rows]] < Ending.NO_REPLY) & (old.last_hop[ids[rows]] != NONE)]
        ids = ids[rows]
        ends = self._vantages[old.vantage[ids]], old.hop[ids], old.ending[ids], old.last_hop[ids]
        hints[rows] = np.column_stack([*ends, old.tree[ids]])
        return hints

    def hint(self, prefix: int) -> Hint | None:
        vantage, hop, ending, last_hop, tree = self._hints[prefix].tolist()
        if vantage == NONE:
            return None
        return Hint(vantage, hop, ending, self._addresses[last_hop], None if tree == NONE else tree)

    def links(self, blocks: list[Block]) -> list[OldLink]:
        """Those that flows toward these blocks crossed."""
        old, addresses = self._index.passages, self._addresses
        prefixes, priorities = np.full((2, len(self._index.prefixes.key) + 1), NONE)
        for block in blocks:  # a new prefix falls on the spare last place
            ids = self._old_prefixes[block.prefixes]
            prefixes[ids], priorities[ids] = block.prefixes, block.priority
        vantages, prefixes = self._vantages[old.vantage], prefixes[old.prefix]
        rows = np.flatnonzero((prefixes != NONE) & (vantages != NONE))

        def values(*columns: Array) -> list[list[int]]:
            return [column[rows].tolist() for column in columns]

        nears, fars = ([addresses[a] for a in ids] for ids in values(old.near, old.far))
        links = zip(nears, fars, *values(old.gap), strict=True)
        targets = packed(old.target[rows])
        passages = map(Passage, *values(vantages, prefixes, old.hop), targets, *values(old.flow))
        return list(map(OldLink, links, passages, *values(priorities[old.prefix])))

    def routers(self, identity: Callable[[Address], Address]) -> dict[Address, Address]:
        """The identities of the interfaces that led to two routers or more. Any other's may rest
        on nothing but its one successor."""
        links, identities = self._index.links, list(map(identity, self._addresses))
        numbers = {router: number for number, router in enumerate(identities)}
        router = np.array([numbers[each] for each in identities], np.int64)
        nears = ix.high(distinct(ix.pair_key(links.near, router[links.far])))
        forks = np.flatnonzero(np.bincount(nears) > 1).tolist()
        return {self._addresses[near]: identities[near] for near in forks}

    def paths(self, tree: int) -> Iterator[tuple[int, list[Hop], int]]:
        """Each vantage whose path was known, that path, and the hop of its crossing."""
        index, addresses = self._index, self._addresses
        vantages = np.flatnonzero(self._vantages != NONE)
        cells = walk_steps(index, vantages, np.full(len(vantages), tree))
        crossings = find(index.crossings.key, ix.pair_key(np.array(tree), vantages))
        borrowed = find(index.crossings.key, ix.pair_key(index.prefixes.base[tree], vantages))
        crossings = np.where(crossings == NONE, borrowed, crossings)
        known = np.flatnonzero(is_complete(cells) & (crossings != NONE))
        columns = self._vantages[vantages[known]], index.crossings.hop[crossings[known]]
        width = lengths(cells).max(initial=0)
        for row, vantage, hop in zip(
            cells[known, :width].tolist(), *(c.tolist() for c in columns), strict=True
        ):
            yield vantage, [(n, addresses[a]) for n, a in enumerate(row, 1) if a >= 0], hop

    def lineage(self, tree: int) -> int:
        base = int(self._index.prefixes.base[tree])
        return tree if base == NONE else base

    def tails(self, tree: int, most_hops: int) -> Iterator[list[Hop]]:
        """From each interface near a tree's end to that end. The hops count from 0."""
        onward = self._index.onward
        first, stop = onward.key.searchsorted([tree << 32, tree + 1 << 32]).tolist()
        columns = ix.low(onward.key[first:stop]), onward.far[first:stop], onward.gap[first:stop]
        steps = {near: step for near, *step in zip(*(c.tolist() for c in columns), strict=True)}
        for address in steps:
            hop, hops = 0, list[Hop]()
            while address in steps and hop <= most_hops:
                hops.append((hop, self._addresses[address]))
                address, gap = steps[address]
                hop += 1 + gap
            if address == NONE:
                yield hops
