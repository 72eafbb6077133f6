"""The planner's graph, written in names. "b1" and "b2" are interfaces of the router "b"."""

from itertools import pairwise

from hopfleet.core.addresses import parse
from hopfleet.core.job import Budget, Router
from hopfleet.planner.model.graph import Graph
from hopfleet.planner.model.tree import Destination, Evidence, Tree


def address(name):
    """Each has a /64 of its own, unless it is spelled out."""
    return parse(name) if ":" in name else b"\x20\x01" + name.encode().ljust(6) + bytes(7) + b"\1"


def name_of(node):
    return "|".join(sorted(each.address[2:8].decode().strip() for each in node.interfaces))


class NamedGraph(Graph):
    """In a chain such as "v a * b $", "v" is the vantage, "*" a silent hop and "$" the end."""

    def __init__(self, *listed, vantages=1):
        routers = [Router(each, tuple(map(address, each.split())), Budget()) for each in listed]
        super().__init__(vantages, routers)

    def __getitem__(self, name):
        return {"v": self.vantages[0], "$": self.end}.get(name) or self.interface(address(name))

    def chain(self, chain):
        hops = [(hop, self[name]) for hop, name in enumerate(chain.split()) if name != "*"]
        return [self.link(a, b, (None,) * (j - i - 1)) for (i, a), (j, b) in pairwise(hops)]

    def alias(self, names):
        """As the keeper would, under the first one's address."""
        addresses = list(map(address, names.split()))
        self.identify(dict.fromkeys(addresses, addresses[0]))

    def router(self, name):
        return name_of(self[name].node)

    def tree(self, *chains, doubt=0.005):
        tree = Tree(self, Destination(0, doubt), 0, None)
        for chain in chains:
            for link in self.chain(chain):
                tree.add(link, Evidence.MEASURED)
        return tree

    def reference_path(self, tree, start="v"):
        ahead = [arc.far for arc in tree.reference_path(self[start].node)]
        return " ".join("$" if node is self.end.node else name_of(node) for node in ahead)
