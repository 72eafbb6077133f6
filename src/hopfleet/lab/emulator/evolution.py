"""How a network changes between two rounds."""

from dataclasses import replace

import numpy as np

from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.routing import all_distances, choose_exits
from hopfleet.lab.emulator.tables import Table


def evolve(network: Network) -> Network:
    """The same targets, routers and addresses, one round later.

    Half of the changed routes are prefixes that move to another last hop of their origin. The
    others belong to classes whose origin now prefers another provider. Links that vanish or
    appear change further paths on top of that.
    """
    if not (network.shape.changed_routes or network.shape.changed_links):
        return replace(network, age=network.age + 1)
    rng = np.random.default_rng([network.seed, network.age + 1])
    each = round(len(network.prefixes) * network.shape.changed_routes / 2)
    edges = _flip_links(network, rng)
    routes, announcements = _change_policies(network, each, rng)
    return replace(
        network,
        age=network.age + 1,
        edges=edges,
        prefixes=_move_prefixes(network, each, rng),
        routes=routes,
        announcements=announcements,
        exits=choose_exits(network.domains, network.neighbours, routes, announcements),
        distances=all_distances(network.domains, network.routers, edges),
    )


def _flip_links(network: Network, rng: np.random.Generator) -> Table:
    edges = network.edges.copy()
    each = round((edges["link"].max() + 1) * network.shape.changed_links / 2)
    for up in (True, False):
        links = np.unique(edges["link"][edges["redundant"] & (network.edges["up"] == up)])
        edges["up"][np.isin(edges["link"], rng.permutation(links)[:each])] = not up
    return edges


def _move_prefixes(network: Network, count: int, rng: np.random.Generator) -> Table:
    prefixes = network.prefixes.copy()
    last_hops = np.unique(prefixes["router"])
    domains = network.routers["domain"][last_hops]
    place = np.searchsorted(last_hops, prefixes["router"])
    first = np.searchsorted(domains, domains)[place]
    choices = np.searchsorted(domains, domains, "right")[place] - first
    moved = rng.permutation(np.flatnonzero(choices > 1))[:count]
    shift = place[moved] - first[moved] + rng.integers(1, choices[moved])
    prefixes["router"][moved] = last_hops[first[moved] + shift % choices[moved]]
    return prefixes


def _change_policies(network: Network, count: int, rng: np.random.Generator) -> tuple[Table, Table]:
    routes, announcements = network.routes.copy(), network.announcements.copy()
    sizes = np.bincount(network.prefixes["route"], minlength=len(routes))
    offers = np.bincount(announcements["route"], minlength=len(routes))
    for route in rng.permutation(np.flatnonzero((offers > 1) & (sizes > 0))).tolist():
        if sizes[route] <= count:
            count -= int(sizes[route])
            rows = np.flatnonzero(announcements["route"] == route)
            preferred = rng.choice(rows[rows != rows[announcements["prepends"][rows].argmin()]])
            announcements["prepends"][rows] = np.where(rows == preferred, 0, 3)
            routes["salt"][route] = rng.integers(1 << 32)
    return routes, announcements
