"""Destination prefixes: their last hops, announcements, places in address space and fates."""

from dataclasses import dataclass

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.internet import apportion, zipf
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import ANNOUNCEMENT, PREFIX, ROUTE, Fate, Relation, Table
from hopfleet.lab.emulator.wiring import Wiring

SPACE, SPACE_BITS = 0x3FFF << 48, 44  # 3fff::/20, as the top half of an address
LENGTHS, LENGTH_SHARES = (44, 46, 48, 56), (0.08, 0.04, 0.84, 0.04)


@dataclass
class Announced:
    prefixes: Table
    starts: Table
    routes: Table
    announcements: Table


class _Routes:
    def __init__(self, wiring: Wiring) -> None:
        self.wiring = wiring
        self.routes: list[tuple[int, int, bool, int]] = []
        self.announcements: list[tuple[int, int, int]] = []

    def add(self, domain: int, only: int | None = None, prepend: bool = False) -> int:
        """Announce a new class to every neighbour, or to customers and `only` one provider."""
        rng = self.wiring.rng
        for other, relation in self.wiring.domains[domain].neighbours.items():
            if only in (None, other) or relation == Relation.CUSTOMER:
                prepends = rng.randrange(3) if prepend else 0
                self.announcements.append((len(self.routes), other, prepends))
        self.routes.append((domain, rng.getrandbits(32), only is not None, 0))
        return len(self.routes) - 1

    def classify(self, domain: int, count: int, rng: np.random.Generator) -> Table:
        """The routing classes of an origin's prefixes, which cut across its last hops."""
        wiring, shape = self.wiring, self.wiring.shape
        plain = [
            domain,
            *(self.add(domain, prepend=True) for _ in range(shape.routing_classes - 1)),
        ]
        classes = rng.choice(plain, count)
        neighbours = wiring.domains[domain].neighbours
        providers = [n for n, relation in neighbours.items() if relation == Relation.PROVIDER]
        if len(providers) > 1 and wiring.chance(shape.engineered_origins):
            engineered = [self.add(domain, wiring.rng.choice(providers)) for _ in plain]
            chosen = rng.random(count) < shape.engineered_prefixes
            classes[chosen] = rng.choice(engineered, chosen.sum())
        return classes


def announce(wiring: Wiring, rng: np.random.Generator) -> Announced:
    routes = _Routes(wiring)
    for domain in range(len(wiring.domains)):
        routes.add(domain)
    allocations: list[Table] = []
    for domain, last_hops in _last_hops(wiring).items():
        own = np.zeros(len(last_hops), PREFIX)
        adjacent = wiring.chance(wiring.shape.adjacent_prefixes)
        own["router"] = last_hops if adjacent else rng.permutation(last_hops)
        own["route"] = routes.classify(domain, len(own), rng)
        cuts = rng.integers(0, len(own), 1 + len(own).bit_length() // 2)
        allocations += [part for part in np.split(own, np.sort(cuts)) if len(part)]
    wiring.rng.shuffle(allocations)

    starts, free = [], 0
    for allocation in allocations:
        allocation["length"] = length = wiring.rng.choices(LENGTHS, LENGTH_SHARES)[0]
        step = 1 << (64 - length)
        first = (free // (1 << 24) + wiring.rng.randint(1, 2)) << 24  # on a fresh /40
        starts.append(first + step * np.cumsum(1 + (rng.random(len(allocation)) < 0.1)) - step)
        free = int(starts[-1][-1]) + step
    if free >> SPACE_BITS:
        raise InputError("the prefixes do not fit into 3fff::/20")
    prefixes = np.concatenate(allocations, dtype=PREFIX)
    _draw_fates(prefixes, wiring.shape, rng)
    return Announced(
        prefixes,
        (SPACE + np.concatenate(starts)).astype(np.uint64),
        np.array(routes.routes, ROUTE),
        np.array(routes.announcements, ANNOUNCEMENT),
    )


def _last_hops(wiring: Wiring) -> dict[int, Table]:
    """By origin AS, the last hop of each of its prefixes."""
    shape = wiring.shape
    origins = {n: domain for n, domain in enumerate(wiring.domains) if domain.weight}
    routers, shares = [], []
    for domain in origins.values():
        routers.append(wiring.rng.sample(domain.access, len(domain.access)))
        skew = zipf(len(domain.access), shape.zipf)
        shares.append(domain.weight * skew / skew.sum())
    weights = np.concatenate(shares)
    firsts = np.cumsum([0, *map(len, routers)])

    # Pin the largest last hop to its share, and let no other exceed it.
    largest, cap = weights.argmax(), max(shape.largest_last_hop, 2 / len(weights))
    for _ in range(50):
        weights = np.minimum(weights / weights.sum(), cap)
        weights[largest] = cap
    counts = apportion(shape.prefixes, weights, 1 if shape.prefixes >= 4 * len(weights) else 0)
    if counts.min() > 0:  # the floor of one came out of everybody's share
        exact = np.maximum(weights / weights.sum() * shape.prefixes - 1, 0)
        top = weights >= cap * 0.999
        counts[top] = min(round(cap * shape.prefixes), shape.prefixes // len(weights[top]))
        counts[~top] = apportion(shape.prefixes - counts[top].sum(), exact[~top] + 1e-9, 1)
    return {
        number: np.repeat(own, counts[first : first + len(own)])
        for number, own, first in zip(origins, routers, firsts, strict=False)
        if counts[first : first + len(own)].any()
    }


def _draw_fates(prefixes: Table, shape: Shape, rng: np.random.Generator) -> None:
    late = shape.unreachable * shape.late_unreachable
    odd = min(shape.odd_replies, (shape.unreachable - late) / 2)
    shares = {
        Fate.ANSWERS: shape.answering,
        Fate.LOOP: shape.looping,
        Fate.LATE_UNREACHABLE: late,
        Fate.NO_ROUTE: odd,
        Fate.PACKET_TOO_BIG: odd,
        Fate.UNREACHABLE: shape.unreachable - late - 2 * odd,
    }
    shares[Fate.DARK] = 1 - sum(shares.values())
    if shares[Fate.DARK] < -1e-9:
        raise InputError("the shares of answering, unreachable and looping targets exceed 1")
    counts = apportion(len(prefixes), np.array(list(shares.values())), 0)
    prefixes["fate"] = fates = rng.permutation(np.repeat(list(shares), counts))
    codes = rng.choice((0, 1, 3, 6), len(prefixes))
    prefixes["code"] = np.select(
        [fates == Fate.UNREACHABLE, fates == Fate.LATE_UNREACHABLE], [codes, 3]
    )
