"""A silence in mid-path is a gap only once its own flow has met it again, an outage later.

Trees take it at once, in every shard. If it then falls, all that show it are traced again. Only
saved rows are read, so a successor owes what its predecessor did.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.findings import RECHECK, Findings, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Group
from hopfleet.evidence import ends, outages, rules
from hopfleet.evidence.trace import Trace
from hopfleet.planner import constants
from hopfleet.planner.checks.ledger import Ledger, rows_of
from hopfleet.planner.paths.tracing.proving import Gap
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Row, Unsent
from hopfleet.planner.repeats import Sent, count_losses


class _Silence(NamedTuple):
    """A row of `silences`."""

    near: Address | None
    far: Address | None
    gap: int
    vantage: int
    prefix: int
    purpose: int
    target: Address
    flow: int
    hops: list[int]
    since: float


class Gaps:
    """`mend` hears of each prefix to trace again, and from which vantages unless from all. Where
    it cannot be, the saved `gaps` row makes those hops unknown."""

    def __init__(
        self,
        tracer: Tracer,
        ledger: Ledger,
        saved: Findings,
        mend: Callable[[int, set[int] | None], None],
    ) -> None:
        self._tracer, self._prober = tracer, tracer.prober
        self._ledger, self._mend = ledger, mend
        self._lasted, self._fallen = tracer.proving.lasted, tracer.proving.fallen
        self._vouched: set[tuple[Address | None, int]] = set()  # far ends and lengths that lasted
        self.awaited: set[Gap] = set()  # some shard may still find them untrue
        self._has_news = False
        self._reopened: dict[int, float] = {}  # by prefix, when its last repair began
        self.checks = Group(tracer.tasks)
        silences = (_Silence(*row) for row in rows_of(saved["silences"]))
        self._start({(*each[:-2], *each.hops): each for each in silences}.values())

    def read(self, batch: Findings) -> None:
        """One of this shard's."""
        self._start(_Silence(*row) for row in rows_of(batch.get("silences")))
        self.follow(list(rows_of(batch.get("gaps"))))
        self._has_news |= "trees" in batch or "retraced" in batch

    def reopen(self, prefixes: list[int]) -> None:
        """These are traced again from now on, so their earlier silences raise no alarm."""
        self._reopened |= dict.fromkeys(prefixes, self._prober.now)

    def follow(self, rows: Sequence[Row]) -> None:
        """Take any shard's `gaps` rows, in any order."""
        for near, far, length, has_lasted in rows:
            if (gap := (near, far, length)) in self._lasted:
                continue
            if has_lasted is None:
                self.awaited.add(gap)
            elif has_lasted:
                self._lasted.add(gap)
                self._vouched.add((far, length))
                self._fallen.discard(gap)
                self.awaited.discard(gap)
            else:
                self._fallen.add(gap)
                self._tracer.proving.proven.discard(gap)
                self._has_news = True

    @property
    def may_strike(self) -> bool:
        """Whether a tree may show a fallen gap, unknown to `mend`."""
        return self._has_news and bool(self._fallen)

    def strike(self) -> None:
        """Mend those trees. A step borrows its gap from any link to the same address."""
        if self.may_strike:
            lost = {gap[1:] for gap in self._fallen} - self._vouched
            fars = {far for _, far, _ in self._fallen}
            trees = self._ledger.showing(
                fars, lambda gap: gap in self._fallen or gap[1:] in lost, self._prober.alive
            )
            for tree in sorted(trees.keys() - self._ledger.outdated.keys()):
                self._mend(tree, trees[tree])
        self._has_news = False

    def _start(self, silences: Iterable[_Silence]) -> None:
        for each in silences:
            if each.since is not None:
                self.checks.start(self._check(each))

    async def _check(self, silence: _Silence) -> None:
        prober = self._prober
        await prober.until(outages.due(silence.since))
        heard = await self._ask_again(silence)
        if heard is None and (other := await self._find_witness(silence)):
            heard = await self._ask_again(other)
        elif heard:
            await self._bridge(silence)
        if heard is None and silence.vantage not in prober.alive:
            prober.forgo(self._flow(silence, Purpose.MAP))
        prober.note("gaps", *silence[:3], heard == [])
        prober.note("silences", *silence[:-1], None)
        # Its search may have stopped at the gap, or a watched trace may show it. But where its ends
        # waver, another branch was bound to answer there.
        is_news = heard and silence[:3] not in self._tracer.proving.doubted
        is_news = heard and is_news and not await self._is_by_loss(silence, heard[0])
        if is_news and silence.since >= self._reopened.get(silence.prefix, 0):
            self._mend(silence.prefix, None)

    async def _is_by_loss(self, silence: _Silence, reply: Result) -> bool:
        """Then nothing has changed, and another trace would meet as many false silences."""
        if not self._tracer.proving.is_lossy(silence.vantage):
            return False
        probe = silence.vantage, silence.prefix, Purpose.SAMPLE, reply.method, reply.target
        sent = Sent(*probe, reply.flow, reply.hop_limit, reply.responder, reply.time, 0.0)
        most = rules.LIMITED_SHARE * constants.PROOF_TURNS
        return await count_losses(self._prober, sent, reply, constants.PROOF_TURNS, most) is None

    async def _ask_again(self, silence: _Silence) -> list[Result] | None:
        """The routers' replies from inside it. None if its flow no longer gets to its far end, so
        that silence tells nothing."""
        prober, flow, turns = self._prober, self._flow(silence, Purpose.SAMPLE), 0
        until, far_hop = outages.due(prober.now), silence.hops[0] + silence.gap
        likely = dict.fromkeys(silence.hops) | {far_hop: silence.far}
        while turns < constants.PROBE_TRIES:
            pause = prober.sleep(constants.REFILL_S)
            asked = [
                prober.probe(flow, hop, [(k, 0.9)], (RECHECK, "gap", not k), constants.LATE_REPLY_S)
                for hop, k in (likely.items() if flow.vantage in prober.alive else ())
            ]
            replies = [result for each in asked if (result := await each) and result.responder]
            inside = [each for each in replies if each.hop_limit != far_hop]
            if heard := [each for each in inside if each.outcome is Outcome.TIME_EXCEEDED]:
                return heard
            if replies and not inside:
                turns += 1
            elif prober.now > until:
                return [] if turns else None
            await pause
        return []

    async def _find_witness(self, silence: _Silence) -> _Silence | None:
        """Another flow across it, as when its own vantage has left."""
        tracer, [tree] = self._tracer, self._ledger.classes(np.array([silence.prefix])).tolist()
        passing = self._ledger.passing({*filter(None, silence[:2])}, tree)
        vantages = [each for each in tracer.vantages.trusted() if each in passing or not passing]
        for _ in range(constants.SILENCE_TRIES if vantages and silence.far else 0):
            flow = tracer.flows.draw(tracer.random.choice(vantages), silence.prefix, 0)
            flow.purpose = Purpose.SAMPLE
            with suppress(Unsent):
                if first := await self._find_gap(flow, silence):
                    hops = [hop - silence.hops[0] + first for hop in silence.hops]
                    return silence._replace(
                        vantage=flow.vantage, target=flow.target, flow=flow.number, hops=hops
                    )
        return None

    async def _find_gap(self, flow: Flow, silence: _Silence) -> int | None:
        """The hop at which it begins on a flow's way."""
        trace = Trace.of(flow.vantage, flow.target, ())
        for hop in range(1, constants.LONGEST_PATH):
            await self._tracer.ask(flow, hop, (), RECHECK)
            if flow.results[hop].responder == silence.far and hop - trace.top - 1 == silence.gap:
                return trace.top + 1
            trace.take(flow.results[hop])
            trace.turn = ends.find_turn(trace, look=1)
            if ends.has_ended(trace, silence.gap + constants.SHORT_LOOK):
                break
        return None

    async def _bridge(self, silence: _Silence) -> None:
        """Prove the links that take its place, so that later walks do not infer it."""
        tracer, flow = self._tracer, self._flow(silence, Purpose(silence.purpose))
        hops = range(max(silence.hops[0] - 1, 1), silence.hops[0] + silence.gap + 1)
        with suppress(Unsent):
            met = {hop: at for hop in hops if (at := await tracer.ask(flow, hop, (), "prove"))}
            for near, far in pairwise(met):
                if far == near + 1 and await tracer.proving.prove(flow, near, far):
                    tracer.graph.link(met[near], met[far], ())

    def _flow(self, silence: _Silence, purpose: Purpose) -> Flow:
        flow = self._tracer.flows.steady(silence.vantage, silence.prefix, 0)
        flow.target, flow.number, flow.purpose = silence.target, silence.flow, purpose
        return flow
