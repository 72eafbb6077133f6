"""The changes that a network is to undergo, by its plan and its shape."""

from collections.abc import Iterator
from heapq import merge
from operator import attrgetter
from random import Random

import numpy as np

from hopfleet.lab.emulator.changes import Change, Kind, Transient
from hopfleet.lab.emulator.network import Network

HOUR_S = 3600.0


def plan_of(network: Network) -> Iterator[Change]:
    """In order of time. Under churn it has no end."""
    failures = [Change(Kind.LINK_DOWN, link, at_s) for at_s, link in network.failures.tolist()]
    when = attrgetter("at_s")
    return merge(sorted([*failures, *network.plan], key=when), _churn(network), key=when)


def _churn(network: Network) -> Iterator[Change]:
    shape, edges = network.shape, network.edges
    if not shape.has_churn:
        return
    random = Random(f"churn {network.seed} {network.age}")
    classes = sorted(network.movable_classes)
    spare = edges[edges["redundant"] & ~np.isin(edges["link"], network.failures["link"])]
    up, down = (np.unique(spare["link"][spare["up"] == each]).tolist() for each in (True, False))
    class_rate = bool(classes) * shape.churn_routes * len(np.unique(network.prefixes["route"]))
    rate = class_rate + bool(len(spare)) * shape.churn_links * (int(edges["link"].max()) + 1)
    at_s, settled_s = 0.0, dict[tuple[bool, int], float]()
    while rate:
        at_s += random.expovariate(rate / HOUR_S)
        if random.random() < class_rate / rate:
            kind, subjects = Kind.REROUTED, classes
        elif not up or (down and random.random() < 0.5):
            kind, subjects = Kind.LINK_UP, down
        else:
            kind, subjects = Kind.LINK_DOWN, up
        transient, lasts_s = None, 0.0
        if random.random() < shape.transients:
            transient, lasts_s = random.choice([*Transient]), random.uniform(0, shape.transient_s)
        change = Change(kind, random.choice(subjects), at_s, transient, lasts_s)
        if at_s > settled_s.get(subject := (change.is_of_link, change.subject), 0):
            settled_s[subject] = change.settled_s
            if change.is_of_link:
                subjects.remove(change.subject)
                (up if subjects is down else down).append(change.subject)
            yield change
