"""The inside of an AS: meshed points of presence (PoPs), with fabrics and wide diamonds."""

from collections.abc import Sequence

from hopfleet.lab.emulator.tables import Tier
from hopfleet.lab.emulator.wiring import Domain, Place, Wiring

DIAMOND_ROOM = 3  # an AS spends at most one router in so many on its wide diamond


def build_interior(wiring: Wiring, domain: Domain, size: int, cities: Sequence[Place]) -> None:
    """Give the newest AS `size` routers in some of `cities`."""
    shape = wiring.shape
    widths = [w for w in (3, 4, 8, 16) if w <= min(shape.widest_diamond, size // DIAMOND_ROOM)]
    wide = widths and domain.tier != Tier.CORE and wiring.chance(0.5)
    width = wiring.rng.choice(widths[-2:]) if wide else 0
    per_pop = 3 if domain.tier == Tier.CORE else shape.pop_routers * (1 + size / 150)
    count = max(2 if width else 1, round((size - width) / per_pop))
    sizes = [1] * count
    for n in range(size - width - count):
        sizes[n % count if n < 2 * count else wiring.favourite(range(count), 0.5)] += 1

    pops: list[list[int]] = []
    for pop_size in sizes:
        pop = _build_pop(wiring, domain, pop_size, wiring.favourite(cities, 0.8))
        if len(pops) == 1 and width:
            _join_by_diamond(wiring, pops[0], pop, width)
        elif pops:
            _join_to_mesh(wiring, pops, pop)
        pops.append(pop)
    if domain.tier == Tier.CORE:
        domain.access = domain.backbone = domain.routers


def _build_pop(wiring: Wiring, domain: Domain, size: int, city: Place) -> list[int]:
    """Add a PoP and return its backbone routers."""
    routers = [wiring.add_router(city) for _ in range(size)]
    backbone = routers[: 2 if size >= 4 or (size == 3 and wiring.chance(0.5)) else 1]
    if len(backbone) == 2:
        wiring.join(backbone[0], backbone[1])
    leaves = routers[len(backbone) :]
    uplinks = backbone
    if len(leaves) >= 2 and wiring.chance(0.6):
        spines = max(1, min(4, len(leaves) // 3 + wiring.rng.randrange(2), len(leaves) - 1))
        uplinks, leaves = leaves[:spines], leaves[spines:]
        for spine in uplinks:
            _home(wiring, spine, backbone)
    for n, leaf in enumerate(leaves):
        chained = n and domain.tier == Tier.ORIGIN and wiring.chance(0.2)
        _home(wiring, leaf, [wiring.rng.choice(leaves[:n])] if chained else uplinks)
    domain.backbone += backbone
    domain.access += leaves or backbone
    return backbone


def _home(wiring: Wiring, router: int, uplinks: list[int]) -> None:
    for n, uplink in enumerate(wiring.rng.sample(uplinks, len(uplinks))):
        if n == 0 or wiring.chance(wiring.shape.meshing):
            # A dearer second uplink ties with a detour, which makes a diamond of uneven length.
            cost = 2 if n and wiring.chance(0.1) else 1
            wiring.join(uplink, router, cost, redundant=n > 0)


def _join_to_mesh(wiring: Wiring, pops: list[list[int]], pop: list[int]) -> None:
    city = wiring.places[pop[0]]
    others = sorted(
        pops, key=lambda p: city.delay_s(wiring.places[p[0]]) + wiring.rng.random() / 500
    )
    for n, other in enumerate(others[:2]):
        if n and not wiring.chance(wiring.shape.meshing):
            continue
        cost = 2 + int(city.delay_s(wiring.places[other[0]]) / 0.015)
        wiring.join(other[0], pop[0], cost, redundant=n > 0)
        if len(pop) + len(other) > 2 and wiring.chance(wiring.shape.meshing):
            wiring.join(other[-1], pop[-1], cost, redundant=True)


def _join_by_diamond(wiring: Wiring, left: list[int], right: list[int], width: int) -> None:
    for n in range(width):
        middle = wiring.add_router(wiring.places[left[0]])
        wiring.join(left[0], middle)
        wiring.join(middle, right[0], redundant=n > 0)
