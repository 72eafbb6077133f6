"""Which AS operates each router. journal/maps/router-ases.md has the reasons.

A routing table says whose an address is. But a link between two ASes is numbered by one of them, or
by an exchange, so a border router often answers from its neighbour's address. Each router is given
the AS under which its links are the least surprising. The inventory's routers are the operator's.
"""

import numpy as np

from hopfleet.core.addresses import is_unique_local
from hopfleet.core.arrays import (
    NONE,
    Array,
    distinct,
    find,
    first_rows,
    hashed,
    octets,
    run_starts,
    strings,
)
from hopfleet.core.job import Job
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.mapfile.inventory import with_listed_locals
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.origins import Announcements
from hopfleet.maps.wires import Wires

# Surprises. A link within an AS, and numbered by it, is none.
BORDER = 0.4  # a link between two ASes
LENT = 0.05  # more, if the near one numbers it: without other signs a router is its address's
UNNUMBERED = 0.2  # a router that has no address of its own AS
STRANGE = 1.0  # an address of neither AS, as when a router answers from another interface
EXCUSED = 0.25  # the same, past a silence or where the router seems to answer so
ELSEWHERE = 0.9  # a last hop outside the origin of its prefixes
SURE = 0.6  # by which an address's origin must lose, for AS paths to pass it over
INNER = 0.1  # of the links at an exchange's LAN may lead to the exchange's own network
FANNING = 0.1  # of its addresses may lead to several ASes, as those of a transit do
PASSES = 12
NAMELESS = 0xFFFFFFFF  # stands for an AS whose number is unknown. No AS has it (RFC 7300)


def find_owners(
    index: ix.Index, announcements: Announcements, job: Job
) -> tuple[ix.Owners, ix.Exchanges]:
    links, prefixes = index.links, index.prefixes
    rows = np.flatnonzero(is_proved := links.doubt == 0)
    router = Wires(index, rows, index.addresses.router).router
    at_exchange = _at_exchanges(index, router, announcements.of_interfaces)
    of_addresses = announcements.of_interfaces * ~at_exchange
    of_addresses[announcements.without_origin()] = NAMELESS
    place = with_listed_locals(index.addresses, job.inventory).inventory
    operator = np.append(_listed_owners(announcements, job), 0)[place]
    listed = distinct(ix.pair_key(router, operator)[operator > 0])
    columns = router[links.near], router[links.far], of_addresses[links.far], links.gap > 0
    rows = rows[first_rows(hashed(*columns)[rows])]  # a bundle is one sign
    near, far, origin, has_gap = (column[rows] for column in columns)
    # An ingress has one router before it. Beside other addresses, one with several is no loopback.
    ways_in = np.bincount(ix.high(distinct(ix.pair_key(links.far, router[links.near])[is_proved])))
    is_other_side = (ways_in[links.far[rows]] > 1) & (
        np.bincount(router, index.addresses.seen)[far] > 1
    )
    may_be_any = has_gap | is_other_side

    ended = np.flatnonzero(is_traced(prefixes.ending) & (prefixes.last_hop != NONE))
    ended = ended[
        first_rows(
            hashed(*(each[ended] for each in (prefixes.last_hop, prefixes.asn, prefixes.tree)))
        )
    ]
    ends = distinct(ix.pair_key(router[prefixes.last_hop[ended]], announcements.of_targets(ended)))
    ends = ends[ix.low(ends) > 0]
    ends = ends[np.bincount(ix.high(ends))[ix.high(ends)] == 1]  # that of several is a provider's
    own = distinct(ix.pair_key(router, of_addresses))
    choices = distinct(np.concatenate([own, ends, ix.pair_key(near, origin)]))
    is_free = (ix.low(choices) > 0) & ~np.isin(ix.high(choices), ix.high(listed))
    choices = distinct(np.append(choices[is_free], listed))  # keys (router, AS)
    ends = ends[find(choices, ends) != NONE]
    chooser, choice = ix.high(choices), ix.low(choices)
    fixed = UNNUMBERED * (find(own, choices) == NONE)
    fixed[find(choices, ends)] -= ELSEWHERE
    (out, leaving), (into, entering) = rows_under(choices, near), rows_under(choices, far)

    owner, surprise = np.zeros(len(router), np.uint32), fixed
    random, is_due = np.random.default_rng(0), np.ones(len(router), bool)
    for _ in range(PASSES):
        best = np.lexsort((surprise, chooser))[run_starts(chooser)]
        best = best[is_due[chooser[best]]]
        owner[chooser[best]] = choice[best]
        is_due = random.random(len(router)) < 0.5  # neighbours that change at once would swap
        after = _surprise(choice[leaving], owner[far[out]], origin[out], may_be_any[out])
        before = _surprise(owner[near[into]], choice[entering], origin[into], may_be_any[into])
        surprise = fixed + np.bincount(leaving, after, len(fixed))
        surprise += np.bincount(entering, before, len(fixed))
    chosen, given = (
        find(choices, ix.pair_key(router, each)) for each in (owner[router], of_addresses)
    )
    is_sure = (given != NONE) & (
        np.append(surprise, 0)[given] > np.append(surprise, 0)[chosen] + SURE
    )
    on_paths = np.where(is_sure | (operator > 0), owner[router], of_addresses)
    named = (each * (each != NAMELESS) for each in (owner[router], on_paths))
    return ix.Owners(announcements.of_interfaces, *named), ix.Exchanges(np.flatnonzero(at_exchange))


def _listed_owners(announcements: Announcements, job: Job) -> Array:
    """By place in the inventory: its AS, or 0 if it is not the operator's.

    Unless a setting names the operator's AS, there may be several. Each has most addresses of two
    listed routers, or is the one in which the most of them have any. A router without an address
    in those may be a customer's, and listed only for its limit.
    """
    owners = np.full(len(job.inventory), job.settings.own_asn, np.int64)
    listed = [
        (place, address)
        for place, router in enumerate(job.inventory)
        for address in router.addresses
        if not is_unique_local(address)
    ]
    if job.settings.own_asn or not listed:
        return owners
    places, addresses = zip(*listed, strict=True)
    origins = announcements.of_values(np.array(addresses, "S16")).astype(np.int64)
    origins[origins == 0] = NAMELESS
    keys, counts = np.unique(ix.pair_key(np.array(places), origins), return_counts=True)
    _, system, routers = np.unique(ix.low(keys), return_inverse=True, return_counts=True)
    rank = routers * len(listed) + np.bincount(system, counts)

    def commonest(rows: Array) -> Array:
        rows = rows[np.lexsort((-ix.low(keys[rows]), -rank[system[rows]], -counts[rows]))]
        return np.asarray(rows[first_rows(ix.high(keys[rows]))])

    homes = np.bincount(system[commonest(np.arange(len(keys)))], minlength=len(rank))
    chosen = commonest(np.flatnonzero(((homes > 1) | (rank == rank.max()))[system]))
    owners[ix.high(keys[chosen])] = ix.low(keys[chosen])
    return owners


def _at_exchanges(index: ix.Index, router: Array, origins: Array) -> Array:
    """By address: whether it is in a /64 that paths cross in one hop, from a router of another AS
    to several more. Whoever announces such a LAN has no router there."""
    links = index.links.take((index.links.doubt == 0) & (index.links.gap == 0))
    lan = np.unique(strings(octets(index.addresses.address)[:, :8]), return_inverse=True)[1]
    near, far = origins[links.near], origins[links.far]
    ends, is_inner = lan[np.append(links.near, links.far)], np.tile(near == far, 2)
    is_foreign = np.bincount(ends, is_inner, len(lan)) <= INNER * np.bincount(ends, None, len(lan))
    onward = np.flatnonzero((far > 0) & (near != far))
    ases_behind = np.bincount(
        ix.high(distinct(ix.pair_key(links.near[onward], far[onward]))), minlength=len(lan)
    )
    is_foreign &= np.bincount(lan, ases_behind > 1, len(lan)) <= FANNING * np.bincount(
        lan, ases_behind > 0, len(lan)
    )
    member = np.zeros_like(origins)  # by address, an AS that it leads on to
    member[links.near[onward]] = far[onward]
    into = np.flatnonzero(member[links.far])
    ports = ix.pair_key(lan[links.far[into]], router[links.near[into]])
    ports, peers = np.unique(
        ports[first_rows(hashed(ports, member[links.far[into]]))], return_counts=True
    )
    return np.asarray(is_foreign[lan] & np.isin(lan, ix.high(ports[peers > 1])) & (origins > 0))


def _surprise(near: Array, far: Array, origin: Array, may_be_any: Array) -> Array:
    """Of links between routers of these ASes, whose far address has this origin."""
    is_strange = (origin != near) & (origin != far) & ((origin > 0) | (near == far))
    strange = is_strange * np.where(may_be_any, EXCUSED, STRANGE)
    is_border = (near != far) & (near > 0)
    return np.asarray(is_border * (BORDER + LENT * (origin != far)) + strange)
