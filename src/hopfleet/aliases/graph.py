"""The interface graph, and the marks by which it tells which addresses share a router.

An address bears mark `x` when its router seems to be the one before address `x`: it was seen one
hop before `x`, or it is the other end of `x`'s link subnet. If `x` is the ingress of a
point-to-point link, all its bearers are one router.

A router that answers from its egress shows another address for each next hop, so those have no
successor in common. They bear the mark `~p` of each predecessor `p` instead.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import TypeAlias

from hopfleet.core.addresses import POOL_HOSTS, Address

Node: TypeAlias = int  # addresses are numbered as they appear, so hot ones have low numbers
Mark: TypeAlias = int

# Bounds the work that one address can cause. No router has this many neighbours.
MAX_NEIGHBOURS = 2048
FUNNEL_WAYS_IN = 4  # for each way out
LAN_NODES_PER_INNER = 8  # a member that answers from its egress shows the LAN twice

# Silent routers get stand-ins, named by what follows them. Many routers may lead to one, so they
# all lie on one LAN, whose addresses count as one. It is RFC 6666's, which no router answers from.
SILENT_LAN = bytes.fromhex("0100000000000000")


@dataclass(slots=True, eq=False)
class Subnet:
    """A /64: one link, a LAN, or a pool of links or loopbacks."""

    nodes: list[Node] = field(default_factory=list)
    inner: set[Node] = field(default_factory=set)  # those that have a successor in it

    @property
    def may_be_lan(self) -> bool:
        """Paths cross a pool at several hops in a row, and a LAN once."""
        return len(self.nodes) > 2 + LAN_NODES_PER_INNER * len(self.inner)


class Graph:
    def __init__(self) -> None:
        self.addresses: list[Address] = []
        self.nodes: dict[Address, Node] = {}
        self.subnet: list[Subnet] = []
        self.egress: set[Node] = set()
        self.revised: set[Node] = set()  # whose marks changed, but for what `add_step` returned
        self._shared: set[Node] = set()
        self._subnets: dict[bytes, Subnet] = {}
        self._mate: dict[Node, Node] = {}
        # Dicts of integers serve as ordered sets that the garbage collector need not visit.
        self._after: list[dict[Node, None]] = []
        self._before: list[dict[Node, None]] = []

    def add(self, address: Address) -> Node:
        node = self.nodes[address] = len(self.addresses)
        self.addresses.append(address)
        self._after.append({})
        self._before.append({})
        subnet = self._subnets.setdefault(address[:8], Subnet())
        self.subnet.append(subnet)
        subnet.nodes.append(node)
        if len(subnet.nodes) > 1 and not self.is_stand_in(node):
            nearby = subnet.nodes if len(subnet.nodes) <= 3 else self._quad(address)
            for other in nearby:
                if other is not None:
                    self._pair(other)
        return node

    def add_step(self, near: Node, far: Node) -> list[tuple[Node, Mark]]:
        """The marks that the step confers."""
        after, before = self._after[near], self._before[far]
        if far in after or len(after) >= MAX_NEIGHBOURS:
            return []
        funnels = [self._is_funnel(node) for node in (near, far)]
        after[far] = None
        if len(before) < MAX_NEIGHBOURS:
            before[near] = None
        if self._mate.get(near) != far and self.subnet[near] is self.subnet[far]:
            self.subnet[near].inner.add(near)
        for node in near, self._mate.get(near), self._mate.get(far):
            if node is not None:
                self._classify(node)
        for node, was_funnel in zip((near, far), funnels, strict=True):
            if was_funnel != self._is_funnel(node):
                self.revised.add(node)
        if is_loop := near in self._after[far]:
            self.revised.add(far)
        conferred = [] if is_loop or near in self.egress else [(near, far)]
        if self._may_be_egress(far):
            conferred.append((far, ~near))
        return conferred

    def before(self, node: Node) -> Collection[Node]:
        return self._before[node]

    def after(self, node: Node) -> Collection[Node]:
        return self._after[node]

    def beside(self, node: Node) -> list[Node]:
        return [*self._before[node], *self._after[node]]

    def may_be_on_lan(self, node: Node) -> bool:
        return self.subnet[node].may_be_lan and node not in self._mate

    def may_face_onward(self, node: Node) -> bool:
        """Whether it leads to the other end of its own link, or to a router that hides that.
        A loop's step back does not count."""
        mate, onward = self._mate.get(node), self._after[node].keys() - self._before[node].keys()
        return any(n == mate or n in self.egress or self.is_stand_in(n) for n in onward)

    def is_stand_in(self, node: Node) -> bool:
        return self.addresses[node].startswith(SILENT_LAN)

    def set_shared(self, node: Node, shared: bool) -> None:
        """Whether the address follows more than one router."""
        if shared != (node in self._shared):
            self._shared ^= {node}
            self.revised.update((node, self._mate.get(node, node)))

    def marks(self, node: Node) -> dict[Mark, None]:
        marks: dict[Mark, None] = {}
        if self._may_be_egress(node):
            marks = dict.fromkeys(~near for near in self._before[node])
        if node not in self.egress:
            # A loop may lead back to a loopback, which all that router's neighbours share.
            marks |= {far: None for far in self._after[node] if node not in self._after[far]}
            # The first step of a routing loop looks like an egress too, but has only one way in.
            mate = self._mate.get(node)
            if mate is not None and not (mate in self.egress and mate in self._shared):
                marks[mate] = None
        return marks

    def is_ingress(self, node: Node) -> bool:
        """Whether it is one end of a point-to-point link, and does not lead to the other."""
        return node in self._mate and self._mate[node] not in self._after[node]

    def leads_to_mate(self, node: Node) -> bool:
        """And nowhere else, as an egress or a loop does."""
        return len(self._after[node]) == 1 and self._mate.get(node) in self._after[node]

    def _may_be_egress(self, node: Node) -> bool:
        return node in self.egress or (self._is_funnel(node) and not self.subnet[node].may_be_lan)

    def _is_funnel(self, node: Node) -> bool:
        """The next router may hide an egress's mate, or show several egresses of its own. An egress
        still has many more ways in than out."""
        ways_in, ways_out = len(self._before[node]), len(self._after[node])
        return node in self._shared and (ways_out <= 1 or ways_in >= FUNNEL_WAYS_IN * ways_out)

    def _quad(self, address: Address) -> list[Node | None]:
        """The four addresses of the /126 around this one."""
        stem, first = address[:15], address[15] & 0xFC
        return [self.nodes.get(stem + bytes([first + offset])) for offset in range(4)]

    def _find_mate(self, node: Node) -> Node | None:
        """The other end of a /64, /126 or /127 link, if it has been seen."""
        neighbours = self.subnet[node].nodes
        hosts = [int.from_bytes(self.addresses[other][8:]) for other in neighbours[:3]]
        if len(neighbours) == 2 and not any(host in POOL_HOSTS for host in hosts):
            return neighbours[neighbours[0] == node]
        address = self.addresses[node]
        quad, offset = self._quad(address), address[15] & 3
        # A /126 leaves its first and last address unused.
        return quad[3 - offset] if quad[0] is None and quad[3] is None else quad[offset ^ 1]

    def _pair(self, node: Node) -> None:
        mate = self._find_mate(node)
        if mate == self._mate.get(node):
            return
        if mate is None:
            del self._mate[node]
        else:
            self._mate[node] = mate
        self.revised.add(node)
        self._classify(node)

    def _classify(self, node: Node) -> None:
        """An egress leads only to the far end of its own link, and nothing else leads there. A
        routing loop also leads back."""
        mate, after = self._mate.get(node, node), self._after[node]
        egress = (
            mate in after
            and len(after) == len(self._before[mate]) == 1
            and node not in self._after[mate]
        )
        if egress != (node in self.egress):
            self.egress ^= {node}
            self.revised.update((node, mate))
