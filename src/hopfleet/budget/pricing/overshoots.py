"""A prefix may be nearer than its planner thinks. All vantages' probes then meet at its last hop,
which may refuse them whatever the target did. So they share one trial, and pay by what is known."""

from collections import Counter
from dataclasses import dataclass

MANY_PROBES = 8  # toward one prefix of late, from which on it has a record
# After so many have gone further than any before them and expired, the rest go as fast as an idle
# last hop could still bear them all. Each refusal halves that count.
CLEAN_PROBES, CLEAN_CHANCE = 24, 1 / 3
REACHED_CHANCE = 0.1  # its vantage has come as far, so it takes a shorter branch or a new route


@dataclass(slots=True)
class _Record:
    furthest: bytearray  # by vantage: the hop limit at which a probe has expired
    clean: int = 0


class Overshoots:
    def __init__(self, vantages: int) -> None:
        self._vantages = vantages
        self._asked: Counter[int] = Counter()
        self._records: dict[int, _Record] = {}

    def fade(self) -> None:
        self._asked.clear()

    def chance(self, prefix: int, vantage: int, hop: int) -> float:
        """The part of a trial's slot that the probe pays."""
        if record := self._records.get(prefix):
            if record.clean < CLEAN_PROBES:
                return CLEAN_CHANCE if hop <= record.furthest[vantage] else 1.0
            return REACHED_CHANCE if hop <= record.furthest[vantage] else CLEAN_CHANCE
        asked = self._asked[prefix] = self._asked.get(prefix, 0) + 1
        if asked == MANY_PROBES:
            self._records[prefix] = _Record(bytearray(self._vantages))
        return 1.0

    def take_hop(self, prefix: int, vantage: int, hop: int) -> None:
        if (record := self._records.get(prefix)) and hop > record.furthest[vantage]:
            record.furthest[vantage] = hop
            record.clean = min(record.clean + 1, 2 * CLEAN_PROBES)

    def take_refusal(self, prefix: int, vantage: int, distance: int) -> None:
        if record := self._records.get(prefix):
            record.furthest[vantage] = min(record.furthest[vantage], distance)
            record.clean //= 2
