"""A network under construction: ASes, routers and links, before addresses and routes."""

import math
import random
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple, TypeVar

from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import Relation, Tier

T = TypeVar("T")

FIBRE_S_PER_RADIAN = 0.032  # the Earth's radius at two thirds of the speed of light
SHORTEST_DELAY_S = 0.0001
BUNDLES = (2, 3, 4, 8, 16)
BUNDLE_SHARES, CORE_BUNDLE_SHARES = (66, 10, 18, 5, 1), (25, 10, 30, 25, 10)


class Place(NamedTuple):
    latitude: float
    longitude: float
    region: int

    def delay_s(self, other: "Place") -> float:
        a, b = math.radians(self.latitude), math.radians(other.latitude)
        apart = math.radians(self.longitude - other.longitude)
        cosine = math.sin(a) * math.sin(b) + math.cos(a) * math.cos(b) * math.cos(apart)
        return SHORTEST_DELAY_S + FIBRE_S_PER_RADIAN * math.acos(max(-1, min(1, cosine)))


class Link(NamedTuple):
    a: int
    b: int
    cost: int
    redundant: bool
    lan: int = -1  # the exchange whose LAN carries it


@dataclass
class Domain:
    """An AS. Its lists of routers start with the most favoured."""

    tier: Tier
    region: int
    routers: list[int] = field(default_factory=list)
    backbone: list[int] = field(default_factory=list)  # where providers and peers attach
    access: list[int] = field(default_factory=list)  # where customers, prefixes and vantages do
    weight: float = 0.0  # its share of the prefixes, up to a factor
    neighbours: dict[int, Relation] = field(default_factory=dict)


class Wiring:
    """Providers must be added before their customers, and an AS's routers right after it."""

    def __init__(self, shape: Shape, seed: int) -> None:
        self.shape, self.seed = shape, seed
        self.rng = random.Random(seed)
        self.domains: list[Domain] = []
        self.places: list[Place] = []  # by router
        self.links: list[Link] = []
        self.spare_links = 0.03  # of the redundant ones start out down, so that they can appear
        self.core: set[int] = set()
        self.vantages: list[int] = []  # the routers that they may hang on; more than needed
        self._zipf: dict[float, list[float]] = defaultdict(list)

    def add_domain(self, tier: Tier, region: int) -> Domain:
        self.domains.append(Domain(tier, region))
        return self.domains[-1]

    def add_router(self, place: Place) -> int:
        self.domains[-1].routers.append(len(self.places))
        if self.domains[-1].tier == Tier.CORE:
            self.core.add(len(self.places))
        self.places.append(place)
        return len(self.places) - 1

    def join(self, a: int, b: int, cost: int = 1, *, redundant: bool = False) -> None:
        """Add a link or, by chance, a bundle of parallel ones."""
        width = 1
        core = max(a, b) in self.core
        if self.chance(self.shape.core_parallel_links if core else self.shape.parallel_links):
            width = self.rng.choices(BUNDLES, CORE_BUNDLE_SHARES if core else BUNDLE_SHARES)[0]
        for n in range(min(width, self.shape.widest_diamond)):
            self.links.append(Link(a, b, cost, redundant or n > 0))

    def relate(self, domain: int, other: int, relation: Relation) -> None:
        self.domains[domain].neighbours[other] = relation
        self.domains[other].neighbours[domain] = Relation(Relation.PROVIDER - relation)

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def favourite(self, items: Sequence[T], exponent: float = 1.0) -> T:
        """Draw by Zipf's law."""
        sums = self._zipf[exponent]
        if len(sums) < len(items):
            sums[:] = accumulate(rank**-exponent for rank in range(1, 2 * len(items)))
        return self.rng.choices(items, cum_weights=sums[: len(items)])[0]

    def nearest(self, routers: Sequence[int], place: Place) -> list[int]:
        """Those of `routers` in the city nearest to `place`."""
        city = min(dict.fromkeys(self.places[r] for r in routers), key=place.delay_s)
        return [router for router in routers if self.places[router] == city]
