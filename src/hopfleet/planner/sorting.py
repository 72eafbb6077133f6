"""Tell apart the prefixes of one origin that are announced in different ways."""

from collections import Counter, defaultdict
from collections.abc import Container
from itertools import compress
from typing import NamedTuple

from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Interface, Node
from hopfleet.planner.leads import note_reply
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
    if (reply := tracer.hear(flow, result)) and step == "sort":
        note_reply(tracer, tree, flow, place[1], reply)
    return reply or tracer.graph.end


class Test(NamedTuple):
    place: Place
    nodes: tuple[Node, Node]  # of the old tree and the new at that hop
    ways: tuple[set[Node], set[Node]]  # the routers that only one of the two spines has

    @property
    def price(self) -> float:
        return (self.nodes[0].price + self.nodes[1].price) / 2


class Trial:
    """Whether one vantage's flows toward a prefix meet routers that those toward the tree never do.
    Most trials end at their first probe."""

    def __init__(self, tracer: Tracer, tree: Tree, prefix: int, vantage: int) -> None:
        self.prefix, self.vantage = prefix, vantage
        self._tracer, self._tree = tracer, tree
        tree.refresh()
        self._way = _way(tracer, tree, vantage)
        self._has_agreed = False
        self._is_open = bool(self._way) and self._begin(_telling(tracer, tree, list(self._way)))

    async def is_suspect(self) -> bool:
        return await self._advance(constants.SUSPECT_AFTER)

    async def is_stranger(self) -> bool:
        return await self._advance(len(constants.TRIAL_TURNS))

    async def fits(self) -> bool:
        """Whether the prefix's flows were seen to go the tree's way."""
        return self._is_open and not await self.is_suspect() and self._has_agreed

    @property
    def witness(self) -> Test:
        """Of a stranger."""
        ways = self._known, {each.node for each in self._foreign} - {k.node for k in self._own}
        return Test(self._place, (self._arc.far, self._foreign[0].node), ways)

    def _begin(self, arc: Arc) -> bool:
        if not arc.links:  # its routers have been merged meanwhile
            return False
        arcs = list(self._way)
        self._arc, self._place, self._turn = arc, (self.vantage, self._way[arc]), 0
        self._expected = arc.links[0].far.address
        # Flows that take a longer or a shorter branch answer from nearby.
        self._known = {each.far for each in arcs[max(arcs.index(arc) - 2, 0) :]}
        self._own: list[Interface] = []
        self._foreign: list[Interface] = []
        self._met: defaultdict[int, Counter[Interface]] = defaultdict(Counter)  # by prefix
        return True

    async def _advance(self, turns: int) -> bool:
        tree = self._tree
        while self._is_open and self._turn < turns:
            theirs, ours = constants.TRIAL_TURNS[self._turn]
            self._turn += 1
            await self._tracer.tasks.gather(
                [self._meet(self.prefix, self._foreign) for _ in range(theirs)]
                + [self._meet(tree.prefix, self._own) for _ in range(ours)]
            )
            self._is_open = self._judge()
        return self._is_open

    async def _meet(self, prefix: int, replies: list[Interface]) -> None:
        tracer, met = self._tracer, self._met[prefix]
        end, trials = tracer.graph.end, met.total() + 1
        footprint = {None if k is end else k.address: n / trials for k, n in met.items()}
        footprint.setdefault(self._expected, constants.PASSING / trials)
        reply = await _ask(tracer, self._tree, prefix, self._place, [*footprint.items()], "sort")
        met[reply] += 1
        is_known = reply.node in self._known
        replies.append(reply if is_known else _unless_past(tracer, self._tree, reply))

    def _judge(self) -> bool:
        """Whether the prefix may still be a stranger."""
        own, foreign, known, end = self._own, self._foreign, self._known, self._tracer.graph.end
        known.update(reply.node for reply in own if reply is not end)
        # A wide balancer has branches that the tree's own flows have not happened on.
        is_balanced = len({reply.node for reply in own}) > 1
        forks = {reply.before[0].near.node for reply in own if reply.before and is_balanced}
        if any(reply.node in known or _lies_on(reply, forks) for reply in foreign):
            self._has_agreed = True
            return False
        if end in foreign and 3 * own.count(end) > len(own):
            # The tree's shorter branches have ended here too, but not a few hops sooner.
            arcs = list(self._way)
            sooner = arcs.index(self._arc) - constants.TRIES
            if sooner < 0 or own.count(end) == len(own) or foreign.count(end) < len(foreign):
                return False
            return self._begin(arcs[sooner])
        return True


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
        self._panels: list[list[Test]] = []  # of those, with no vantage in common
        self._worth = 0.0  # the price that a verdict deserves
        self._pending: Counter[Node] = Counter()  # probes, by the router that may answer

    async def calibrate(self, count: int, witness: Test | None = None) -> None:
        """Keep up to `count` tests that give the right answer for both trees. A spine can be
        wrong, and some flows pass a hop by another branch."""
        tracer, old, new = self._tracer, self._old.prefix, self._new.prefix
        tests = self._candidates()

        async def holds(test: Test) -> bool:
            for flows in constants.CALIBRATION:
                asked = (self._run(test, prefix) for prefix in [old, new] * flows)
                moves = await tracer.tasks.gather(asked)
                if {*moves[::2]} - {None} != {False} or {*moves[1::2]} - {None} != {True}:
                    return False
            return True

        picks = [self._cheap(tests) for _ in range(count if tests else 0)]
        drawn = list({test.place: test for test in picks}.values())
        verdicts = await tracer.tasks.gather(map(holds, drawn))
        sound = {test.place for test in compress(drawn, verdicts)}
        self.tests = [test for test in picks if test.place in sound]  # cheap ones several times
        if witness and not self.tests:
            self.tests = [witness]
        # A prefix in the wrong class has wrong paths only from the vantages that see a difference.
        differing = len({test.place[0] for test in tests}) * len(sound) / max(len(drawn), 1)
        self._worth = max(differing / len(tracer.graph.vantages) / constants.DOUBT, constants.DEAR)
        places = list(dict.fromkeys(test.place[0] for test in self.tests))
        self._panels = [
            [test for test in self.tests if test.place[0] in places[first :: constants.VOTES]]
            for first in range(min(len(places), constants.VOTES))
        ]

    async def divide(self, prefixes: list[int]) -> list[int]:
        """Those that follow the new tree. A test can hold for both trees' own prefixes and fail for
        others. So some get a second opinion, and all do if one of those differs."""
        most = max(constants.DIVIDED_AT_ONCE, len(prefixes) // constants.DIVIDING_TURNS)
        tasks, width = self._tracer.tasks, min(len(prefixes), most)
        votes: dict[int, list[bool]] = {prefix: [] for prefix in prefixes}
        count = min(len(prefixes) // constants.VOTES, constants.SORTING_TESTS)
        sample = set(self._tracer.random.sample(prefixes, count))

        async def poll(prefix: int, least: int) -> None:
            cast = votes[prefix]
            cast += await tasks.gather(self.moves(prefix, n) for n in range(len(cast), least))
            if len({*cast}) > 1 and len(cast) < constants.VOTES:
                cast.append(await self.moves(prefix, len(cast)))

        await tasks.each(prefixes, lambda prefix: poll(prefix, 1 + (prefix in sample)), width)
        if any(len(votes[prefix]) == constants.VOTES for prefix in sample):
            await tasks.each(prefixes, lambda prefix: poll(prefix, 2), width)
        return [prefix for prefix in prefixes if votes[prefix][-1]]

    async def moves(self, prefix: int, vote: int = 0) -> bool:
        """Whether the prefix follows the new tree, by one test. It stays if that is too dear."""
        tests = self._panels[(prefix + vote) % len(self._panels)]
        for _ in range(2 * constants.TRIES):
            test = self._cheap(tests)
            is_worth = test.price <= self._worth
            if is_worth and (verdict := await self._run(test, prefix)) is not None:
                return verdict
            tests = self.tests
        return False

    def _cheap(self, tests: list[Test]) -> Test:
        """Drawn blindly, the test at the slowest router would come to hold every prefix."""

        def cost(test: Test) -> float:
            return test.price * (1 + max(self._pending[node] for node in test.nodes))

        return min(self._tracer.random.choices(tests, k=constants.TEST_DRAWS), key=cost)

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
        self._pending.update(test.nodes)
        reply = await _ask(self._tracer, self._new, prefix, test.place, footprint, "divide")
        self._pending.subtract(test.nodes)
        stays, moves = (_lies_on(reply, way) for way in test.ways)
        if stays != moves:
            return moves
        if stays or _unless_past(self._tracer, self._old, reply) is not self._tracer.graph.end:
            return None
        if test.nodes[0] is test.nodes[1]:  # only one path is so long
            return test.nodes[0] in test.ways[0]
        return self._tracer.graph.end.node in test.ways[1] or None
