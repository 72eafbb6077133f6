"""The local stop set: where paths have gone next, given the routers that they had just passed.

It is kept for the whole fleet and not for each vantage, since vantages share most of their ways.
"""

from typing import NamedTuple

from hopfleet.planner.forecasting._forecast import ResponderEstimates
from hopfleet.planner.model.graph import Arc, Node


class ResponderEstimate(NamedTuple):
    chances: dict[Arc, float]  # the likeliest first
    novelty: float  # the chance of an arc that nobody has seen


class Stretches(ResponderEstimates):
    """A longer stretch falls back on a shorter one for what it has not seen, and the shorter one
    counts only the longer ones that an arc was new to (Kneser-Ney smoothing). See _stretches.h."""

    def responder_estimate(
        self, node: Node, arc: Arc | None, earlier: Arc | None
    ) -> ResponderEstimate:
        """At `node`, which was reached over `earlier` and then `arc`."""
        ways, novelty = self.weigh(node, arc, earlier)
        return ResponderEstimate(dict(ways), novelty)
