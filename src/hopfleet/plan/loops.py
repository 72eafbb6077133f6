"""A prefix that loops shows each link into its last hop from the other side."""

from contextlib import suppress

from hopfleet.plan import constants
from hopfleet.plan.graph import Arc, Interface
from hopfleet.plan.probing import Unsent
from hopfleet.plan.search import Aim, stopping_point
from hopfleet.plan.tracer import Tracer
from hopfleet.plan.tree import Place, Tree


async def turn_back(tracer: Tracer, tree: Tree, prefix: int) -> None:
    """`prefix` is a member of the tree, and loops."""
    tree.refresh()
    end, turns = tracer.graph.end.node, []
    last_hops = {node for node, arcs in tree.next.items() if arcs[0].far is end}
    for node, arcs in tree.next.items():
        entering = [arc for arc in arcs if arc.far in last_hops and not arc.between]
        keys = [tracer.claim(arc.far.key, node.key, len(arc.interfaces)) for arc in entering]
        if node.before and any(keys):
            turns.append(_Turn(tracer, tree, prefix, entering).run([key for key in keys if key]))
    await tracer.tasks.gather(turns)


class _Turn:
    """From the last hop back to one of the routers before it."""

    def __init__(self, tracer: Tracer, tree: Tree, prefix: int, arcs: list[Arc]) -> None:
        self._tracer, self._tree, self._prefix = tracer, tree, prefix
        self._link = arcs[0].links[0]
        self._entries = {each for arc in arcs for each in arc.interfaces}
        self._ways_back: set[Interface] = set()
        self._aim = Aim()

    async def run(self, keys: list[int]) -> None:
        tracer, aim, asked = self._tracer, self._aim, 0
        while flows := aim.wave(
            stopping_point(max(len(self._ways_back), len(self._entries))) - aim.hits
        ):
            self._tree.refresh()
            places = []
            for _ in range(flows):
                if place := tracer.draw_place(self._tree, self._link.near.node, asked):
                    asked |= 1 << place[0]
                    places.append(place)
            await tracer.tasks.gather(map(self._send, places))
        if aim.is_hopeless:
            tracer.searched.difference_update(keys)
        else:
            tracer.finish_searches(keys)

    async def _send(self, place: Place) -> None:
        tracer, near, far = self._tracer, self._link.near, self._link.far
        flow = tracer.flows.draw(place[0], self._prefix, self._tree.destination.rank)
        hop = place[1] + 1
        with suppress(Unsent):
            last = await tracer.ask(flow, hop, [(far.address, constants.PASSING)], "loop")
            if last is None or (last not in self._entries and last.node is not far.node):
                return
            if back := await tracer.ask(flow, hop + 1, [(near.address, constants.PASSING)], "loop"):
                is_elsewhere = last.is_shared and back.node is not near.node and bool(back.after)
                if last in self._entries and not is_elsewhere:
                    self._aim.hits += 1
                    self._ways_back.add(back)
                await tracer.proving.prove(flow, hop, hop + 1)
