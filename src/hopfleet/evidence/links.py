"""The proven links, and what they say about a pair that is not yet proven."""

from collections.abc import Hashable, Iterator
from typing import Generic, TypeVar

Node = TypeVar("Node", bound=Hashable)  # an address, or its number in a map

_NOTHING: frozenset[object] = frozenset()


class Links(Generic[Node]):
    """Adjacent pairs of addresses. Pairs across silent hops say nothing about others."""

    def __init__(self) -> None:
        self.fars: dict[Node, set[Node]] = {}
        self.nears: dict[Node, set[Node]] = {}

    def add(self, near: Node, far: Node) -> None:
        self.fars.setdefault(near, set()).add(far)
        self.nears.setdefault(far, set()).add(near)

    def discard(self, near: Node, far: Node) -> None:
        if far in self.fars.get(near, _NOTHING):
            self.fars[near].remove(far)
            self.nears[far].remove(near)

    def is_shortcut(self, near: Node, far: Node) -> bool:
        """Whether a router is known between the two, as when branches differ in length."""
        return near in self.fars and not self.fars[near].isdisjoint(self.nears.get(far, _NOTHING))

    def leads_back(self, near: Node, far: Node) -> bool:
        """Whether the pair closes a loop of two or three routers. The first way from `far` to
        `near` may be known only by another address, with a successor in common."""
        after = self.fars.get(far, _NOTHING)
        is_back = any(not after.isdisjoint(self.fars[each]) for each in self.nears.get(near, ()))
        return is_back or self.is_shortcut(far, near)

    def shortcuts_past(self, near: Node, far: Node) -> Iterator[tuple[Node, Node]]:
        """The links that are shortcuts because of this one."""
        yield from ((before, far) for before in self.nears[far] & self.nears.get(near, _NOTHING))
        yield from ((near, after) for after in self.fars[near] & self.fars.get(far, _NOTHING))

    def imply(self, near: Node, far: Node, suspect: bool) -> bool:
        """Whether one sighting is enough, because `far` is known behind an address that has
        other successors in common with `near`, as two interfaces of one router do.

        Without this, a router would be asked about every pair of a way in and a way out. Two
        branches of a balancer may share the successor where they join, so suspects need two.
        """
        own = self.fars.get(near)
        if not own or self.is_shortcut(near, far):
            return False
        needed = 1 + suspect + (far in own)
        others = (other for other in self.nears.get(far, ()) if other != near)
        return any(len(own & self.fars[other]) >= needed for other in others)
