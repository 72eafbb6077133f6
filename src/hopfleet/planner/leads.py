"""Replies that no link explains, and that no walk has followed up."""

from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from itertools import takewhile

from hopfleet.core.tasks import Group
from hopfleet.planner import constants
from hopfleet.planner.census import End
from hopfleet.planner.graph import Interface, Node, key_of
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.tracer import Lead, Tracer
from hopfleet.planner.tree import Tree


def note_ends(tracer: Tracer, ends: Mapping[int, End], rank: int) -> None:
    """The census has met each last hop, perhaps by a way that no tree has."""
    for prefix, end in ends.items():
        last_hop = tracer.graph.interfaces.get(end.last_hop or b"")
        if last_hop and not last_hop.before and last_hop not in tracer.leads and end.hop > 1:
            flow = tracer.flows.steady(end.vantage, prefix, rank)
            tracer.leads[last_hop] = Lead(flow, end.hop, tracer.prober.now)


async def pass_last_hops(tracer: Tracer, tail: Tree, base: Tree) -> None:
    """Where a tail ends at a router that its base passes, its other last hops may be that router's
    faces. Only a link that leads on from each can tie them to it."""
    tail.refresh()
    end = tracer.graph.end.node
    last_hops = [node for node, arcs in tail.next.items() if arcs[0].far is end]
    passed = [node for node in last_hops if node in base.next and base.next[node][0].far is not end]

    async def pass_by(face: Interface) -> None:
        if (places := tail.sightings(face)) and tracer.claim(key_of(face.address), base.prefix):
            vantage, hop = places[0]
            with suppress(Unsent):
                await _link(tracer, tracer.flow(base, vantage), hop)

    others = [node for node in last_hops if passed and node not in passed]
    await tracer.tasks.gather(pass_by(each) for node in others for each in node.interfaces)


async def follow_leads(tracer: Tracer, is_mapped: Callable[[], bool]) -> None:
    """A flow that has met an unknown interface crosses a new link, however few others do.
    Searches come across most of these anyway, so they get some time first."""
    leads, group, found = tracer.leads, Group(tracer.tasks), Counter[Node]()

    def start(until_s: float) -> None:
        for far in [*takewhile(lambda each: leads[each].at_s <= until_s, leads)]:
            flow, hop, _ = leads.pop(far)
            if not far.before and tracer.claim(key_of(far.address)):
                own = replace(flow, results={**flow.results})
                group.start(_follow(tracer, far, own, hop, found))

    while not is_mapped():
        await tracer.prober.sleep(constants.REPRICE_S)
        start(tracer.prober.now - constants.LEAD_S)
    for _ in range(constants.TRIES):  # one lead brings others, and the round waits for them
        start(tracer.prober.now)
        await group.finish()


async def _follow(
    tracer: Tracer, far: Interface, flow: Flow, hop: int, found: Counter[Node]
) -> None:
    """`found` counts the new interfaces that leads have brought, by the router before them."""
    with suppress(Unsent):
        if not await _link(tracer, flow, hop - 1):
            return
        near = far.before[0].near.node
        if found[near] > constants.MOST_NEXT_HOPS:  # every flow meets another address there
            return
        # It may be one of a bundle, and the start of a branch.
        siblings = [
            tracer.flows.draw(flow.vantage, flow.prefix, flow.rank)
            for _ in range(constants.AIMED_TRIES)
        ]
        met = await tracer.tasks.gather(_look(tracer, each, hop, far) for each in siblings)
        found[near] += len({each for each in met if each and not each.before})
        if not far.after:
            await _link(tracer, flow, hop)


async def _look(tracer: Tracer, flow: Flow, hop: int, like: Interface) -> Interface | None:
    with suppress(Unsent):
        return await tracer.ask(flow, hop, [(like.address, constants.PASSING)], "lead")
    return None


async def _link(tracer: Tracer, flow: Flow, hop: int) -> bool:
    """Whether this hop and the next make one."""
    near, far = [
        tracer.hear(flow, flow.results[at])
        if at in flow.results
        else await tracer.ask(flow, at, (), "lead")
        for at in (hop, hop + 1)
    ]
    if not (near and far and await tracer.proving.prove(flow, hop, hop + 1)):
        return False
    tracer.graph.link(near, far, ())
    return True
