"""Drawn networks with their maps, to be changed while they are watched."""

import dataclasses

from hopfleet.core.addresses import parse
from hopfleet.lab.emulator import Change, Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch

FOR_GOOD_S = 1e6


class Sketch:
    """A drawing whose links can all fail."""

    def __init__(self, drawing):
        self.drawing, network = drawing, drawing.network()
        network.edges["redundant"] = True
        self.network = dataclasses.replace(network, failures=network.failures[:0])

    def link(self, ends):
        edges, (near, far) = self.network.edges, self.drawing.routers(ends)
        return int(edges["link"][(edges["near"] == near) & (edges["far"] == far)][0])

    def fail(self, ends, transient=None):
        return Change(Kind.LINK_DOWN, self.link(ends), 0, transient, FOR_GOOD_S * bool(transient))

    def mend(self, ends):
        return Change(Kind.LINK_UP, self.link(ends))

    def drain(self, ends, cost=100):
        return Change(Kind.METRIC, self.link(ends), cost=cost)

    def lose(self, ends, loss):
        return Change(Kind.LOSS, self.link(ends), loss=loss)

    def at(self, name, kind, **more):
        """The same change of all a router's links."""
        edges = self.network.edges
        links = edges["link"][edges["near"] == self.drawing.routers(name)[0]]
        return [Change(kind, link, **more) for link in links.tolist()]

    def names(self, addresses):
        routers = (each and self.network.router_of(parse(each)) for each in addresses)
        return " ".join("*" if each is None else self.drawing.names[each] for each in routers)

    def told(self, events):
        return [f"{each.kind} {self.names([each.near, each.far])}" for each in events]


class Scene(Sketch):
    """With its map."""

    def __init__(self, drawing, directory, watched=(), down=None):
        super().__init__(drawing)
        self.job = dataclasses.replace(self.network.job(), watched=watched)
        mapped = self.network.without_link(self.link(down)) if down else self.network
        self.map = simulate(mapped, self.job, directory).map_dir

    def watch(self, job=None, **options):
        return Watch(self.network, job or self.job, self.map, **options)


def backbone(chain="core A B C", **shape):
    return Drawing(**shape).link(chain).sites("C e# last#", count=3, targets=4)


def with_spare(**traits):
    drawing = backbone().reroute("A B", "A X B", FOR_GOOD_S)
    for name, source in traits.items():
        drawing.set(name, source=source)
    return drawing


def next_round(watch, directory):
    """Return its events."""
    watch.begin_round(directory / f"round at {watch.world.now:.0f}")
    events = []
    while watch.has_round:
        events += watch.run(1)
    return events
