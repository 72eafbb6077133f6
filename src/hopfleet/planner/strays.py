"""Answers that do not fit their vantage's inferred path, at or next to a silent hop of it.

Most took a balancer's other branch. The rest show that the path is wrong, and its silence with it.
The map withdraws such a silence unless the vantage has met it, so probes are sent to tell.
"""

from collections.abc import Mapping

from hopfleet.core.findings import Purpose
from hopfleet.core.tasks import Group
from hopfleet.planner.detours import check, silences
from hopfleet.planner.trace import Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree


class Strays:
    def __init__(self, tracer: Tracer, group: Group, trees: Mapping[int, Tree]) -> None:
        self._tracer = tracer
        self._group = group
        self._trees = trees
        self._checked: set[tuple[int, int, int]] = set()  # a tree, a vantage and a hop

    def notice(self, trace: Trace, hop: int) -> None:
        """Call when a router has answered a trace."""
        flow, tree = trace.flow, self._trees.get(trace.flow.prefix)
        if flow.purpose is not Purpose.MAP or tree is None or not tree.ready.done:
            return
        if (hop, trace.routers[hop]) in (path := tree.path(flow.vantage)):
            return
        for doubt in silences(flow.vantage, path):
            key = tree.prefix, flow.vantage, doubt.hop
            if abs(doubt.hop - hop) <= 1 and key not in self._checked:
                self._checked.add(key)
                self._group.start(check(self._tracer, tree, doubt))
