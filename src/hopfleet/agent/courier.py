"""When an agent speaks to its shards."""

import math
from collections.abc import Callable

from hopfleet.agent.prober import Prober
from hopfleet.agent.session import Session
from hopfleet.core.probes import Ask, Grant, Result

# Of a hold. Grants come about a hold apart, so results mostly leave when the agent is awake anyway.
SOONEST, LATEST = 0.5, 1.5


class Courier:
    """Waking up is most of what an agent costs. So a lone result goes up at once, but then the
    agent stops listening for a *hold*, after which all that has gathered goes up together."""

    def __init__(self, prober: Prober) -> None:
        self.listening = True  # a reply is a reason to `dispatch`
        self._prober = prober
        self._lines: dict[Session, Callable[[Ask], None]] = {}
        self._ask_at, self._reported_at, self._hold_s = math.inf, -math.inf, 0.0

    @property
    def due_at(self) -> float:
        """When to `dispatch`, if no reply comes."""
        hold_until = self._reported_at + LATEST * self._hold_s
        return min(self._ask_at, self._prober.timeout_at if self.listening else hold_until)

    def is_ready(self, now: float) -> bool:
        """Whether an agent that is awake anyway should `dispatch`."""
        hold_until = self._reported_at + SOONEST * self._hold_s
        return self.listening or now >= self._ask_at or now >= hold_until

    def connect(self, session: Session, send: Callable[[Ask], None], now: float) -> None:
        self._lines[session] = send
        self._ask_at = session.ask_at = now

    def disconnect(self, session: Session) -> None:
        self._lines.pop(session, None)

    def accept(
        self, session: Session, grant: Grant, now: float, held_s: float = 0.0
    ) -> list[Result]:
        """Schedule the Grant's probes, and return the results that it confirms as saved."""
        probes, saved = session.accept(grant, now, held_s)
        if probes:
            self._prober.schedule(session, probes)
            self._hold_s = grant.hold_s
        if session.ask_at < self._ask_at:
            self._ask_at = session.ask_at
        return saved

    def dispatch(self, now: float) -> None:
        """Send the Asks that are due. First bring the prober's results up to date."""
        if not self.is_ready(now):
            return
        is_beat, self._ask_at, self.listening = now >= self._ask_at, math.inf, True
        for session, send in self._lines.items():
            if session.is_due(now, is_beat):
                send(ask := session.ask(now))
                if ask.results and self._hold_s:
                    self._reported_at, self.listening = now, False
            if session.ask_at < self._ask_at:
                self._ask_at = session.ask_at
