"""The branches that a tree had in the last map. The new map lists only those that a flow takes."""

from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Interface, Node, key_of
from hopfleet.planner.model.last_graph import OldArc
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.steps import effort
from hopfleet.planner.paths.tracing.stepping import step_from, take
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Flow, Footprint, Unsent

STEP = "branch"
# Flows, as multiples of those that one hit takes. Some pass the router by, and the rest together
# miss about one branch in a hundred.
WAVES = 1, 1, 2, 4
WORTH = 1 / 4  # replies of an idle router, for each prefix whose paths would all list the branch


def lacking(tree: Tree, node: Node) -> list[OldArc]:
    arcs = tree.next.get(node)
    return tree.last.lacking(node, filter(tree.is_measured, arcs)) if tree.last and arcs else []


async def find_branches(
    tracer: Tracer, tree: Tree, at: Interface, stretch: int, prefixes: float
) -> None:
    """Send flows through a router until it has all its next hops again. It begins `stretch`, and
    the paths of so many `prefixes` pass it."""
    tree.refresh()
    is_first = _claim(tracer, tree, at.node, stretch)
    waves, most = iter(WAVES), 0
    while True:
        tree.refresh()
        if not (wanted := lacking(tree, node := at.node)):
            return
        if not (is_first or _is_worth_it(tracer, tree, node, prefixes)):
            return
        if len(wanted) < most:
            waves = iter(WAVES)
        links = len(fars := [far for arc in wanted for far in arc.fars])
        links += sum([len(arc.interfaces) for arc in filter(tree.is_measured, tree.next[node])])
        flows, most = next(waves, 0) * links * len(wanted) // len(fars), len(wanted)
        # The nearer the vantage, the fewer balancers can lead its flows astray.
        drawn = [tree.draw_place(node, tracer.random) for _ in range(2 * flows)]
        places = sorted(tracer.steadiest(tree, [*filter(None, drawn)]), key=lambda k: k[1])
        if not places:
            return
        await tracer.tasks.gather(
            _try(tracer, tree, tracer.flow(tree, vantage), at, hop)
            for vantage, hop in places[:flows]
        )


def _claim(tracer: Tracer, tree: Tree, node: Node, stretch: int) -> bool:
    """One tree in the fleet looks for a link that is missing. One finds each fork, so that the map
    can lend it to the others, unless the sides are a hot router's egresses."""
    is_dear = any(tracer.price(far.node) >= constants.DEAR for far in _next_hops(tree, node))
    keys = []
    for arc in lacking(tree, node):
        if not (is_dear and arc.link and arc.link.far.node.is_egress):
            name = node.key if is_dear or not arc.link else stretch
            keys.append(tracer.claim(name, key_of(arc.fars[0])))
    tracer.begin_searches([*filter(None, keys)])
    return any(keys)


def _is_worth_it(tracer: Tracer, tree: Tree, node: Node, prefixes: float) -> bool:
    fars = _next_hops(tree, node)
    if not any(arc.link for arc in lacking(tree, node)):
        return False
    price = max([tracer.price(far.node) for far in fars]) ** effort.STRETCH_THRIFT
    has_room = all(tracer.may_search(far.address) for far in fars)
    return has_room and WORTH * prefixes > max(price, node.price)


def _next_hops(tree: Tree, node: Node) -> list[Interface]:
    known = [arc.links[0].far for arc in tree.next.get(node, ()) if arc.far.before]
    return known + [arc.link.far for arc in lacking(tree, node) if arc.link]


async def _try(tracer: Tracer, tree: Tree, flow: Flow, at: Interface, hop: int) -> None:
    tree.refresh()
    wanted = lacking(tree, at.node)
    with suppress(Unsent):
        for gap in range(1 + max([arc.gap for arc in wanted], default=-1)):
            footprint = _footprint(tree, at.node, wanted, gap)
            reply = await tracer.ask(flow, hop + gap + 1, footprint, STEP)
            tree.refresh()
            if reply:
                if any(k.gap == gap and reply.address in k.fars for k in lacking(tree, at.node)):
                    await _enter(tracer, tree, flow, at, hop, reply, gap)
                elif not (gap or reply.before):
                    await step_from(tracer, tree, flow, at.node, hop, STEP)
                return


async def _enter(
    tracer: Tracer, tree: Tree, flow: Flow, at: Interface, hop: int, far: Interface, gap: int
) -> None:
    if not gap and far.names_link:
        if tree.onward(far.before[0].near.node):
            await take(tracer, tree, flow, far.before[0], hop + 1, STEP)
    elif near := await tracer.ask(flow, hop, [(at.address, 0.9)], STEP):
        tree.refresh()
        if tree.onward(near.node):
            await Walk(tracer, tree, flow, STEP).run(near, hop)


def _footprint(tree: Tree, node: Node, wanted: list[OldArc], gap: int) -> Footprint:
    """After so many silent hops."""
    ways = [(arc.fars[0], arc.gap, len(arc.fars)) for arc in wanted]
    for arc in filter(tree.is_measured, tree.next.get(node, ())):
        if arc.far.before:
            ways.append((arc.links[0].far.address, len(arc.between), len(arc.interfaces)))
    shares: dict[Address | None, int] = {}
    for far, silent, links in ways:
        if silent >= gap:
            name = far if silent == gap else None
            shares[name] = shares.get(name, 0) + links
    return [(name, constants.PASSING * n / sum(shares.values())) for name, n in shares.items()]
