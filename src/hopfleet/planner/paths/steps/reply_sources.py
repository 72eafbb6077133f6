"""Routers that answer each vantage from another address, such as the one that leads back to it.

The map works out who sees which *reply source*. This only makes sure that the vantages have looked.
"""

from contextlib import suppress
from functools import cache
from itertools import islice

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Interface, Link, Node, key_of
from hopfleet.planner.model.tree import Place, Tree
from hopfleet.planner.paths.steps.effort import stopping_point
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Unsent

# Vantages that meet any router, and one with reply sources however few prefixes lie behind it.
FIRST_VIEWERS, FEWEST_VIEWERS = 12, 24
WAVES = 2, 12, 36  # of flows, since a balancer may lead them past the router
_VIEWED, _PAIRED = 1 << 32, 1 << 33  # in the keys of searches


async def ask_for_reply_sources(tracer: Tracer, tree: Tree, prefixes: int) -> None:
    gather = tracer.tasks.gather
    await gather(
        _view(tracer, tree, link, FIRST_VIEWERS - met.bit_count())
        for link, met in _ways_in(tree, 1)
        if met.bit_count() < FIRST_VIEWERS and tree.passing(link.near.node) & ~met
    )
    several = _ways_in(tree, 2)
    faced = {k.far.node for k, _ in several if len(k.arc.interfaces) > 1 or k.far.node.is_shared}
    ways = [(k, met, tree.passing(k.near.node)) for k, met in several if k.far.node in faced]
    most = FEWEST_VIEWERS + 2 * prefixes
    await gather(_view(tracer, tree, link, most) for link, met, passing in ways if passing & ~met)
    await gather(
        _pair(tracer, tree, link, reply_source)
        for link, _, passing in ways
        for reply_source in link.far.node.interfaces
        if reply_source.seen_by & passing and not _is_paired(link, reply_source)
    )


def _ways_in(tree: Tree, addresses: int) -> list[tuple[Link, int]]:
    """Into each router that may have several, and has at least so many known `addresses`: a link,
    and who has seen it."""
    tree.refresh()
    viewers = cache(_viewers)  # a hub has many ways in
    return [
        (arc.links[0], met)
        for near, arcs in tree.next.items()
        for arc in arcs
        if len(arc.far.interfaces) >= addresses and near.before and (met := viewers(arc.far))
    ]


def _viewers(node: Node) -> int:
    """A bit for each vantage that has seen a reply source. 0, once any has seen two addresses."""
    met = 0
    for interface in node.interfaces:
        if met & interface.seen_by:
            return 0
        met |= interface.seen_by
    return met


async def _view(tracer: Tracer, tree: Tree, link: Link, most: int) -> None:
    """No link leads on from a last hop's reply sources. So in a small fleet only many flows
    from each vantage tell them from the branches of a balancer."""
    tree.refresh()
    node = link.far.node
    insists = len(tracer.graph.vantages) <= FEWEST_VIEWERS <= most and tree.ends_at(node)
    if not (met := _viewers(node)) or tracer.is_hot(link.far):
        return
    tracer.random.shuffle(places := tree.places(link.near.node))
    unmet = (place for place in places if insists or not met >> place[0] & 1)
    unasked = (place for place in unmet if tracer.claim(node.key, place[0], _VIEWED))
    chosen = [*islice(unasked, most)] * (WAVES[1] if insists else 1)
    await _send(tracer, tree, link, chosen)


def _is_paired(link: Link, reply_source: Interface) -> bool:
    """What passes for parallel links may be as many routers that all lead to this one."""
    if link.near.node.is_tentative:
        return all((reply_source, link.between) in each.after for each in link.near.node.interfaces)
    return reply_source in link.arc.interfaces


async def _pair(tracer: Tracer, tree: Tree, link: Link, reply_source: Interface) -> None:
    """Each way in is a link to each reply source that its vantages see."""
    if not _viewers(link.far.node) or tracer.is_hot(link.near):
        return
    tree.refresh()
    seeing = [
        place for place in tree.places(link.near.node) if reply_source.seen_by >> place[0] & 1
    ]
    if seeing and (
        key := tracer.claim(link.near.node.own_key, key_of(reply_source.address), _PAIRED)
    ):
        near = link.near.node
        for flows in [stopping_point(len(near.interfaces))] if near.is_tentative else WAVES:
            if not _is_paired(link, reply_source):
                await _send(tracer, tree, link, tracer.random.choices(seeing, k=flows))
        tracer.finish_searches([key])


async def _send(tracer: Tracer, tree: Tree, link: Link, places: list[Place]) -> None:
    async def send(vantage: int, hop: int) -> None:
        with suppress(Unsent):
            flow = tracer.flow(tree, vantage)
            if link.near.node.is_tentative:
                await tracer.ask(flow, hop, [(link.near.address, constants.PASSING)], "face")
            tree.refresh()
            await step_from(tracer, tree, flow, link.near.node, hop, "face")

    await tracer.tasks.gather(send(*place) for place in places)
