"""Whether routes have changed while a shard was tracing, and whose results that outdates.

Trees would mix old ways with new ones, and the graph would go on offering links that are gone. A
flow keeps to its path for as long as routing does, so old probes tell.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import count

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import ADDRESS, SCHEMAS
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner import constants
from hopfleet.planner.ledger import Ledger
from hopfleet.planner.repeats import RARE_WAY_TURNS, Sent, count_losses, repeat, sent_in
from hopfleet.planner.tracer import Tracer
from hopfleet.topology import outages

# Answers that are drawn at random, to show changes that leave every interface in use.
DRAWN_SHARE, MOST_DRAWN = 0.1, 3_000


class Answers:
    """Routers' first answers toward each prefix."""

    def __init__(self) -> None:
        self._parts = [SCHEMAS["hops"].empty_table().select(Sent._fields)]

    def read(self, hops: pa.Table) -> None:
        is_hop = pc.equal(hops["outcome"], Outcome.TIME_EXCEEDED.value)
        is_hop = pc.and_(is_hop, pc.not_equal(hops["responder"], hops["target"]))
        hops = hops.select(Sent._fields).filter(is_hop)
        rows = hops.append_column("row", [np.arange(len(hops))])
        firsts = rows.group_by(["responder", "prefix"], use_threads=False)
        self._parts.append(hops.take(np.sort(firsts.aggregate([("row", "min")])["row_min"])))

    def table(self) -> pa.Table:
        return pa.concat_tables(self._parts).combine_chunks()

    def forget(self, prefixes: Iterable[int]) -> None:
        answers, unwanted = self.table(), pa.array(list(prefixes), pa.uint32())
        self._parts = [answers.filter(pc.invert(pc.is_in(answers["prefix"], unwanted)))]


class Rerouting:
    """`blocks` names each prefix's."""

    def __init__(self, tracer: Tracer, ledger: Ledger, blocks: Mapping[int, int]) -> None:
        self._tracer, self._ledger, self._blocks = tracer, ledger, blocks
        self._has_changed = False

    async def find_changes(self, answers: pa.Table) -> set[int]:
        """The prefixes whose results or trees have a router that their flows no longer meet."""
        tracer = self._tracer
        present = pa.array(tracer.prober.alive, pa.uint16())
        usable = answers.filter(pc.is_in(answers["vantage"], present))
        gone: defaultdict[int | None, set[Address]] = defaultdict(set)  # for one block, or for all
        changed: set[int] = set()

        async def ask(router: Address) -> None:
            probes = sentinels[router]
            others = await tracer.tasks.gather(map(self._other_result, probes))
            for sent, other in zip(probes, others, strict=True):
                block = self._blocks.get(sent.prefix, -1)
                is_known = router in gone[None] or router in gone[block]
                if other and not is_known and await self._is_steady(sent, other):
                    changed.add(sent.prefix)
                    peers = usable.filter(pc.equal(usable["responder"], pa.scalar(router, ADDRESS)))
                    inside, outside = await self._spread(sent.prefix, peers)
                    if inside:
                        gone[None if outside else block].add(router)

        sentinels = self._sentinels(usable)
        await tracer.tasks.each(sentinels, ask, min(len(sentinels), constants.MOST_WALKS))
        for block, routers in gone.items():
            if routers:
                has_met = pc.is_in(answers["responder"], pa.array(list(routers), ADDRESS))
                met = answers["prefix"].filter(has_met).unique().to_pylist()
                resting = self._ledger.trees_through(routers).union(met)
                changed.update(p for p in resting if block in (None, self._blocks.get(p)))
        return changed

    def _sentinels(self, answers: pa.Table) -> dict[Address, list[Sent]]:
        """Each interface's first answer, so that no link fails unseen, and some at random."""
        tracer, routers = self._tracer, answers["responder"]
        firsts = pc.index_in(routers.unique(), routers)
        count = min(int(DRAWN_SHARE * len(answers)), MOST_DRAWN)
        drawn = tracer.random.sample(range(len(answers)), count)
        others = sent_in(answers.take(np.setdiff1d(np.array(drawn, int), firsts)))
        heat, most = tracer.prober.heat, constants.SAMPLED_HEAT
        sentinels: defaultdict[Address, list[Sent]] = defaultdict(list)
        for sent in sent_in(answers.take(firsts)) + others:
            router = sent.responder
            if router and is_identity(router) and (router not in sentinels or heat(router) <= most):
                sentinels[router].append(sent)
        return sentinels

    async def _spread(self, prefix: int, answers: pa.Table) -> tuple[bool, bool]:
        """Whether a router that one prefix has left may be gone for its block, and for others."""
        blocks, prefixes = self._blocks, answers["prefix"].to_pylist()
        firsts = {each: row for row, each in reversed(list(enumerate(prefixes))) if each != prefix}
        inside = {row for each, row in firsts.items() if blocks.get(each) == blocks.get(prefix)}

        async def have_moved(rows: set[int]) -> bool | None:
            if not (
                few := self._tracer.random.sample([*rows], min(len(rows), constants.MOST_TRIES))
            ):
                return None
            asks = map(self._other_result, sent_in(answers.take(few)))
            return any(await self._tracer.tasks.gather(asks))

        scopes = map(have_moved, (inside, {*firsts.values()} - inside))
        own, others = await self._tracer.tasks.gather(scopes)
        return bool(others) or own is not False, others is not False

    async def _other_result(self, sent: Sent) -> Result | None:
        """None if the same router answers."""
        for _ in range(constants.FEW_TRIES):
            result = await repeat(
                self._tracer.prober, sent, [(sent.responder, 0.9)], ("route", sent.prefix)
            )
            if result is None:
                return None
            if result.responder == sent.responder and result.outcome is Outcome.TIME_EXCEEDED:
                return None
            if result.responder:
                break
        return result

    async def _is_steady(self, sent: Sent, result: Result) -> bool:
        """It is asked for longer where the old router may lie on a rare branch of a per-packet
        balancer, or may have dropped its replies. Once some route has changed, few will do."""
        tracer, prober, turns = self._tracer, self._tracer.prober, constants.PROOF_TURNS // 3
        is_doubtful = not tracer.proving.wavering.isdisjoint((sent.responder, result.responder))
        for asked in count(turns, turns):
            began = prober.now
            if (lost := await count_losses(prober, sent, result, turns, turns)) is None:
                return False
            if result.responder:
                is_doubtful |= lost > 0
            elif not await tracer.vantages.was_hearing(sent.again(), result.time):
                return False
            is_enough = asked >= (RARE_WAY_TURNS if is_doubtful else constants.PROOF_TURNS)
            has_lasted = result.responder or outages.has_lasted(result.time, began)
            if self._has_changed or (is_enough and has_lasted):
                break
        self._has_changed = True
        return True
