"""Pairs traced in full: the operator's watch list, and a random sample to judge the map by.

The sample knows nothing of the planner or its paths. It lists what answers at each hop of a pair,
by the multipath detection algorithm, and the map's builder compares that with what it publishes.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from contextlib import suppress
from dataclasses import replace
from random import Random

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.bookings import NAMELESS
from hopfleet.core.findings import Findings, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import TIMINGS, Outcome, Result
from hopfleet.core.tasks import Group
from hopfleet.evidence import ends, rules
from hopfleet.evidence.hops import results_in
from hopfleet.evidence.trace import Trace, is_from_host
from hopfleet.planner import constants
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Footprint, Unsent

# For the repeats of a silent hop. A refusal may be late, and the first may find no token.
_WATCHED_WAITS = (constants.DISCOVERY_S,) * 2 + (0.0,) * (rules.SILENCES - 3)
_TIMING_S = 0.5  # between repeats, so that one queue does not delay them all


def sample_of(job: Job) -> list[tuple[int, int]]:
    """The round's (vantage, prefix) pairs, which every shard and every successor draws alike."""
    targets, random = len(job.targets), Random(f"{job.settings.seed} {job.settings.started}")
    bearable = constants.SAMPLE_VANTAGE * len(job.vantages) + constants.SAMPLE_TARGET * targets
    size = math.ceil(constants.SAMPLE_SCALE * min(math.sqrt(targets), bearable))
    size = min(size, constants.LARGEST_SAMPLE, targets)
    prefixes = random.sample(range(targets), size)
    return [(random.randrange(len(job.vantages)), prefix) for prefix in prefixes]


class Sample:
    """Traces the pairs that lead to `prefixes`, less those that `saved` says are done."""

    def __init__(self, tracer: Tracer, job: Job, prefixes: Iterable[int], saved: Findings) -> None:
        self._prober, self._flows = tracer.prober, tracer.flows
        self._proving, self._vantages = tracer.proving, tracer.vantages
        wanted = {(*pair, False) for pair in sample_of(job)} | {(*p, True) for p in job.watched}
        own = {prefix for _, prefix, _ in wanted}.intersection(prefixes)
        self._all = sorted(pair for pair in wanted if pair[1] in own)
        if done := saved.get("full_traces"):
            wanted -= set(zip(*(column.to_pylist() for column in done.columns), strict=True))
        self._pairs = [pair for pair in self._all if pair in wanted]
        tracer.random.shuffle(self._pairs)
        self._begun = _begun(saved, [prefix for _, prefix, _ in self._pairs])
        self._failures = Counter[tuple[int, int, bool]]()
        self._saved: dict[Flow, dict[int, Result]] = {}  # and not yet taken up again
        # Who has answered after each responder, or first from each vantage.
        self._after: defaultdict[Hashable, Counter[Address | None]] = defaultdict(Counter)

    async def run(self) -> None:
        """One try for each pair that is left, if its vantage has an agent."""
        width = max(len(self._pairs) // constants.SAMPLE_TURNS, constants.FEWEST_SAMPLED_AT_ONCE)
        alive = set(self._prober.alive)
        pairs = [pair for pair in self._pairs if pair[0] in alive]
        self._pairs = [pair for pair in self._pairs if pair[0] not in alive]
        await self._prober.tasks.each(pairs, self._trace_pair, width)

    async def trace_again(self, is_outdated: Callable[[int, int], bool]) -> None:
        """Those pairs that have been begun, and whose results are outdated."""
        waiting = set(self._pairs)
        pairs = [pair for pair in self._all if is_outdated(*pair[:2]) and pair not in waiting]
        await self._prober.tasks.each(pairs, self._trace_pair, constants.FEWEST_SAMPLED_AT_ONCE)

    @property
    def vantages(self) -> set[int]:
        """Those that were away or cut off, and whose pairs wait for another try."""
        return {vantage for vantage, _, _ in self._pairs}

    async def _trace_pair(self, pair: tuple[int, int, bool]) -> None:
        vantage, prefix, is_watched = pair
        if is_watched:
            flow = self._flows.steady(vantage, prefix, rank=0)
        else:
            flow = self._draw(vantage, prefix)
            flow.rank = 0  # its hops are asked one after another, and those of the others at once
        branching = Group(self._prober.tasks)
        with suppress(Unsent):
            trace = await self._trace(flow, is_watched, branching)
            await branching.finish()
            if not is_watched:
                await self._meet_target(flow, trace)
                await self._pass_filter(flow, trace)
            else:  # its way may be one that no tree has
                await self._proving.prove_all(flow)
                self._proving.note_silences(flow, range(constants.LONGEST_PATH))
                await self._time(flow, trace)
            return self._prober.note("full_traces", *pair)
        self._failures[pair] += vantage in self._prober.alive
        if self._failures[pair] < constants.STRIKES:
            self._pairs.append(pair)

    def _draw(self, vantage: int, prefix: int, *, roam: bool = True) -> Flow:
        """A predecessor's flows come first, in the order in which it drew them."""
        flow = self._flows.draw(vantage, prefix, constants.LAST_RANK, roam=roam)
        flow.purpose = Purpose.SAMPLE
        if roam and (begun := self._begun.get((vantage, prefix))):
            flow.target, flow.number = name = next(iter(begun))
            self._saved[flow] = begun.pop(name)
        return flow

    async def _trace(self, first: Flow, is_watched: bool, branching: Group) -> Trace:
        """At each hop it takes the result of a flow that goes on, if any does."""
        trace, flows = Trace.of(first.vantage, first.target, ()), [first]
        for hop in range(1, constants.LONGEST_PATH + 1):
            before: Hashable = trace.routers.get(trace.top, first.vantage), hop - trace.top
            footprint = _shares(self._after[before])
            if not is_watched and footprint and (hot := footprint[0][0]) and self._may_skip(hot):
                trace.routers[hop], trace.top = hot, hop
                continue
            results = await self._ask([first], hop, footprint, before)
            for wait_s in (_WATCHED_WAITS if is_watched else (0.0,)) * (hop == trace.top + 1):
                if not results[0].responder:
                    results = await self._ask([first], hop, footprint, before, wait_s)
            self._after[before][_spender(results[0])] += 1
            if not is_watched and hop <= trace.top + 2:
                work = self._branch_out(flows, hop, results, before)
                if results[0].outcome is Outcome.TIME_EXCEEDED:
                    branching.start(work)
                else:
                    await work  # another flow may go on
            trace.take(min(results, key=_finality))
            trace.turn = ends.find_turn(trace, constants.LONG_LOOK if is_watched else 1)
            if ends.has_ended(trace) or _runs_dry(results):
                break
        return trace

    async def _time(self, flow: Flow, trace: Trace) -> None:
        """One reply may be late, so the monitor could tell no fall from it. The last router's
        repeats also show that no packet gets to the target by a way round it."""
        asks: dict[int, Address | None] = {trace.top: trace.routers[trace.top]} if trace.top else {}
        if trace.arrival:
            asks[trace.arrival.hop_limit] = _spender(trace.arrival)
        for _ in range(TIMINGS - 1 if asks else 0):
            await self._prober.sleep(_TIMING_S)
            for hop, spender in asks.items():
                await self._ask([flow], hop, [(spender, 1.0)], "timing")

    async def _meet_target(self, first: Flow, trace: Trace) -> None:
        """A path ends before the target's own address. If that is a router's, the flows to the
        prefix's other addresses have gone past it."""
        for hop in range(0 if trace.arrival else trace.top, 0, -1):
            for count in 1, constants.SAMPLE_WAVE:  # the others for branches of other lengths
                flows = [self._draw(first.vantage, first.prefix, roam=False) for _ in range(count)]
                results = await self._ask(flows, hop, [(trace.routers.get(hop), 1.0)], "target")
                if not any(all(_finality(each)) and is_from_host(each) for each in results):
                    return

    async def _pass_filter(self, first: Flow, trace: Trace) -> None:
        """A filter may pass only the target. Other addresses then say nothing of what follows."""
        if trace.arrival or trace.turn or first.target == self._flows.address(first.prefix):
            return
        flow = replace(first, target=self._flows.address(first.prefix), results={}, drawn=None)
        refuser = trace.refusal.responder if trace.refusal else None
        end = ends.likeliest_end(trace).hop
        for hop in range(end + 1, min(end + constants.SHORT_LOOK, constants.LONGEST_PATH) + 1):
            [result] = await self._ask([flow], hop, [(refuser, 0.9)], "filter")
            if result.responder:
                return

    async def _branch_out(
        self, flows: list[Flow], hop: int, results: list[Result], before: Hashable
    ) -> None:
        """Add flows' results, until a further branch is unlikely or a hot router answers."""
        first = flows[0]
        while True:
            seen = Counter(map(_spender, results))
            wanted = min(rules.flows_needed(len(seen)), constants.MOST_SAMPLED_FLOWS)
            if len(results) >= wanted or any(map(self._is_hot, seen)) or _runs_dry(results):
                return
            is_refused = len(results) == 1 and _is_refusal(results[0])  # maybe once a second
            wanted = min(wanted, len(results) + (1 if is_refused else constants.SAMPLE_WAVE))
            while len(flows) < wanted:
                flows.append(self._draw(first.vantage, first.prefix))
            try:
                wave = flows[len(results) : wanted]
                results += await self._ask(wave, hop, _shares(seen), before)
                # Silence among answers may be a limit, which only a repeat shows to the budget.
                lost = [f for f in wave if hop in f.results and not f.results[hop].responder]
                if lost and any(map(_is_hop, results)) and len(flows) <= 2 * constants.SAMPLE_WAVE:
                    await self._ask(lost[: constants.FLOW_TRIES], hop, _shares(seen), before)
            except Unsent:
                return  # the builder counts the flows that were sent

    def _may_skip(self, address: Address) -> bool:
        return address != NAMELESS and self._is_hot(address)

    def _is_hot(self, address: Address | None) -> bool:
        return address is not None and self._prober.heat(address) > constants.SAMPLED_HEAT

    async def _ask(
        self,
        flows: list[Flow],
        hop: int,
        footprint: Footprint,
        before: Hashable,
        wait_s: float = 0.0,
    ) -> list[Result]:
        like = "sample", before, len(flows) > 1
        saved = [self._saved.get(flow, {}).pop(hop, None) for flow in flows]
        unasked = [flow for flow, result in zip(flows, saved, strict=True) if not result]
        results = list(filter(None, saved))
        for _ in range(constants.PROBE_TRIES):
            since = self._prober.now
            futures = [self._prober.probe(flow, hop, footprint, like, wait_s) for flow in unasked]
            fresh = [result for each in futures if (result := await each)]
            if len(fresh) < len(unasked):
                break
            check = replace(flows[0], purpose=Purpose.MAP)  # its probes are no part of the sample
            for each in fresh:
                if each.responder:
                    self._vantages.heard(check, each)
            if all(each.responder for each in fresh) or await self._vantages.was_hearing(
                check, since
            ):
                return results + fresh
            if not await self._vantages.recovers(check):
                break
        raise Unsent


def _begun(
    saved: Findings, prefixes: list[int]
) -> dict[tuple[int, int], dict[tuple[Address, int], dict[int, Result]]]:
    """A predecessor's results toward these, by pair, flow and hop."""
    begun: dict[tuple[int, int], dict[tuple[Address, int], dict[int, Result]]] = {}
    if hops := saved.get("hops"):
        hops = hops.filter(pc.field("purpose") == Purpose.SAMPLE.value)
        hops = hops.filter(pc.is_in(hops["prefix"], pa.array(prefixes, pa.uint32())))
        hops = hops.sort_by("id")
        pairs = zip(hops["vantage"].to_pylist(), hops["prefix"].to_pylist(), strict=True)
        for pair, result in zip(pairs, results_in(hops), strict=True):
            flows = begun.setdefault(pair, {})
            flows.setdefault((result.target, result.flow), {})[result.hop_limit] = result
    return begun


def _is_hop(result: Result) -> bool:
    return bool(rules.is_hop(result.outcome, result.code, result.quoted_hop_limit))


def _finality(result: Result) -> tuple[bool, bool]:
    return result.outcome is not Outcome.TIME_EXCEEDED, result.responder is not None


def _is_refusal(result: Result) -> bool:
    return result.outcome is Outcome.UNREACHABLE and not is_from_host(result)


def _runs_dry(results: list[Result]) -> bool:
    """Whether the path has ended at a router that has too few Unreachables for all its flows."""
    answers = [result for result in results if result.responder]
    return 0 < len(answers) < len(results) and all(map(_is_refusal, answers))


def _spender(result: Result) -> Address | None:
    if result.responder == result.target and _is_hop(result):
        return NAMELESS  # or each flow would seem to show a new branch
    return result.responder if _is_hop(result) or not is_from_host(result) else None


def _shares(seen: Counter[Address | None]) -> Footprint:
    """One more answer is left to someone new."""
    trials = seen.total() + 1
    return [(address, n / trials) for address, n in seen.most_common(constants.SAMPLE_WAVE)]
