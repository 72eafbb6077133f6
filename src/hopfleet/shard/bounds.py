"""What no planner may ask for, whatever the network makes it believe."""

from array import array

from hopfleet.core.findings import NO_PREFIX
from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.planner.probing import Flow, Prober

# Toward one prefix. A tree's probes all go toward one, and a round's first tree proves the most.
PROBES, PROBES_PER_VANTAGE = 50_000, 1_000


class Bounds:
    def __init__(self, prober: Prober, vantages: int, targets: int) -> None:
        self._prober = prober
        self._most = PROBES + PROBES_PER_VANTAGE * vantages
        self._asked = array("I", [0]) * targets

    def admit(self, flow: Flow, hop_limit: int) -> bool:
        if flow.prefix != NO_PREFIX:
            if self._asked[flow.prefix] == self._most:
                return False
            self._asked[flow.prefix] += 1
            if self._asked[flow.prefix] == self._most:
                self._prober.note("abandoned", flow.prefix, True)
        return 0 < hop_limit <= MAX_HOP_LIMIT
