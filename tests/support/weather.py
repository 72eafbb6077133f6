"""Troubles that last for a whole round, however long it takes."""

from dataclasses import replace
from random import Random

import numpy as np
from msgspec.structs import replace as reshaped

from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.simulator import Conditions, Incident, Mishap

LASTS_S = 4000
PERIODS_S = 20, 45, 90, 160, 300


def calm(network):
    return network, Conditions()


def loss(network):
    return replace(network, shape=reshaped(network.shape, loss=0.03)), Conditions()


def lossy_links(network):
    return replace(network, shape=reshaped(network.shape, lossy_links=0.05)), Conditions()


def flapping_routes(network):
    """With each period one origin is withdrawn for a third of the time, or one used link is down
    for half of it."""
    random, plan = Random(network.seed), []
    classes = np.unique(network.prefixes["route"]).tolist()
    origins = sorted({network.classes_of_origin(each)[0]: each for each in classes}.values())
    used = network.edges[[hop.edge for path in network.sample_paths for hop in path]]
    links = np.unique(used["link"][used["redundant"]]).tolist()
    random.shuffle(origins)
    random.shuffle(links)
    for number, period_s in enumerate(PERIODS_S):
        if (number + network.seed) % 2:
            subject, down, up, share = links.pop(), Kind.LINK_DOWN, Kind.LINK_UP, 1 / 2
        else:
            subject, down, up, share = origins.pop(), Kind.UNREACHABLE, Kind.REACHABLE, 1 / 3
        for at_s in np.arange(random.uniform(0, period_s), LASTS_S, period_s).tolist():
            plan += Change(down, subject, at_s), Change(up, subject, at_s + share * period_s)
    return replace(network, plan=tuple(sorted(plan, key=lambda each: each.at_s))), Conditions()


def flapping_agents(network):
    """A third of them are away for a third of the time."""
    random = Random(network.seed)
    incidents = [
        Incident(at_s, Mishap.CRASH, "agent", vantage, period_s / 3)
        for vantage, period_s in zip(range(0, len(network.vantages), 3), PERIODS_S, strict=False)
        for at_s in np.arange(random.uniform(0, period_s), LASTS_S, period_s).tolist()
    ]
    return network, Conditions(incidents=tuple(incidents))


def killed_shards(network):
    incidents = (Incident(at_s, Mishap.CRASH, "shard") for at_s in range(60, LASTS_S, 60))
    return network, Conditions(incidents=tuple(incidents))
