"""Where a flow is likely to go, and which probe would say most about it for its price.

The searches are in _forecast.c, since they took a third of a shard's time (journal/speed/cpu.md).
"""

from typing import TYPE_CHECKING, TypeAlias

import msgspec

from hopfleet.core.addresses import Address
from hopfleet.planner.forecasting import _forecast
from hopfleet.planner.forecasting.stretches import Stretches
from hopfleet.planner.model.graph import Arc, Interface, Node
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.probing import Footprint

if TYPE_CHECKING:
    from hopfleet.planner.forecasting._forecast import Question

# The hops that were asked and drew no router's name: silence, or what was shown in its place.
Nameless: TypeAlias = dict[int, Address | None]


class Step(msgspec.Struct, eq=False, gc=False):
    """The end of a path."""

    node: Node
    hop: int
    arc: Arc | None
    parent: "Step | None"


class Advice(msgspec.Struct, gc=False):
    """Either a path to accept, or a hop to probe."""

    path: list[Step]
    hop: int = 0
    footprint: Footprint = ()


class Forecast:
    def __init__(self, stretches: Stretches) -> None:
        self.trees = 0  # that have been spanned
        self._stretches = stretches

    def look_ahead(
        self, tree: Tree, start: Step, asked: Nameless, before: int, *, must_probe: bool
    ) -> Advice:
        """The way from `start` into the tree, or a hop short of `before` that would show it.

        A reply settles the forks before it, but less surely the more hops lie between.
        """
        question = self._question(tree, start, asked)
        return _advice(start, *_forecast.look_ahead(question, self.trees, before, must_probe))

    def bridge(
        self, tree: Tree, start: Step, reply: Interface, last: int, asked: Nameless
    ) -> Advice | None:
        """The way from `start` to the reply at hop `last`, or a hop that would settle it.
        None if no known way fits."""
        answer = _forecast.bridge(self._question(tree, start, asked), reply, last, reply.names_link)
        return _advice(start, *answer) if answer else None

    def _question(self, tree: Tree, start: Step, asked: Nameless) -> "Question":
        parent = start.parent
        return (
            self._stretches,
            tree.next,
            tree.onward if tree.base else None,
            tree.precedents,
            tree.last.links if tree.last else None,
            tree.last.trust if tree.last else 0.0,
            tree.destination.doubt,
            start.node,
            start.hop,
            start.arc,
            parent.arc if parent else None,
            parent.node if parent else None,
            asked,
        )


def _advice(step: Step, arcs: list[Arc], hop: int, footprint: Footprint) -> Advice:
    path = []
    for arc in arcs:
        path.append(step := Step(arc.far, step.hop + arc.length, arc, step))
    return Advice(path, hop, footprint)
