"""Build a whole network from a shape and a seed."""

from dataclasses import replace

import numpy as np

from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.interiors import build_interior
from hopfleet.lab.emulator.internet import Interior, build_internet, deal
from hopfleet.lab.emulator.limiters import draw_unlisted_limits, tighten
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.numbering import Numbered, number
from hopfleet.lab.emulator.prefixes import Announced, announce
from hopfleet.lab.emulator.routing import all_distances, choose_exits
from hopfleet.lab.emulator.shape import Shape
from hopfleet.lab.emulator.tables import (
    DOMAIN,
    FAILURE,
    NEIGHBOUR,
    Fate,
    Fragments,
    Hashed,
    PortReply,
    Quirk,
    Source,
    Table,
    Tier,
    Ties,
)
from hopfleet.lab.emulator.uplinks import draw_uplinks
from hopfleet.lab.emulator.wiring import Wiring
from hopfleet.packets.wire import UDP

ANONYMOUS_ADDRESSES = ("::", "fe80::1", "::ffff:10.0.0.1")
UNIQUE_LOCAL = "fd00::1"
SLOW_DISCOVERY_S = 18.0
PRIVATE_ASNS = 4_200_000_000
LENGTH_SAMPLES = 300
HOPS_TOLERANCE = 0.3
MAX_INVENTORY = 0.02  # of all routers


def generate(shape: Shape, seed: int, interior: Interior = build_interior) -> Network:
    wiring = Wiring(shape, seed)
    build_internet(wiring, interior)
    return finish(wiring)


def finish(wiring: Wiring) -> Network:
    """Give wired routers their addresses, behaviour, prefixes and routes."""
    shape, rng = wiring.shape, np.random.default_rng(wiring.seed)
    numbered, announced = number(wiring), announce(wiring, rng)
    routers = numbered.routers
    domains = _domains(wiring, routers["domain"][wiring.vantages], rng)
    neighbours = np.array(
        [(n, *pair) for n, d in enumerate(wiring.domains) for pair in sorted(d.neighbours.items())],
        NEIGHBOUR,
    )
    _draw_forwarding(routers, shape, rng)
    _draw_answering(routers, shape, rng)
    probeable = _draw_troubles(numbered, shape, rng)
    core = np.flatnonzero(domains["tier"][routers["domain"]] == Tier.CORE)
    owned = min(round(len(core) * shape.inventory), int(len(routers) * MAX_INVENTORY))
    routers["inventory"][rng.choice(core, owned, replace=False)] = True
    announced.routes["asn"] = domains["asn"][announced.routes["domain"]]
    behind = np.bincount(announced.prefixes["router"], minlength=len(routers))
    draw_unlisted_limits(routers, shape, rng.spawn(1)[0], core, behind)
    _draw_odd_sources(routers, announced, shape, rng.spawn(1)[0])
    refusing = deal(len(routers), rng.spawn(1)[0], {True: shape.refusing_unused})
    routers["quirks"][refusing > 0] |= int(Quirk.REFUSES_UNUSED)
    _draw_slow_discovery(routers, announced.prefixes, shape, rng.spawn(1)[0])
    network = Network(
        shape,
        wiring.seed,
        age=0,
        real_graphs=False,
        failures=np.zeros(0, FAILURE),
        domains=domains,
        neighbours=neighbours,
        by_address=probeable[np.lexsort(numbered.addresses[probeable].T[::-1])].astype(np.int32),
        exits=choose_exits(domains, neighbours, announced.routes, announced.announcements),
        distances=all_distances(domains, routers, numbered.edges),
        **vars(numbered),
        **vars(announced),
    )
    network = replace(network, vantages=_choose_vantages(network, rng))
    draw_uplinks(network.vantages, shape, rng.spawn(1)[0])
    if shape.silent_hot_spots:
        routers["silent"][(network.router_loads() * network.core).argmax()] = True
        routers["silent"][np.bincount(network.prefixes["router"]).argmax()] = True
    return network.with_failures_planned()  # and without what it has cached


def _choose_vantages(network: Network, rng: np.random.Generator) -> Table:
    """Swap spare places in until paths have the wanted mean length, or none is left."""
    shape = network.shape
    ending = np.flatnonzero(network.prefixes["fate"] != Fate.LOOP)
    targets = [network.target(p) for p in rng.choice(ending, LENGTH_SAMPLES if len(ending) else 0)]
    if not targets:
        return network.vantages[: shape.agents]
    lengths = [
        np.mean(
            [
                end[3] if (end := network.forwarder.walk(v, t, UDP, 1, 0, 255, 0)) else 0
                for t in targets
            ]
        )
        for v in range(len(network.vantages))
    ]
    chosen = list(range(shape.agents))
    for spare in range(shape.agents, len(lengths)):
        own = np.take(lengths, chosen)
        excess = own.sum() - shape.mean_hops * shape.agents
        after = np.abs(excess - own + lengths[spare])
        if abs(excess) > HOPS_TOLERANCE * shape.agents and after.min() < abs(excess):
            chosen[after.argmin()] = spare
    return network.vantages[chosen]


def _domains(wiring: Wiring, with_vantages: Table, rng: np.random.Generator) -> Table:
    shape = wiring.shape
    domains = np.zeros(len(wiring.domains), DOMAIN)
    domains["tier"] = [domain.tier for domain in wiring.domains]
    domains["routers"] = sizes = np.array([len(domain.routers) for domain in wiring.domains])
    domains["first_router"] = np.cumsum(sizes) - sizes
    cells = sizes * (sizes + [len(domain.neighbours) for domain in wiring.domains])
    domains["first_distance"] = np.cumsum(cells) - cells
    forwards = domains["tier"] != Tier.ORIGIN
    forwards[with_vantages] = True
    domains["row"] = np.where(forwards, np.cumsum(forwards) - 1, -1)
    domains["asn"] = PRIVATE_ASNS + rng.permutation(len(domains))
    ties: dict[int, float] = {Ties.HASHED: shape.hashed_ties, Ties.NEAREST: shape.nearest_ties}
    domains["ties"] = deal(len(domains), rng, ties, Ties.RANKED)
    return domains


def _draw_forwarding(routers: Table, shape: Shape, rng: np.random.Generator) -> None:
    per_flow = max(0, 1 - shape.per_destination - shape.per_packet)
    routers["salt"] = rng.integers(0, 1 << 32, len(routers))
    hashed: dict[int, float] = {
        Hashed.PACKET: shape.per_packet,
        Hashed.SOURCE: shape.per_destination / 2,
        Hashed.SOURCE | Hashed.LABEL: per_flow * 0.3,
        Hashed.SOURCE | Hashed.PORTS: per_flow * 0.2,
        Hashed.SOURCE | Hashed.PORTS | Hashed.ICMP_HEADER: per_flow * 0.2,
        Hashed.SOURCE | Hashed.PORTS | Hashed.ICMP_HEADER | Hashed.LABEL: per_flow * 0.3,
    }
    routers["hashed"] = deal(len(routers), rng, hashed)


def _draw_answering(routers: Table, shape: Shape, rng: np.random.Generator) -> None:
    count = len(routers)
    routers["rate"], routers["burst"] = shape.rate, shape.burst
    routers["silent"] = deal(count, rng, {True: shape.silent})
    sources: dict[int, float] = {
        Source.LOOPBACK: shape.from_loopback,
        Source.TO_DESTINATION: shape.from_egress_to_destination,
        Source.TO_SOURCE: shape.from_egress_to_source,
    }
    routers["source"] = deal(count, rng, sources, Source.INGRESS)
    no_counter = 1 - shape.shared_fragment_counter
    fragments: dict[int, float] = {
        Fragments.SHARED_COUNTER: shape.shared_fragment_counter,
        Fragments.INTERFACE_COUNTER: no_counter * 0.15,
        Fragments.RANDOM: no_counter * 0.45,
    }
    routers["fragments"] = deal(count, rng, fragments, Fragments.NONE)
    routers["echoes"] = (routers["fragments"] != Fragments.NONE) | (rng.random(count) < 0.5)
    replies: dict[int, float] = {
        PortReply.COMMON: shape.common_source,
        PortReply.PROBED: (1 - shape.common_source) * 0.6,
    }
    routers["port_reply"] = deal(count, rng, replies, PortReply.NONE)


def _draw_troubles(numbered: Numbered, shape: Shape, rng: np.random.Generator) -> Table:
    """Turn on what is off by default. Returns the interfaces that keep an address of their own."""
    routers, count = numbered.routers, len(numbered.routers)
    tight = deal(count, rng, {True: shape.tight_budgets}).astype(bool)
    tighten(routers, tight, shape)
    routers["inventory"] |= tight & shape.tight_listed
    routers["drained"] = deal(count, rng, {True: shape.drained})
    tunnels = rng.random(routers["domain"].max() + 1) < shape.mpls
    routers["mpls"] = tunnels[routers["domain"]] & (routers["first_exit"] == routers["end_edge"])
    dealt = ~(Quirk.AS_DESTINATION | Quirk.LOWERS_FIRST | Quirk.HOSTS_EXPIRE | Quirk.REFUSES_UNUSED)
    dealt &= ~Quirk.CONNECTED
    routers["quirks"] = deal(count, rng, dict.fromkeys(dealt, shape.odd_replies))
    routers["mpls"] |= routers["quirks"] == Quirk.BAD_EXTENSION

    anonymous = routers["quirks"] == Quirk.ANONYMOUS
    routers["source"][anonymous] = Source.LOOPBACK
    loopbacks = routers["first_interface"][anonymous]
    shared = (UNIQUE_LOCAL,) * bool(shape.odd_sources) + ANONYMOUS_ADDRESSES
    choices = np.array([list(parse(address)) for address in shared])
    numbered.addresses[loopbacks] = np.resize(choices, (len(loopbacks), 16))
    return np.setdiff1d(np.arange(len(numbered.owners)), loopbacks)


def _draw_slow_discovery(
    routers: Table, prefixes: Table, shape: Shape, rng: np.random.Generator
) -> None:
    """The wait is a trait of routers, but its share is one of refusals."""
    late = prefixes["router"][prefixes["fate"] == Fate.LATE_UNREACHABLE]
    refusers, counts = np.unique(late, return_counts=True)
    left = shape.slow_discovery * len(late)
    for n in rng.permutation(len(refusers)):
        if counts[n] <= left:
            routers["discovery_s"][refusers[n]], left = SLOW_DISCOVERY_S, left - counts[n]


def _draw_odd_sources(
    routers: Table, announced: Announced, shape: Shape, rng: np.random.Generator
) -> None:
    prefixes = announced.prefixes
    plain = np.flatnonzero(routers["quirks"] == 0)
    routers["quirks"][plain] = deal(len(plain), rng, {Quirk.AS_DESTINATION: shape.odd_sources})
    dark = np.flatnonzero(prefixes["fate"] == Fate.DARK)
    if shape.dark_origins:  # which stay so
        origins = announced.routes["domain"][prefixes["route"]]
        dark = dark[np.isin(origins[dark], np.delete(origins, dark))]
    odd = Fate.ANSWERS_AS_SIBLING, Fate.ANSWERS_AS_STRANGER
    prefixes["fate"][dark] = deal(len(dark), rng, dict.fromkeys(odd, shape.odd_sources), Fate.DARK)
