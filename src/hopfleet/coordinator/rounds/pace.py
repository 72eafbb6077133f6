"""How far a running round has come, and when it will end. See journal/speed/expected-end.md."""

from collections.abc import Mapping, Sequence

import numpy as np

from hopfleet.coordinator.state import Round, Tally
from hopfleet.core.reports import ShardStatus
from hopfleet.mapfile.manifest import Manifest

CHECKS = 0.1  # of a round, come after its shards have mapped all their targets
MIN_PROGRESS, MAX_PROGRESS = 0.25, 0.88  # outside these, the pace so far says little of the end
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


def expected_end(
    round: Round, tallies: Mapping[int, Tally], last: Manifest | None, now: float
) -> float | None:
    """By the course of the last round while this one is like it, or else by its own pace."""
    targets, taken_s = sum(tally.targets for tally in tallies.values()), now - round.started
    length_s = _length_by_pace(round, tallies, taken_s)
    if last and not last.partial and _are_alike(targets, last.targets):
        at_s = _place_in(last, sum(tally.probes for tally in tallies.values()), taken_s)
        expected_s = taken_s + last.working_s - at_s
        is_alike = at_s < last.working_s and _are_alike(expected_s, last.working_s)
        if is_alike and (length_s or 0) < UNLIKE * expected_s:
            return round.started + expected_s
    return round.started + length_s if length_s else None


def _length_by_pace(round: Round, tallies: Mapping[int, Tally], taken_s: float) -> float | None:
    """That of all shards, since they hand work over. It says nothing of the last checks."""
    done = progress(round, tallies)
    is_steady = all(tally.passes <= 1 for tally in tallies.values())
    return taken_s / done if is_steady and MIN_PROGRESS <= done <= MAX_PROGRESS else None


def _place_in(last: Manifest, probes: int, taken_s: float) -> float:
    """When the last round had sent about so many. Its tail has few, so there the clock tells."""
    if not last.course:
        return taken_s
    share, shares = probes / max(last.probes, 1), np.linspace(0, 1, 1 + len(last.course))
    bounds = min(share - ABOUT, shares[-2]), share + ABOUT
    return float(np.clip(taken_s, *np.interp(bounds, shares, (0, *last.course))))


def _are_alike(a: float, b: float) -> bool:
    return max(a, b) < UNLIKE * min(a, b)
