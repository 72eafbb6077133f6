"""A shard's rows of prefix and place, from their probes to their answers."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import count

import numpy as np

from hopfleet.core.arrays import NONE, Array
from hopfleet.core.probes import Outcome
from hopfleet.core.tasks import Future
from hopfleet.evidence.rules import is_hop
from hopfleet.planner import constants
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.membership.places import STEP, Place
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from hopfleet.planner.probing import Flow, Footprint
from hopfleet.planner.waves import Waves


@dataclass(slots=True)
class _Wave:
    left: int
    on_odd: Callable[[Place, Flow], None]
    done: Future[None]


class Table:
    def __init__(self, tracer: Tracer) -> None:
        self._tracer, self._waves = tracer, Waves(tracer.prober, tracer.flows, STEP)
        self._open: dict[int, tuple[Place, _Wave]] = {}
        self._firsts = count(0, 1 << 24)  # of each wave's rows

    async def ask(
        self,
        tree: Tree,
        prefixes: Array,
        places: Sequence[Place],
        on_odd: Callable[[Place, Flow], None],
    ) -> None:
        """Send a probe for each row. `on_odd` hears at once of any that does not settle it."""
        if not places:
            return
        tracer, wave = self._tracer, _Wave(len(places), on_odd, Future())
        if not self._waves.pending:
            tracer.tasks.spawn(self._read())
        rows, flows = next(self._firsts) + np.arange(len(places)), tracer.flows.keys(prefixes)
        allowance = tracer.allowance(tree.destination)
        for row, place in zip(rows.tolist(), places, strict=True):
            self._open[row] = place, wave
            allowance.charge(STEP, place.likely[0].identity)
        # The map doubts a silence after which the flow was not heard of.
        probes = [(n, place.hop, place.footprint) for n, place in enumerate(places)]
        probes += [(n, k.beyond, k.routers) for n, k in enumerate(places) if k.beyond]
        owners, hops, footprints = map(list, zip(*probes, strict=True))
        columns = [places[n].vantage for n in owners], prefixes[owners], flows[owners], hops
        rank = tracer.rank(tree.destination, Stage.GRAFT if tree.base else Stage.SPAN)
        stream = (tree.base or tree).prefix
        self._waves.send(rows[owners], *columns, *self._columns(footprints), stream, rank)
        await wave.done

    def _columns(self, footprints: list[Footprint]) -> tuple[Array, Array]:
        ids = np.full((len(footprints), constants.FOOTPRINT), NONE)
        chances, id_of = np.zeros(ids.shape), self._tracer.prober.addresses.id
        for row, footprint in enumerate(footprints):
            for column, (address, chance) in enumerate(footprint):
                ids[row, column], chances[row, column] = id_of(address) if address else NONE, chance
        return ids, chances

    async def _read(self) -> None:
        tracer, waves = self._tracer, self._waves
        addresses, interfaces = tracer.prober.addresses, tracer.graph.interfaces
        while waves.pending:
            got = await waves.receive()
            ids = np.where(is_hop(got.outcome, got.code, got.quoted), got.responder, NONE)
            columns, closed = (got.row, got.hop, ids, got.outcome != Outcome.NOT_SENT), []
            for row, hop, id, is_sent in zip(*(each.tolist() for each in columns), strict=True):
                if row not in self._open or hop != self._open[row][0].hop:
                    continue
                place, wave = self._open.pop(row)
                answer = interfaces.get(addresses[id], tracer.graph.end) if id >= 0 else None
                if is_sent and place.lacking([answer]):
                    wave.on_odd(place, waves.flows(row)[0])
                closed.append(row)
                wave.left -= 1
                if not wave.left:
                    tracer.tasks.resolve(wave.done, None)
            waves.close(closed)
