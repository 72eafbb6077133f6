"""Where earlier trees went, and which of them are most like one that is being spanned.

Origins behind the same providers are reached alike from nearly everywhere. So a few walks pick a
tree's *precedents*, and those foretell the other walks' turns. _precedents.h counts their votes.
"""

from collections import Counter, deque
from collections.abc import Iterator

import numpy as np

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Node
from hopfleet.planner.model.tree import Tree

_MOST_ARCS = 255  # of a node, which a byte tells apart; 0 is for none


class Precedents:
    """Keeps each tree as one column of `Node.taken`, in place of the oldest when all are used."""

    def __init__(self) -> None:
        self._trees: deque[tuple[int, list[Node]]] = deque()
        self._numbered: Counter[Node] = Counter()

    def add(self, tree: Tree) -> None:
        column = len(self._trees)
        if column == constants.KEPT_TREES:
            column, passed = self._trees.popleft()
            for node in passed:
                node.taken[column] = 0
        passed = []
        for arc in _turns(tree):
            node = arc.near
            if not arc.number and self._numbered[node] < _MOST_ARCS:
                arc.number = self._numbered[node] = self._numbered[node] + 1
                node.version += 1
            if not node.taken:
                node.taken = bytearray(constants.KEPT_TREES)
            node.taken[column] = arc.number
            passed.append(node)
        self._trees.append((column, passed))

    def match(self, tree: Tree) -> None:
        """Rank the trees by how much likelier than chance they make this one's turns."""
        if len(self._trees) < constants.FEWEST_TREES:
            return
        if not (turns := [arc for arc in _turns(tree) if arc.number]):
            return
        taken = np.frombuffer(b"".join([arc.near.taken for arc in turns]), np.uint8)
        taken = taken.reshape(len(turns), -1)[:, : len(self._trees)]
        same = taken == np.array([arc.number for arc in turns], np.uint8)[:, None]
        passing = taken > 0
        usual = (same.sum(axis=1) + 1) / (passing.sum(axis=1) + 1)
        kept, changed = constants.LIKENESS, 1 - constants.LIKENESS
        gains = np.log(kept / usual / changed + 1).astype(np.float32)
        scores = np.einsum("i,ij", gains, same) + np.log(changed) * passing.sum(axis=0)
        best = np.argsort(-scores, kind="stable")[: constants.PRECEDENTS]
        tree.precedents = best[scores[best] > 0].astype(np.uint16).tobytes()


def _turns(tree: Tree) -> Iterator[Arc]:
    """Its reference paths' steps at routers that have a choice. A guess would only vouch for
    itself."""
    tree.refresh()
    for node, arcs in tree.next.items():
        if len(node.arcs) > 1 and not tree.is_guessed(arcs[0]):
            yield arcs[0]
