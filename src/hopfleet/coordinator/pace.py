"""How far a running round has come, and when it will end. See journal/expected-end.md."""

from collections.abc import Mapping, Sequence

import numpy as np

from hopfleet.coordinator.state import Round, Tally
from hopfleet.core.reports import ShardStatus
from hopfleet.maps.manifest import Manifest

CHECKS = 0.1  # of a round, come after its shards have mapped all their targets
MIN_PROGRESS = 0.25  # below this, the pace so far says little about the end
# A round's last work waits for a few routers' budgets, for as long as they take. The pace so far
# says nothing of that, so it gives no end that would rest on the last tenth, or minute.
MAX_PROGRESS, MIN_LEFT_S = 0.9, 60.0
SETBACK = 0.01  # in a shard's progress, as after a takeover or a route change
ABOUT = 0.03  # by which the probes of two like rounds differ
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
    """By the course of the last round while this one is like it, or else by its own pace."""
    length_s, taken_s = length_by_pace(round, tallies, now), now - round.started
    targets = sum(tally.targets for tally in tallies.values())
    if last and not last.partial and _are_alike(targets, last.targets):
        at_s = _place_in(last, sum(tally.probes for tally in tallies.values()), taken_s)
        expected_s = taken_s + last.working_s - at_s
        own_s = expected_s if last.course else length_s or expected_s
        if at_s < last.working_s and _are_alike(own_s, last.working_s):
            return round.started + expected_s
    if not length_s or _slowest(round, tallies) > MAX_PROGRESS:
        return None
    return end if (end := round.started + length_s) >= now + MIN_LEFT_S else None


def _place_in(last: Manifest, probes: int, taken_s: float) -> float:
    """When the last round had sent about so many. Its tail has few, so there the clock tells."""
    if not last.course:
        return taken_s
    share, shares = probes / max(last.probes, 1), np.linspace(0, 1, 1 + len(last.course))
    bounds = min(share - ABOUT, shares[-2]), share + ABOUT
    return float(np.clip(taken_s, *np.interp(bounds, shares, (0, *last.course))))


def _slowest(round: Round, tallies: Mapping[int, Tally]) -> float:
    shards = (tallies.get(shard, Tally(targets=1)) for shard in range(round.shards))
    return min((tally.progress for tally in shards if tally.targets), default=0.0)


def _are_alike(a: float, b: float) -> bool:
    return max(a, b) < UNLIKE * min(a, b)
