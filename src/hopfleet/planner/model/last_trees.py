"""A tree of the last map, as the forecast of this round's. It only ever chooses among links that
this round has proved, and says which branches are still to be found."""

from collections.abc import Iterable

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arcs_between, near_of, rows_under
from hopfleet.planner.model.graph import Arc, Graph, Link, Node
from hopfleet.planner.model.last_graph import LastGraph, OldArc

# The share of a walk's doubt that a last tree takes away, once replies have borne it out.
MOST_TRUST = 0.8


class LastTree:
    def __init__(self, graph: Graph, arcs: list[OldArc]) -> None:
        self.links: dict[Node, list[Link]] = {}  # one for each of a router's steps
        self.trust = 0.0
        self._graph, self._arcs = graph, arcs
        self._steps: dict[Node, list[OldArc]] = {}
        self._held = self._tried = 0
        self.refresh()

    def refresh(self) -> None:
        """Take in the links and identities that the graph has gained."""
        self._steps, self.links = {}, {}
        for arc in self._arcs:
            if node := arc.link.near.node if arc.link else arc.near(self._graph):
                self._steps.setdefault(node, []).append(arc)
                if arc.link:
                    self.links.setdefault(node, []).append(arc.link)

    def compare(self, link: Link) -> None:
        """With a step that the new tree has measured."""
        if links := self.links.get(link.near.node):
            self._tried += 1
            self._held += any(k.arc is link.arc or k.arc in link.arc.twins for k in links)
            self.trust = min(self._held / (self._tried + 1), MOST_TRUST)

    def lacking(self, node: Node, arcs: Iterable[Arc]) -> list[OldArc]:
        """The steps that it had beside these, where it had a fork."""
        if len(olds := self._steps.get(node, ())) < 2:
            return []
        ways = {(far.address, len(arc.between)) for arc in arcs for far in arc.interfaces}
        return [old for old in olds if ways.isdisjoint((far, old.gap) for far in old.fars)]


def last_tree(old: LastGraph, prefix: int, *, is_tail: bool) -> LastTree | None:
    """The ways to a prefix. None if the last round did not finish them, or kept no steps."""
    index, tree, base = old.last.map.index, old.last.tree(prefix), old.last.base(prefix)
    if tree == NONE or not (len(index.steps.key) and index.prefixes.finished[tree]):
        return None
    arcs = _steps(index, tree)
    for others in () if is_tail else (_steps(index, base), _heads(index, base)):
        own, theirs = (near_of(index.arcs.key[each]) for each in (arcs, others))
        arcs = np.append(arcs, others[~np.isin(theirs, own)])
    return LastTree(old.graph, [*map(old.arc, arcs.tolist())])


def _steps(index: ix.Index, tree: int) -> Array:
    arcs = index.steps.arc[rows_under(index.steps.key, np.array([tree]))[1]]
    return np.compress(arcs != NONE, arcs)


def _heads(index: ix.Index, tree: int) -> Array:
    heads = index.approaches
    rows = index.crossings.approach[rows_under(index.crossings.key, np.array([tree]))[1]]
    parts = [rows[:0]]
    while len(rows := rows[rows != NONE]):
        parts.append(rows)
        rows = heads.previous[rows]
    rows = np.concatenate(parts)
    arcs = arcs_between(index, heads.near[rows], ix.low(heads.key[rows]), heads.gap[rows])
    return distinct(arcs[arcs != NONE])
