"""One shard's census."""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from random import Random

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.maps.arrays import NONE, inverse, packed
from hopfleet.maps.index import NO_ENDING
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.blocks import by_last_hop
from hopfleet.planner.census.asker import Context
from hopfleet.planner.census.block import Block
from hopfleet.planner.census.latecomers import Latecomers
from hopfleet.planner.census.trace import End
from hopfleet.planner.census.vantages import Vantages
from hopfleet.planner.census.views import Views
from hopfleet.planner.loss import Loss
from hopfleet.planner.probing import Flows, Prober


class Census:
    """`saved` has this shard's findings so far, and `previous` is the last map."""

    def __init__(
        self,
        prober: Prober,
        job: Job,
        flows: Flows,
        random: Random,
        saved: Findings,
        previous: Path | None,
        vantages: Vantages | None = None,
        proofs_loss: Loss | None = None,
    ) -> None:
        self.vantages = vantages or Vantages(prober, len(job.vantages), random)
        self._context = Context(prober, job, flows, random, self.vantages, proofs_loss)
        self.lossy_after = self._context.lossy_after
        self._hint = _last_ends(Map(previous), job) if previous else lambda _: None
        self._blocks: dict[int, Block] = {}  # by first prefix
        self._saved = _ends_in(saved, "ends")
        glimpses = _ends_in(saved, "glimpses").items()
        self._context.glimpses = {p: end for p, end in glimpses if p not in self._saved}
        self._suspects = _suspects(self._saved, saved)
        self.latecomers = Latecomers(self._context, saved, self._saved)
        self._unsure = set(self._saved)
        self._dark = _may_be_refused(self._saved)
        is_resumed = self._saved and "searched" in saved
        rows = saved["searched"].column(0).to_pylist() if is_resumed else ()
        self._context.reviewed = {key for keys in rows for key in keys}

    @property
    def ended(self) -> int:
        return len(self._context.ended)

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._context.identities.update(identities)

    def trusted(self) -> Sequence[int]:
        """The live vantages that have not proved bad."""
        return self.vantages.trusted()

    async def run(self, prefixes: list[int], rank: int, on_end: Callable[[int, End], None]) -> None:
        """Find one block's ends. `on_end` hears of each at once, and again if it is revised."""
        saved = {prefix: self._saved.pop(prefix) for prefix in prefixes if prefix in self._saved}
        key, suspects = hash((prefixes[0], len(prefixes))), self._suspects.intersection(saved)
        self._suspects -= suspects
        # Ends are saved at once, and revised when the block is done.
        is_reviewed = key in self._context.reviewed
        open_ends = {} if is_reviewed else {p: saved.pop(p) for p in sorted(suspects)}
        unsure = [] if is_reviewed else sorted(self._unsure.intersection(saved))
        self._unsure.difference_update(prefixes)
        block = self._blocks[prefixes[0]] = Block(self._context, prefixes, rank, self._hint, on_end)
        await block.run(saved, open_ends, unsure, self._dark)
        self._context.prober.note("searched", [key])

    async def regroup(
        self, blocks: list[list[int]], at_once: int, on_origins: Callable[[list[list[int]]], None]
    ) -> None:
        """Find the ends of blocks that mix origins, and hand over a block for each origin: once
        when only the slowest are left, and again for those."""
        ends: dict[int, End] = {}
        left = len(blocks)

        async def count(rank: int) -> None:
            nonlocal left
            own: dict[int, End] = {}
            await self.run(blocks[rank], rank, own.__setitem__)
            del self._blocks[blocks[rank][0]]
            ends.update(own)
            if (left := left - 1) in (int(constants.LATE_BLOCKS * len(blocks)), 0):
                origins = by_last_hop({p: end.last_hop for p, end in ends.items() if end.last_hop})
                # `run` traces each one's first prefix again, so that a route change will show.
                self._saved |= {prefix: ends[prefix] for each in origins for prefix in each[1:]}
                ends.clear()
                on_origins(origins)

        await self._context.prober.tasks.each(range(len(blocks)), count, at_once)

    async def redeem(self) -> None:
        """Try the bad vantages on prefixes of several blocks that others have traced. One that
        gets through to any lacks only some routes, or did for a while."""
        context = self._context
        routed = list(context.routed.values())
        prefixes = context.random.sample(routed, min(len(routed), constants.MOST_TRIES))
        await context.prober.tasks.gather(
            Views(context, [prefix], 0).retry(vantage)
            for vantage in sorted(self.vantages.bad)
            for prefix in prefixes
        )

    async def has_rerouted(self, prefixes: list[int]) -> bool:
        """Whether a block's route has changed since its census began. Each block is asked once."""
        block = self._blocks.pop(prefixes[0], None)
        return block is not None and await block.has_rerouted()


def _ends_in(saved: Findings, table: str) -> dict[int, End]:
    if table not in saved:
        return {}
    columns = (saved[table][name].to_pylist() for name in ("prefix", *End._fields))
    return {p: End(Ending(ending), *rest) for p, ending, *rest in zip(*columns, strict=True)}


def _suspects(ends: dict[int, End], saved: Findings) -> set[int]:
    """The prefixes that seemed to end at a router from which a link leads to another last hop."""
    if not (ends and "links" in saved):
        return set()
    last_hops = {end.last_hop for end in ends.values()}
    links = zip(saved["links"]["near"].to_pylist(), saved["links"]["far"].to_pylist(), strict=True)
    passed = {near for near, far in links if far in last_hops}
    return {p for p, end in ends.items() if end.ending <= Ending.REACHED and end.last_hop in passed}


def _may_be_refused(ends: dict[int, End]) -> set[int]:
    """The dark prefixes, but for those of a router that has left many dark and refused none."""
    dark = {prefix: end.last_hop for prefix, end in ends.items() if end.ending is Ending.DARK}
    counts = Counter(dark.values())
    for end in ends.values():
        if end.ending in (Ending.UNREACHABLE, Ending.PACKET_TOO_BIG):
            del counts[end.last_hop]
    return {prefix for prefix, router in dark.items() if counts[router] < constants.USUAL_ENDS}


def _last_ends(last: Map, job: Job) -> Callable[[int], End | None]:
    """Where each prefix's path ended in the last map, in this round's ids."""
    old, targets = last.index.prefixes, job.targets
    old_vantages, ids = last.ids_of(job)
    vantages = inverse(old_vantages, len(last.vantages))
    rows = np.flatnonzero(ids != NONE)
    # A cancel leaves its unsettled dark ends without an ending.
    endings = np.where(old.ending == NO_ENDING, np.uint8(Ending.DARK), old.ending)
    rows = rows[(endings[ids[rows]] < Ending.NO_REPLY) & (old.last_hop[ids[rows]] != NONE)]
    ids, addresses = ids[rows], packed(last.index.addresses.address)
    ends = np.full((len(targets), len(End._fields)), NONE, np.int32)
    columns = endings[ids], old.last_hop[ids], old.hop[ids], vantages[old.vantage[ids]]
    ends[rows] = np.column_stack(columns)

    def end_of(prefix: int) -> End | None:
        ending, last_hop, hop, vantage = ends[prefix].tolist()
        return None if vantage == NONE else End(Ending(ending), addresses[last_hop], hop, vantage)

    return end_of
