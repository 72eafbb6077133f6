"""Turn wired links into edges and interfaces, and give those addresses that betray no router."""

from dataclasses import dataclass

import numpy as np

from hopfleet.lab.emulator.tables import EDGE, ROUTER, VANTAGE, Table
from hopfleet.lab.emulator.wiring import SHORTEST_DELAY_S, Wiring

INFRASTRUCTURE = 0x20010DB8 << 96  # 2001:db8::/32, a /48 for each AS and each exchange


@dataclass
class Numbered:
    routers: Table
    edges: Table
    addresses: Table
    owners: Table
    vantages: Table


class _Interfaces:
    def __init__(self, wiring: Wiring) -> None:
        self.rng = wiring.rng
        self.blocks = self.rng.sample(range(1 << 16), len(wiring.domains) + wiring.shape.exchanges)
        self.owners: list[int] = []
        self.addresses: list[int] = []
        self._subnets: set[int] = set()
        self._on_lan: dict[tuple[int, int], int] = {}

    def add(self, router: int, address: int) -> int:
        self.owners.append(router)
        self.addresses.append(address)
        return len(self.owners) - 1

    def subnet(self, block: int, length: int) -> int:
        """An unused subnet. Longer ones than /64 crowd into their block's first /64s."""
        while True:
            if length == 64:
                offset = self.rng.randrange(0x100, 0x10000) << 64
            else:
                offset = (128 - length) << 64 | self.rng.randrange(1, 1 << 16) << (128 - length)
            subnet = INFRASTRUCTURE | self.blocks[block] << 80 | offset
            if subnet not in self._subnets:
                self._subnets.add(subnet)
                return subnet

    def pair(self, block: int, a: int, b: int) -> tuple[int, int]:
        length = self.rng.choice((127, 126, 64))
        low = self.subnet(block, length) + (length != 127)
        flip = self.rng.getrandbits(1)
        return self.add(a, low + flip), self.add(b, low + 1 - flip)

    def on_lan(self, lan: int, router: int) -> int:
        if (lan, router) not in self._on_lan:
            self._on_lan[lan, router] = self.add(router, self.subnet(-1 - lan, 128))
        return self._on_lan[lan, router]


def number(wiring: Wiring) -> Numbered:
    domain_of = [n for n, domain in enumerate(wiring.domains) for _ in domain.routers]
    interfaces = _Interfaces(wiring)
    for router, domain in enumerate(domain_of):
        interfaces.add(router, interfaces.subnet(domain, 128))
    rows = _link_edges(wiring, interfaces, domain_of)
    vantages = np.zeros(len(wiring.vantages), VANTAGE)
    for n, router in enumerate(wiring.vantages):
        lan = interfaces.subnet(domain_of[router], 64)
        vantages["edge"][n], vantages["region"][n] = len(rows), wiring.places[router].region
        vantages["address"][n] = list((lan + 0x100).to_bytes(16))
        gateway = interfaces.add(router, lan + 1)
        rows.append((-1, router, -1, gateway, -1, -1, SHORTEST_DELAY_S, 0, True, False))

    # Renumber interfaces and edges so that each router's lie in one run.
    edges, domains = np.array(rows, EDGE), np.array(domain_of)
    by_owner = np.argsort(interfaces.owners, kind="stable")
    leaves = domains[edges["near"]] != domains[edges["far"]]
    keys = np.where(edges["near"] < 0, len(domains), edges["near"]) * 2 + (
        leaves & (edges["near"] >= 0)
    )
    by_near = np.argsort(keys, kind="stable")
    edges, keys = edges[by_near], keys[by_near]
    for column, order in (("egress", by_owner), ("ingress", by_owner), ("reverse", by_near)):
        edges[column] = np.append(np.argsort(order), -1)[edges[column]]

    owners = np.array(interfaces.owners, np.int32)[by_owner]
    routers, ids = np.zeros(len(domains), ROUTER), np.arange(len(domains))
    routers["domain"] = domains
    for offset, column in enumerate(("first_edge", "first_exit", "end_edge")):
        routers[column] = np.searchsorted(keys, 2 * ids + offset)
    routers["first_interface"] = np.searchsorted(owners, ids)
    routers["interfaces"] = np.bincount(owners)
    packed = b"".join(address.to_bytes(16) for address in interfaces.addresses)
    addresses = np.frombuffer(packed, np.uint8).reshape(-1, 16)[by_owner]
    return Numbered(routers, edges, addresses, owners, vantages)


def _link_edges(
    wiring: Wiring, interfaces: _Interfaces, domain_of: list[int]
) -> list[tuple[float, ...]]:
    goals = [
        {other: len(domain.routers) + n for n, other in enumerate(sorted(domain.neighbours))}
        for domain in wiring.domains
    ]
    rows: list[tuple[float, ...]] = []
    for link, (a, b, cost, redundant, lan) in enumerate(wiring.links):
        if lan < 0:
            at_a, at_b = interfaces.pair(domain_of[b if wiring.chance(0.8) else a], a, b)
        else:
            at_a, at_b = interfaces.on_lan(lan, a), interfaces.on_lan(lan, b)
        delay_s = wiring.places[a].delay_s(wiring.places[b])
        up = not (redundant and wiring.chance(wiring.spare_links))
        for near, far, egress, ingress in ((a, b, at_a, at_b), (b, a, at_b, at_a)):
            goal = goals[domain_of[near]].get(domain_of[far], cost)
            rows.append(
                (near, far, egress, ingress, len(rows) ^ 1, link, delay_s, goal, up, redundant)
            )
    return rows
