"""The monitor as its shard sees it."""

from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.core.addresses import Address
from hopfleet.core.events import Event, Kind, Reading
from hopfleet.core.job import Job
from hopfleet.maps.reader import Map
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import Baseline, FlowHop
from hopfleet.monitor.containment import ContainedProber
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.links import Links
from hopfleet.monitor.outages import Outages
from hopfleet.monitor.pairs import Pairs, mapped_pairs
from hopfleet.monitor.reroutes import Reroutes
from hopfleet.monitor.routes import Routes
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.sentinels import TICK_S, Gate
from hopfleet.monitor.wires import Wires
from hopfleet.planner.probing import Prober


class Chart:
    """All that a monitor takes from a map. A large one needs seconds, so make it in a thread."""

    def __init__(self, job: Job, map_dir: Path) -> None:
        self.baseline = baseline = Baseline(job, Map(map_dir))
        self.wires, self.impact = Wires(baseline), Impact(baseline)
        self.samples, self.pairs = Samples(baseline), mapped_pairs(baseline)
        self.manifest = baseline.map.manifest


class Monitor:
    """It runs among the host's tasks. `history` is from `Sink.history`."""

    def __init__(
        self, host: Prober, chart: Chart, history: Iterable[Event], has_round: bool
    ) -> None:
        self._events: list[Event] = []
        self._prober = prober = ContainedProber(host)
        self._gate = gate = Gate(prober, chart.baseline, has_round)
        asker, samples, emit = Asker(prober, chart.wires), chart.samples, self._emit
        strayed = set[int]()
        self._links = links = Links(
            gate, asker, chart.wires, chart.impact, emit, self._suspect, strayed
        )
        outages = Outages(gate, asker, samples, emit)
        reroutes = Reroutes(gate, asker, samples, links.failures, emit, strayed)
        self._routes = Routes(gate, asker, samples, links, outages, reroutes)
        suspect = partial(self._routes.suspect, is_watched=True)
        self._pairs = Pairs(gate, asker, chart.pairs, emit, suspect)
        resume = {
            Kind.LINK_DOWN: links.failures.resume,
            Kind.LINK_UP: links.failures.resume,
            Kind.UNREACHABLE: outages.resume,
            Kind.REROUTED: reroutes.resume,
            Kind.LATENCY: self._pairs.resume,
        }
        open_events = [it for it in {each.subject: each for each in history}.values() if it.state]
        prober.tasks.spawn(self._run([partial(resume[each.kind], each) for each in open_events]))

    def stop(self, error: Exception) -> None:
        self._prober.tasks.error = error

    def take(self) -> tuple[list[Event], list[Reading]]:
        """What is new since the last call. Raises the exception that has ended it, if one has."""
        if error := self._prober.tasks.error:
            raise error
        events, readings = self._events, list(self._pairs.readings.values())
        self._events, self._pairs.readings = [], {}
        return events, readings

    async def _run(self, resumptions: list[Callable[[], None]]) -> NoReturn:
        for resume in resumptions:
            resume()
        ticks = [self._links.sentinels.tick, self._routes.tick, self._pairs.tick]
        while True:
            self._gate.baseline.flows.random.shuffle(ticks)  # so that none starves at a busy router
            for tick in ticks:
                tick()
            await self._gate.prober.sleep(TICK_S)

    def _suspect(self, flow_hop: FlowHop, expected: Address) -> None:
        self._routes.suspect(flow_hop, expected)

    def _emit(self, event: Event) -> None:
        """What no sentinel has seen as it was, the round has."""
        manifest = self._gate.baseline.map.manifest
        last_normal = event.last_normal if event.last_normal > 0 else manifest.started
        last_normal = min(last_normal, event.first_seen)
        self._events.append(replace(event, id=0, map=manifest.version, last_normal=last_normal))
