"""Which absent agents are waited for."""

from collections.abc import Iterable, Sequence

from hopfleet.shard.lessor import Lessor

GRACE_S = 10.0  # that a probe waits for an absent agent, while the others are there


class Attendance:
    """A lone absent agent must not hold the round up. But when most of those that have served it
    are away, the fault is not theirs, and a round that went on would make a gutted map."""

    def __init__(self, lessor: Lessor, vantages: int, now: float) -> None:
        self.is_outage, self._opened_at = False, now
        self._lessor, self._alive = lessor, lessor.alive
        self._served: list[int] = []
        self._departed: set[int] = set()
        self._absent_since = dict.fromkeys(range(vantages), now)

    @property
    def expected(self) -> Sequence[int]:
        """The vantages to plan for."""
        return self._served if self._are_most_away() else self._lessor.alive

    def expect(self, vantages: Iterable[int]) -> None:
        """Those that have served this shard's earlier owners."""
        alive = self._lessor.alive
        gone = (
            self._departed.difference(alive) if alive else ()
        )  # with nobody there, it is an outage
        self._served = sorted({*self._served, *vantages}.difference(gone))

    def excuse(self, departed: Iterable[int]) -> None:
        """The operator has taken these out of the fleet, so their absence is no outage."""
        self._departed = set(departed)
        self.expect(())

    def tick(self, now: float) -> None:
        lessor = self._lessor
        if lessor.alive is not self._alive:
            self._alive = lessor.alive
            self.expect(lessor.alive)
        was_outage, self.is_outage = self.is_outage, self._are_most_away()
        if was_outage:  # agents return one by one
            self._absent_since = dict.fromkeys(self._absent_since, now)
        for vantage in [v for v in self._absent_since if lessor.is_alive(v)]:
            del self._absent_since[vantage]

    def is_awaited(self, vantage: int, now: float) -> bool:
        if self._lessor.is_alive(vantage):
            return False
        return self._absent_since.setdefault(vantage, now) + GRACE_S >= now or self.is_outage

    def is_new(self, now: float) -> bool:
        """Whether agents that are well may still be looking for this shard."""
        return now < self._opened_at + GRACE_S

    def _are_most_away(self) -> bool:
        return 2 * len(self._lessor.alive) < len(self._served)
