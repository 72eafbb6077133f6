"""A prefix that loops shows each link into its last hop from the other side.

A packet goes round until it expires, so far enough out any vantage's flow shows its own way back,
whatever its distance. The last hop itself is asked only about a way back that is new.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import cycle, islice

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Interface
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.steps.effort import Aim, stopping_point
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Unsent

CARE = 3  # times the MDA's flows where routers have room, as vantages' ways are not equally likely


async def turn_back(tracer: Tracer, tree: Tree, prefix: int) -> None:
    """`prefix` is a member of the tree, and loops."""
    loop = _Loop(tracer, tree, prefix)
    await loop.search()
    await tracer.tasks.gather(
        loop.search_along(arc.links[0].near, {*arc.interfaces}, key)  # an arc lasts until a wait
        for arc in _ways_in(tree)
        if (key := tracer.claim(arc.far.key, arc.near.key, len(arc.interfaces)))
    )


def _ways_in(tree: Tree) -> list[Arc]:
    tree.refresh()
    arcs = [arc for node, arcs in tree.next.items() if node.before for arc in arcs]
    return [arc for arc in arcs if tree.ends_at(arc.far) and not arc.between]


class _Loop:
    def __init__(self, tracer: Tracer, tree: Tree, prefix: int) -> None:
        self._tracer, self._tree, self._prefix = tracer, tree, prefix
        self._beside: dict[Interface, dict[Interface, None]] = {}  # in one flow, both ways round
        self._hops: dict[int, int] = {}  # at which each vantage meets a way back
        self._ways_back = Counter[Interface]()  # and the flows that took each
        self._has_found = False
        vantages = [vantage for [(vantage, _)] in (tree.base or tree).ingresses.values()]
        self._turns = cycle(tracer.random.sample(vantages, len(vantages)))

    async def search(self) -> None:
        """From all vantages in turn, since the tree may lack a way in."""
        tracer, tree, aim = self._tracer, self._tree, Aim()
        for _ in range(constants.MOST_WAVES):
            routers = filter(None, (tree.goal, *self._beside))
            has_room = all(tracer.allows(tree, "loop", each) for each in routers)
            due = stopping_point(len(self._ways_back) + 1)
            # A first look is owed, and so is the whole search once that has shown a new link.
            due = CARE * due if has_room else due if self._has_found else constants.AIMED_TRIES
            if not (wave := aim.wave(min(due - aim.sent, constants.FLOW_TRIES * (1 + aim.hits)))):
                return
            await tracer.tasks.gather(map(self._send, islice(self._turns, wave)))
            aim.hits = self._ways_back.total()
            if not aim.hits:
                return

    async def search_along(self, near: Interface, entries: set[Interface], key: int) -> None:
        """A way in that few of those flows have taken."""
        tracer, aim = self._tracer, Aim()
        vantages, before = self._vantages_by(near), sum(self._flows_along(near, entries))
        for _ in range(constants.MOST_WAVES):
            flows = self._flows_along(near, entries)
            aim.hits = sum(flows) - before
            lacking = stopping_point(max(len(flows), len(entries))) - sum(flows)
            # It is owed its search, but not flows that mostly go astray.
            is_owed = aim.sent <= 2 * aim.hits + constants.AIMED_TRIES
            if is_owed or all(tracer.allows(self._tree, "loop", each) for each in self._beside):
                await tracer.tasks.gather(map(self._send, islice(vantages, aim.wave(lacking))))
        if before + aim.hits < stopping_point(len(entries)) / 2:
            tracer.searched.discard(key)
        else:
            tracer.finish_searches([key])

    def _vantages_by(self, near: Interface) -> Iterator[int]:
        while True:
            self._tree.refresh()
            if not (place := self._tracer.draw_place(self._tree, near.node)):
                return
            yield place[0]

    def _flows_along(self, near: Interface, entries: set[Interface]) -> list[int]:
        """For each of its ways back. An address that hides its ingress is beside others' too."""
        return [
            flows
            for back, flows in self._ways_back.items()
            if any(
                last in entries and not (last.is_shared and back.node is not near.node)
                for last in self._beside[back]
            )
        ]

    async def _send(self, vantage: int) -> None:
        tracer, tree, proving = self._tracer, self._tree, self._tracer.proving
        flow = tracer.flows.draw(vantage, self._prefix, tree.destination.rank)
        if not (hop := self._hops.get(vantage)):
            reference_path = (tree.base or tree).reference_path(tracer.graph.vantages[vantage].node)
            hop = min(
                sum(k.length for k in reference_path) + constants.LONG_LOOK, constants.LONGEST_PATH
            )
        likely = self._ways_back if vantage in self._hops else self._beside
        with suppress(Unsent):
            if not (one := await self._ask(flow, hop, [*likely] or _around(tree.goal))):
                return
            if one in self._ways_back and self._is_proven(one):
                self._ways_back[one] += 1
                self._hops[vantage] = hop
                return
            after = [*self._beside.get(one, _around(one)[1:])]
            if not (other := await self._ask(flow, hop + 1, after)):
                return
            is_last = other in self._ways_back or tree.ends_at(one.node)
            self._ways_back[other if is_last else one] += 1
            self._hops.setdefault(vantage, hop + is_last)
            self._beside.setdefault(one, {})[other] = self._beside.setdefault(other, {})[one] = None
            there, back = (one.address, other.address, 0), (other.address, one.address, 0)
            self._has_found |= not {there, back} <= proving.proven
            await proving.prove(flow, hop, hop + 1)
            if back not in proving.proven:
                await self._ask(flow, hop + 2, [one])
                await proving.prove(flow, hop + 1, hop + 2)

    def _is_proven(self, back: Interface) -> bool:
        proven = self._tracer.proving.proven
        return any((last.address, back.address, 0) in proven for last in self._beside[back])

    async def _ask(self, flow: Flow, hop: int, likely: list[Interface]) -> Interface | None:
        likely = likely[: constants.FOOTPRINT]
        footprint = [(each.address, 0.9 / len(likely)) for each in likely]
        return await self._tracer.test(self._tree, flow, hop, footprint, "loop")


def _around(interface: Interface | None) -> list[Interface]:
    """Itself, and then one of each router that leads to its own."""
    if interface is None:
        return []
    return [interface, *(k.interfaces[0] for k in interface.node.before if k.interfaces)]
