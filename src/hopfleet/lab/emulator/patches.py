"""Changes as rewritten rows, since a copy of a large network's tables for each is too dear."""

from dataclasses import replace
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.routing import choose_exits, domain_distances
from hopfleet.lab.emulator.tables import ANNOUNCEMENT, FAR, NO_GOAL, Relation, Table, Tier

POLLED_VANTAGES = 32  # that show which provider a class uses least


class Rows(NamedTuple):
    table: str
    index: Any
    values: Any


Patch: TypeAlias = list[Rows]


class Patched:
    """`network` is rewritten in place, and `original` stays as it is."""

    def __init__(self, original: Network) -> None:
        self._original = original
        own = {name: getattr(original, name).copy() for name in ("edges", "distances", "exits")}
        self.network = replace(original, **own)
        self._withdrawn: dict[int, Patch] = {}  # what restores each origin, by its first class

    def apply(self, patch: Patch) -> Patch:
        """Return what undoes it."""
        undo = self._present(patch)
        for table, index, values in patch:
            getattr(self.network, table)[index] = values
        return undo

    def patch_for(self, change: Change) -> Patch:
        """Apply each before asking for the next."""
        network, subject = self.network, change.subject
        if change.kind is Kind.LOSS:
            return []
        if change.is_of_link:
            is_up = change.kind is Kind.LINK_UP
            new = ("cost", change.cost) if change.kind is Kind.METRIC else ("up", is_up)
            rows = network.link_rows(subject, *new, self._original)
            # A single domain withdraws an origin from these very distances.
            gone = self._withdrawn if len(network.domains) == 1 else ()
            stay = [self._withdrawal(network.classes_of_origin(each)) for each in gone]
            return [Rows(*each) for each in rows] + stay
        classes = network.classes_of_origin(subject)
        if (is_withdrawn := classes[0] in self._withdrawn) != (change.kind is Kind.REACHABLE):
            raise InputError(f"the origin of class {subject} is {'un' * is_withdrawn}reachable")
        if change.kind is Kind.REACHABLE:
            patch = self._withdrawn.pop(classes[0])
            return [self._rejoined(patch[0].index)] if len(network.domains) == 1 else patch
        if change.kind is Kind.REROUTED:
            return [Rows("exits", np.s_[:, [subject]], self._rerouted(subject))]
        patch = [self._withdrawal(classes)]
        self._withdrawn[classes[0]] = self._present(patch)
        return patch

    def _present(self, patch: Patch) -> Patch:
        return [Rows(t, index, getattr(self.network, t)[index].copy()) for t, index, _ in patch]

    def _rejoined(self, index: Any) -> Rows:
        """Those distances, by the links that are up now."""
        network = self.network
        now = domain_distances(network.domains[0], network.routers, network.edges).ravel()[index]
        return Rows("distances", index, np.where(self._original.distances[index] == FAR, FAR, now))

    def _withdrawal(self, classes: list[int]) -> Rows:
        network = self.network
        domains, prefixes = network.domains, network.prefixes
        if len(domains) == 1:  # drawn, or one operator's graph
            last_hops = np.unique(prefixes["router"][np.isin(prefixes["route"], classes)])
            size = len(network.routers)
            return Rows("distances", last_hops[:, None] * size + np.arange(size), FAR)
        carriers = (domains["row"] >= 0) & (domains["tier"] != Tier.ORIGIN)  # have no default route
        return Rows("exits", np.ix_(domains["row"][carriers], classes), NO_GOAL)

    def _rerouted(self, route: int) -> Table:
        """Its exits, once it is announced to customers and its least used provider only."""
        network = self.network
        if route not in network.movable_classes:
            raise InputError(f"class {route} has no other provider to move to")
        origin = network.routes["domain"][route]
        around = network.neighbours[network.neighbours["domain"] == origin]
        target = network.target(int((network.prefixes["route"] == route).argmax()))
        vantages = range(min(len(network.vantages), POLLED_VANTAGES))
        edges = network.edges[[hop.edge for v in vantages for hop in network.path(v, target)[1:]]]
        near, far = (network.routers["domain"][edges[end]] for end in ("near", "far"))
        providers = around["other"][around["relation"] == Relation.PROVIDER].tolist()
        customers = around["other"][around["relation"] == Relation.CUSTOMER].tolist()
        hearers = [min(providers, key=near[far == origin].tolist().count), *customers]
        announcements = np.array([(0, each, 0) for each in hearers], ANNOUNCEMENT)
        routes = network.routes[[route]]
        return choose_exits(network.domains, network.neighbours, routes, announcements)
