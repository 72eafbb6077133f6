"""The monitor as its shard sees it."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.core.addresses import Address
from hopfleet.core.errors import HopfleetError
from hopfleet.core.events import OF_LINKS, Blindness, Event, Kind, Reading
from hopfleet.core.labels import Labels
from hopfleet.core.tasks import Future
from hopfleet.events.naming import named
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.charts import HANDOVER_S, Chart
from hopfleet.monitor.containment import ContainedProber
from hopfleet.monitor.courses import Course
from hopfleet.monitor.deliveries import Deliveries
from hopfleet.monitor.ends import Ends
from hopfleet.monitor.intakes import Intakes
from hopfleet.monitor.links import Links
from hopfleet.monitor.losses import Losses
from hopfleet.monitor.outages import Outages
from hopfleet.monitor.pairs import Pairs
from hopfleet.monitor.reroutes import Reroutes
from hopfleet.monitor.routes import Routes
from hopfleet.monitor.sentinels import TICK_S, Gate
from hopfleet.monitor.silences import Silences
from hopfleet.monitor.slow_links import SlowLinks
from hopfleet.monitor.stand_ins import has_left_the_job
from hopfleet.planner.probing import Prober

LAST_LOOKS, LAST_LOOK_S = 8, 2.0  # that each rover takes then
LAST_TRIES = 4  # if probing stalls meanwhile; the new map must get its turn
UNSENT_S = 60.0  # without any sentinel, after which nothing is being watched


class Monitor:
    """It runs among the host's tasks. `history` is from `Sink.history`."""

    def __init__(
        self, host: Prober, chart: Chart, history: Iterable[Event], has_round: bool
    ) -> None:
        self._events: list[Event] = []
        self._host, self._chart, self._has_round = host, chart, has_round
        self._earlier: list[Monitor] = []
        self._counted = list[int](), len(chart.wires)  # vantages, and the wires that they leave
        self._prober = ContainedProber(host)
        self._deliveries = Deliveries(self._prober)
        prober = Intakes(self._deliveries, chart.baseline)
        self._gate = gate = Gate(prober, chart.baseline, has_round)
        asker, samples, emit = Asker(gate, chart.wires, self._weigh), chart.samples, self._emit
        self._asker, strayed = asker, set[int]()
        self._silences = Silences(gate, asker, self._suspect)
        self._links = links = Links(
            gate, asker, chart.wires, chart.impact, emit, self._suspect, strayed, self._is_cut_off
        )
        self._outages = outages = Outages(
            gate, asker, samples, links.failures, self._silences, emit
        )
        reroutes = Reroutes(gate, asker, samples, links, emit, strayed)
        self._routes = Routes(gate, asker, samples, links, outages, reroutes)
        self._ends = Ends(gate, asker, samples, self._routes.suspect)
        suspect = partial(self._routes.suspect, is_watched=True)
        courses = [each.mapped for each in chart.pairs]
        self._losses = losses = Losses(gate, asker, chart.impact, courses, emit, has_round)
        self._pairs = Pairs(
            gate,
            asker,
            chart.pairs,
            losses,
            SlowLinks(chart.impact),
            emit,
            suspect,
            outages.is_lost,
        )
        rovers = [] if chart.newer else [self._routes.tick, self._ends.tick]
        self._ticks = [links.sentinels.tick, *rovers, self._pairs.tick]
        resume = {
            **dict.fromkeys(OF_LINKS, links.failures.resume),
            Kind.UNREACHABLE: outages.resume,
            Kind.REACHABLE: outages.resume,
            Kind.REROUTED: reroutes.resume,
            Kind.LATENCY: self._pairs.resume,
            Kind.LOSS: losses.resume,
        }
        stories: dict[str, list[Event]] = {}
        for event in (it for it in history if it.kind in OF_LINKS or chart.may_tell(it)):
            stories[event.subject] = [*stories.pop(event.subject, ()), event]
        self._told_at = {subject: story[-1].confirmed for subject, story in stories.items()}
        # Open outages that nothing is left to show. They go on if their targets come back.
        self._retired = {
            subject
            for subject, (*_, last) in stories.items()
            if last.is_outage and has_left_the_job(chart.baseline, last)
        }
        in_turn = sorted(stories.values(), key=lambda story: story[-1].is_shared)
        prober.tasks.spawn(self._run([partial(resume[it[-1].kind], it) for it in in_turn]))

    @property
    def retired(self) -> set[str]:
        """The open subjects that nothing can be asked about."""
        return self._retired | self._losses.unwatched

    @property
    def is_watching(self) -> bool:
        return self._gate.prober.now < self._gate.sent_at + UNSENT_S

    @property
    def unwatched(self) -> dict[str, Blindness]:
        """By name: the vantages that have an agent and are of no use, and why."""
        oldest, vantages = [self, *self._earlier][-1], self._gate.baseline.job.vantages
        alive = (vantages[each].name for each in self._host.alive)
        found = {name: why for name in alive if (why := oldest._chart.unmapped.get(name))}
        late = (each for it in (self, *self._earlier) for each in it._deliveries.late)
        return found | {vantages[each].name: Blindness.LATE for each in late}

    @property
    def unwatched_links(self) -> int:
        """Of the latest map."""
        if (alive := self._deliveries.alive) != self._counted[0]:
            self._counted = alive, self._chart.wires.count_unwatched(alive)
        return self._counted[1]

    def adopt(self, earlier: Chart, history: Iterable[Event]) -> None:
        """Watch from the vantages that later maps lack, too."""
        self._earlier.append(Monitor(self._host, earlier, history, self._has_round))

    def conclude(self) -> Future[None]:
        """Take a last look at everything. Done once all that it has found is reported."""
        return self._prober.tasks.spawn(self._conclude())

    def stop(self, error: Exception | None = None) -> None:
        self._prober.tasks.error = error or HopfleetError("another monitor has taken over")
        for each in self._earlier:
            each.stop(error)

    def take(self) -> tuple[list[Event], list[Reading]]:
        """What is new since the last call. Raises the exception that has ended it, if one has."""
        if error := self._prober.tasks.error:
            raise error
        events, readings = self._events, list(self._pairs.readings.values())
        self._events, self._pairs.readings = [], {}
        for more, further in (each.take() for each in self._earlier):
            events, readings = events + more, readings + further
        return events, readings

    async def _run(self, resumptions: list[Callable[[], None]]) -> NoReturn:
        for resume in resumptions:
            resume()
        ticks = self._ticks
        while True:
            self._gate.baseline.flows.random.shuffle(ticks)  # so that none starves at a busy router
            for tick in ticks:
                tick()
            await self._gate.prober.sleep(TICK_S)

    async def _conclude(self) -> None:
        """A look in which probing has stalled may have missed a change, or given one up."""
        ticks = [*self._ticks]
        for _ in range(LAST_TRIES):
            if await self._look_last():
                return
            self._ticks[:] = ticks
            while self._gate.is_stalled:
                await self._prober.sleep(TICK_S)

    async def _look_last(self) -> bool:
        """Return whether probes could be sent throughout."""
        prober, ends_at = self._gate.prober, self._prober.now + HANDOVER_S
        for part in self._links, self._pairs:
            part.sentinels.hasten(LAST_LOOKS * LAST_LOOK_S / 2)
        for _ in range(LAST_LOOKS):
            for rovers in self._routes.sentinels, self._ends.sentinels:
                rovers.hasten(LAST_LOOK_S)
            await prober.sleep(LAST_LOOK_S)
            if self._gate.is_stalled:
                return False
        # Rovers would raise new inquiries without end.
        self._ticks[:] = self._links.sentinels.tick, self._pairs.tick
        while self._asker.inquiries and prober.now < ends_at and not self._gate.is_stalled:
            await prober.sleep(TICK_S)
        return not self._gate.is_stalled

    def _suspect(self, flow_hop: FlowHop, expected: Address | None = None) -> None:
        self._routes.suspect(flow_hop, expected)

    def _weigh(self, course: Course) -> Course:
        return self._silences.weigh(course)

    def _is_cut_off(self, flow_hop: FlowHop) -> bool:
        return self._outages.covers(flow_hop)

    def _emit(self, event: Event) -> None:
        """What no sentinel has seen as it was, the round has. An earlier monitor's clock may have
        been ahead."""
        if not self._chart.may_tell(event):
            return
        baseline = self._gate.baseline
        last_normal = event.last_normal if event.last_normal > 0 else baseline.started
        self._retired.discard(event.subject)
        self._events.append(
            replace(
                named(event, baseline.map, Labels(baseline.job.labels)),
                id=0,
                map=baseline.map.manifest.version,
                last_normal=min(last_normal, event.first_seen),
                confirmed=max(event.confirmed, self._told_at.get(event.subject, 0.0)),
            )
        )
