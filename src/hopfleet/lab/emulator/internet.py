"""The graph of ASes: who buys from whom, who peers, and where their links land."""

from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.tables import REGIONS, Relation, Table, Tier
from hopfleet.lab.emulator.wiring import Domain, Link, Place, Wiring

Interior = Callable[[Wiring, Domain, int, Sequence[Place]], None]

CENTRES = ((49, 8), (39, -92), (24, 112), (-18, -52))  # of the regions, the busiest first
CITIES_PER_REGION = 15
HUB_INTERFACES = 40
SPARE_VANTAGES = 24
MAX_DOMAIN_ROUTERS = 2000  # distance tables grow with its square


def apportion(total: int, weights: Table, least: int) -> Table:
    """Whole numbers in proportion to `weights` that add up to `total`."""
    bounds = np.round(np.cumsum(weights) / weights.sum() * (total - least * len(weights)))
    return np.asarray(least + np.diff(bounds.astype(np.int64), prepend=0))


def deal(count: int, rng: np.random.Generator, shares: dict[int, float], rest: int = 0) -> Table:
    """Values in exactly the given shares, in random order."""
    weights = np.array([*shares.values(), max(0, 1 - sum(shares.values()))])
    return rng.permutation(np.repeat([*shares, rest], apportion(count, weights, 0)))


def zipf(count: int, exponent: float) -> Table:
    return np.arange(1.0, count + 1) ** -exponent


def build_internet(wiring: Wiring, interior: Interior) -> None:
    rng = wiring.rng
    cities = [
        Place(latitude + rng.uniform(-9, 9), longitude + rng.uniform(-18, 18), region)
        for _ in range(CITIES_PER_REGION)
        for region, (latitude, longitude) in enumerate(CENTRES)
    ]
    for tier, sizes, weights in _plan(wiring):
        for size, weight in zip(sizes.tolist(), weights.tolist(), strict=True):
            domain = wiring.add_domain(tier, wiring.favourite(range(REGIONS), 0.7))
            domain.weight = weight
            reach = cities if tier == Tier.CORE else cities[domain.region :: REGIONS]
            interior(wiring, domain, size, reach)
    _buy_transit(wiring)
    _peer(wiring)
    for lan, city in enumerate(cities[: wiring.shape.exchanges]):
        _open_exchange(wiring, lan, city)
    _grow_hubs(wiring)
    _place_vantages(wiring)


def _plan(wiring: Wiring) -> list[tuple[Tier, Table, Table]]:
    """For each tier, its ASes' numbers of routers and shares of the prefixes."""
    shape = wiring.shape
    transit_routers = round((shape.routers - shape.core_routers) * shape.transit_routers)
    origin_routers = shape.routers - shape.core_routers - transit_routers
    if (
        shape.core_routers < shape.tier1s
        or transit_routers < shape.transits
        or min(origin_routers, shape.prefixes - shape.transits) < shape.origins
    ):
        raise InputError("the network has too few routers or prefixes for so many ASes")
    origins, transits = zipf(shape.origins, shape.zipf), zipf(shape.transits, 0.4)
    plan = [
        (
            Tier.CORE,
            apportion(shape.core_routers, np.ones(shape.tier1s), 1),
            np.zeros(shape.tier1s),
        ),
        (Tier.TRANSIT, apportion(transit_routers, transits, 1), 0.03 * transits / transits.sum()),
        (Tier.ORIGIN, apportion(origin_routers, origins**0.65, 1), 0.97 * origins / origins.sum()),
    ]
    if max(sizes.max() for _, sizes, _ in plan) > MAX_DOMAIN_ROUTERS:
        raise InputError(f"an AS would have more than {MAX_DOMAIN_ROUTERS} routers")
    return plan


def _of_tier(wiring: Wiring, tier: Tier, region: int | None = None) -> list[int]:
    return [
        n for n, d in enumerate(wiring.domains) if d.tier == tier and region in (None, d.region)
    ]


def _connect(wiring: Wiring, one: int, other: int, relation: Relation, places: int) -> None:
    """Make `other` a neighbour of `one`, with links in up to so many places."""
    if one == other or other in wiring.domains[one].neighbours:
        return
    wiring.relate(one, other, relation)
    near, far = wiring.domains[one], wiring.domains[other]
    ports = far.access if relation == Relation.PROVIDER else far.backbone
    for n, router in enumerate(
        dict.fromkeys(wiring.favourite(near.backbone) for _ in range(places))
    ):
        landing = wiring.favourite(
            wiring.nearest(ports, wiring.places[router]), wiring.shape.core_skew
        )
        wiring.join(router, landing, redundant=n > 0)


def _buy_transit(wiring: Wiring) -> None:
    shape, rng = wiring.shape, wiring.rng
    core, transits = _of_tier(wiring, Tier.CORE), _of_tier(wiring, Tier.TRANSIT)
    wholesalers = transits[: max(1, round(len(transits) * (1 - shape.resellers)))]
    regional = [_of_tier(wiring, Tier.TRANSIT, region) or transits for region in range(REGIONS)]
    for number in transits:
        nearby = [t for t in regional[wiring.domains[number].region] if t <= wholesalers[-1]]
        for n in range(rng.choice((1, 2, 2, 3))):
            direct = number <= wholesalers[-1] or (n > 0 and wiring.chance(0.15))
            provider = wiring.favourite(core if direct else nearby or wholesalers, shape.core_skew)
            _connect(wiring, number, provider, Relation.PROVIDER, rng.randint(1, 4))
    for number in _of_tier(wiring, Tier.ORIGIN):
        domain = wiring.domains[number]
        wanted = rng.choice((2, 2, 2, 3, 4)) if wiring.chance(shape.multihomed) else 1
        for attempt in range(4 * wanted):
            if len(domain.neighbours) < wanted:
                sellers = regional[domain.region] if attempt < wanted else transits
                provider = wiring.favourite(
                    core if wiring.chance(shape.core_customers) else sellers, 0.5
                )
                places = 1 + min(3, len(domain.routers) // 8)
                _connect(wiring, number, provider, Relation.PROVIDER, places)


def _peer(wiring: Wiring) -> None:
    core = _of_tier(wiring, Tier.CORE)
    for one in core:
        for other in core:
            _connect(wiring, one, other, Relation.PEER, 5)
    for region in range(REGIONS):
        transits = _of_tier(wiring, Tier.TRANSIT, region)
        for _ in range(round(len(transits) * wiring.shape.peerings)):
            one, other = wiring.rng.choice(transits), wiring.favourite(transits, 0.5)
            _connect(wiring, one, other, Relation.PEER, 2)


def _open_exchange(wiring: Wiring, lan: int, city: Place) -> None:
    """Members have one interface each on the LAN, whoever they peer with."""
    shape, rng = wiring.shape, wiring.rng
    transits = _of_tier(wiring, Tier.TRANSIT, city.region)
    origins = _of_tier(wiring, Tier.ORIGIN, city.region)
    count = max(3, shape.transits // shape.exchanges)
    members = rng.sample(transits, min(count, len(transits)))
    members += dict.fromkeys(wiring.favourite(origins, 0.7) for _ in origins[:count])
    ports = {m: rng.choice(wiring.nearest(wiring.domains[m].backbone, city)) for m in members}
    for one in members:
        for other in rng.sample(members, min(len(members), 1 + round(shape.peerings))):
            if one != other and other not in wiring.domains[one].neighbours:
                wiring.relate(one, other, Relation.PEER)
                wiring.links.append(Link(ports[one], ports[other], 1, False, lan))


def _grow_hubs(wiring: Wiring) -> None:
    """Widen the bundles of the best-connected core routers until they have many interfaces."""
    shape = wiring.shape
    bundles: dict[int, Counter[Link]] = {router: Counter() for router in wiring.core}

    def note(link: Link) -> None:
        for router in bundles.keys() & {link.a, link.b}:
            bundles[router][link._replace(redundant=True)] += 1

    for link in wiring.links:
        note(link)
    ranked = sorted(bundles, key=lambda router: -bundles[router].total())
    for own in (bundles[router] for router in ranked[: round(len(ranked) * shape.hubs)]):
        for link in list(own):
            while own.total() < HUB_INTERFACES and own[link] < shape.widest_diamond:
                wiring.links.append(link)
                note(link)


def _place_vantages(wiring: Wiring) -> None:
    transits, origins = _of_tier(wiring, Tier.TRANSIT), _of_tier(wiring, Tier.ORIGIN)
    for _ in range(2 * wiring.shape.agents + SPARE_VANTAGES):
        home = wiring.favourite(transits if wiring.chance(0.1) else origins, 0.4)
        wiring.vantages.append(wiring.rng.choice(wiring.domains[home].access))
