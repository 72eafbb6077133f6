"""Whether a probe that failed is worth planning again."""

import math
from collections import OrderedDict
from collections.abc import Hashable
from typing import NamedTuple

from hopfleet.core.probes import Probe

# A send error that outlasts a link's flap is for good, until it has long not been seen.
FLAP_S, MENDED_S = 3.0, 60.0
JAM_S, JAM_TRIES = 30.0, 5  # so long, and so often, full buffers may spoil one probe


class _Run(NamedTuple):
    since: float
    last: float
    times: int


class Troubles:
    def __init__(self) -> None:
        self._runs: OrderedDict[Hashable, _Run] = OrderedDict()  # in order of `last`
        self._jammed_until = -math.inf

    def is_refused(self, probe: Probe, error: int, now: float) -> bool:
        """For good. Each target has its own grace, or a reject route would use up a flap's."""
        return now >= self._note((error, probe.target[:14]), now).since + FLAP_S

    def is_jammed(self, probe: Probe, now: float) -> bool:
        """Of a probe that a full buffer has spoiled: whether the round had better do without."""
        run = self._note((probe.target, probe.flow, probe.hop_limit), now)
        if now < self._jammed_until or (run.times >= JAM_TRIES and now >= run.since + JAM_S):
            self._jammed_until = now + JAM_S
        return now < self._jammed_until

    def _note(self, key: Hashable, now: float) -> _Run:
        runs = self._runs
        while runs and runs[oldest := next(iter(runs))].last + MENDED_S < now:
            del runs[oldest]
        since, _, times = runs.pop(key, (now, now, 0))
        runs[key] = _Run(since, now, times + 1)
        return runs[key]
