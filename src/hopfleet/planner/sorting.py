"""Tell apart the prefixes of one origin that are announced in different ways."""

from collections.abc import Container
from typing import NamedTuple

from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Interface, Node
from hopfleet.planner.probing import Footprint
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Place, Tree, network_of


def _way(tracer: Tracer, tree: Tree, vantage: int) -> dict[Arc, int]:
    """The vantage's spine up to its door, with the hop that each arc leads to."""
    way, hop = {}, 0
    for arc in tree.spine(tracer.graph.vantages[vantage].node):
        if arc.near not in tree.outside:
            break
        way[arc] = hop = hop + arc.length
    return way


def _lies_on(reply: Interface, way: Container[Node]) -> bool:
    """Whether it is on the way, or on a branch of one step from it."""
    if reply.node in way:
        return True
    return bool(reply.before) and not reply.is_shared and reply.before[0].near.node in way


async def _ask(
    tracer: Tracer, tree: Tree, prefix: int, place: Place, footprint: Footprint, step: str
) -> Interface:
    """A path that has ended before the hop, or is silent there, meets the graph's end."""
    flow = tracer.flows.draw(place[0], prefix, tracer.rank(tree.destination, Stage.SPAN))
    result = await tracer.prober.probe(flow, place[1], footprint, (step, tree.prefix))
    return tracer.hear(flow, result) or tracer.graph.end


class Test(NamedTuple):
    place: Place
    nodes: tuple[Node, Node]  # of the old tree and the new at that hop
    ways: tuple[set[Node], set[Node]]  # the routers that only one of the two spines has

    @property
    def price(self) -> float:
        return self.nodes[0].price + self.nodes[1].price


async def find_witness(tracer: Tracer, tree: Tree, prefix: int, vantage: int) -> Test | None:
    """A place where flows toward a prefix meet routers that those toward the tree never do."""
    tree.refresh()
    if not (way := _way(tracer, tree, vantage)):
        return None
    return await _compare(tracer, tree, prefix, vantage, way, _telling(tracer, tree, list(way)))


async def _compare(
    tracer: Tracer, tree: Tree, prefix: int, vantage: int, way: dict[Arc, int], arc: Arc
) -> Test | None:
    arcs, end = list(way), tracer.graph.end
    if not arc.links:  # its routers have been merged meanwhile
        return None
    place, footprint = (vantage, way[arc]), [(arc.links[0].far.address, constants.PASSING)]
    # Flows that take a longer or a shorter branch answer from nearby.
    known = {each.far for each in arcs[max(arcs.index(arc) - 2, 0) :]}

    async def meet(toward: int, flows: int) -> list[Interface]:
        asked = (_ask(tracer, tree, toward, place, footprint, "sort") for _ in range(flows))
        replies = await tracer.tasks.gather(asked)
        return [
            each if each.node in known else _unless_past(tracer, tree, each) for each in replies
        ]

    own: list[Interface] = []
    foreign: list[Interface] = []
    tries = constants.TRIES
    for theirs, ours in (1, 0), (tries, tries), (tries + 1, 3 * tries), (0, 3 * tries):
        foreign += await meet(prefix, theirs)
        if any(reply.node in known for reply in foreign):
            return None
        own += await meet(tree.prefix, ours)
        known.update(reply.node for reply in own if reply is not end)
        # A wide balancer has branches that the tree's own flows have not happened on.
        is_balanced = len({reply.node for reply in own}) > 1
        forks = {reply.before[0].near.node for reply in own if reply.before and is_balanced}
        if any(reply.node in known or _lies_on(reply, forks) for reply in foreign):
            return None
        if end in foreign and 3 * own.count(end) > len(own):
            # The tree's shorter branches have ended here too, but not a few hops sooner.
            sooner = arcs.index(arc) - tries
            if sooner < 0 or own.count(end) == len(own) or foreign.count(end) < len(foreign):
                return None
            return await _compare(tracer, tree, prefix, vantage, way, arcs[sooner])
    ways = known, {reply.node for reply in foreign} - {reply.node for reply in own}
    return Test(place, (arc.far, foreign[0].node), ways)


def _unless_past(tracer: Tracer, tree: Tree, reply: Interface) -> Interface:
    """Past the door routers depend on the last hop, so only how often flows get there tells."""
    return tracer.graph.end if tree.destination.owns(reply) or reply.node in tree.inside else reply


def _telling(tracer: Tracer, tree: Tree, way: list[Arc]) -> Arc:
    """A cheap hop at which another announcement would show: just outside the last network."""
    last = len(way)
    if tree.goal and not tree.destination.networks:
        network = network_of(tree.goal)
        while last > 1 and network_of(way[last - 1].links[0].far) == network:
            last -= 1
        last = tracer.random.choice([last, last, len(way), max(len(way) - 2, 1)])
    nearby = way[max(last - constants.TRIES, 0) : last]
    return min(reversed(nearby), key=lambda arc: round(arc.far.price / 2))


class Divider:
    """Places where one probe tells two trees apart."""

    def __init__(self, tracer: Tracer, old: Tree, new: Tree) -> None:
        self._tracer, self._old, self._new = tracer, old, new
        self.tests: list[Test] = []

    async def calibrate(self, count: int, witness: Test | None = None) -> None:
        """Keep up to `count` tests that give the right answer for both trees. A spine can be
        wrong, and some flows pass a hop by another branch."""
        tracer, old, new = self._tracer, self._old.prefix, self._new.prefix
        tests = self._candidates()

        async def holds(test: Test) -> bool:
            asked = (self._run(test, prefix) for prefix in (old, old, new, new))
            moves = await tracer.tasks.gather(asked)
            return True not in moves[:2] and False not in moves[2:] and {True, False} <= {*moves}

        drawn = [self._cheap(tests, 4) for _ in range(count if tests else 0)]
        verdicts = await tracer.tasks.gather(map(holds, drawn))
        self.tests = [test for test, verdict in zip(drawn, verdicts, strict=True) if verdict]
        if witness and not self.tests:
            self.tests = [witness]

    async def moves(self, prefix: int) -> bool:
        """Whether the prefix follows the new tree."""
        for _ in range(2 * constants.TRIES):
            if (verdict := await self._run(self._cheap(self.tests, 2), prefix)) is not None:
                return verdict
        return False

    def _cheap(self, tests: list[Test], draws: int) -> Test:
        return min(self._tracer.random.choices(tests, k=draws), key=lambda test: test.price)

    def _candidates(self) -> list[Test]:
        tracer, old, new = self._tracer, self._old, self._new
        old.refresh()
        new.refresh()
        tests = []
        for vantage in range(len(tracer.graph.vantages)):
            a, b = ({k.far: hop for k, hop in _way(tracer, t, vantage).items()} for t in (old, new))
            ways = a.keys() - b.keys(), b.keys() - a.keys()
            olds, news = (
                {hop: node for node, hop in way.items() if node in only}
                for way, only in zip((a, b), ways, strict=True)
            )
            for hop in sorted(olds.keys() & news.keys() or olds.keys() | news.keys()):
                nodes = olds.get(hop) or news[hop], news.get(hop) or olds[hop]
                tests.append(Test((vantage, hop), nodes, ways))
        clear = [t for t in tests if t.nodes[0] not in new.next or t.nodes[1] not in old.next]
        return clear or tests

    async def _run(self, test: Test, prefix: int) -> bool | None:
        footprint = [
            (node.interfaces[0].address, 0.4)
            for node in test.nodes
            if node.before and node.interfaces
        ]
        reply = await _ask(self._tracer, self._new, prefix, test.place, footprint, "divide")
        stays, moves = (_lies_on(reply, way) for way in test.ways)
        if stays != moves:
            return moves
        if stays or _unless_past(self._tracer, self._old, reply) is not self._tracer.graph.end:
            return None
        if test.nodes[0] is test.nodes[1]:  # only one path is so long
            return test.nodes[0] in test.ways[0]
        return self._tracer.graph.end.node in test.ways[1] or None
