"""Learning that a router is tighter than configured: in all, for each source, or for Unreachables.

A *miss* is a probe that drew nothing although its repeat did. A router with far more misses than
others is held to the rates at which it answered. Then each limit that makes probes wait is
doubled in turn, ever more seldom, until misses return.
"""

import math
from collections import Counter, deque
from typing import NamedTuple

from hopfleet.core.findings import LimitKind as Kind

LEAST_RATE = 1.0

# A sequential test of the fleet's usual loss against this much.
LIMITED_LOSS, LEAST_USUAL_LOSS = 0.3, 0.002
GUILTY_NATS = 11.0

RECENT_REPLIES = 200
LEAST_SPAN_S = 1.0
FIRST_PATIENCE, FAILED_PATIENCE, MOST_PATIENCE = 12, 400, 6_400  # replies before a doubling


class Limit(NamedTuple):
    rate: float
    patience: int


class Limits:
    """Of one router, from its first miss on. Times are those of probes' slots."""

    def __init__(self, configured: float) -> None:
        self.learned: dict[Kind, Limit] = {}
        self._configured = configured
        self._nats = 0.0
        self._misses: list[tuple[float, bool]] = []  # since the test last stood at zero
        self._replies: deque[tuple[float, int, bool]] = deque(maxlen=RECENT_REPLIES)
        self._changed_at = -math.inf  # probes booked before say nothing of the present limits
        self._clean = 0  # replies since
        self._tried: Kind | None = None  # the last to be doubled, until that has held

    @property
    def in_question(self) -> bool:
        return bool(self.learned or self._nats)

    def hear(self, at: float, vantage: int, refused: bool) -> None:
        self._replies.append((at, vantage, refused))
        self._clean += at > self._changed_at
        self._nats = max(self._nats + math.log(1 - LIMITED_LOSS), 0.0)
        if not self._nats:
            self._misses.clear()

    def miss(self, at: float, refused: bool, usual_loss: float, booked_until: float) -> bool:
        """Whether this changes the limits."""
        if at <= self._changed_at:
            return False
        self._misses.append((at, refused))
        self._nats += math.log(LIMITED_LOSS / min(max(usual_loss, LEAST_USUAL_LOSS), LIMITED_LOSS))
        if self._nats < GUILTY_NATS:
            return False
        if self._tried is not None:
            rate, patience = self.learned.get(self._tried) or (self._configured, 0)
            patience = min(max(2 * patience, FAILED_PATIENCE), MOST_PATIENCE)
            self.learned[self._tried] = Limit(max(rate / 2, LEAST_RATE), patience)
        else:
            self._tighten()
        self._start_over(None, booked_until)
        return True

    def relax(self, binding: list[Kind], booked_until: float) -> bool:
        """Try more, if the limits that probes wait for have held long enough."""
        if self._nats:
            return False
        if self._tried is not None and self._clean >= FAILED_PATIENCE / 2:
            self._tried = None
        for kind in sorted(binding, key=lambda kind: kind == self._tried):
            rate, patience = self.learned[kind]
            if self._clean >= patience * max(1.0, rate / 4 if patience == FIRST_PATIENCE else 0):
                self.learned[kind] = Limit(2 * rate, patience)
                if 2 * rate >= self._configured:
                    del self.learned[kind]
                self._start_over(kind, booked_until)
                return True
        return False

    def _tighten(self) -> None:
        first = min(at for at, _ in self._misses)
        replies = [reply for reply in self._replies if reply[0] >= first]
        times = [at for at, _, _ in replies]
        span_s = max(max(times, default=0) - min(times, default=0), LEAST_SPAN_S)
        if all(refused for _, refused in self._misses):
            counts = {Kind.UNREACHABLES: sum(refused for _, _, refused in replies)}
        else:
            sources = Counter(vantage for _, vantage, _ in replies)
            counts = {Kind.TOTAL: len(replies), Kind.SOURCE: max(sources.values(), default=0)}
        for kind, count in counts.items():
            rate, patience = self.learned.get(kind) or (self._configured, FIRST_PATIENCE)
            self.learned[kind] = Limit(max(min(count / span_s, rate / 2), LEAST_RATE), patience)

    def _start_over(self, tried: Kind | None, booked_until: float) -> None:
        self._tried, self._changed_at, self._clean, self._nats = tried, booked_until, 0, 0.0
        self._misses.clear()
