"""How far a running round has come, and when it will end. See journal/expected-end.md."""

from collections.abc import Mapping, Sequence

import numpy as np

from hopfleet.coordinator.state import Round, Tally
from hopfleet.core.reports import ShardStatus
from hopfleet.maps.manifest import Manifest

CHECKS = 0.1  # of a round, come after its shards have mapped all their targets
MIN_PROGRESS = 0.25  # below this, the pace so far says little about the end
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


def least_length(round: Round, tallies: Mapping[int, Tally], now: float) -> float | None:
    """The slowest shard decides. It does its quick work first, so its pace gives only a bound."""
    slowest = _slowest(round, tallies)
    if slowest < MIN_PROGRESS or any(tally.passes > 1 for tally in tallies.values()):
        return None
    return (now - round.started) / slowest


def expected_end(
    round: Round, tallies: Mapping[int, Tally], last: Manifest | None, now: float
) -> float | None:
    """By the course of the last round, while this one is like it. Any other would be a guess."""
    targets, taken_s = sum(tally.targets for tally in tallies.values()), now - round.started
    if not last or last.partial or not _are_alike(targets, last.targets):
        return None
    at_s = _place_in(last, sum(tally.probes for tally in tallies.values()), taken_s)
    expected_s = taken_s + last.working_s - at_s
    is_alike = at_s < last.working_s and _are_alike(expected_s, last.working_s)
    is_possible = expected_s >= (least_length(round, tallies, now) or 0)
    return round.started + expected_s if is_alike and is_possible else None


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
