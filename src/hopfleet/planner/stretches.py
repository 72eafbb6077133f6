"""The local stop set: where paths have gone next, given the routers that they had just passed.

It is kept for the whole fleet and not for each vantage, since vantages share most of their ways.
"""

from collections import Counter
from operator import itemgetter

from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Node


class Outlook:
    """How often each arc followed one stretch of routers, and the chances that this gives."""

    __slots__ = ("chances", "counts", "doubt", "due", "likely", "novelty", "total", "version")
    chances: dict[Arc, float]  # the likeliest first
    likely: dict[Arc, float]  # those worth following in a forecast
    novelty: float  # the chance of an arc that nobody has seen
    doubt: float  # about the likeliest arc

    def __init__(self) -> None:
        self.counts: Counter[Arc] = Counter()
        self.total = self.due = 0
        self.version = -1  # of the node when the chances were worked out

    def doubt_about(self, arc: Arc) -> float:
        """The chance that a tree has neither this arc nor one that is balanced with it."""
        chances = self.chances
        return 1 - chances.get(arc, 0.0) - sum([chances.get(twin, 0.0) for twin in arc.twins])


class Stretches:
    """A longer stretch falls back on a shorter one for what it has not seen, and the shorter one
    counts only the longer ones that an arc was new to (Kneser-Ney smoothing)."""

    def __init__(self, end: Node) -> None:
        self._end = end
        self._outlooks: dict[Node | Arc | tuple[Arc, Arc], Outlook] = {}

    def outlook(self, node: Node, arc: Arc | None, earlier: Arc | None) -> Outlook:
        """At `node`, which was reached over `earlier` and then `arc`."""
        outlooks = self._outlooks
        found = outlooks.get((earlier, arc)) or outlooks.get(arc) or self._kept(node)  # type: ignore[arg-type]
        if found.version != node.version:
            levels = self._kept(node), outlooks.get(arc) if arc else None, found
            self._weigh(found, node, [level for level in dict.fromkeys(levels) if level])
        return found

    def learn(self, taken: Arc, arc: Arc | None, earlier: Arc | None) -> None:
        node = taken.near
        keys: list[Node | Arc | tuple[Arc, Arc]] = [node]
        if arc and arc.far is node:
            keys.append(arc)
            if earlier and len(node.arcs) <= constants.HUB_ARCS:
                keys.append((earlier, arc))
        for key in reversed(keys):
            outlook = self._kept(key)
            outlook.counts[taken] += 1
            outlook.total += 1
            is_new = outlook.counts[taken] == 1
            if is_new or outlook.total >= outlook.due:
                outlook.version = -1
            if not is_new:
                return

    def _kept(self, key: Node | Arc | tuple[Arc, Arc]) -> Outlook:
        found = self._outlooks.get(key)
        if found is None:
            found = self._outlooks[key] = Outlook()
        return found

    def _weigh(self, outlook: Outlook, node: Node, levels: list[Outlook]) -> None:
        counts = levels[0].counts
        shares = {a: counts.get(a, 0) + 1.0 for a in node.arcs.values() if a.far is not self._end}
        novelty = constants.NOVELTY
        total = sum(shares.values()) + novelty
        for level in levels[1:]:
            counts = level.counts
            kept = constants.NOVELTY * len(counts) / total
            shares = {arc: kept * share + counts.get(arc, 0) for arc, share in shares.items()}
            novelty *= kept
            total = sum(shares.values()) + novelty
        ranked = sorted(shares.items(), key=itemgetter(1), reverse=True)
        outlook.chances = {arc: share / total for arc, share in ranked}
        least = constants.LEAST_WEIGHT
        outlook.likely = {arc: p for arc, p in outlook.chances.items() if p >= least}
        outlook.novelty = novelty / total
        outlook.doubt = outlook.doubt_about(ranked[0][0]) if ranked else 1.0
        outlook.version, outlook.due = node.version, outlook.total * 5 // 4 + 1
