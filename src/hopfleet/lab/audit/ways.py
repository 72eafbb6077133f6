"""Everywhere that a pair's packets go in one state of the network, round a loop too."""

from collections.abc import Iterable

from hopfleet.lab.audit.published import Published
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.truth import END, Step


class Ways:
    def __init__(self, map_: Published, state: Network, vantage: int, prefix: int) -> None:
        self._map = map_
        self._start, region = state.vantages[["edge", "region"]][vantage].item()
        self._steps: dict[int, list[Step]] = {END: []}  # by the edge that leads to them
        waiting, far = [self._start], state.edges["far"]
        while waiting:
            if (edge := waiting.pop()) not in self._steps:
                steps = state.forwarder.steps(edge, prefix, region)
                self._steps[edge] = [Step(edge, int(far[edge]), *step) for step in steps]
                waiting += (onward for _, onward in steps)

    def has_hop(self, hop: int, address: str) -> bool:
        steps = self._steps[self._start]
        for _ in range(hop - 1):
            steps = self._after(steps)
        return bool(self._answering(steps, address))

    def has_link(self, near: str, far: str, gap: int) -> bool:
        everywhere = (step for steps in self._steps.values() for step in steps)
        steps = self._after(self._answering(everywhere, near))
        for _ in range(gap):
            steps = self._after(step for step in steps if self._map.network.mute[step.router])
        return bool(self._answering(steps, far))

    def _after(self, steps: Iterable[Step]) -> list[Step]:
        return [after for edge in {step.onward for step in steps} for after in self._steps[edge]]

    def _answering(self, steps: Iterable[Step], address: str) -> list[Step]:
        if (interface := self._map.interface(address)) >= 0:
            return [step for step in steps if step.interface == interface]
        routers = self._map.senders(address)
        return [step for step in steps if step.router in routers]
