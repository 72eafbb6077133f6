"""Tells loss on a path from routers that only limit their replies.

What a link drops is missing at every later hop, and what a router withholds only at its own. So the
counts of a path's responders, in order, are read as a level that never falls, and some responders
that lose more than their level.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import Array

# Evidence is in nats: the logarithm of how much likelier the counts are by one reading.
RISE_COST, LIMIT_COST = 5.0, 6.0  # for each rise of the level, and each limit, that a reading needs
RIVAL = 3.5  # by which a rise must fit its hop better than another
_LEVELS = 1 / (1 + np.exp(-np.linspace(-6, 4, 41)))  # from 0.25% to 98%


class Count(NamedTuple):
    sent: int
    lost: int

    @property
    def share(self) -> float:
        return self.lost / max(self.sent, 1)

    def fit(self, level: float) -> float:
        """The log-likelihood of that chance of loss."""
        kept = self.sent - self.lost
        lost = self.lost * math.log(level) if self.lost else 0.0
        return lost + (kept * math.log1p(-level) if kept else 0.0)

    def excess_over(self, other: "Count") -> float:
        """The evidence that it loses more."""
        if self.share <= other.share or not other.sent:
            return 0.0
        both = pooled([self, other])
        return self.fit(self.share) + other.fit(other.share) - both.fit(both.share)


def pooled(counts: Sequence[Count]) -> Count:
    return Count(sum(each.sent for each in counts), sum(each.lost for each in counts))


class Stretch(NamedTuple):
    """Responders in a row that have one level."""

    start: int
    witnesses: list[int]  # those that lose no more than that
    total: Count  # of those


class Onset(NamedTuple):
    """A rise of the level, on the way into the first responder of `after`."""

    before: Stretch
    after: Stretch
    rivals: list[int]  # other responders at which it may begin

    @property
    def loss(self) -> float:
        """Of the round trips that get so far."""
        return 1 - (1 - self.after.total.share) / (1 - self.before.total.share)


def stretches(counts: Sequence[Count]) -> list[Stretch]:
    """The likeliest reading. Each responder has answered at least once."""
    if not counts:
        return []
    fits, is_limit = _fits(counts, _LEVELS)
    scores, origins, own = fits[0], [], np.arange(len(_LEVELS))
    for row in fits[1:]:
        best = np.maximum.accumulate(scores)
        lower = np.maximum.accumulate(np.where(scores == best, own, 0))
        origins.append(np.where(best - RISE_COST > scores, lower, own))
        scores = np.maximum(best - RISE_COST, scores) + row
    levels = [int(scores.argmax())]
    for origin in reversed(origins):
        levels.insert(0, int(origin[levels[0]]))
    starts = [n for n, level in enumerate(levels) if not n or level != levels[n - 1]]
    found = []
    for start, stop in pairwise([*starts, len(counts)]):
        witnesses = [n for n in range(start, stop) if not is_limit[n, levels[n]]]
        found.append(Stretch(start, witnesses, pooled([counts[n] for n in witnesses])))
    return found


def onsets(counts: Sequence[Count]) -> list[Onset]:
    """One with a single witness may as well be that router's limit."""
    found = []
    for before, after in pairwise(stretches(counts)):
        if not (before.witnesses and after.witnesses):
            continue
        levels = np.clip([before.total.share, after.total.share], _LEVELS[0], _LEVELS[-1])
        fits = _fits(counts[before.start : after.witnesses[-1] + 1], levels)[0]
        scores = np.cumsum(fits[:, 0] - fits[:, 1])[:-1]  # of a rise after each
        near = before.start + 1 + np.flatnonzero(scores > scores.max() - RIVAL)
        found.append(Onset(before, after, [n for n in near.tolist() if n != after.start]))
    return found


def _fits(counts: Sequence[Count], levels: Array) -> tuple[Array, Array]:
    """By responder and level: the log-likelihood, and whether that takes a limit."""
    sent, lost = np.array(counts).T[:, :, None]
    plain = lost * np.log(levels) + (sent - lost) * np.log1p(-levels)
    own = np.array([[each.fit(each.share) - LIMIT_COST] for each in counts])
    is_limit = (own > plain) & (lost > sent * levels)
    return np.where(is_limit, own, plain), is_limit
