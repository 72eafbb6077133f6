"""What goes wrong between a vantage and its first router, and in its provider's routes."""

import numpy as np

from hopfleet.lab.emulator.buckets import Tokens
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import Table

ROUND_S = 6 * 3600.0  # from one age of a network to the next
LACKING, POLICER_RATE, POLICER_BURST = 0.1, 10.0, 10
FLAP_DOWN_S, FLAP_PERIOD_S = 10.0, 40.0
FAULTS = (
    {"lacking": LACKING},
    {"policer": POLICER_RATE},
    {"down_s": FLAP_DOWN_S, "period_s": FLAP_PERIOD_S},
)


def draw_uplinks(vantages: Table, shape: Shape, rng: np.random.Generator) -> None:
    count = len(vantages)
    if shape.vantages_down:  # in turn, so that as many are down at any time
        vantages["down_s"], vantages["period_s"] = shape.down_s, shape.down_s / shape.vantages_down
        vantages["phase_s"] = (rng.permutation(count) + rng.random()) / count * vantages["period_s"]
    if shape.faulty_vantages:
        faulty = rng.permutation(count)[: max(1, round(shape.faulty_vantages * count))]
        for turn, vantage in enumerate(faulty, int(rng.integers(len(FAULTS)))):
            for trait, value in FAULTS[turn % len(FAULTS)].items():
                vantages[trait][vantage] = value


class Uplinks:
    """Outages count from the first probe, like all that a network has planned."""

    def __init__(self, vantages: Table, age: int) -> None:
        rows = list(enumerate(vantages[["policer", "down_s", "period_s", "phase_s"]].tolist()))
        self._policers = {n: Tokens(rate, POLICER_BURST) for n, (rate, *_) in rows if rate}
        self._outages = {
            n: (down_s, period_s, phase_s - age * ROUND_S)
            for n, (_, down_s, period_s, phase_s) in rows
            if down_s
        }
        self.troubled = {*self._policers, *self._outages}

    def is_down(self, vantage: int, at_s: float) -> bool:
        down_s, period_s, phase_s = self._outages.get(vantage, (0, 1, 0))
        return bool((at_s - phase_s) % period_s < down_s)

    def passes(self, vantage: int, at_s: float) -> bool:
        """Whether a reply gets in."""
        policer = self._policers.get(vantage)
        return not self.is_down(vantage, at_s) and (policer is None or policer.take(at_s))

    def down_throughout(self, vantage: int, since_s: float, until_s: float) -> bool:
        down_s, period_s, phase_s = self._outages.get(vantage, (0, 1, 0))
        return bool((since_s - phase_s) % period_s + until_s - since_s < down_s)
