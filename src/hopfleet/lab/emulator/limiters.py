"""Routers' limits that no inventory lists, after the defaults that vendors ship."""

import numpy as np

from hopfleet.lab.emulator.internet import deal
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import Table

LINUX_RATE, LINUX_BURST, UNREACHABLE_RATE = 1, 6, 1
SLOW_RATE, WINDOW_S = 1, 10.0
BUSY_PREFIXES, LARGE_PREFIXES = 300, 3_000  # behind a last hop
TIGHT, PER_SOURCE, SLOW = 1, 2, 3


def tighten(routers: Table, which: Table, shape: Shape) -> None:
    routers["rate"][which] = max(1, shape.rate / 10)
    routers["burst"][which] = max(1, shape.burst // 2)


def draw_unlisted_limits(
    routers: Table, shape: Shape, rng: np.random.Generator, core: Table, behind: Table
) -> None:
    """`behind` counts each router's prefixes."""
    unlisted = np.setdiff1d(np.flatnonzero(~routers["inventory"]), core)
    behind, count = behind[unlisted], len(unlisted)
    shares = {TIGHT: shape.unlisted_tight, PER_SOURCE: shape.unlisted_per_source}
    kinds = deal(count, rng, shares)
    limited = deal(count, rng, {UNREACHABLE_RATE: shape.unlisted_unreachables})
    # Last hops come first, so that their share is exact. The slow ones then spare them.
    last = np.flatnonzero(behind)
    wanted = round(shape.last_hops_per_source * len(last)) - (kinds[last] == PER_SOURCE).sum()
    kinds[rng.permutation(last[kinds[last] == 0])[: max(wanted, 0)]] = PER_SOURCE
    kinds[rng.permutation(np.flatnonzero(kinds == 0))[: round(shape.unlisted_slow * count)]] = SLOW
    if shape.provisioned:
        per_source_suffices = shape.agents * LINUX_RATE >= shape.rate / 10
        too_slow = (kinds == SLOW) | ((kinds == PER_SOURCE) & (not per_source_suffices))
        kinds[too_slow & (behind > BUSY_PREFIXES)] = TIGHT
        kinds[behind > LARGE_PREFIXES] = limited[behind > LARGE_PREFIXES] = 0

    tight, linux = unlisted[kinds == TIGHT], unlisted[kinds == PER_SOURCE]
    tighten(routers, tight, shape)
    windowed = rng.permutation(tight)[: round(shape.windowed * len(tight))]
    routers["window_s"][windowed] = WINDOW_S
    routers["rate"][unlisted[kinds == SLOW]] = SLOW_RATE
    routers["per_source"][linux] = True
    routers["rate"][linux], routers["burst"][linux] = LINUX_RATE, LINUX_BURST
    routers["unreachable_rate"][unlisted] = limited
