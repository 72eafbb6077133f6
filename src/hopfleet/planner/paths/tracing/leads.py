"""Replies that no link explains, and that no walk has followed up."""

from collections import defaultdict
from collections.abc import Container, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace

from hopfleet.core.tasks import Group, Turnstile
from hopfleet.evidence.rules import flows_needed
from hopfleet.planner import constants
from hopfleet.planner.last_hops import End
from hopfleet.planner.model.graph import Interface, Node, key_of
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.tracer import Lead, Tracer
from hopfleet.planner.probing import Flow, Unsent

FIRST_LEADS = 8  # at once after one router, and more for each that brings no others


@dataclass
class _Fork:
    """The leads after one router. Few go at once, in case every flow meets another address."""

    gate: Turnstile
    found: int = 0  # further leads that they have brought


def note_ends(tracer: Tracer, ends: Mapping[int, End], rank: int) -> None:
    """The census has met each last hop, perhaps by a way that no tree has."""
    for prefix, end in ends.items():
        last_hop = tracer.graph.interfaces.get(end.last_hop or b"")
        if last_hop and not last_hop.before and last_hop not in tracer.leads and end.hop > 1:
            flow = tracer.flows.steady(end.vantage, prefix, rank)
            tracer.leads[last_hop] = Lead(flow, end.hop)


def note_reply(tracer: Tracer, tree: Tree, flow: Flow, hop: int, at: Interface) -> None:
    """A flow that meets a known router off its tree is on a way that no search has taken, and the
    next link may be new. It is followed until it rejoins the tree, or becomes a lead."""
    base = tree.base or tree
    if at.node in tree.next or at.node in base.next or not (at.before and at.node.arcs):
        return
    if tracer.may_search(at.address) and tracer.claim(base.prefix, at.node.key):
        tracer.pairings.start(_step_on(tracer, tree, flow, hop, at))


async def _step_on(tracer: Tracer, tree: Tree, flow: Flow, hop: int, at: Interface) -> None:
    fars = [arc.links[0].far for arc in at.node.arcs.values() if arc.links and not arc.between]
    fars = [far for far in fars if far is not tracer.graph.end][: constants.FOOTPRINT]
    footprint = [(far.address, constants.PASSING / len(fars)) for far in fars]
    with suppress(Unsent):
        if fars and (reply := await tracer.ask(flow, hop + 1, footprint, "lead")):
            note_reply(tracer, tree, flow, hop + 1, reply)


class Leads:
    """A flow that has met an unknown interface crosses a new link, however few others do. Its
    block's searches come across most of these anyway, so they go first."""

    def __init__(self, tracer: Tracer) -> None:
        self._tracer, self._group = tracer, Group(tasks := tracer.tasks)
        self._forks = defaultdict[Node, _Fork](lambda: _Fork(Turnstile(tasks, FIRST_LEADS)))

    def follow(self, prefixes: Container[int] | None = None) -> None:
        """Those of flows toward these, or all."""
        self._group.start(self._follow_all(prefixes))

    async def finish(self) -> None:
        self.follow()
        await self._group.finish()

    async def _follow_all(self, prefixes: Container[int] | None) -> None:
        tracer = self._tracer
        for _ in range(constants.PASSES):  # one lead brings others
            works = []
            for far, (flow, hop) in [*tracer.leads.items()]:
                if far.before or prefixes is None or flow.prefix in prefixes:
                    del tracer.leads[far]
                    if not far.before and tracer.claim(key_of(far.address)):
                        own = replace(flow, results={**flow.results})
                        works.append(_follow(tracer, far, own, hop, self._forks))
            await tracer.tasks.gather(works)


async def _follow(
    tracer: Tracer, far: Interface, flow: Flow, hop: int, forks: Mapping[Node, _Fork]
) -> None:
    with suppress(Unsent):
        if not (near := await _router_at(tracer, flow, hop - 1)) or near.node in tracer.endless:
            return
        fork = forks[near.node]
        await fork.gate.enter(0)
        try:
            if fork.found <= constants.MOST_NEXT_HOPS and await _link(tracer, flow, hop - 1):
                found = await _branch_out(tracer, far, flow, hop)
                fork.found += found
                fork.gate.width += not found
        finally:
            fork.gate.leave()


async def _branch_out(tracer: Tracer, far: Interface, flow: Flow, hop: int) -> int:
    """It may be one of a bundle, and the start of a branch. Returns the count of new leads."""
    siblings = [
        tracer.flows.draw(flow.vantage, flow.prefix, flow.rank)
        for _ in range(constants.AIMED_TRIES * tracer.may_search(far.address))
    ]
    met = await tracer.tasks.gather(_look(tracer, each, hop, far) for each in siblings)
    if not far.after:
        after = await _router_at(tracer, flow, hop + 1)
        is_new = after and not after.before
        if await _link(tracer, flow, hop) and is_new and far not in met:
            await _widen(tracer, far, flow, hop)
    return len({each for each in met if each and not each.before})


async def _widen(tracer: Tracer, at: Interface, flow: Flow, hop: int) -> None:
    """No search passes a router that other flows miss. Those to the same address may find its
    other next hops, since many balancers hash only addresses."""
    sent = 1
    while (wanted := min(flows_needed(len(at.after)), constants.MOST_NEXT_HOPS)) > sent:
        fars = [far for far, _ in at.after]
        if not all(tracer.may_search(each.address) for each in (at, *fars)):
            return
        numbers, sent = range(sent, wanted), wanted
        flows = [replace(flow, number=flow.number ^ n, results={}, drawn=None) for n in numbers]
        met = await tracer.tasks.gather(_look(tracer, each, hop + 1, fars[0]) for each in flows)
        new = {far: each for far, each in zip(met, flows, strict=True) if far and not far.before}
        await tracer.tasks.gather(_link_if_sent(tracer, each, hop) for each in new.values())


async def _link_if_sent(tracer: Tracer, flow: Flow, hop: int) -> None:
    with suppress(Unsent):
        await _link(tracer, flow, hop)


async def _look(tracer: Tracer, flow: Flow, hop: int, like: Interface) -> Interface | None:
    with suppress(Unsent):
        return await tracer.ask(flow, hop, [(like.address, constants.PASSING)], "lead")
    return None


async def _router_at(tracer: Tracer, flow: Flow, hop: int) -> Interface | None:
    if hop in flow.results:
        return tracer.hear(flow, flow.results[hop])
    return await tracer.ask(flow, hop, (), "lead")


async def _link(tracer: Tracer, flow: Flow, hop: int) -> bool:
    """Whether this hop and the next make one."""
    near, far = [await _router_at(tracer, flow, at) for at in (hop, hop + 1)]
    if not (near and far and await tracer.proving.prove(flow, hop, hop + 1)):
        return False
    tracer.graph.link(near, far, ())
    return True
