"""Random pairs measured again, so that the map can estimate its own accuracy.

One trace cannot judge an inferred path: behind balancers most right paths differ from it, just as
wrong ones do. So wherever the two differ, fresh flows are sent until one meets the inferred hop.
"""

from contextlib import suppress

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.core.findings import Purpose
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# A pair takes about 45 probes, which keeps the sample near 3% of a cold round at most.
MOST_PAIRS = 2_000  # in the whole round; gives about one point either way
PREFIXES_PER_PAIR = 120
LEAST_PAIRS, FEW_PREFIXES_PER_PAIR = 100, 30  # with fewer, one wrong path moves it by points

# The flows sent at a hop, wave by wave, before it counts as wrong. A branch that one flow in 32
# takes is missed once in 170 times. Waves are narrow because nothing says who will answer.
WAVES = (1, 2, *[3] * 53)
FLOWS_PER_ANSWER = 24  # where few branches show, fewer flows do

GUESS_CHANCE = 0.5  # that a fresh flow meets the inferred hop

OVERTIME = 0.01  # of the time that tracing took: how much longer the round waits for the sample
POLL_S = 0.1


class Sample:
    """`prefixes` are this shard's. Each chosen one is checked when it joins a tree."""

    def __init__(self, tracer: Tracer, prefixes: list[int]) -> None:
        self._tracer, self._began = tracer, tracer.prober.now
        targets = max(len(tracer.job.targets), 1)
        least = min(LEAST_PAIRS, targets / FEW_PREFIXES_PER_PAIR)
        share = min(max(targets / PREFIXES_PER_PAIR, least), MOST_PAIRS) / targets
        chosen = tracer.rng.sample(prefixes, round(share * len(prefixes)))
        self._vantages = {prefix: tracer.rng.randrange(tracer.vantages) for prefix in chosen}
        self._running = 0
        self._stopped = False
        tracer.on_member = self._notice

    def _notice(self, prefix: int, tree: Tree) -> None:
        if prefix in self._vantages:
            self._running += 1
            self._tracer.tasks.spawn(self._check(self._vantages[prefix], prefix, tree))

    async def finish(self) -> None:
        """Call when tracing is over. Checks that would hold the round up are dropped."""
        prober = self._tracer.prober
        deadline = prober.now + OVERTIME * (prober.now - self._began)
        while self._running:
            self._stopped = prober.now >= deadline
            await prober.sleep(POLL_S)

    async def _check(self, vantage: int, prefix: int, tree: Tree) -> None:
        await tree.explored
        with suppress(Abandoned):
            if path := dict(tree.path(vantage)):
                right = await self._is_right(self._trace(vantage, prefix, tree.priority), path)
                self._tracer.notebook.note("checks", vantage, prefix, tree.prefix, right)
        self._running -= 1

    def _trace(self, vantage: int, prefix: int, priority: int) -> Trace:
        if self._stopped:
            raise Abandoned
        flow = self._tracer.flow(vantage, prefix, priority)
        flow.purpose, flow.patient = Purpose.SAMPLE, False
        return Trace(self._tracer, flow)

    async def _is_right(self, full: Trace, path: dict[int, Address]) -> bool:
        """Whether some flow has each hop of the path, and one that has the last ends there."""
        trace, last = full, max(path)
        hops = [hop for hop in range(1, last + 1) if not self._is_spared(path, hop)]
        for hop in hops:
            await self._step(full, hop, path.get(hop))
        for hop in hops:
            if self._shows(full, hop, path.get(hop)):
                trace = full
            else:
                # The flow that had the hop before is the likeliest to have this one.
                await self._step(trace, hop, path.get(hop))
            if not self._shows(trace, hop, path.get(hop)):
                if (found := await self._search(full, hop, path.get(hop))) is None:
                    return False
                trace = found
        if last not in trace.routers:  # it answered with an Unreachable
            return True
        end = await trace.forward(last)
        assert isinstance(end, End)
        return end.hop == last or path[last] in end.loop

    def _is_spared(self, path: dict[int, Address], hop: int) -> bool:
        """A hot router sets the round's time. A wrong route is wrong for several hops, so the
        cooler routers on it will tell."""
        return hop in path and hop + 1 in path and self._tracer.is_hot(path[hop])

    async def _step(self, trace: Trace, hop: int, expected: Address | None) -> None:
        if self._stopped:
            raise Abandoned
        if hop in trace.results:
            return
        if near := trace.routers.get(hop - 1):
            await trace.probe(hop, "forward", self._tracer.graph.after(near, trace.flow.priority))
        else:
            await trace.probe(hop, "blind", self._tracer.blind[hop], expected, GUESS_CHANCE)

    async def _search(self, full: Trace, hop: int, address: Address | None) -> Trace | None:
        """A flow of the same pair that has `address` at `hop`."""
        context, flow = Context(), full.flow

        async def probe(trace: Trace) -> bool:
            with suppress(Abandoned):
                await trace.probe(hop, "sample", context, address, GUESS_CHANCE)
            return hop in trace.results

        answers: list[Address | None] = []
        for width in WAVES:
            traces = [self._trace(flow.vantage, flow.prefix, flow.priority) for _ in range(width)]
            if not all(await self._tracer.tasks.gather(map(probe, traces))):
                raise Abandoned
            if found := next((trace for trace in traces if self._shows(trace, hop, address)), None):
                return found
            answers += (trace.results[hop].responder for trace in traces)
            if len(answers) >= FLOWS_PER_ANSWER * len(set(answers)):
                break
        return None

    def _shows(self, trace: Trace, hop: int, address: Address | None) -> bool:
        """None stands for a silent hop."""
        tracer, vantage, answer = self._tracer, trace.flow.vantage, trace.results[hop].responder
        if answer == address or not (address and answer):
            return answer == address
        # The map gives each vantage its own face of a router, between the same neighbours.
        graph, identity = tracer.graph, tracer.ledger.identity
        if address in tracer.approaches.steps[vantage] or identity(answer) != identity(address):
            return graph.faces.get(address, {}).get(vantage) == answer
        return any(graph.joins(near, answer, gap) for near, gap in graph.nears.get(address, ()))
