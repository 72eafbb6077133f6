"""Doubletree's global stop set for one group of prefixes: the tree of paths that lead to it."""

from collections.abc import Mapping
from itertools import pairwise
from typing import NamedTuple

from hopfleet.budget.accounts import Funnel
from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Future
from hopfleet.planner.approaches import Hop
from hopfleet.planner.coverage import Stretch
from hopfleet.planner.tracer import Tracer

SIGHTINGS_KEPT = 4
INFERRED_HOPS = 3  # before the tree, whose stretches get flows too

Place = tuple[int, int]  # a vantage, and the hop at which it meets an interface


class Onward(NamedTuple):
    far: Address | None
    gap: int
    depth: int  # hops from here to the last router


class Begun(NamedTuple):
    """A trace that an earlier owner left unfinished, and the hop that it asked first."""

    target: Address
    flow: int
    hop: int


def _keep(places: list[Place], place: Place) -> None:
    if len(places) < SIGHTINGS_KEPT:
        places.append(place)


class Tree:
    """Probes go to one prefix of the group, whose id the tree bears."""

    def __init__(self, tracer: Tracer, prefix: int, priority: int) -> None:
        self._tracer = tracer
        tracer.prober.funnels[prefix] = Funnel()
        self.prefix = prefix
        self.priority = priority
        self.onward: dict[Address, Onward] = {}
        self.crossings: dict[int, Hop] = {}
        self.begun: dict[int, Begun] = {}  # by vantage
        self.tried: set[int] = set()  # vantages from which no router answers
        self.block_size = 1  # prefixes
        self.forebear: int | None = None  # the tree of the last round that its prefix was in
        self.lineage: int | None = None  # that one's base, or itself
        self.weight = 0  # prefixes whose paths depend on it
        self.base: Tree | None = None
        self.ready: Future[None] = Future()  # it has a path for every vantage
        self.explored: Future[None] = Future()  # and its balancers' branches are known
        self.sightings: dict[Stretch, list[Place]] = {}  # that its traces came by
        self.unexplored: list[Stretch] = []  # of those
        self.measured: set[tuple[int, int, Address]] = set()  # places, with who answered there
        self.ends: dict[tuple[Address | None, Address], list[Place]] = {}  # by their last link
        self.gaps: list[tuple[Address, int, int]] = []  # the hop before each, and its place
        self.descents = Context()

    def is_kin_to(self, other: "Tree") -> bool:
        return self.lineage is not None and self.lineage == other.lineage

    def is_stranger_to(self, other: "Tree") -> bool:
        return None not in (self.lineage, other.lineage) and self.lineage != other.lineage

    def add_member(self) -> None:
        self.weight += 1
        if self.base:
            self.base.weight += 1

    def extend(self, hops: list[Hop]) -> None:
        """Add a run of hops whose last is in the tree, or ends a path."""
        onward, note = self.onward, self._tracer.notebook.note
        if hops[-1][1] not in onward:
            onward[hops[-1][1]] = Onward(None, 0, 0)
            note("onward", self.prefix, hops[-1][1], None, 0)
        for (far_hop, far), (near_hop, near) in pairwise(reversed(hops)):
            if near not in onward:
                gap = far_hop - near_hop - 1
                onward[near] = Onward(far, gap, onward[far].depth + gap + 1)
                note("onward", self.prefix, near, far, gap)
                self._tracer.graph.transit.add(near)

    def stretch(self, near: Address | None, far: Address) -> Stretch:
        return Stretch.along(near, far, self.rest(0, far))

    def infer(self, vantage: int, path: list[Hop]) -> None:
        """Note the stretches by which a path joins the tree, or all of an inherited one's in it.
        No flow of this round need have taken them."""
        first = next((i for i, (_, address) in enumerate(path) if address in self.onward), 0)
        stop = min(first + 1, len(path)) if self.forebear is None else len(path)
        for i in range(max(1, first - INFERRED_HOPS), stop):
            hop, far = path[i]
            stretch = Stretch.along(path[i - 1][1], far, path[i + 1 :])
            self._place(stretch, vantage, hop)

    def sight(self, vantage: int, hops: list[Hop]) -> None:
        """Remember where to find measured hops again, to try other flows there."""
        coverage = self._tracer.graph.coverage
        step = self._tracer.approaches.step(vantage, *hops[0])
        near_hop, near = hops[0][0] - 1, step.near if step and not step.gap else None
        for hop, far in hops:
            stretch = self.stretch(near, far)
            if near and hop > near_hop + 1 and not coverage.flows_along(stretch):
                self.gaps.append((near, vantage, near_hop + 1))
            coverage.flows[coverage.key(stretch)] += 1
            self._remember(stretch, vantage, hop)
            near_hop, near = hop, far

    def sight_again(self, places: Mapping[Address, Place]) -> None:
        """After a takeover, from one place where each of some interfaces answered."""
        nears: dict[Address | None, list[Address | None]] = {}
        for near, onward in self.onward.items():
            nears.setdefault(onward.far, []).append(near)
        for far, (vantage, hop) in places.items():
            if far in self.onward:
                step = self._tracer.approaches.step(vantage, hop, far)
                for before in nears.get(far) or [step.near if step and not step.gap else None]:
                    self._remember(self.stretch(before, far), vantage, hop)

    def _remember(self, stretch: Stretch, vantage: int, hop: int) -> None:
        near, far, after = stretch
        self._place(stretch, vantage, hop)
        self.measured.add((vantage, hop, far))
        if not after:
            router = near and self._tracer.ledger.identity(near)
            _keep(self.ends.setdefault((router, far), []), (vantage, hop))

    def _place(self, stretch: Stretch, vantage: int, hop: int) -> None:
        if (places := self.sightings.get(stretch)) is None:
            places = self.sightings[stretch] = []
            self.unexplored.append(stretch)
        _keep(places, (vantage, hop))

    def cross(self, vantage: int, at: Hop) -> None:
        self.crossings[vantage] = at
        self._tracer.notebook.note("crossings", self.prefix, vantage, *at)

    def rest(self, hop: int, address: Address) -> list[Hop]:
        """The hops that follow an interface of the tree."""
        hops = []
        far, gap, _ = self.onward[address]
        while far is not None:
            hop += gap + 1
            hops.append((hop, far))
            far, gap, _ = self.onward[far]
        return hops

    def path(self, vantage: int) -> list[Hop]:
        """The answering hops from a vantage, or none if they are not known."""
        if crossing := self.crossings.get(vantage):
            return self._tracer.approaches.path(vantage, *crossing) + self.rest(*crossing)
        shared = self.base.path(vantage) if self.base else []
        for index, (hop, address) in enumerate(shared):
            if address in self.onward:
                return shared[: index + 1] + self.rest(hop, address)
        return []
