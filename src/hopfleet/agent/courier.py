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
        self.listen_at = -math.inf  # from when on a reply is a reason to `dispatch`
        self._prober = prober
        self._lines: dict[Session, Callable[[Ask], None]] = {}
        self._ask_at, self._ready_at, self._hold_s = math.inf, -math.inf, 0.0

    @property
    def due_at(self) -> float:
        """When to `dispatch`, if no reply comes."""
        at = self.listen_at
        if not self._prober.has_news and (timeout_at := self._prober.timeout_at) > at:
            at = timeout_at
        return at if at < self._ask_at else self._ask_at

    def is_ready(self, now: float) -> bool:
        """Whether an agent that is awake anyway should `dispatch`."""
        return now >= self._ready_at or now >= self._ask_at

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
        is_beat = now >= self._ask_at
        if not (is_beat or (self._prober.has_news and now >= self._ready_at)):
            return
        self._ask_at, self._prober.has_news = math.inf, False
        for session, send in self._lines.items():
            if session.is_due(now, is_beat):
                send(ask := session.ask(now))
                if ask.results:
                    self._ready_at = now + SOONEST * self._hold_s
                    self.listen_at = now + LATEST * self._hold_s
            if session.ask_at < self._ask_at:
                self._ask_at = session.ask_at
