"""Where a flow is likely to go, and which probe would say most about it for its price."""

from collections.abc import Mapping
from operator import attrgetter
from typing import NamedTuple, TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Interface, Node
from hopfleet.planner.probing import Footprint
from hopfleet.planner.stretches import Outlook, Stretches
from hopfleet.planner.tree import Tree

# The hops that were asked and drew no router's name: silence, or what was shown in its place.
Nameless: TypeAlias = Mapping[int, Address | None]

_weight = attrgetter("weight")


class Step:
    """The end of a candidate path. `weight` includes the candidates that have merged into it."""

    __slots__ = ("arc", "hop", "node", "parent", "rivals", "weight")

    def __init__(
        self, node: Node, hop: int, arc: Arc | None, parent: "Step | None", weight: float = 1.0
    ) -> None:
        self.node, self.hop, self.arc, self.parent, self.weight = node, hop, arc, parent, weight
        self.rivals: tuple[tuple[float, int], ...] = ()  # their weights, and where they forked


class Advice(NamedTuple):
    """Either a path to accept, or a hop to probe."""

    path: list[Step]
    hop: int = 0
    footprint: Footprint = ()


class Forecast:
    def __init__(self, stretches: Stretches, end: Node) -> None:
        self.trees = 0  # that have been spanned
        self._stretches, self._end = stretches, end

    def _outlook(self, step: Step) -> Outlook:
        parent = step.parent
        return self._stretches.outlook(step.node, step.arc, parent.arc if parent else None)

    def look_ahead(
        self, tree: Tree, start: Step, asked: Nameless, before: int, *, must_probe: bool
    ) -> Advice:
        """The way from `start` into the tree, or a hop short of `before` that would show it.

        A reply settles the forks before it, but less surely the more hops lie between.
        """
        start.weight = 1.0
        layers = {start.hop: {start.node: start}}
        gain = doubt = best = 0.0
        pick = calm = 0
        for hop in range(start.hop, min(before - 1, start.hop + constants.HORIZON)):
            fresh = self._spread(tree, layers, hop)
            doubt, gain = doubt + fresh, gain * constants.FADE + fresh
            if hop + 1 not in asked:
                worth = (gain + 1e-6) * self._yield(layers, hop + 1)
                if worth > best or not pick:
                    best, pick = worth, hop + 1
            calm = calm + 1 if fresh < doubt / 20 else 0
            if calm > constants.CALM_HOPS or max(layers) <= hop:
                break
        bearable = tree.destination.doubt
        is_sure = not must_probe and best < bearable and doubt < constants.DOUBTS * bearable
        if is_sure and (path := self._likeliest(tree, start)):
            return Advice(path)
        likely = sorted(layers.get(pick, {}).values(), key=_weight, reverse=True)
        return Advice([], pick, [self._name(s) for s in likely[: constants.FOOTPRINT]])

    def _name(self, step: Step) -> tuple[Address | None, float]:
        interfaces = () if step.node is self._end else step.node.interfaces
        return interfaces[0].address if interfaces else None, step.weight

    def _spread(self, tree: Tree, layers: dict[int, dict[Node, Step]], hop: int) -> float:
        """Take the candidates at one hop a step on, and return the doubt that this adds."""
        own, least, trees = tree.next, constants.LEAST_WEIGHT, self.trees + 1
        doubt, most = 0.0, constants.MOST_LIKELIER
        for node, step in layers.get(hop, {}).items():
            if (scale := step.weight) < 4 * least or node is self._end:
                continue
            if arcs := tree.onward(node):
                chances = dict.fromkeys(arcs, 1 / len(arcs))
            else:
                outlook = self._outlook(step)
                doubt += scale * outlook.doubt
                chances = outlook.chances
                if outlook.doubt > 4 * least:
                    # A router that few trees pass is far likelier once it is in this one.
                    likelier = {
                        arc: chances[arc] * min(trees / (arc.far.trees + 1), most)
                        for arc in chances
                        if arc.far in own
                    }
                    scale /= 1 + sum([chance - chances[arc] for arc, chance in likelier.items()])
                    chances = outlook.likely | likelier
                else:
                    chances = outlook.likely
            for arc, chance in chances.items():
                if (weight := scale * chance) >= least:
                    far, at = arc.far, hop + arc.length
                    if (layer := layers.get(at)) is None:
                        layers[at] = {far: Step(far, at, arc, step, weight)}
                    elif (other := layer.get(far)) is None:
                        layer[far] = Step(far, at, arc, step, weight)
                    else:
                        if weight > other.weight:
                            other.arc, other.parent = arc, step
                        other.weight += weight
        return doubt

    def _yield(self, layers: dict[int, dict[Node, Step]], hop: int) -> float:
        """The chance that a probe draws a reply that can be placed, over its likely price."""
        answering = cost = silent = 0.0
        for node, step in layers.get(hop, {}).items():
            if node is self._end:
                silent += step.weight
            else:
                answering += step.weight
                cost += step.weight * node.price
        for later in range(hop + 1, max(layers) + 1):
            silent += sum(map(_weight, layers.get(later, {}).values()))
        unknown = max(1 - answering - silent, 0.0)
        return (answering + unknown) ** 2 * (1 - unknown / 2) / (cost + 2 * unknown + 1e-9)

    def _likeliest(self, tree: Tree, step: Step) -> list[Step]:
        path: list[Step] = []
        while step.node not in tree.next:
            arc = next(iter(tree.onward(step.node) or self._outlook(step).chances), None)
            if arc is None or len(path) == constants.HORIZON:
                return []
            path.append(step := Step(arc.far, step.hop + arc.length, arc, step))
        return path

    def bridge(
        self, tree: Tree, start: Step, reply: Interface, last: int, asked: Nameless
    ) -> Advice | None:
        """The way from `start` to the reply at hop `last`, or a hop that would settle it.
        None if no known way fits."""
        step = self._likeliest_way(tree, start, reply, last, asked)
        if step is None:
            return None
        path = []
        while step is not start and step.parent:
            path.append(step)
            step = step.parent
        path.reverse()
        gains = self._doubts(tree, start, path, reply)
        best, pick = tree.destination.doubt, None
        for step in path[:-1]:
            if step.hop not in asked and (worth := gains[step.hop] / step.node.price) > best:
                best, pick = worth, step
        if pick is None:
            return Advice(path)
        return Advice([], pick.hop, [(self._name(pick)[0], max(0.9 - gains[pick.hop], 0.3))])

    def _likeliest_way(
        self, tree: Tree, start: Step, reply: Interface, last: int, asked: Nameless
    ) -> Step | None:
        """A beam search, which over the last hops keeps to routers that lead to the reply."""
        entering = {link.arc for link in reply.before}
        within = [{reply.node}, {reply.node, *[arc.near for arc in entering]}]
        while len(within) < last - start.hop and len(within[-1]) < constants.BEAM**2 // 2:
            within.append(within[-1].union(*[node.before for node in within[-1]]))
        start.weight = 1.0
        layers: dict[int, dict[Arc | None, Step]] = {start.hop: {start.arc: start}}
        for hop in range(start.hop, last):
            steps = sorted(layers.get(hop, {}).values(), key=_weight, reverse=True)
            allowed = within[left] if (left := last - hop - 1) < len(within) else None
            least = steps[0].weight * constants.LEAST_WEIGHT if steps else 0.0
            for step in steps[: constants.BEAM]:
                known, back = tree.onward(step.node), step.parent and step.parent.node
                outlook = self._outlook(step)
                chances = outlook.chances
                if allowed is not None:
                    arcs = [arc for arc in chances if arc.far in allowed]
                else:
                    floor = least / step.weight
                    arcs = [arc for arc, chance in outlook.likely.items() if chance >= floor]
                    arcs += [arc for arc in known or () if arc in chances and arc not in arcs]
                for arc in arcs:
                    chance = chances[arc]
                    far, at = arc.far, hop + arc.length
                    if at >= last:
                        if at > last or arc not in entering:
                            continue
                    elif far is back:
                        continue
                    elif at in asked:
                        chance *= constants.UNLIKELY * (asked[at] is None)  # a lost reply
                    if arc.between and any(
                        asked.get(hop + n, shown) != shown for n, shown in enumerate(arc.between, 1)
                    ):
                        continue
                    if known and arc in known:
                        chance = max(chance, 1 / len(known))
                    elif known and arc.twins.isdisjoint(known):
                        chance *= constants.UNLIKELY
                    if chance:
                        new = Step(far, at, arc, step, step.weight * chance)
                        layer, key = layers.setdefault(at, {}), arc if at < last else None
                        layer[key] = _merge(new, other) if (other := layer.get(key)) else new
        return layers[last][None] if last in layers else None

    def _doubts(
        self, tree: Tree, start: Step, path: list[Step], reply: Interface
    ) -> dict[int, float]:
        """By hop: the chance that a probe there proves the path wrong."""
        last, converging = path[-1].hop, constants.CONVERGING
        gains = dict.fromkeys(range(start.hop, last + 1), 0.0)
        is_named = reply.names_link
        funnel = 1.0 if reply.node in tree.next else constants.OFF_TREE
        has_joined = False
        for before, step in zip([start, *path], path, strict=False):
            arc, known = step.arc, tree.onward(before.node)
            assert arc
            has_joined |= before.node in tree.next
            strays = bool(known and arc not in known and arc.twins.isdisjoint(known))
            if has_joined and not strays:
                continue
            for weight, fork in step.rivals:
                for hop in range(fork + 1, step.hop):
                    gains[hop] += weight / step.weight
            doubt = 1.0 if strays else 0.0 if known else self._outlook(before).doubt_about(arc)
            if step.hop == last:
                gains[before.hop] += doubt * converging[2] * (not is_named)
                continue
            # Another way, which nobody has seen, may fork here and arrive at the same reply.
            hops = last - step.hop + (not is_named)
            unsettled = converging[min(hops, len(converging) - 1)]
            for later in range(min(hops, 3)):
                gains[step.hop + later] += doubt * funnel * (unsettled - converging[later])
            gains[step.hop] += strays * converging[-1]
        return gains


def _merge(a: Step, b: Step) -> Step:
    """Two candidates meet. Unless they forked at a balancer, one of them is wrong."""
    kept, other = (a, b) if a.weight > b.weight else (b, a)
    while a.parent and b.parent and a.parent is not b.parent:
        if a.parent.hop >= b.parent.hop:
            a = a.parent
        else:
            b = b.parent
    assert a.arc
    assert a.parent
    if b.arc not in a.arc.twins:
        kept.rivals += ((other.weight, a.parent.hop),)
    kept.weight += other.weight
    return kept
