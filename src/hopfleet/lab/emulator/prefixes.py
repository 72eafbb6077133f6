"""Destination prefixes: their last hops, announcements, places in address space and fates."""

from dataclasses import dataclass

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.internet import apportion, deal, zipf
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import ANNOUNCEMENT, PREFIX, ROUTE, Fate, Relation, Table
from hopfleet.lab.emulator.wiring import Wiring

SPACE, SPACE_BITS = 0x3FFF << 48, 44  # 3fff::/20, as the top half of an address
LENGTHS, LENGTH_SHARES = (44, 46, 48, 56), (0.08, 0.04, 0.84, 0.04)
COVERED_BITS = 4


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
    announced = Announced(
        prefixes,
        (SPACE + np.concatenate(starts)).astype(np.uint64),
        np.array(routes.routes, ROUTE),
        np.array(routes.announcements, ANNOUNCEMENT),
    )
    _draw_fates(prefixes, announced.routes["domain"][prefixes["route"]], wiring.shape, rng)
    if wiring.shape.nested:
        _nest(prefixes, announced.starts, wiring.shape.nested, rng)
    return announced


def _nest(prefixes: Table, starts: Table, share: float, rng: np.random.Generator) -> None:
    """The first prefix of an aligned block grows to cover the block, and keeps its target."""
    sizes = np.uint64(1) << (64 - prefixes["length"] + COVERED_BITS).astype(np.uint64)
    covers = rng.permutation(np.flatnonzero(starts % sizes == 0))
    inside = np.searchsorted(starts, starts[covers] + sizes[covers]) - covers - 1
    chosen = (inside > 0) & (np.cumsum(inside) - inside / 2 <= share * len(prefixes))
    prefixes["length"][covers[chosen]] -= COVERED_BITS
    for cover, count in zip(covers[chosen], inside[chosen], strict=True):
        prefixes["covered"][cover + 1 : cover + 1 + count] = np.arange(1, count + 1)


def _last_hops(wiring: Wiring) -> dict[int, Table]:
    """By origin AS, the last hop of each of its prefixes."""
    shape = wiring.shape
    origins = {n: domain for n, domain in enumerate(wiring.domains) if domain.weight}
    by_weight = sorted(origins, key=lambda number: origins[number].weight)
    most = min(len(origins), shape.prefixes) - 1
    singles = {
        number: np.array([wiring.rng.choice(origins.pop(number).access)])
        for number in by_weight[: min(round(shape.single_prefix_origins * len(origins)), most)]
    }
    total = shape.prefixes - len(singles)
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
    counts = apportion(total, weights, 1 if total >= 4 * len(weights) else 0)
    if counts.min() > 0:  # the floor of one came out of everybody's share
        exact = np.maximum(weights / weights.sum() * total - 1, 0)
        top = weights >= cap * 0.999
        counts[top] = min(round(cap * shape.prefixes), total // len(weights[top]))
        counts[~top] = apportion(total - counts[top].sum(), exact[~top] + 1e-9, 1)
    return singles | {
        number: np.repeat(own, counts[first : first + len(own)])
        for number, own, first in zip(origins, routers, firsts, strict=False)
        if counts[first : first + len(own)].any()
    }


def _draw_fates(prefixes: Table, origins: Table, shape: Shape, rng: np.random.Generator) -> None:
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
    fates, is_mixed = prefixes["fate"], np.ones(len(prefixes), bool)
    if shape.dark_origins or shape.looping_origins:
        whole: dict[int, float] = {Fate.DARK: shape.dark_origins, Fate.LOOP: shape.looping_origins}
        numbers, own = np.unique(origins, return_inverse=True)
        given = deal(len(numbers), rng, whole, -1)[own]
        is_mixed = given < 0
        fates[~is_mixed] = given[~is_mixed]
        left = np.maximum(counts - [np.count_nonzero(given == fate) for fate in shares], 1e-9)
        counts = apportion(int(is_mixed.sum()), left, 0)
    fates[is_mixed] = rng.permutation(np.repeat(list(shares), counts))
    codes = rng.choice((0, 1, 3, 6), len(prefixes))
    prefixes["code"] = np.select(
        [fates == Fate.UNREACHABLE, fates == Fate.LATE_UNREACHABLE], [codes, 3]
    )
