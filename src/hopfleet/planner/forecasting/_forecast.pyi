from collections.abc import Callable, Mapping
from typing import Self, TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Chances
from hopfleet.planner.model.graph import Arc, Interface, Link, Node

Question: TypeAlias = tuple[
    ResponderEstimates,
    dict[Node, list[Arc]],  # the tree's next hops
    Callable[[Node], list[Arc] | None] | None,  # where to ask for those that it lacks
    bytes,  # its precedents
    dict[Node, list[Link]] | None,  # its steps in the last map
    float,  # the chance that each still holds
    float,  # the doubt that is worth a probe
    Node,  # the start
    int,  # its hop
    Arc | None,  # that led to it
    Arc | None,  # and the one before
    Node | None,  # that came before it
    Mapping[int, Address | None],  # the hops that drew no router's name
]
_Answer: TypeAlias = tuple[list[Arc], int, Chances]  # a path, or a hop and its footprint

class ResponderEstimates:
    def __new__(cls, end: Node, /) -> Self: ...
    def learn(self, taken: Arc, arc: Arc | None, earlier: Arc | None, /) -> None: ...
    def weigh(
        self, node: Node, arc: Arc | None, earlier: Arc | None, /
    ) -> tuple[list[tuple[Arc, float]], float]: ...

def look_ahead(question: Question, trees: int, before: int, must_probe: bool, /) -> _Answer: ...
def bridge(
    question: Question, reply: Interface, last: int, names_link: bool, /
) -> _Answer | None: ...
