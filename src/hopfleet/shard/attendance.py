"""Which absent agents are waited for, and what is wrong with those that are there."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from hopfleet.shard.lease_issuer import LeaseIssuer

GRACE_S = 10.0  # that a probe waits for an absent agent, while the others are there
# One that keeps dropping out uses up its allowance of such waits, which grows back slowly.
ALLOWANCE_S, REGAINED = 2 * GRACE_S, 0.05


class Attendance:
    """A lone absent agent must not hold the round up. But when most of those that have served it
    are away, or most that made the last map, the fault is not theirs, and a round that went on
    would make a gutted map."""

    def __init__(self, lease_issuer: LeaseIssuer, vantages: int, now: float) -> None:
        self.is_outage, self._opened_at = False, now
        self._lease_issuer, self._alive = lease_issuer, lease_issuer.alive
        self._served: list[int] = []
        self._mapped: set[int] = set()
        self._departed: set[int] = set()
        self._missed: Collection[int] = ()  # the group of which most are away
        self._absent_since = dict.fromkeys(range(vantages), now)
        self._restored_at: dict[int, float] = {}  # when each one's allowance is whole again
        self._flags: dict[tuple[int, str], str] = {}

    @property
    def expected(self) -> Sequence[int]:
        """The vantages to plan for."""
        return self._served if self._are_most_away() else self._lease_issuer.alive

    def expect(self, served: Iterable[int], mapped: Iterable[int] = ()) -> None:
        """Those that have served this shard's earlier owners, and those of the last map."""
        self._alive = alive = self._lease_issuer.alive
        gone = self._departed.difference(alive)
        self._mapped = self._mapped.union(mapped) - self._departed
        everyone = {*self._served, *served, *alive, *self._mapped}
        self._served = sorted(everyone - gone if alive else everyone)  # else it is an outage
        groups = self._mapped, self._served
        self._missed = next((g for g in groups if 2 * len({*g}.intersection(alive)) < len(g)), ())

    def excuse(self, departed: Iterable[int]) -> None:
        """The operator has taken these out of the fleet, so their absence is no outage."""
        self._departed = set(departed)
        self.expect(())

    def tick(self, now: float) -> None:
        lease_issuer = self._lease_issuer
        was_outage, self.is_outage = self.is_outage, self._are_most_away()
        if was_outage:  # agents return one by one
            self._absent_since = dict.fromkeys(self._absent_since, now)
        for vantage in [v for v in self._absent_since if lease_issuer.is_alive(v)]:
            if (since := self._absent_since.pop(vantage)) > self._opened_at:
                waited_s = min(now - since, self._grace_s(vantage, since))
                restored_at = max(self._restored_at.get(vantage, since), since)
                self._restored_at[vantage] = restored_at + waited_s / REGAINED

    def is_awaited(self, vantage: int, now: float) -> bool:
        if self._lease_issuer.is_alive(vantage):
            return False
        if self._lease_issuer.is_set_aside(vantage):  # it has had its time
            return self.is_outage
        since = self._absent_since.setdefault(vantage, now)
        return since + self._grace_s(vantage, since) >= now or self.is_outage

    def _grace_s(self, vantage: int, at: float) -> float:
        return min(ALLOWANCE_S - REGAINED * (self._restored_at.get(vantage, at) - at), GRACE_S)

    def is_new(self, now: float) -> bool:
        """Whether agents that are well may still be looking for this shard."""
        return now < self._opened_at + GRACE_S

    def awaited(self, now: float) -> list[int]:
        """The absent ones for which the round stands still."""
        missed = self._missed if self._are_most_away() and not self.is_new(now) else ()
        return sorted(vantage for vantage in missed if not self._lease_issuer.is_alive(vantage))

    def flag(self, vantage: int, kind: str, why: str | None) -> None:
        """Tell the operator of a vantage's trouble, until None takes that `kind` of word back."""
        if why:
            self._flags[vantage, kind] = why
        else:
            self._flags.pop((vantage, kind), None)

    def troubles(self, now: float) -> dict[int, str]:
        told = defaultdict(list, {vantage: [why] for vantage, why in self._lease_issuer.troubles()})
        for vantage in (v for v in self._restored_at if self._grace_s(v, now) < GRACE_S / 2):
            told[vantage].append("it keeps losing touch, so probes hardly wait for it")
        for (vantage, _), why in sorted(self._flags.items()):
            told[vantage].append(why)
        return {vantage: "; ".join(whys) for vantage, whys in told.items()}

    def _are_most_away(self) -> bool:
        if self._lease_issuer.alive is not self._alive:
            self.expect(())
        return bool(self._missed)
