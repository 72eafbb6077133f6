"""Steps that one walk inferred, put to the test once it is known how many paths rest on them."""

from contextlib import suppress
from itertools import islice

from hopfleet.core.tasks import Work
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Interface, Link, Node
from hopfleet.planner.model.tree import Place, Tree
from hopfleet.planner.paths.steps.uplinks import ask_vantages
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Flow, Unsent

_STEP = "step"
_LEADING_IN = 3  # steps toward a router that the prefix is known to avoid, one of which is false

# How often a step is wrong, until checks at its router say more (journal/paths/checking-steps.md).
# A gateway may choose its uplink by prefix, and no other vantage's flows would show that.
BRIDGED, GUESSED, UPLINK = 0.002, 0.02, 0.5
# Probes at idle routers that one prefix's paths are worth. So a point of accuracy may cost a large
# round about a seventh more probes.
PREFIX_WORTH = 300
FEWEST_PREFIXES = 16  # that a tree counts for, since it costs as much for fewer


async def check_steps(tracer: Tracer, tree: Tree, prefixes: int = 1) -> None:
    """A walk weighs a doubt for its own path alone, but later walks stop where they join it. So a
    step is measured if the paths that it is likely to spoil are worth the next router's price.
    That likelihood falls with each check that holds, so few classes check at any one router."""
    tree.refresh()
    checks, uplinks = list[Work[None]](), list[Work[None]]()
    avoided = {each.node for each in tree.avoided - tree.answered}
    firsts = [arcs[0] for start in tree.ingresses if (arcs := tree.next.get(start.node))]
    gateways = set() if tree.base else {arc.far for arc in firsts if not arc.between}
    path_worth = PREFIX_WORTH * max(prefixes, FEWEST_PREFIXES) / len(tracer.graph.vantages)
    for near, arcs in tree.next.items():
        if not near.before or tree.is_measured(arc := arcs[0]):
            continue
        if _has_rival(arc) or _is_common_silence(tracer, tree, arc):
            checks.append(_check_silence(tracer, tree, arc.links[0]))
        elif arc.far is not tracer.graph.end.node:
            usual = GUESSED if tree.is_guessed(arc) else BRIDGED
            if near in gateways and arc.interfaces.isdisjoint(tree.answered):
                usual = UPLINK
            doubt = (tracer.refuted.get(near, 0) + 0.5) / (
                tracer.checked.get(near, 0) + 0.5 / usual
            )
            if tree.last and any(k.arc is arc for k in tree.last.links.get(near, ())):
                doubt *= 1 - tree.last.trust
            worth = doubt * path_worth * tree.passing(near).bit_count()
            if worth > min(arc.far.price, arc.far.search_price) or (
                _is_suspect(tree, arc, avoided) and not tracer.is_hot(arc.links[0].far)
            ):
                tracer.checked[near] += 1
                own = uplinks if near in gateways else checks
                own.append(_check_step(tracer, tree, arc.links[0]))
    await tracer.tasks.gather([*checks, ask_vantages(tracer, uplinks)])


def _is_suspect(tree: Tree, arc: Arc, avoided: set[Node]) -> bool:
    """A forecast is no guide to a class that was found by its differing. And a tail's step from
    before an ingress turns off all that pass."""
    if tree.base and arc.near in tree.base.outside and not tree.base.has(arc):
        return True
    way = islice(tree.reference_path(arc.near), _LEADING_IN if avoided else 0)
    return any(each.far in avoided for each in way)


def _has_rival(arc: Arc) -> bool:
    """Whether it crosses a silence, to an address that answering routers lead to as well. The map
    shows such a silence only where it was measured, and lists other branches after it too."""
    if None not in arc.between:
        return False
    fars = [far for k in (arc, *arc.twins) if k.between == arc.between for far in k.interfaces]
    return any(len(link.between) < len(arc.between) for far in fars for link in far.before)


def _is_common_silence(tracer: Tracer, tree: Tree, arc: Arc) -> bool:
    """Its rival may be found only after the tree is written, and would void too many paths."""
    if None not in arc.between or arc.far is tracer.graph.end.node:
        return False
    tree = tree.base or tree
    return tree.passing(arc.near).bit_count() >= constants.COMMON_SILENCE * len(tree.ingresses)


def _is_settled(tree: Tree, near: Interface) -> bool:
    tree.refresh()
    return not (arcs := tree.next.get(near.node)) or tree.is_measured(arcs[0])


async def _check_step(tracer: Tracer, tree: Tree, link: Link) -> None:
    await _measure(tracer, tree, link)
    tree.refresh()
    taken = tree.next.get(link.near.node, [link.arc])[0]
    if taken is not link.arc and taken not in link.arc.twins:
        tracer.refuted[link.near.node] += 1


async def _measure(tracer: Tracer, tree: Tree, link: Link) -> None:
    for _ in range(constants.FLOW_TRIES):  # a balancer may lead a flow past the router
        if _is_settled(tree, link.near):
            return
        places = (tracer.draw_place(k, link.near.node) for k in (tree, tree.base) if k)
        if not (place := next(filter(None, places), None)):
            return
        flow = tracer.flow(tree, place[0])
        with suppress(Unsent):
            # What passes for parallel links may be two routers, so the answer names no link.
            if link.far.node.is_tentative and not tracer.is_hot(link.near):
                await tracer.ask(flow, place[1], [(link.near.address, constants.PASSING)], _STEP)
            await step_from(tracer, tree, flow, link.near.node, place[1], _STEP)
        if link.far.node in _met(tracer, flow):
            return  # a hot router is not asked merely to place the flow


def _met(tracer: Tracer, flow: Flow) -> list[Node]:
    return [reply.node for each in flow.results.values() if (reply := tracer.hear(flow, each))]


async def _check_silence(tracer: Tracer, tree: Tree, link: Link) -> None:
    """One flow that shows both its ends serves all vantages. But a silence spends no router's
    budget, so if they are few or those routers hot, each meets it for itself."""
    places, gap = tree.places(link.near.node), len(link.between)
    if len(places) * gap < constants.DEAR * (link.near.node.price + link.far.node.price):
        await tracer.tasks.gather(_meet(tracer, tree, link, place) for place in places)
        return
    for place in tracer.random.choices(places, k=constants.SILENCE_TRIES):
        if _is_settled(tree, link.near):
            return
        with suppress(Unsent):
            await _cross(tracer, tree, link, place)


async def _meet(tracer: Tracer, tree: Tree, link: Link, place: Place) -> None:
    """An answer in the silence's place is taken into the tree. It may be another branch's."""
    vantage, hop = place
    with suppress(Unsent):
        for tries in range(constants.SILENCE_TRIES):
            flow = tracer.flow(tree, vantage)
            for at in range(hop + 1, hop + link.arc.length):
                if await tracer.ask(flow, at, [(None, 0.9)], _STEP, link.near.address):
                    break
            else:
                return
            if not tries:
                await Walk(tracer, tree, flow, _STEP).run(tracer.graph.vantages[vantage], 0)


async def _cross(tracer: Tracer, tree: Tree, link: Link, place: Place) -> None:
    vantage, hop = place
    flow = tracer.flow(tree, vantage)
    start = await tracer.ask(flow, hop, [(link.near.address, constants.PASSING)], _STEP)
    if start and start.node is link.near.node:
        for at, address in enumerate([*[None] * len(link.between), link.far.address], hop + 1):
            if await tracer.ask(flow, at, [(address, 0.9)], _STEP):
                break
        await Walk(tracer, tree, flow, _STEP).run(start, hop)
