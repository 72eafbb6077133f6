"""Probes to routers' own addresses."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import count

from hopfleet.core.addresses import Address
from hopfleet.core.probes import MAX_HOP_LIMIT, PORT_UNREACHABLE, Method, Outcome, Result
from hopfleet.evidence.trace import LONGEST_PATH
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import Baseline, FlowHop, Hops
from hopfleet.monitor.sentinels import TICK_S
from hopfleet.planner.probing import Flow, Prober, Unsent

BEYOND = 8  # hops past a router's usual place, that a greeting may go
MOST_WAIT_S = 10.0  # for those that a tight router holds up
GREETED_AT_ONCE, GREETINGS_S = 4, (0.0, 5.0, 60.0)  # before each try
PROHIBITED = 1, 5  # codes of an Unreachable that a filter sends


@dataclass(eq=False)
class Visit:
    """The last hops of a trace toward an address, from the vantage of a flow that met it."""

    flow_hop: FlowHop
    address: Address
    method: Method = Method.ICMP
    is_patient: bool = True  # or else its first silence ends it, since those take turns
    wait_s: float = 0.0  # for a reply from just past a router that was heard
    number: int | None = None  # of its flow; a new one by default
    hops: Hops = field(default_factory=dict)
    answered_at: int = 0  # the hop limit
    refusal: Result | None = None

    @property
    def top(self) -> int:
        return max(self.hops, default=0)

    @property
    def loops(self) -> bool:
        """A router may answer two hops in a row without one."""
        return any(
            hop - first > 1 and it == self.hops[first]
            for hop, it in self.hops.items()
            for first in self.hops
        )

    @property
    def end(self) -> int:
        """Where it was answered or fell silent, since a router may ignore it. Or else 0."""
        return self.answered_at or (self.top + 1) * (not (self.refusal or self.loops))

    @property
    def lacks_route(self) -> bool:
        return self.loops or bool(self.refusal and self.refusal.code not in PROHIBITED)


class Visits:
    def __init__(self, prober: Prober, asker: Asker, baseline: Baseline) -> None:
        self._prober, self._asker, self._baseline = prober, asker, baseline
        self._answering: set[int] = set()  # routers
        self._crossed: dict[frozenset[int], Visit] = {}  # the last to end across two routers
        self._numbers = count(baseline.flows.random.getrandbits(16))

    def has_answered(self, address: Address) -> bool:
        """Whether its router has ever answered one of this monitor's Echo Requests."""
        return not self._answering.isdisjoint(self._baseline.routers([address]))

    def across(self, near: Address, far: Address) -> list[Visit]:
        """One that has crossed between their routers, anew. Behind a wide balancer, few do."""
        if not (it := self._crossed.get(frozenset(self._baseline.routers([near, far])))):
            return []
        return [Visit(it.flow_hop.at(it.answered_at), it.address, it.method, False, 0.0, it.number)]

    async def greet(self, met: Iterable[tuple[Sequence[FlowHop], Address]]) -> None:
        """A router's silence tells only if it is known to answer. Agents may come late."""

        async def greet(each: tuple[Sequence[FlowHop], Address]) -> None:
            for flow_hop in self._asker.present(each[0])[:1]:
                visit = Visit(flow_hop, each[1])
                await self._ask(visit, self._flow_of(visit), flow_hop.hop + BEYOND)
            if not self.has_answered(each[1]):
                silent.append(each)

        for pause_s in GREETINGS_S:
            await self._prober.sleep(pause_s)
            silent: list[tuple[Sequence[FlowHop], Address]] = []
            await self._prober.tasks.each(met, greet, GREETED_AT_ONCE)
            met = silent

    async def pay(
        self, visits: Sequence[Visit], gap: int = 0, settles: Callable[[Visit], bool] | None = None
    ) -> list[Visit]:
        """Those that are made in time, or until one `settles` the question."""
        prober, made = self._prober, list[Visit]()
        due = prober.now + MOST_WAIT_S + max([it.wait_s for it in visits], default=0)
        tasks = [prober.tasks.spawn(self._trace(each, gap)) for each in visits]
        while prober.now < due and not (settles and any(map(settles, made))):
            await prober.sleep(TICK_S)
            made = [it for it, task in zip(visits, tasks, strict=True) if task.done and task.value]
            if all(each.done for each in tasks):
                break
        return made

    async def _trace(self, visit: Visit, gap: int) -> bool:
        """One hop at a time, since each probe past the end may cost its router an error."""
        flow, usual = self._flow_of(visit), visit.flow_hop.hop

        async def ends_at(hop: int) -> bool:
            if not await self._ask(visit, flow, hop):
                raise Unsent
            return hop == visit.answered_at or flow.results[hop] is visit.refusal

        first = max(usual - gap - 1, 1)
        try:
            for hop in range(first, LONGEST_PATH):
                if await ends_at(hop) or hop > max(visit.top, first - 1) + gap + visit.is_patient:
                    break
                if visit.loops:
                    break
            if not (visit.hops or visit.answered_at or visit.is_patient):
                return False
            # Its way may be shorter, or end early.
            heard, unheard = 0, first * (not visit.hops)
            while unheard - heard > 1:
                await ends_at(hop := (heard + unheard) // 2)
                heard, unheard = (hop, unheard) if hop in visit.hops else (heard, hop)
            ends = self._baseline.routers([visit.hops.get(visit.answered_at - 1), visit.address])
            if len(ends) == 2:
                self._crossed[frozenset(ends)] = visit
            if visit.answered_at > 2 and visit.answered_at - 2 not in flow.results:
                await ends_at(visit.answered_at - 2)
            return True
        except Unsent:
            return False

    def _flow_of(self, visit: Visit) -> Flow:
        sender = self._baseline.sender.item(visit.flow_hop.vantage)
        if visit.number is None:
            visit.number = next(self._numbers) & 0xFFFF
        return Flow(sender, visit.method, visit.address, visit.number, purpose=None)

    async def _ask(self, visit: Visit, flow: Flow, hop: int) -> bool:
        """Return whether it was sent."""
        guesses = {self._asker.answers.get(visit.flow_hop.at(hop))}
        guesses.add(visit.address if visit.method is Method.UDP else None)
        footprint = [(each, 0.5) for each in sorted(filter(None, guesses))]
        like, wait_s = ("follow_up", "direct"), visit.wait_s * (hop - 1 in visit.hops)
        it = await self._prober.probe(flow, min(hop, MAX_HOP_LIMIT), footprint, like, wait_s)
        if not (it and it.responder):
            return it is not None
        if it.outcome is Outcome.TIME_EXCEEDED:
            visit.hops[hop] = it.responder
        elif it.outcome is Outcome.REACHED or (
            it.outcome is Outcome.UNREACHABLE and it.code == PORT_UNREACHABLE
        ):
            visit.answered_at = min(hop, visit.answered_at or hop)
            if it.outcome is Outcome.REACHED:
                self._answering |= self._baseline.routers([visit.address])
        else:
            visit.refusal = it
        return True
