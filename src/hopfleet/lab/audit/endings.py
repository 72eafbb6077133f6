"""How a path truly ends, and how far away its last hop is."""

from dataclasses import replace

from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.routers import HOST
from hopfleet.lab.emulator.tables import Quirk
from hopfleet.lab.emulator.truth import Flows

_FAR_HOPS = range(56, 64)  # past any path's end, and at each router of a loop
_FLOWS = 64
_WORDS = {
    Outcome.REACHED: "reached",
    Outcome.UNREACHABLE: "unreachable",
    Outcome.PACKET_TOO_BIG: "packet_too_big",
    Outcome.TIME_EXCEEDED: "loop",
}


class Endings:
    """In one state of a network, were no reply ever lost or limited."""

    def __init__(self, state: Flows, method: Method) -> None:
        network = state.network
        troubles = "loss", "lossy_links", "blackout_s", "churn_routes", "churn_links"
        calm, vantages = network.shape.changed(f"{t}=0" for t in troubles), network.vantages.copy()
        vantages["policer"] = vantages["down_s"] = 0
        self._routers = Routers(
            replace(network, shape=calm, failures=network.failures[:0], plan=(), vantages=vantages)
        )
        self._state, self._method = state, method
        self._useless = (network.routers["quirks"] & Quirk.USELESS_QUOTE).tolist()

    def may_end(self, vantage: int, prefix: int, word: str) -> bool:
        """Flows can differ: a loop through a silent branch is dark."""
        return any(self.ending(vantage, prefix, flow) == word for flow in range(_FLOWS))

    def ending(self, vantage: int, prefix: int, flow: int = 0) -> str:
        """The word that destinations.parquet should have, by this flow."""
        target = self._state.network.target(prefix)
        for hop in _FAR_HOPS:
            answer = self._routers.draft(vantage, self._method, target, flow, flow, hop, 0.0)
            if answer and answer.router == HOST:
                return "reached"
            if answer and not answer.lost and not self._useless[answer.router]:
                return _WORDS[answer.outcome]
        return "dark"

    def distances(self, vantage: int, prefix: int, routers: set[int]) -> set[int]:
        """The hops at which some flow first meets one of these routers."""
        layers = self._state.layers(vantage, prefix)
        return {
            hop for hop, layer in enumerate(layers, 1) if any(s.router in routers for s in layer)
        }
