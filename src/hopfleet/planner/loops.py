"""A prefix that loops shows each link into its last hop from the other side."""

import math
from contextlib import suppress
from itertools import cycle, islice

from hopfleet.planner import constants
from hopfleet.planner.effort import stopping_point
from hopfleet.planner.graph import Arc, Interface
from hopfleet.planner.probing import Footprint, Unsent
from hopfleet.planner.search import Aim
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree


async def turn_back(tracer: Tracer, tree: Tree, prefix: int) -> None:
    """`prefix` is a member of the tree, and loops."""
    tree.refresh()
    end, turns = tracer.graph.end.node, []
    last_hops = [node for node, arcs in tree.next.items() if arcs[0].far is end]
    for node, arcs in tree.next.items():
        entering = [arc for arc in arcs if arc.far in last_hops and not arc.between]
        keys = [tracer.claim(*_name(arc)) for arc in entering]
        if node.before and any(keys):
            entries = {each for arc in entering for each in arc.interfaces}
            turn = _Turn(tracer, tree, prefix, entering[0].links[0].far, entries)
            turns.append(turn.run(entering[0].links[0].near, [key for key in keys if key]))
    # A tree has only one of the branches that other trees have searched.
    for node in last_hops:
        known = {link.arc for each in node.interfaces for link in each.before if not link.between}
        if any(hash(_name(arc)) not in tracer.searched for arc in known):
            last_hop = node.interfaces[0]
            turns.append(_Turn(tracer, tree, prefix, last_hop, set()).run(last_hop, []))
    await tracer.tasks.gather([*turns, _circle(tracer, tree, prefix)])


async def _circle(tracer: Tracer, tree: Tree, prefix: int) -> None:
    """The tree may lack a way in. But a packet goes round until it expires, so far enough out any
    vantage's flow shows its own way back, whatever its distance."""
    base = tree.base or tree
    vantages = [vantage for [(vantage, _)] in base.doors.values()]
    turns = cycle(tracer.random.sample(vantages, len(vantages)))
    after: dict[Interface, dict[Interface, None]] = {}  # that this loop has shown, both ways round
    has_found = False

    async def send(vantage: int) -> None:
        nonlocal has_found
        flow = tracer.flows.draw(vantage, prefix, tree.destination.rank)
        spine = base.spine(tracer.graph.vantages[vantage].node)
        hop = min(sum(arc.length for arc in spine) + constants.LONG_LOOK, constants.LONGEST_PATH)
        known = [*after] or [k for goal in [tree.goal] if goal for k in _beside(goal)]
        with suppress(Unsent):
            if not (one := await tracer.test(tree, flow, hop, _evenly(known), "circle")):
                return
            likely = [*after.get(one, _beside(one)[1:])]
            if not (other := await tracer.test(tree, flow, hop + 1, _evenly(likely), "circle")):
                return
            both = {(one.address, other.address, 0), (other.address, one.address, 0)}
            has_found |= not both <= tracer.proving.proven
            after.setdefault(one, {})[other] = after.setdefault(other, {})[one] = None
            await tracer.proving.prove(flow, hop, hop + 1)
            if (other.address, one.address, 0) not in tracer.proving.proven:
                await tracer.test(tree, flow, hop + 2, _evenly([one]), "circle")
                await tracer.proving.prove(flow, hop + 1, hop + 2)

    sent = 0
    for _ in range(constants.MOST_WAVES):
        ways = sum(map(len, after.values())) // 2
        due = math.ceil(stopping_point(ways + 1) * math.sqrt(tracer.effort.care))
        wave = min(due - sent, constants.TRIES + sent, constants.WIDEST_WAVE)
        if wave <= 0 or (sent and not after):
            return
        # A first look is owed, and so is the whole search once that has shown a new link.
        is_owed = sent < max(constants.AIMED_TRIES, stopping_point(ways + 1) * has_found)
        routers = filter(None, (tree.goal, *after))
        if not (is_owed or all(tracer.allows(tree, "circle", each) for each in routers)):
            return
        sent += wave
        await tracer.tasks.gather(map(send, islice(turns, wave)))


def _beside(interface: Interface) -> list[Interface]:
    """Itself, and then one of each router that leads to its own."""
    return [interface, *(k.interfaces[0] for k in interface.node.ways_in if k.interfaces)]


def _evenly(likely: list[Interface]) -> Footprint:
    likely = likely[: constants.FOOTPRINT]
    return [(each.address, 0.9 / len(likely)) for each in likely]


def _name(arc: Arc) -> tuple[int, ...]:
    return arc.far.key, arc.near.key, len(arc.interfaces)


class _Turn:
    """From the last hop back along the links that end at `entries`, or along any."""

    def __init__(
        self, tracer: Tracer, tree: Tree, prefix: int, last_hop: Interface, entries: set[Interface]
    ) -> None:
        self._tracer, self._tree, self._prefix = tracer, tree, prefix
        self._last_hop, self._entries = last_hop, entries
        self._ways_back: set[Interface] = set()
        self._met: set[Interface] = set()
        self._aim = Aim()

    async def run(self, through: Interface, keys: list[int]) -> None:
        """`through` is the last hop, or the router before it that the flows should pass."""
        tracer, aim, asked = self._tracer, self._aim, 0
        hops = through is not self._last_hop
        for _ in range(constants.MOST_WAVES):
            # A new way in is owed its search, but not flows that mostly go astray.
            is_owed = keys and aim.sent <= 2 * aim.hits + constants.AIMED_TRIES
            routers = self._last_hop, *self._met
            if not (is_owed or all(tracer.allows(self._tree, "loop", each) for each in routers)):
                break
            width = max(len(self._ways_back), len(self._entries) or 2)
            self._tree.refresh()
            places = []
            for _ in range(aim.wave(stopping_point(width) - aim.hits)):
                if place := tracer.draw_place(self._tree, through.node, asked):
                    asked |= 1 << place[0]
                    places.append((place[0], place[1] + hops))
            await tracer.tasks.gather(self._send(place, through) for place in places)
        if aim.hits < stopping_point(len(self._entries)) / 2:
            tracer.searched.difference_update(keys)
        else:
            tracer.finish_searches(keys)

    async def _send(self, place: Place, through: Interface) -> None:
        tracer, tree, entries, (vantage, hop) = self._tracer, self._tree, self._entries, place
        flow = tracer.flows.draw(vantage, self._prefix, tree.destination.rank)
        footprint = [(self._last_hop.address, constants.PASSING)]
        with suppress(Unsent):
            last = await tracer.test(tree, flow, hop, footprint, "loop")
            self._met.update([last] if last else ())
            if last and last.node in self._last_hop.node.before:  # a longer or a shorter branch
                last = await tracer.test(tree, flow, hop := hop + 1, footprint, "loop")
            if last is None or (last not in entries and last.node is not self._last_hop.node):
                return
            likely = [link.near for link in last.before[:1]] or [through]
            footprint = [(likely[0].address, constants.PASSING)]
            if back := await tracer.test(tree, flow, hop + 1, footprint, "loop"):
                self._met.add(back)
                is_elsewhere = last.is_shared and back.node is not through.node and bool(back.after)
                if not entries or (last in entries and not is_elsewhere):
                    self._aim.hits += 1
                    self._ways_back.add(back)
                await tracer.proving.prove(flow, hop, hop + 1)
