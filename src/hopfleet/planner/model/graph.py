"""What the fleet has measured in this round: links between interfaces, and arcs between routers.

Links are facts. Which interfaces make a router is an opinion, so nodes and arcs are derived from
the links, and derived again when it changes. The keeper's identities are too generous to infer
paths from: interfaces share a node only where they share an identity and the links agree.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from hashlib import blake2s
from typing import TypeAlias

from hopfleet.core.addresses import Address, share_a_link, shared
from hopfleet.core.job import Router
from hopfleet.planner.constants import NETWORK_BYTES

# The hops between two interfaces: None where silent, or else an address that names no router.
Between: TypeAlias = tuple[Address | None, ...]

THE_TARGET: Address = b"target"  # among those: whichever address was probed
_STAND_INS = bytes.fromhex("0100000000000000")  # RFC 6666's prefix, which no router answers from
_NO_ARCS: frozenset["Arc"] = frozenset()  # most have none, and an empty set takes 216 bytes
_NONE_TAKEN = bytearray()


class Node:
    """A router, as far as its aliases are known."""

    __slots__ = (
        "_is_shared",
        "arcs",
        "before",
        "interfaces",
        "is_egress",
        "is_tentative",
        "key",
        "price",
        "search_price",
        "searches",
        "taken",
        "trees",
        "version",
    )

    def __init__(self, identity: Address) -> None:
        self.key = key_of(identity)
        self.interfaces: list[Interface] = []
        self.is_tentative = False  # its interfaces only have not differed so far
        self.is_egress = False  # one way out of a router that answers from there
        self.arcs: dict[tuple[Node, Between], Arc] = {}
        self.before: list[Node] = []  # each once; a set is large, and slow to go through
        self.version = 0  # of `arcs` and their twins
        self.price = 1.0  # of a reply
        self.search_price = 1.0  # of one that may show a link
        self.trees = 0  # routing classes that pass it
        self.searches = 0  # of stretches that begin here
        self.taken = _NONE_TAKEN  # by earlier tree: the number of its arc from here
        self._is_shared: bool | None = None  # until a link to it changes; a hub has thousands

    @property
    def is_shared(self) -> bool:
        """Whether any of its interfaces is."""
        if self._is_shared is None:
            self._is_shared = any(each.is_shared for each in self.interfaces)
        return self._is_shared

    def is_sibling_of(self, other: "Node") -> bool:
        """Whether some router leads to both."""
        return not set(self.before).isdisjoint(other.before)

    @property
    def own_key(self) -> int:
        """Unlike `key`, it differs between the nodes of one identity. All ways into a router that
        hides its ingress lead to the same addresses, and so may be given one."""
        return key_of(min([each.address for each in self.interfaces]))


class Interface:
    __slots__ = (
        "_is_shared",
        "address",
        "after",
        "before",
        "identity",
        "is_balanced",
        "node",
        "origin",
        "seen_by",
    )

    def __init__(self, address: Address, identity: Address, node: Node) -> None:
        self.address, self.identity, self.node = address, identity, node
        self.is_balanced = False  # some tree has met it beside a parallel link
        self.seen_by = 0  # a bit for each vantage
        self.origin: int | None = None  # the rank of the first block with a path that ends here
        self.before: list[Link] = []
        self.after: dict[tuple[Interface, Between], Link] = {}
        self._is_shared: bool | None = None  # until a link to it changes
        node.interfaces.append(self)

    @property
    def is_shared(self) -> bool:
        """Whether several routers lead to it, as to a loopback."""
        if self._is_shared is None:
            before = self.before
            self._is_shared = any(link.near.node is not before[0].near.node for link in before)
        return self._is_shared

    @property
    def names_link(self) -> bool:
        """Whether it is the far end of one link, and so tells which router came before. A router's
        only known address may be a loopback, whatever has led to it so far."""
        before = self.before
        is_direct = bool(before) and not (before[0].between or self.node.is_egress)
        return is_direct and len(self.node.interfaces) > 1 and not self.is_shared


class Link:
    """Two interfaces that answered one flow, one after the other."""

    __slots__ = ("arc", "between", "far", "flows", "near", "shared")
    arc: "Arc"

    def __init__(self, near: Interface, far: Interface, between: Between) -> None:
        self.near, self.far, self.between = near, far, between
        self.flows = 0
        self.shared = 0  # of those flows, that the other shards know of

    def cross(self, flows: int = 1) -> None:
        self.flows += flows
        self.arc.flows += flows


class Arc:
    """All links from one router to another. It has none once it has been derived again."""

    __slots__ = (
        "between",
        "far",
        "flows",
        "interfaces",
        "length",
        "links",
        "near",
        "number",
        "twins",
    )

    def __init__(self, near: Node, far: Node, between: Between) -> None:
        self.near, self.far, self.between = near, far, between
        self.length = len(between) + 1
        self.links: list[Link] = []
        self.interfaces: set[Interface] = set()  # of the far router
        self.twins = _NO_ARCS  # over which some tree is balanced along with this one
        self.flows = 0
        self.number = 0  # among its router's, once an earlier tree has taken it


class Graph:
    def __init__(self, vantages: int, inventory: Iterable[Router]) -> None:
        self.end = _marker(0)  # follows the last hop of a tree
        self.vantages = [_marker(1 + vantage) for vantage in range(vantages)]
        self.interfaces: dict[Address, Interface] = {}
        self.moves: list[Node] = []  # each node that has lost an interface, in order
        self._identities: dict[Address, Address] = {}
        self._alike: dict[Address, list[Interface]] = {}  # by identity
        self._numbered: dict[bytes, list[Interface]] = {}  # by network
        self._apart: set[Interface] = set()
        self._listed: dict[Address, Node] = {}
        for router in inventory:
            self._listed |= dict.fromkeys(router.addresses, Node(router.addresses[0]))

    def interface(self, address: Address) -> Interface:
        found = self.interfaces.get(address)
        if found is None:
            address = shared(address)
            identity = self._identities.get(address, address)
            node = self._listed.get(address) or Node(identity)
            found = self.interfaces[address] = Interface(address, identity, node)
            self._alike.setdefault(identity, []).append(found)
            self._numbered.setdefault(network_of(found), []).append(found)
        return found

    def links_into(self, networks: Iterable[bytes]) -> Iterator[Link]:
        """To the interfaces that are numbered from these."""
        for network in networks:
            for interface in self._numbered.get(network, ()):
                yield from interface.before

    def alike(self, interface: Interface) -> Iterable[Interface]:
        """Those of its identity."""
        return self._alike.get(interface.identity, ())

    def link(self, near: Interface, far: Interface, between: Between) -> Link:
        if link := near.after.get((far, between)):
            return link
        link = near.after[far, between] = Link(near, far, between)
        node = near.node
        is_new_way = (far.node, between) not in node.arcs
        self._file(link)
        if far is self.end:
            return link
        far.before.append(link)
        # An egress shows the way out, so each is a node of its own even if the inventory has it.
        is_egress = not between and share_a_link(near.address, far.address)
        if len(node.interfaces) > 1 and (
            node is far.node
            or (node.is_tentative and is_new_way)
            or (is_egress and node is self._listed.get(near.address))
        ):
            self._move([near], Node(near.address))
        if is_egress and len(near.node.interfaces) == 1:
            near.node.is_egress, near.node.key = True, key_of(near.address)
        self._seat(near, list(near.after.values()) if len(near.node.interfaces) == 1 else [link])
        return link

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._identities.update(identities)
        changed = [
            interface
            for address in identities
            if address not in self._listed and (interface := self.interfaces.get(address))
        ]
        for interface in changed:
            self._alike[interface.identity].remove(interface)
            if not self._alike[interface.identity]:
                del self._alike[interface.identity]
            interface.identity = identities[interface.address]
            self._alike.setdefault(interface.identity, []).append(interface)
        for node in dict.fromkeys(interface.node for interface in changed):
            if not (node.is_egress or self.is_leaf(node)):
                [(identity, _)] = Counter(each.identity for each in node.interfaces).most_common(1)
                node.key = key_of(identity)
                for each in [each for each in node.interfaces if each.identity != identity]:
                    self._move([each], Node(each.identity))
        for interface in changed:
            self._seat(interface, list(interface.after.values()))

    def set_apart(self, interface: Interface) -> None:
        """Take it out of its node for good, since paths have shown it to be another router."""
        if interface.address not in self._listed and interface not in self._apart:
            self._apart.add(interface)
            self._move([interface], Node(interface.address))

    def is_listed(self, interface: Interface) -> bool:
        return interface.address in self._listed

    def part(self, earlier: Interface, later: Interface) -> None:
        """One flow has passed both, so not even the inventory makes them one node."""
        if earlier.node is later.node:
            self._apart.add(earlier)
            self._move([earlier], Node(earlier.address))

    def part_before(self, far: Node) -> None:
        """`far` may hide its ingress, so leading to the same addresses of it makes no interfaces
        one router. Those that lead nowhere else stay together only as parallel links."""
        for near in [k for k in far.before if len(k.interfaces) > 1 and len(k.arcs) == 1]:
            ways: dict[Node | None, list[Interface]] = {}
            for each in near.interfaces:
                ways.setdefault(each.before[0].near.node if each.before else None, []).append(each)
            if len(ways) > 1 and near.interfaces[0].address not in self._listed:
                self._apart.update(near.interfaces)
                for some in [*ways.values()][1:]:
                    self._move(some, Node(some[0].identity))

    def join_leaves(self, a: Interface, b: Interface) -> bool:
        """Take two interfaces for one router, until either leads on."""
        if a.node is b.node or a.address in self._listed or b.address in self._listed:
            return False
        if {a, b} & self._apart or not (self.is_leaf(a.node) and self.is_leaf(b.node)):
            return False
        self._merge(a.node, b.node).is_tentative = True
        return True

    def is_leaf(self, node: Node) -> bool:
        return all(far is self.end.node for far, _ in node.arcs)

    def _seat(self, interface: Interface, links: list[Link]) -> None:
        """Merge with other interfaces of its identity that lead to the same ones.

        One common successor may be a loopback, so that is enough only between parallel links.
        """
        if interface.address in self._listed or interface in self._apart:
            return
        for link in links:
            for other in [each.near for each in link.far.before if each.between == link.between]:
                a, b = interface.node, other.node
                if a is b or other.identity != interface.identity or other.address in self._listed:
                    continue
                if a in b.before or b in a.before or other in self._apart:
                    continue
                if _common_successors(a, b) > 1:
                    self._merge(a, b).is_tentative = False
                elif a.arcs.keys() == b.arcs.keys() and a.is_sibling_of(b):
                    self._merge(a, b).is_tentative = True

    def _merge(self, a: Node, b: Node) -> Node:
        small, large = sorted((a, b), key=lambda node: (len(node.interfaces), node.trees))
        self._move(small.interfaces[:], large)
        return large

    def _move(self, interfaces: list[Interface], node: Node) -> None:
        """Move interfaces of one node to another, with their links."""
        old = interfaces[0].node
        self.moves.append(old)
        old._is_shared = None
        node.price = max(node.price, old.price)
        node.search_price = max(node.search_price, old.search_price)
        for interface in interfaces:
            old.interfaces.remove(interface)
            node.interfaces.append(interface)
            interface.node = node
        links = dict.fromkeys(
            k for each in interfaces for k in (*each.before, *each.after.values())
        )
        for arc in dict.fromkeys(link.arc for link in links):
            arc.links = [link for link in arc.links if link not in links]
            arc.interfaces = {link.far for link in arc.links}
            arc.flows = sum(link.flows for link in arc.links)
            if not arc.links:
                del arc.near.arcs[arc.far, arc.between]
                arc.near.version += 1
        for link in links:
            self._file(link)
        if not old.arcs:
            old.arcs.clear()  # frees its table, since `moves` keeps the node

    def _file(self, link: Link) -> None:
        near, far = link.near.node, link.far.node
        arc = near.arcs.get((far, link.between))
        if arc is None:
            arc = near.arcs[far, link.between] = Arc(near, far, link.between)
            near.version += 1
            if link.far is not self.end and near not in far.before:
                far.before.append(near)
        link.arc = arc
        far._is_shared = link.far._is_shared = None
        arc.links.append(link)
        arc.interfaces.add(link.far)
        arc.flows += link.flows


def network_of(interface: Interface) -> bytes:
    return interface.address[:NETWORK_BYTES]


def key_of(address: Address) -> int:
    """A hash that is the same in every process."""
    return hash(int.from_bytes(address))


def stand_in(name: bytes) -> Address:
    """For a hop between two interfaces, which a path cannot be joined by."""
    return _STAND_INS + blake2s(name, digest_size=8).digest()


def _marker(number: int) -> Interface:
    address = (0xFF << 120 | number << 64).to_bytes(16)  # multicast, so no router's
    return Interface(address, address, Node(address))


def _common_successors(a: Node, b: Node) -> int:
    """How many routers answer from the same address after both. An egress follows every way in."""
    a, b = sorted((a, b), key=lambda node: len(node.arcs))
    return len(
        {
            arc.links[0].far.identity
            for key, arc in a.arcs.items()
            if (other := b.arcs.get(key))
            and arc.far.before
            and not (
                arc.between or arc.far.is_egress or arc.interfaces.isdisjoint(other.interfaces)
            )
        }
    )
