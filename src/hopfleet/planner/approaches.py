"""Doubletree's local stop sets: for each vantage, how it reaches the interfaces it has seen."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple, Optional

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.planner.notebook import Notebook, Row

Hop = tuple[int, Address]  # an interface, and the hop at which it answers


class Step(NamedTuple):
    hop: int
    near: Address | None  # None next to the vantage
    gap: int
    other: Optional["Step"]  # the same interface at another hop


class Approaches:
    """A step is added only when the way back from it to the vantage is known."""

    def __init__(self, vantages: int, notebook: Notebook, seen_by: dict[Address, int]) -> None:
        self.steps: list[dict[Address, Step]] = [{} for _ in range(vantages)]
        self.checks: Counter[tuple[int, Address]] = Counter()  # of a vantage's interface
        self.errors: Counter[tuple[int, Address]] = Counter()
        self.branching: Counter[Address] = Counter()  # positive if a silent router has siblings
        self.unsettled: Counter[tuple[int, Address]] = Counter()  # a tree's doubts about a router
        self.contexts: defaultdict[Address, Context] = defaultdict(Context)  # of checks, by router
        self._notebook = notebook
        self._seen_by = seen_by
        self._addresses: dict[Address | None, Address] = {}  # one copy of each
        self._steps: dict[Step, Step] = {}  # likewise: most are the same from many vantages

    def step(self, vantage: int, hop: int, address: Address) -> Step | None:
        step = self.steps[vantage].get(address)
        while step is not None and step.hop != hop:
            step = step.other
        return step

    def add(self, vantage: int, hop: int, far: Address, near: Address | None, gap: int) -> None:
        if self._add(vantage, hop, far, near, gap):
            self._notebook.note("approaches", vantage, hop, far, near, gap)

    def add_path(self, vantage: int, hops: list[Hop]) -> None:
        """All the answering hops from the vantage on."""
        known = len(hops)
        while known and not self.step(vantage, *hops[known - 1]):
            known -= 1
        if not known:
            self.add(vantage, *hops[0], None, hops[0][0] - 1)
        for (near_hop, near), (hop, far) in pairwise(hops[max(known - 1, 0) :]):
            self.add(vantage, hop, far, near, hop - near_hop - 1)

    def follow(self, rows: Iterable[Row]) -> None:
        """Take in `approaches` findings that others saved."""
        for row in rows:
            self._add(*row)

    def _add(self, vantage: int, hop: int, far: Address, near: Address | None, gap: int) -> bool:
        if self.step(vantage, hop, far) is not None:
            return False
        self._seen_by.setdefault(far, vantage)
        steps, shared = self.steps[vantage], self._addresses.setdefault
        step = Step(hop, near and shared(near, near), gap, steps.get(far))
        steps[shared(far, far)] = self._steps.setdefault(step, step)
        return True

    def path(self, vantage: int, hop: int, address: Address) -> list[Hop]:
        """The answering hops from the vantage up to and including this one."""
        path = [(hop, address)]
        while (step := self.step(vantage, *path[-1])) and step.near:
            path.append((step.hop - 1 - step.gap, step.near))
        return path[::-1]
