"""How far a running round has come, and when it will end. See journal/expected-end.md."""

from collections.abc import Mapping, Sequence

from hopfleet.coordinator.state import Round, Tally
from hopfleet.core.reports import ShardStatus
from hopfleet.maps.manifest import Manifest

CHECKS = 0.1  # of a round, come after its shards have mapped all their targets
MIN_PROGRESS = 0.25  # below this, the pace so far says little about the end
# A round's last work waits for a few routers' budgets, for as long as they take. The pace so far
# says nothing of that, so it gives no end that would rest on the last tenth, or minute.
MAX_PROGRESS, MIN_LEFT_S = 0.9, 60.0
SETBACK = 0.01  # in a shard's progress, as after a takeover or a route change
UNLIKE = 2.0  # a factor in size or pace, from which on the last round is no guide


def progress(round: Round, tallies: Mapping[int, Tally]) -> float:
    idle = sum(not tally.targets and tally.progress >= 1 for tally in tallies.values())
    done = sum(tally.progress for tally in tallies.values()) - idle
    return (1 - CHECKS) * done / max(round.shards - idle, 1)


def remark(round: Round, tallies: Mapping[int, Tally], shards: Sequence[ShardStatus]) -> str | None:
    """Why the progress has fallen back, or stands still."""
    if any(tally.passes > 1 for tally in tallies.values()):
        return "starting over"
    if any(each.progress < tallies.get(each.shard, Tally()).progress - SETBACK for each in shards):
        return "redoing some work"
    if sum(tally.progress >= 1 for tally in tallies.values()) == round.shards:
        return "on its last checks"
    return None


def length_by_pace(round: Round, tallies: Mapping[int, Tally], now: float) -> float | None:
    """The slowest shard decides. It does its quick work first: half takes a quarter of the time."""
    slowest = _slowest(round, tallies)
    if slowest < MIN_PROGRESS or any(tally.passes > 1 for tally in tallies.values()):
        return None
    return (now - round.started) / slowest**2


def expected_end(
    round: Round, tallies: Mapping[int, Tally], last: Manifest | None, now: float
) -> float | None:
    """By the length of the last round while this one is like it, or else by its own pace."""
    length_s = length_by_pace(round, tallies, now)
    if last and not last.partial:
        targets, last_s = sum(t.targets for t in tallies.values()), last.finished - last.started
        is_alike = _are_alike(targets, last.targets) and _are_alike(length_s or last_s, last_s)
        if is_alike and now < round.started + last_s:
            return round.started + last_s
    if not length_s or _slowest(round, tallies) > MAX_PROGRESS:
        return None
    return end if (end := round.started + length_s) >= now + MIN_LEFT_S else None


def _slowest(round: Round, tallies: Mapping[int, Tally]) -> float:
    shards = (tallies.get(shard, Tally(targets=1)) for shard in range(round.shards))
    return min((tally.progress for tally in shards if tally.targets), default=0.0)


def _are_alike(a: float, b: float) -> bool:
    return max(a, b) < UNLIKE * min(a, b)
