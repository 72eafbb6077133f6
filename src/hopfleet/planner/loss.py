"""The share of replies that are lost, from probes that had been answered before."""

import math

from hopfleet.planner import constants


class Loss:
    def __init__(self) -> None:
        self._repeats = self._lost = 0

    def count(self, repeats: int, *, lost: bool) -> None:
        self._repeats += repeats
        self._lost += lost

    @property
    def share(self) -> float:
        """It is taken to be high until more is known."""
        return (self._lost + 0.1) / (self._repeats + 10)

    @property
    def at_most(self) -> float:
        return (self._lost + 1) / (self._repeats + 100)


def silences_against(chance: float, odds: float = 1.0) -> int:
    """That rule out a router with these `odds`, whose reply would come back with that `chance`."""
    tries = math.log(constants.FALSE_END_RISK / odds) / math.log1p(-min(max(chance, 0.01), 0.99))
    return min(math.ceil(tries), constants.RAREST_BRANCH_TRIES)


def copies(silences: int) -> int:
    """Of a probe that has met so many, to send at once. A drained bucket needs time, so the first
    go alone. Loss is drawn anew for each, and must not cost a pause for each."""
    return min(max(silences - constants.PROBE_TRIES, 1), constants.MOST_TRIES)
