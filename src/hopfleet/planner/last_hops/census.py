"""One shard's census."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from random import Random
from typing import TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.tasks import Future, Task, Work
from hopfleet.evidence.ends import End
from hopfleet.evidence.trace import WayBack
from hopfleet.planner import constants
from hopfleet.planner.blocks import by_last_hop
from hopfleet.planner.last_hops.appeals import Appeals
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.block import Block
from hopfleet.planner.last_hops.closing import Closing
from hopfleet.planner.last_hops.descents import Descents
from hopfleet.planner.last_hops.inheritance import Inheritance
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.vantages import Vantages
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.last_hops.way_back import way_back
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.loss import Loss
from hopfleet.planner.probing import Flow, Flows, Prober

_Listener: TypeAlias = Callable[[int, End], None]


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
        self.last = LastMap(previous, job) if previous else None
        self._context = Context(prober, job, flows, random, self.vantages, proofs_loss, self.last)
        self._descents = Descents(self._context)
        self.lossy_after, self.router = self._context.lossy_after, self._context.router
        self.second_ends = self._context.second_ends
        # By prefix, where a block has mixed origins: its rest, and who hears of revisions.
        self._regrouped: dict[int, Task[None]] = {}
        self._listeners: dict[int, _Listener] = {}
        self._recalled: dict[int, Callable[..., Work[None]]] = {}  # runs a block of the last map
        self._inherited = Inheritance(saved)
        self.appeals = Appeals(self._context, saved, self._inherited.ends)
        self.closing = Closing(self._context, saved)
        self.vantages.on_reply = self.appeals.hear
        is_resumed = self._inherited.ends and "searched" in saved
        rows = saved["searched"].column(0).to_pylist() if is_resumed else ()
        self._context.reviewed.update(key for keys in rows for key in keys)

    @property
    def ended(self) -> int:
        return len(self._context.ends)

    def reopen(self) -> None:
        """Before prefixes are traced again: what a predecessor has cleared counts no more."""
        self._context.reviewed.clear()

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._context.identities.update(identities)

    def trusted(self) -> Sequence[int]:
        """The live vantages that have not proved bad."""
        return self.vantages.trusted()

    async def run(
        self,
        prefixes: list[int],
        rank: int,
        on_end: _Listener,
        on_traced: Callable[[], None] = lambda: None,
    ) -> None:
        """Find one block's ends. `on_end` hears of each at once, and again if it is revised.
        `on_traced` hears when only loops and revisions are left to come, and again after the loops.
        """
        if count := self._recalled.pop(prefixes[0], None):
            return await count(prefixes, rank, on_end, on_traced)
        if prefixes[0] not in self._regrouped:
            return await self._settle(await self._find(prefixes, rank, on_end, on_traced), prefixes)
        settlings = dict.fromkeys(map(self._regrouped.pop, prefixes))
        self._listeners |= dict.fromkeys(prefixes, on_end)
        for prefix in prefixes:
            on_end(prefix, self._context.ends[prefix])
        on_traced()
        for settling in settlings:
            await settling
        for prefix in prefixes:
            del self._listeners[prefix]

    async def _find(
        self,
        prefixes: list[int],
        rank: int,
        on_end: _Listener,
        on_traced: Callable[[], None] = lambda: None,
    ) -> Block:
        if _key(prefixes) in self._context.reviewed:
            self._inherited.unsure.difference_update(prefixes)
        block = Block(self._context, self._descents, prefixes, rank, on_end, on_traced)
        await block.find(self._inherited)
        return block

    async def _settle(self, block: Block, prefixes: list[int]) -> None:
        await block.settle()
        self._context.prober.note("searched", [_key(prefixes)])

    async def regroup(
        self, blocks: list[list[int]], at_once: int, on_origins: Callable[[list[list[int]]], None]
    ) -> None:
        """Find the ends of blocks that mix origins, and hand over a block for each origin, to be
        `run`: the last map's at once, then when only the slowest are left, again for those, and
        last for any late ends."""
        tasks, settlings = self._context.prober.tasks, dict[int, Task[None]]()
        hints = ((prefix, self._context.last_end(prefix)) for block in blocks for prefix in block)
        known = {prefix: end.last_hop for prefix, end in hints if end and end.last_hop}
        recalled = by_last_hop(known)
        blocks = [rest for block in blocks if (rest := [p for p in block if p not in known])]
        left, found = len(blocks), {block[0]: Future[None]() for block in recalled}

        def tell(prefix: int, end: End) -> None:
            if listener := self._listeners.get(prefix):
                listener(prefix, end)

        def hand_over(prefixes: Iterable[int]) -> None:
            ends = self._context.ends
            last_hops = {p: a for p in prefixes if p in ends and (a := ends[p].last_hop)}
            self._regrouped |= {prefix: settlings.pop(prefix) for prefix in last_hops}
            on_origins(by_last_hop(last_hops))

        async def count(rank: int) -> None:
            nonlocal left
            block = await self._find(blocks[rank], rank, tell)
            settling = tasks.spawn(self._settle(block, blocks[rank]))
            settlings.update(dict.fromkeys(blocks[rank], settling))
            if (left := left - 1) in (int(constants.LATE_BLOCKS * len(blocks)), 0):
                hand_over(settlings)

        async def recount(
            prefixes: list[int], rank: int, on_end: _Listener, on_traced: Callable[[], None]
        ) -> None:
            """A prefix that now ends in another network may have another origin."""
            size, strays = constants.NETWORK_BYTES, dict.fromkeys(prefixes)
            networks = {known.pop(prefix)[:size] for prefix in prefixes}

            def sort(prefix: int, end: End) -> None:
                if end.last_hop and end.last_hop[:size] in networks:
                    strays.pop(prefix, None)
                (tell if prefix in strays else on_end)(prefix, end)

            block = await self._find(prefixes, rank, sort, on_traced)
            settling = tasks.spawn(self._settle(block, prefixes))
            networks.clear()
            settlings.update(dict.fromkeys(strays, settling))
            hand_over(strays)
            tasks.resolve(found[prefixes[0]], None)
            await settling

        self._recalled |= dict.fromkeys(found, recount)
        on_origins(recalled)
        await tasks.each(range(len(blocks)), count, at_once)
        for each in found.values():
            await each
        for settling in list(settlings.values()):
            await settling
        hand_over(settlings)

    async def leads_back(self, flow: Flow, turn: range) -> bool:
        """Whether probes favour that a flow's first turn of a loop ends in the router before it."""
        trace = Trace.so_far(flow, self._context.prober.now)
        return await way_back(self._context, trace, turn) in (WayBack.YES, WayBack.LIKELY)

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


def _key(block: list[int]) -> int:
    return hash((block[0], len(block)))
