"""A round's totals, which never fall, though shards are slow to answer or are replaced.

Only its progress does, when a shard traces its targets again.
"""

import time
from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from hopfleet.coordinator.state import Phase, Round, State, Tally
from hopfleet.core.reports import ShardStatus

STALLED_S = 300.0


class Tallies:
    """The highest figures that this process has seen of each shard in the latest round."""

    def __init__(self) -> None:
        self._round = 0
        self._moves: dict[int, tuple[tuple[int, int], float]] = {}  # round and probes, and since
        self._tallies: dict[int, Tally] = {}

    def note(self, round: int, shards: Iterable[ShardStatus]) -> None:
        tallies = {
            each.shard: Tally(
                each.targets,
                each.targets_done,
                each.probes,
                each.progress,
                each.counters,
                each.passes,
            )
            for each in shards
        }
        self.keep(round, tallies)

    def keep(self, round: int, tallies: Mapping[int, Tally]) -> None:
        if round > self._round:
            self._round, self._tallies = round, {}
        for shard, tally in tallies.items() if round == self._round else ():
            self._tallies[shard] = _higher(tally, self._tallies.get(shard, tally))

    def of(self, round: Round) -> dict[int, Tally]:
        """By shard, with what the leader has recorded."""
        ours = self._tallies if round.number == self._round else {}
        return round.tallies | {n: _higher(t, round.tallies.get(n, t)) for n, t in ours.items()}

    def entered(self, state: State) -> State:
        if state.round is None or state.phase is not Phase.PROBING:
            return state
        tallies = self.of(state.round)
        number, now, idle = state.round.number, time.monotonic(), {}
        for shard in range(state.round.shards):
            tally = tallies.get(shard, Tally())
            before, since = self._moves.get(shard, (None, now))
            if before != (number, tally.probes) or state.paused:
                self._moves[shard] = (number, tally.probes), now
            elif now > since + STALLED_S:
                idle[shard] = tally
        stuck, silence = None, f"has sent no probe for {STALLED_S / 60:g} minutes"
        if len(idle) == state.round.shards:
            stuck = f"round {number} {silence}"
        elif unfinished := [str(shard) for shard, tally in idle.items() if tally.progress < 1]:
            stuck = f"round {number} {silence} from shard {', '.join(unfinished)}"
        return replace(state.with_round(tallies=tallies), stuck=stuck)


def _higher(one: Tally, other: Tally) -> Tally:
    passes = max(one.passes, other.passes)
    last = [each for each in (one, other) if each.passes == passes]
    return Tally(
        max(one.targets, other.targets),
        max(each.targets_done for each in last),
        max(one.probes, other.probes),
        max(each.progress for each in last),
        dict(Counter(one.counters) | Counter(other.counters)),
        passes,
    )
