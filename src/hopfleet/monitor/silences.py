"""Last hops that have fallen silent before dark targets: a rate limit, or an outage?

A rate limit lets some replies through, and favours no flow. So it does not explain a flow that gets
none for a minute, while the router answers nobody, or readily answers others.
"""

import dataclasses
from collections.abc import Callable, Iterable
from contextlib import nullcontext, suppress
from itertools import cycle

from hopfleet.core.arrays import NONE
from hopfleet.monitor.asking import PATIENT_S, Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course
from hopfleet.monitor.sentinels import Gate
from hopfleet.planner.probing import Unsent

TRIES, TRY_S = 12, 5.0
HOLDS_S = 3 * TRIES * TRY_S  # a verdict, which the traces of an open outage keep renewing


class Silences:
    """`suspect` is called with a flow whose silence has proved to be no rate limit."""

    def __init__(self, gate: Gate, asker: Asker, suspect: Callable[[FlowHop], None]) -> None:
        self._gate, self._prober, self._baseline = gate, gate.prober, gate.baseline
        self._asker, self._suspect = asker, suspect
        # By router. The verdict on one that answered nobody ends with its next reply.
        self._verdicts: dict[int, tuple[float, bool]] = {}
        self._tried: set[int] = set()

    def weigh(self, course: Course) -> Course:
        """The same, marked if it lacks only its last hop and that silence tells."""
        if (last := course.unheard) == NONE:
            return course
        router, hop = self._baseline.identity.item(last), max(course.before, default=0)
        # A flow that the round never heard there may go by a silent branch.
        if hop > course.top and router not in self._tried:
            self._tried.add(router)
            self._prober.tasks.spawn(self._try(course, last, course.flow_hop.at(hop)))
        return dataclasses.replace(course, is_silenced=self._tells(router))

    def presume(self, lost: Iterable[FlowHop]) -> None:
        """Of an outage that an earlier monitor has confirmed."""
        baseline = self._baseline
        for last in {baseline.index.prefixes.last_hop.item(each.prefix) for each in lost} - {NONE}:
            self._verdicts[baseline.identity.item(last)] = self._prober.now, True

    def _tells(self, router: int) -> bool:
        at, was_mute = self._verdicts.get(router, (-HOLDS_S, False))
        return self._prober.now < at + HOLDS_S and not (was_mute and self._is_heard(router, at))

    def _is_heard(self, router: int, since: float) -> bool:
        return bool(self._gate.heard_at[router] >= since)

    async def _try(self, course: Course, last: int, own: FlowHop) -> None:
        router, began = self._baseline.identity.item(last), self._prober.now
        was_known = self._tells(router)
        with suppress(Unsent), nullcontext() if was_known else self._asker.inquiry():
            answered = await self._others_answered(course, last, own)
            is_mute = not self._is_heard(router, began)
            if answered is not None and (is_mute or 2 * answered >= TRIES):
                self._verdicts[router] = self._prober.now, is_mute
                if not was_known:
                    self._suspect(own)
        self._tried.remove(router)

    async def _others_answered(self, course: Course, last: int, own: FlowHop) -> int | None:
        """How often, each time just after its own flow was not. None once that is answered."""
        asker, wires, address = self._asker, course.wires, self._baseline.address(last)
        flow_hops = (it for wire in wires.into(last) for it in wires.flow_hops(wire))
        others = cycle(asker.present(it for it in flow_hops if it.prefix != own.prefix))
        other, answered = next(others, None), 0
        for _ in range(TRIES):
            pause = self._prober.sleep(TRY_S)
            if (result := await asker.result(own, address, PATIENT_S)) is None:
                raise Unsent
            if result.responder:
                return None
            if other and (result := await asker.result(other, address)) and result.responder:
                answered += result.responder == address
            else:
                other = next(others, None)
            await pause
        return answered
