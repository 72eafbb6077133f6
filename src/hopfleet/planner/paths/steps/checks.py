"""Steps that one walk inferred, put to the test once it is known how many paths rest on them."""

from contextlib import suppress
from heapq import nlargest
from itertools import islice
from operator import itemgetter

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Interface, Link, Node
from hopfleet.planner.model.tree import Place, Tree
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Flow, Unsent

_STEP = "step"
_LEADING_IN = 3  # steps toward a router that the prefix is known to avoid, one of which is false
_PROBES = 16  # of a small block's allowance for each check, which may go astray or need a proof


async def check_steps(tracer: Tracer, tree: Tree, prefixes: int = 0) -> None:
    """A walk weighs a doubt for its own path alone, but later walks stop where they join it. And a
    forecast is no guide to a class that was found by its differing. So as many more steps are
    measured as its `prefixes` afford."""
    tree.refresh()
    checks, known, rest = [], dict[Node, int](), []
    avoided = {each.node for each in tree.avoided - tree.answered}
    for near, (arc, *_) in tree.next.items():
        if not near.before or tree.is_measured(arc):
            continue
        if _has_rival(arc) or _is_common_silence(tracer, tree, arc):
            checks.append(_check_silence(tracer, tree, arc.links[0]))
        elif arc.far is not tracer.graph.end.node:
            worth = tree.passing(near, known).bit_count() / arc.far.price / constants.CHECKED_FROM
            if not tree.base and worth > 1 and worth * (1 - _chance(tracer, arc)) > 1:
                checks.append(_check_step(tracer, tree, arc.links[0]))
            elif tracer.is_hot(arc.links[0].far):
                continue
            elif avoided and any(
                k.far in avoided for k in islice(tree.reference_path(near), _LEADING_IN)
            ):
                checks.append(_check_step(tracer, tree, arc.links[0]))
            elif tree.base and near in tree.base.outside and not tree.base.has(arc):
                checks.append(_check_step(tracer, tree, arc.links[0]))  # it turns all passers off
            else:
                rest.append((worth * (1 + tree.is_guessed(arc)), arc.links[0]))
    most = max(prefixes * tracer.allowance(tree.destination).each // _PROBES, prefixes)
    afforded = nlargest(most, rest, key=itemgetter(0))
    await tracer.tasks.gather(checks + [_check_step(tracer, tree, link) for _, link in afforded])


def _chance(tracer: Tracer, arc: Arc) -> float:
    """That another tree through its router takes it."""
    return tracer.stretches.responder_estimate(arc.near, None, None).chances.get(arc, 0.0)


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
    return tree.passing(arc.near, {}).bit_count() >= constants.COMMON_SILENCE * len(tree.ingresses)


def _is_settled(tree: Tree, near: Interface) -> bool:
    tree.refresh()
    return not (arcs := tree.next.get(near.node)) or tree.is_measured(arcs[0])


async def _check_step(tracer: Tracer, tree: Tree, link: Link) -> None:
    for _ in range(constants.FLOW_TRIES):  # a balancer may lead a flow past the router
        if _is_settled(tree, link.near):
            return
        places = (k.draw_place(link.near.node, tracer.random) for k in (tree, tree.base) if k)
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
