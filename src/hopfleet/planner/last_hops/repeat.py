"""Showing that an end is no outage's: the answer that it rests on must come again after one."""

from dataclasses import dataclass
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence.ends import End
from hopfleet.planner.last_hops.trace import Trace


class Answer(NamedTuple):
    """A probe toward a prefix's own address, and who answered it."""

    flow: int
    hop_limit: int
    responder: Address


@dataclass(slots=True)
class Repeat:
    ending: Ending
    last_hop: Address
    answer: Answer
    since: float | None  # when the end was found; None once it has lasted

    @staticmethod
    def of(trace: Trace, end: End) -> "Repeat":
        """The refusal, a hop of the loop's second turn, or the last router before the silence."""
        assert end.last_hop
        if (refusal := trace.refusal) and refusal.responder:
            hop, responder = refusal.hop_limit, refusal.responder
        else:
            later = (hop for hop in trace.routers if trace.turn and hop >= trace.turn.stop)
            responder = trace.routers[hop := min(later, default=trace.top)]
        # One with its target right behind it rests on answers alone.
        since = None if end.ending is Ending.REACHED and trace.is_at_host() else trace.since
        return Repeat(end.ending, end.last_hop, Answer(trace.flow.number, hop, responder), since)

    @property
    def is_refusal(self) -> bool:
        return self.ending in (Ending.UNREACHABLE, Ending.PACKET_TOO_BIG)

    @property
    def is_silence(self) -> bool:
        return self.ending <= Ending.REACHED

    def is_like(self, result: Result) -> bool:
        """Whether a result is the same kind of answer, from whomever."""
        if not self.is_refusal:
            return result.outcome is Outcome.TIME_EXCEEDED
        return result.outcome in (Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)

    def row(self) -> tuple[object, ...]:
        return self.ending, self.last_hop, *self.answer, self.since


def repeats_in(saved: Findings) -> dict[int, Repeat]:
    columns = saved["repeats"].to_pydict().values() if "repeats" in saved else ()
    return {
        prefix: Repeat(Ending(ending), last_hop, Answer(*answer), since)
        for prefix, ending, last_hop, *answer, since in zip(*columns, strict=True)
    }
