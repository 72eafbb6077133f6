"""The probes that follow up a changed answer."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, cycle, islice

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.evidence import ends
from hopfleet.evidence.trace import LONGEST_PATH, Trace, distance
from hopfleet.monitor.baseline import NO_ROUTE_CODES, End, FlowHop, Hops, flow_hops_in
from hopfleet.monitor.courses import Approach, Course
from hopfleet.monitor.sentinels import Gate
from hopfleet.monitor.wires import Wires
from hopfleet.planner.probing import Flow, Unsent

PATIENT_S = 2.0  # that a repeated silence waits, for a slow router and for its bucket to refill
REPEAT_S = 0.25
HOPS_AT_ONCE = 4
LOOK = 4  # silent hops that end a trace, once it is as long as the map's
AWAY_S = 5.0  # for which a vantage is passed over, once it could not send
SILENT_S = 60.0  # for which one silent hop will do, past a router where a whole trace has ended
CONTROLS = 6  # probes that tell whether a vantage still hears
# A link that drops two round trips in three gives so many silences in a row once in 17,000 tries.
SILENCES = 24
TURNS, AT_A_TURN, TURN_S = 4, 28, 3.0  # in which those are sought
LAST_ROUTERS = 3  # of a flow, that show whether replies get through meanwhile
FELLOWS = 32  # prefixes that are tried in place of a blocked one
MOST_REMEMBERED = 50_000


class Asker:
    """Its probes raise Unsent if their target is blocked or their agent is away. `weigh` is
    `Silences.weigh`."""

    def __init__(self, gate: Gate, wires: Wires, weigh: Callable[[Course], Course]) -> None:
        self._prober, self._wires, self._baseline = gate.prober, wires, wires.baseline
        self._heard_at, self._weigh = gate.heard_at, weigh
        self.answers: dict[FlowHop, Address] = {}  # the latest
        self._away_until: dict[int, float] = {}
        self.sightings: dict[Address, FlowHop] = {}  # the same, the other way round
        self._silent_until: dict[tuple[int, Address | None], float] = {}  # by origin and router
        self.inquiries = 0

    @contextmanager
    def inquiry(self) -> Iterator[None]:
        """From the first sign of a change until its event."""
        self.inquiries += 1
        try:
            yield
        finally:
            self.inquiries -= 1

    @property
    def senders(self) -> list[int]:
        """The job's vantages that have an agent. While most are away, the prober expects all."""
        now = self._prober.now
        return [each for each in self._prober.alive if self._away_until.get(each, 0.0) <= now]

    def present(self, flow_hops: Iterable[FlowHop]) -> list[FlowHop]:
        """Those that can be asked just now, each once."""
        alive, flows, blocklist = (
            set(self.senders),
            self._baseline.flows,
            self._prober.blocklist,
        )
        made = ((each, flows.of_key(*each[:3])) for each in dict.fromkeys(flow_hops))
        return [each for each, it in made if it.vantage in alive and it.target not in blocklist]

    def is_blocked(self, flow_hop: FlowHop) -> bool:
        return self._baseline.flows.of_key(*flow_hop[:3]).target in self._prober.blocklist

    def fellows(self, flow_hop: FlowHop) -> Iterator[FlowHop]:
        """Itself or, if its target is blocked, the same toward prefixes that may go its way."""
        baseline = self._baseline
        if not self.is_blocked(flow_hop):
            yield flow_hop
            return
        for group in baseline.routing_class, baseline.origin:
            fellows = np.flatnonzero((group == group[flow_hop.prefix]) & (baseline.target != NONE))
            for n in baseline.flows.random.sample(range(len(fellows)), min(len(fellows), FELLOWS)):
                other = baseline.flows.other(flow_hop._replace(prefix=fellows.item(n)))
                if not self.is_blocked(other):
                    yield other

    def unblocked(self, flow_hop: FlowHop) -> FlowHop:
        """For a search. What it fails to meet says nothing, as in `stand_ins`."""
        return next(self.fellows(flow_hop), flow_hop)

    def from_elsewhere(self, flow_hop: FlowHop, count: int) -> list[FlowHop]:
        """New flows toward its prefix, from other vantages as far as there are any."""
        flows, sender = self._baseline.flows, self._baseline.sender
        flow_hop = self.unblocked(flow_hop)
        vantages = np.flatnonzero(np.isin(sender, self.senders)).tolist()
        flows.random.shuffle(vantages)
        vantages.sort(key=flow_hop.vantage.__eq__)
        return [
            flows.other(flow_hop._replace(vantage=each)) for each in islice(cycle(vantages), count)
        ]

    async def result(
        self,
        flow_hop: FlowHop,
        guess: Address | None,
        wait_s: float = 0.0,
        flow: Flow | None = None,
    ) -> Result | None:
        """None if it was not sent."""
        footprint = [(each, 0.5) for each in (self.answers.get(flow_hop), guess) if each]
        if len(footprint) == 2 and footprint[0] == footprint[1]:
            footprint = [(footprint[0][0], 1.0)]
        flow = flow or self._baseline.flows.of_key(*flow_hop[:3])
        result = await self._prober.probe(flow, flow_hop.hop, footprint, ("follow_up",), wait_s)
        if result is None and flow.target not in self._prober.blocklist:
            self._away_until[flow.vantage] = self._prober.now + AWAY_S
        if len(self.answers) > MOST_REMEMBERED:
            self.answers, self.sightings, self._silent_until = {}, {}, {}
        if result and result.responder and result.responder != result.target:
            self.answers[flow_hop], self.sightings[result.responder] = result.responder, flow_hop
            self._heard_at[[*self._baseline.identities([result.responder])]] = self._prober.now
        return result

    async def ask(self, flow_hop: FlowHop, guess: Address | None, tries: int = 1) -> Address | None:
        """Who answers. A silence is asked again, up to `tries` times in all."""
        for tried in range(tries):
            if (result := await self.result(flow_hop, guess, PATIENT_S * (tried > 0))) is None:
                raise Unsent
            if result.responder:
                return result.responder
        return None

    async def results(self, asked: Iterable[tuple[FlowHop, Address | None]]) -> list[Result | None]:
        return await self._prober.tasks.gather(self.result(*each) for each in asked)

    async def repeat(self, flow_hop: FlowHop, guess: Address, times: int) -> Counter[Address]:
        """Who answers, and how often. They go slowly, as a router may be tighter than is known."""
        answers = []
        for _ in range(times):
            pause = self._prober.sleep(REPEAT_S)
            answers.append(await self.ask(flow_hop, guess))
            await pause
        return Counter(filter(None, answers))

    async def trace(self, flow_hop: FlowHop, is_brief: bool = False) -> Course:
        """A tight router would hold it up, and is asked only beside the flow hop or at the end.
        One that `is_brief` ends in any long silence, however long the map's path is."""
        baseline, flow = self._baseline, self._baseline.flows.of_key(*flow_hop[:3])
        listed, before = baseline.listed(flow_hop), baseline.measured(flow_hop)
        guesses = {hop: baseline.address(id) for id, hop in listed.items()} | before
        length, asked, results = max(flow_hop.hop, *guesses, 0), 0, list[Result]()
        # A probe past such a last hop waits long or draws a scarce Unreachable, so one must do.
        table = baseline.index.prefixes
        is_dear = table.ending[flow_hop.prefix] in (Ending.DARK, Ending.UNREACHABLE)
        singly_from = max(guesses, default=0) if is_dear else LONGEST_PATH
        end = table.last_hop.item(flow_hop.prefix) if is_dear else NONE
        origin = baseline.origin.item(flow_hop.prefix)

        def is_past_the_end() -> bool:
            last = trace.routers.get(trace.top)
            is_end = end != NONE and baseline.router.item(end) in baseline.routers([last])
            is_silent = self._silent_until.get((origin, last), 0.0) > self._prober.now
            # The next hop may be a router that never answers.
            next_heard = min((hop for hop in guesses if hop > trace.top), default=0)
            return asked > trace.top and (is_end or (is_silent and asked >= next_heard))

        spared = {
            hop
            for id, hop in listed.items()
            if baseline.is_tight[id] and abs(hop - flow_hop.hop) > 1
        }

        async def ask(hops: Iterable[int], wait_s: float = 0.0) -> None:
            asks = (self.result(flow_hop.at(hop), guesses.get(hop), wait_s, flow) for hop in hops)
            if None in (got := await self._prober.tasks.gather(asks)):
                raise Unsent
            results.extend(filter(None, got))

        trace = ends.read(flow.vantage, flow.target, results)
        while asked < min(max(trace.top + LOOK, length * (not is_brief)), LONGEST_PATH):
            first, asked = asked + 1, min(asked + HOPS_AT_ONCE, max(singly_from, asked + 1))
            await ask(sorted({*range(first, asked + 1)} - spared))
            trace = ends.read(flow.vantage, flow.target, results, LOOK)
            if trace.arrival or trace.refusal or trace.turn or is_past_the_end():
                break
        await ask([hop for hop in spared if trace.top < hop <= asked])
        trace = ends.read(flow.vantage, flow.target, results, LOOK)
        # Further on, each silence is borne out by the others.
        silent = [each.hop_limit for each in results if not each.responder]
        await ask(
            [hop for hop in silent if hop <= trace.top + 2 * (not is_past_the_end())], PATIENT_S
        )
        trace = ends.read(flow.vantage, flow.target, results, LOOK)
        if trace.is_open() and not (trace.arrival or is_brief or is_past_the_end()):
            self._silent_until[origin, trace.routers[trace.top]] = self._prober.now + SILENT_S
        hops = {h: a for h, a in trace.routers.items() if not trace.turn or h <= trace.turn[-1]}
        if (refusal := trace.refusal) and refusal.responder:
            hops.setdefault(distance(refusal), refusal.responder)
        # A shorter way may end before all that the round heard from this flow.
        if max(before, default=0) > trace.top:
            before = baseline.sure(listed) | before
        last = trace.arrival or flow.results.get(trace.top)
        ending = _end_of(trace), bool(refusal), last.rtt_ms if last else None, results[-1].time
        hops = dict(sorted(hops.items()))
        return self._weigh(Course(self._wires, flow_hop, before, listed, hops, *ending))

    async def traces(self, flow_hops: Iterable[FlowHop], is_brief: bool = False) -> list[Course]:
        """Of those that could be sent."""

        async def trace(flow_hop: FlowHop) -> Course | None:
            try:
                return await self.trace(flow_hop, is_brief)
            except Unsent:
                return None

        return list(filter(None, await self._prober.tasks.gather(map(trace, flow_hops))))

    async def alone(self, flow_hop: FlowHop) -> list[Course]:
        """After a pause, in which a router's bucket for refusals fills."""
        await self._prober.sleep(PATIENT_S / 2)
        return await self.traces([flow_hop])

    async def again(self, courses: Iterable[Course]) -> list[Course]:
        """The same flows. Silence is slow to trace, so one that still draws none stays as it is."""

        async def trace(it: Course) -> list[Course]:
            if it.is_silent and not it.is_silenced:
                length = max([it.flow_hop.hop, *it.listed.values()])
                hops = {it.top + 1, *(hop for hop in (length, length + 1) if hop > it.top)}
                asks = (self.result(it.flow_hop.at(hop), None, PATIENT_S) for hop in hops)
                if all(
                    each and not each.responder for each in await self._prober.tasks.gather(asks)
                ):
                    return [it]
            return await self.traces([it.flow_hop])

        return list(chain(*await self._prober.tasks.gather(map(trace, courses))))

    async def without_outages(self, courses: list[Course], are_lost: bool = False) -> list[Course]:
        """Leave out those that fall short because their vantage gets nowhere. A router at which
        two vantages stop is neither's own."""
        stops = {(each.flow_hop.vantage, each.stop) for each in courses if each.stop != NONE}
        shared = {stop for stop, count in Counter(it for _, it in stops).items() if count > 1}
        doubted = [
            each for each in courses if (are_lost or each.falls_short) and each.stop not in shared
        ]
        hearing = await self._prober.tasks.gather(map(self._hears_beyond, doubted))
        deaf = [each for each, hears in zip(doubted, hearing, strict=True) if not hears]
        return [each for each in courses if each not in deaf]

    async def _hears_beyond(self, course: Course) -> bool:
        """Whether its vantage gets further toward other origins, if it ever did."""
        if (heard := await self._heard_elsewhere(course)) is None:
            return course.top > 0
        return any(each not in course.hops.values() for each in heard.values())

    async def _heard_elsewhere(self, course: Course) -> dict[FlowHop, Address] | None:
        """At some further hops from its vantage toward other origins. None if the map has none."""
        origin, flow_hops = self._baseline.origin, self._wires.witnesses.ravel()
        rows = np.flatnonzero(flow_hops["vantage"] == course.flow_hop.vantage)
        rows = rows[flow_hops["hop"][rows] > course.top]
        rows = rows[origin[flow_hops["prefix"][rows]] != origin[course.flow_hop.prefix]]
        if not len(rows):
            return None
        rows = rows[self._baseline.flows.random.choices(range(len(rows)), k=CONTROLS)]
        guesses = map(
            self._baseline.address, self._wires.far[rows // self._wires.witnesses.shape[1]]
        )
        asked = [*flow_hops_in(flow_hops[rows])]
        results = zip(asked, await self.results(zip(asked, guesses, strict=True)), strict=True)
        return {each: it.responder for each, it in results if it and it.responder}

    async def listen(
        self, course: Course, asked: Iterator[FlowHop], counts: Callable[[Address], bool] = bool
    ) -> set[Address] | None:
        """Who that `counts` answers these probes past its end. None if too few replies get through
        to tell.

        A silence counts only as far as its last routers are heard just before and after it. A
        policer or a lossy link on the way there favours no probe, if they come at random times.
        """
        baseline, at = self._baseline, course.flow_hop.at
        ample = [hop for hop, id in course.ids.items() if id == NONE or not baseline.is_tight[id]]
        own = {at(hop): course.hops[hop] for hop in (ample or [*course.hops])[-LAST_ROUTERS:]}
        controls = cycle((own or await self._heard_elsewhere(course) or {}).items())
        guesses = {hop: baseline.address(id) for id, hop in course.listed.items()} | course.before
        heard = set[Address]()

        async def hears() -> bool:
            control = next(controls, None)
            return bool(control and (it := await self.result(*control)) and it.responder)

        async def ask(flow_hop: FlowHop) -> tuple[bool, bool]:
            await self._prober.sleep(baseline.flows.random.uniform(0, TURN_S))
            if heard:
                return False, False
            spawn, guess = self._prober.tasks.spawn, guesses.get(flow_hop.hop)
            control, asking = spawn(hears()), spawn(self.result(flow_hop, guess, PATIENT_S))
            before, result = await control, await asking
            if result and result.responder and result.outcome is not Outcome.UNREACHABLE:
                heard.update(filter(counts, [result.responder]))
            return bool(result and before), bool(result and not heard and await hears())

        counted = 0
        for _ in range(TURNS):
            signs = await self._prober.tasks.gather(map(ask, islice(asked, AT_A_TURN)))
            counted += min(map(sum, zip(*signs, strict=True)))
            if heard or counted >= SILENCES:
                return heard
        return None

    async def stays_short(self, course: Course) -> bool:
        """Of a lost one. A refusal or a loop shows that, but silence must be proved."""
        if not course.is_silent:
            return True
        baseline, top = self._baseline, course.top
        further = {id: hop for id, hop in course.listed.items() if hop > top}
        ample = [hop for id, hop in further.items() if not baseline.is_tight[id]]
        asked = cycle(map(course.flow_hop.at, sorted({*(ample or further.values())} or [top + 1])))
        if not further or max(course.before, default=0) > top:
            return await self.listen(course, asked) == set()
        # The round never heard this flow there, so it may always have taken a silent branch.
        routers = {baseline.identity.item(id) for id in further if not course.meets(id)}

        def is_further(address: Address) -> bool:
            return not routers.isdisjoint(baseline.identities([address]))

        return await self.listen(course, map(baseline.flows.other, asked), is_further) == set()

    async def approach(self, flow_hop: FlowHop, address: Address) -> Approach:
        """Trace a router's own address from the vantage of a flow, around that flow's hop."""
        sender, hops = self._baseline.sender.item(flow_hop.vantage), Hops()
        flow = Flow(sender, Method.ICMP, address, flow_hop.key & 0xFFFF, purpose=None)
        for hop in range(max(flow_hop.hop - 2, 1), flow_hop.hop + 2):
            footprint = [(each, 1.0) for each in [self.answers.get(flow_hop.at(hop))] if each]
            result = await self._prober.probe(flow, hop, footprint, ("follow_up", "direct"))
            if result and result.responder and result.outcome is Outcome.TIME_EXCEEDED:
                hops[hop] = result.responder
            elif result and result.outcome is Outcome.REACHED:
                return Approach(hops, hop, is_answered=True)
            elif result is None or result.responder:
                return Approach(hops)
        top = max(hops, default=0)
        return Approach(hops, top + 1 if top <= flow_hop.hop else 0)  # its router may ignore them


def _end_of(trace: Trace) -> End:
    if trace.arrival or trace.turn:
        return End.REACHED if trace.arrival else End.LOOP
    it = trace.refusal
    lacks_route = it and it.outcome is Outcome.UNREACHABLE and it.code in NO_ROUTE_CODES
    return End.NO_ROUTE if lacks_route else End.DARK
