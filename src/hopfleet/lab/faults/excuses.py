"""Whether the network itself gave cause for a target to be `unstable` or `ambiguous`."""

from collections.abc import Sequence

from hopfleet.core.addresses import parse
from hopfleet.lab.audit.history import History
from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.lab.emulator.truth import Step, dark_ends

STILL_ONE_IN = 100  # of the targets, so many may be `unstable` though their routes held still


class Excuses:
    def __init__(self, network: Network, counters: Counters) -> None:
        self._network, self._history = network, History(network, counters)
        self._has_transients = any(change.transient for change in counters.changes)
        self._ids = {network.prefix_text(n): n for n in range(len(network.prefixes))}
        self._left = len(network.prefixes) // STILL_ONE_IN

    def holds(self, prefix: str, reason: str, candidates: Sequence[str]) -> bool:
        """Ask once for each target, since loss and per-packet balancing excuse only a few."""
        if reason not in ("unstable", "ambiguous") or (n := self._ids.get(prefix)) is None:
            return False
        vantages, truth = range(len(self._network.vantages)), self._history.first
        ways = [truth.layers(vantage, n) for vantage in vantages]
        if reason == "ambiguous":
            return self._names_truth(n, ways, candidates) and self._reads_two_ways(n, ways)
        if any(self._has_changed(vantage, n, way) for vantage, way in enumerate(ways)):
            return True
        if not any(self._is_lossy(way) or truth.balanced(way, Hashed.PACKET) for way in ways):
            return False
        self._left -= 1
        return self._left >= 0

    def _has_changed(self, vantage: int, prefix: int, way: list[list[Step]]) -> bool:
        """Or met a transient."""
        _, *later = (
            state.layers(vantage, prefix) for state in self._history.states(vantage, prefix)
        )
        is_moved = any([*map(set, each)] != [*map(set, way)] for each in later)
        return is_moved or bool(later and self._has_transients)

    def _is_lossy(self, way: list[list[Step]]) -> bool:
        network = self._network
        edges = [step.edge for layer in way for step in layer]
        return bool(network.shape.loss or network.lossy_edges[edges].any())

    def _reads_two_ways(self, prefix: int, ways: list[list[list[Step]]]) -> bool:
        """It loops, or a router on the way stops some vantage."""
        network = self._network
        routers = [step.router for way in ways for layer in way for step in layer]
        return bool(
            network.prefixes["fate"][prefix] == Fate.LOOP or network.blinding[routers].any()
        )

    def _names_truth(
        self, prefix: int, ways: list[list[list[Step]]], candidates: Sequence[str]
    ) -> bool:
        """Whether one candidate is a true last hop. Routers that hide their addresses give none."""
        network = self._network
        last = {int(network.prefixes["router"][prefix])}
        for way in ways:
            dark, steps = dark_ends(way), [step for layer in way for step in layer]
            if not network.blinding[[step.router for step in steps]].any():
                last |= {k.router for k in steps if k.interface is not None and k.onward in dark}
        named = {network.router_of(parse(each)) for each in candidates}
        return bool(named & last or (named <= {None} and network.nameless[[*last]].any()))
