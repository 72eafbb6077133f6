"""A shard's prober as the plan of a side round sees it."""

from collections.abc import Sequence
from typing import Any

from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.core.findings import Findings
from hopfleet.planner.probing import Prober


class SideProber:
    """It has only the first `vantages`. The others go on sending for the monitor and live traces,
    which meet routers that are no part of this map. So `seen_by` has only the saved results'."""

    def __init__(self, host: Prober, vantages: int, saved: Findings) -> None:
        self._host, self._vantages, self._gauges = host, vantages, Gauges(vantages)
        self.seen_by = self._gauges.seen_by
        self._take(saved)
        host.subscribe(self._take)

    @property
    def alive(self) -> Sequence[int]:
        return [each for each in self._host.alive if each < self._vantages]

    def _take(self, batch: Findings) -> None:
        if "hops" in batch:
            self._gauges.restore(batch["hops"])

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)
