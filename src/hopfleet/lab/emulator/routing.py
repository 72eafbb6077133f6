"""Routing tables: valley-free policy between ASes, shortest paths and hot-potato exits inside."""

import numpy as np

from hopfleet.lab.emulator.tables import FAR, NO_GOAL, Relation, Table, Tier, Ties

_NO_PATH = 200  # an AS path length
# A route's rank packs, from the top: relation, path length, tie-break, goal. The lowest wins.
_RELATION, _LENGTH, _TIE = 40, 32, 16
_WORST = (len(Relation) << _RELATION) | (_NO_PATH << _LENGTH) | NO_GOAL


def domain_distances(domain: np.void, routers: Table, edges: Table) -> Table:
    """One AS's IGP distances, by goal and router."""
    first, size = int(domain["first_router"]), int(domain["routers"])
    own = edges[routers["first_edge"][first] : routers["end_edge"][first + size - 1]]
    inner = (own["far"] >= first) & (own["far"] < first + size)
    goals = max(size, int(own["cost"][~inner].max(initial=0)) + 1)
    links, exits = own[inner & own["up"]], own[~inner & own["up"]]

    distances = np.full((goals, size), FAR, np.int32)
    between = distances[:size]
    np.minimum.at(between, (links["far"] - first, links["near"] - first), links["cost"])
    np.fill_diagonal(between, 0)
    for via in range(size):  # Floyd-Warshall
        np.minimum(between, between[:, via, None] + between[via], out=between)
    np.minimum.at(distances, exits["cost"], between[exits["near"] - first])
    return distances.astype(np.uint16)


def all_distances(domains: Table, routers: Table, edges: Table) -> Table:
    return np.concatenate([domain_distances(d, routers, edges).ravel() for d in domains])


def choose_exits(domains: Table, neighbours: Table, routes: Table, announcements: Table) -> Table:
    """Run BGP to its stable state under the Gao-Rexford rules, for all routes at once.

    Providers are numbered before their customers, so one pass up and one down suffice.
    """
    bgp = _Bgp(domains, neighbours, routes, announcements)
    speakers = np.flatnonzero(domains["row"] >= 0).tolist()
    for domain in reversed(speakers):
        if domains["tier"][domain] != Tier.ORIGIN:
            bgp.upward[domain] = bgp.lengths(domain, bgp.offers(domain, Relation.CUSTOMER).min(0))
    exits = np.full((len(speakers), len(routes), 2), NO_GOAL, np.uint16)
    for domain in speakers:
        offers = bgp.offers(domain, Relation.PROVIDER)
        best, row = offers.min(0), exits[domains["row"][domain]]
        bgp.downward[domain] = bgp.lengths(domain, best)
        row[:, 0] = best & NO_GOAL
        if domains["ties"][domain] == Ties.NEAREST:
            second = np.where(offers == best, _WORST, offers).min(0)
            row[:, 1] = np.where(second >> _LENGTH == best >> _LENGTH, second & NO_GOAL, NO_GOAL)
    return exits


class _Bgp:
    def __init__(self, domains: Table, neighbours: Table, routes: Table, announcements: Table):
        self.domains, self.neighbours, self.routes = domains, neighbours, routes
        self.announcements = announcements[np.argsort(announcements["to"], kind="stable")]
        bounds = np.arange(len(domains) + 1)
        self.first_announcement = np.searchsorted(self.announcements["to"], bounds)
        self.first_neighbour = np.searchsorted(neighbours["domain"], bounds)
        # The path lengths that an AS offers its providers and peers, and its customers.
        self.upward: dict[int, Table] = {}
        self.downward: dict[int, Table] = {}

    def lengths(self, domain: int, best: Table) -> Table:
        """What an AS passes on. Its own routes travel as announcements instead."""
        lengths = np.minimum((best >> _LENGTH & 0xFF) + 1, _NO_PATH).astype(np.uint8)
        lengths[self.routes["domain"] == domain] = _NO_PATH
        return lengths

    def offers(self, domain: int, worst: Relation) -> Table:
        """The ranks of the routes that an AS hears, one row for each way of hearing them."""
        around = self.neighbours[self.first_neighbour[domain] : self.first_neighbour[domain + 1]]
        heard = self.announcements[
            self.first_announcement[domain] : self.first_announcement[domain + 1]
        ]
        origins = np.searchsorted(around["other"], self.routes["domain"][heard["route"]])
        wanted = around["relation"][origins] <= worst
        heard, origins = heard[wanted], origins[wanted]
        direct = np.full(len(self.routes), _WORST)
        direct[heard["route"]] = self._rank(
            domain, around, origins, heard["prepends"] + 1, self.routes["salt"][heard["route"]]
        )
        rows = [direct]
        for index, (_, other, relation) in enumerate(around.tolist()):
            if relation <= worst and other in self.upward:
                lengths = (self.downward if relation == Relation.PROVIDER else self.upward)[other]
                ranks = self._rank(domain, around, np.array([index]), lengths, self.routes["salt"])
                rows.append(np.where(lengths < _NO_PATH, ranks, _WORST))
        return np.stack(rows)

    def _rank(
        self, domain: int, around: Table, index: Table, lengths: Table, salts: Table
    ) -> Table:
        tie = (around["other"][index].astype(np.int64) + 1) * (2 * domain + 40503) & 0xFFFFFFF
        if self.domains["ties"][domain] == Ties.HASHED:
            tie = tie ^ salts
        tie = (tie ^ tie >> 13) * 0x5BD1E995 >> 16 & 0xFFFF
        relation = around["relation"][index].astype(np.int64)
        goal = self.domains["routers"][domain] + index
        return np.asarray(
            relation << _RELATION | lengths.astype(np.int64) << _LENGTH | tie << _TIE | goal
        )
