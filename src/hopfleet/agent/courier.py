"""When an agent speaks to its shards."""

import math
from collections.abc import Callable

from hopfleet.agent.prober import Prober
from hopfleet.agent.session import Session
from hopfleet.core.probes import Ask, Grant, Result


class Courier:
    """Waking up is most of what an agent costs. So a lone result goes up at once, but then the
    agent stops listening for a *hold*, after which all that has gathered goes up together."""

    def __init__(self, prober: Prober) -> None:
        self.listening = True  # a reply is a reason to `dispatch`
        self._prober = prober
        self._lines: dict[Session, Callable[[Ask], None]] = {}
        self._due_at = math.inf

    @property
    def due_at(self) -> float:
        """When to `dispatch`, if no reply comes."""
        return min(self._due_at, self._prober.timeout_at) if self.listening else self._due_at

    def connect(self, session: Session, send: Callable[[Ask], None], now: float) -> None:
        self._lines[session] = send
        self._due_at = session.ask_at = now

    def disconnect(self, session: Session) -> None:
        del self._lines[session]

    def accept(self, session: Session, grant: Grant, now: float) -> list[Result]:
        """Schedule the Grant's probes, and return the results that it confirms as saved."""
        probes, saved = session.accept(grant, now)
        if probes:
            self._prober.schedule(session, probes)
        self._due_at = min(self._due_at, session.ask_at)
        return saved

    def dispatch(self, now: float) -> None:
        """Send the Asks that are due. First bring the prober's results up to date."""
        ask_at = hold_until = math.inf
        for session, send in self._lines.items():
            if session.is_due(now):
                send(session.ask(now))
            ask_at = min(ask_at, session.ask_at)
            hold_until = min(hold_until, session.hold_until(now))
        self._due_at, self.listening = min(ask_at, hold_until), hold_until == math.inf
