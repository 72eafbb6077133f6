"""What a perfect tracer would see, over all flows."""

from collections.abc import Collection, Iterator
from functools import cache
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import PROVIDER_HOP, UNREACHABLES, Fate, Hashed, Quirk, Table

END = -1
_REFUSED = *UNREACHABLES, Fate.PACKET_TOO_BIG


class Step(NamedTuple):
    """One way in which a flow passes a hop."""

    edge: int
    router: int
    interface: int | None  # that answers
    onward: int  # the next edge, or END at the last hop


def link_keys(near_routers: Table, far_interfaces: Table) -> Table:
    return np.asarray(near_routers.astype(np.int64) << 32 | far_interfaces)


def visible_links(network: Network, absent: Collection[int] = ()) -> Table:
    """The `link_keys` of every link on some (vantage, prefix, flow) path, with both ends answering.

    Balancers hash independently and a flow may use any address of its prefix, so some flow takes
    each combination of branches. The `absent` vantages see nothing.
    """
    edges, routers = network.edges, network.routers
    slots = np.concatenate([[0], np.cumsum(routers["interfaces"][edges["far"]], dtype=np.int64)])
    marks = np.zeros(slots[-1], np.uint8)
    queue = np.zeros(3 * len(edges) + 1, np.int32)
    spread = network.forwarder.spread
    classes = list(_distinct_prefixes(network))
    flows, lacks = Flows(network), network.forwarder.lacks
    present = np.delete(np.arange(len(vantages := network.vantages)), list(absent))
    for region in np.unique(vantages["region"]).tolist():
        own = present[vantages["region"][present] == region]
        lacking, all_starts = own[vantages["lacking"][own] > 0].tolist(), vantages["edge"][own]
        for prefixes in classes:
            starts = all_starts
            for vantage in (each for each in lacking if lacks(each, prefixes[0])):
                starts = starts[starts != vantages["edge"][vantage]]
                for prefix in prefixes:
                    for step in flows.layers(vantage, prefix)[-1]:
                        if step.interface is not None:
                            first = routers["first_interface"][step.router]
                            marks[slots[step.edge] + step.interface - first] = 1
            queue[: len(starts)] = starts
            count = spread(prefixes[0], region, True, queue, len(starts), slots, marks)
            for prefix in prefixes:  # which leave the borders at the queue's front
                spread(prefix, region, False, queue, count, slots, marks)

    marked = np.flatnonzero(marks)
    edge = np.searchsorted(slots, marked, "right") - 1
    near, far = edges["near"][edge], edges["far"][edge]
    interface = routers["first_interface"][far] + marked - slots[edge]
    nameless = network.mute | network.nameless
    seen = (near >= 0) & ~nameless[near] & ~nameless[far]
    return np.unique(link_keys(near[seen], interface[seen]))


def _distinct_prefixes(network: Network) -> Iterator[list[int]]:
    """For each routing class, one prefix of each kind that is forwarded differently."""
    prefixes = network.prefixes
    kinds = prefixes["route"].astype(np.int64) << 32 | prefixes["router"] << 1
    first = np.unique(kinds | (prefixes["fate"] == Fate.LOOP), return_index=True)[1]
    for own in np.split(first, np.flatnonzero(np.diff(prefixes["route"][first])) + 1):
        yield own.tolist()


class Flows:
    """All flows between a vantage and a prefix, hop by hop."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self._far: list[int] = network.edges["far"].tolist()
        self._mute: list[bool] = network.mute.tolist()
        self._blinding: list[bool] = network.blinding.tolist()
        quirks = network.routers["quirks"]
        self._impostors = set(np.flatnonzero(quirks & Quirk.AS_DESTINATION).tolist())
        # These send no Time Exceeded, but do refuse what they cannot deliver.
        refusing = (quirks & Quirk.FORWARDS_EXPIRED != 0) & ~network.routers["silent"]
        self._refusing = set(np.flatnonzero(refusing).tolist())
        self._address = cache(network.address)

    def layers(self, vantage: int, prefix: int) -> list[list[Step]]:
        """A loop is not followed past the last hop, nor any flow past a router that blinds or
        that has no route for this vantage."""
        network = self.network
        start, region = network.vantages[["edge", "region"]][vantage].item()
        last_hop, steps = int(network.prefixes["router"][prefix]), network.forwarder.steps
        refuses = last_hop in self._refusing and network.prefixes["fate"][prefix] in _REFUSED
        layers: list[list[Step]] = []
        edges, is_unrouted = {start}, network.forwarder.lacks(vantage, prefix)
        while edges:
            layer, is_cut = [], is_unrouted and len(layers) + 1 == PROVIDER_HOP
            for edge in edges:
                router = self._far[edge]
                mute = self._mute[router] and not (
                    refuses if router == last_hop else is_cut and router in self._refusing
                )
                last = router == last_hop or self._blinding[router] or is_cut
                for interface, onward in steps(edge, prefix, region):
                    layer.append(
                        Step(edge, router, None if mute else interface, END if last else onward)
                    )
            layers.append(layer)
            edges = {step.onward for step in layer} - {END}
        return layers

    def sources(self, layer: list[Step], target: Address) -> list[Address | None]:
        """Where each step's answer comes from."""
        address, impostors = self._address, self._impostors
        return [
            None if interface is None else target if router in impostors else address(interface)
            for _, router, interface, _ in layer
        ]

    def balanced(self, layers: list[list[Step]], only: Hashed | None = None) -> bool:
        """Whether the flows part somewhere or, with `only`, at such a balancer."""
        hashed = self.network.routers["hashed"]
        for layer in layers:
            first: dict[int, int] = {}
            for edge, router, _, onward in layer:
                if first.setdefault(edge, onward) != onward and (not only or hashed[router] & only):
                    return True
        return False


def dark_ends(layers: list[list[Step]]) -> set[int]:
    """The edges from which some flow meets no router that answers, and END."""
    dark = {END}
    for layer in reversed(layers):
        dark.update(step.edge for step in layer if step.interface is None and step.onward in dark)
    return dark
