"""One step from a router in mid-path, and Doubletree's way back from wherever the probe lands."""

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Interface, Link, Node
from hopfleet.planner.model.tree import Evidence, Tree
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Flow, Footprint

STRAYS = 6  # that are traced back from one reply; the next would show the same


async def step_from(
    tracer: Tracer, tree: Tree, flow: Flow, node: Node, hop: int, step: str
) -> list[Link]:
    """Ask what follows `node`, which the flow may pass at `hop`, and take what it meets into the
    tree: back to a router that the tree has, and from there on until it joins it again.

    Returns the links that the flow crossed. Raises Unsent.
    """
    is_placed = hop in flow.results
    sure = 0.9 if is_placed else constants.PASSING
    arcs = tree.onward(node) or list(node.arcs.values())[: constants.FOOTPRINT]
    likely_next = _footprint(tracer, arcs, 1, sure)
    # Many trees can be wrong about one silence, so their probes are kin by the router before it.
    is_named = any(address for address, _ in likely_next)
    kin = node.interfaces[0].address if node.interfaces and not is_named else None
    reply = await tracer.ask(flow, (at := hop + 1), likely_next, step, kin)
    gaps = [arc.length for arc in arcs if arc.between]
    if not reply and gaps and not is_placed:
        at = hop + gaps[0]
        reply = await tracer.ask(flow, at, _footprint(tracer, arcs, gaps[0], sure), step)
    tree.refresh()
    is_optional = not is_placed and bool(tree.onward(node))
    if is_optional and node in tree.destination.endless:
        return []  # each flow still under way would bring one more link to prove
    is_dear = is_optional and node.price >= constants.DEAR
    if is_optional and reply and at > hop + 1 and (link := _way_in(tree, reply, node, is_dear)):
        return await take(tracer, tree, flow, link, at, step)
    for back in range(at - 1, max(hop - constants.STEPS_BACK, -1), -1):
        if reply and back not in flow.results and (link := _way_in(tree, reply, node, is_dear)):
            return await take(tracer, tree, flow, link, back + 1, step)
        if is_optional and back == at - 1 and (not reply or _is_familiar(tree, reply, node)):
            is_stray = not (any(k.near.node is node for k in reply.before) if reply else gaps)
            tree.strays[flow.vantage, at, reply] += is_stray
            if is_dear or (is_stray and tree.strays[flow.vantage, at, reply] > STRAYS):
                return []  # nothing new, and not worth a reply from the router to place
        if not back:
            reply = tracer.graph.vantages[flow.vantage]
        elif back in flow.results:
            reply = tracer.hear(flow, flow.results[back])
        else:
            likely = [link.near for link in reply.before[:1]] if reply else []
            likely += node.interfaces[:1] if back == hop else []
            footprint = [(each.address, 0.7 / len(likely)) for each in likely]
            reply = await tracer.ask(flow, back, footprint, step)
            tree.refresh()
        if reply and (reply.node is node or tree.onward(reply.node)):
            return await Walk(tracer, tree, flow, step).run(reply, back) or []
    return []


def _footprint(tracer: Tracer, arcs: list[Arc], length: int, sure: float) -> Footprint:
    end = tracer.graph.end.node
    shares = [(arc, arc.flows + 1) for arc in arcs if arc.links and arc.length >= length]
    scale = sure / max(sum([share for _, share in shares]), 1)
    footprint: dict[Address | None, float] = {}
    for arc, share in shares:
        answers = arc.length == length and arc.far is not end
        address = arc.links[0].far.address if answers else None
        footprint[address] = footprint.get(address, 0.0) + share * scale
    return list(footprint.items())


def _is_familiar(tree: Tree, reply: Interface, expected: Node) -> bool:
    """An egress or a reply source makes a new link with each router that leads to its own."""
    is_known = bool(reply.before) and reply.node in tree.next
    return is_known and not (reply.node.is_egress or _is_unpaired(reply, expected))


def _is_unpaired(reply: Interface, expected: Node) -> bool:
    """Whether it may be a reply source of the next router that this way in has not shown yet.
    An ingress would be told from one by a vantage that has seen the router's other addresses."""
    arc = expected.arcs.get((reply.node, ()))
    if not arc or reply in arc.interfaces:
        return False
    if len(arc.interfaces) > 1 and any(each.is_shared for each in arc.interfaces):
        return True  # egresses that lead to one address pass for parallel links
    return not any(k.seen_by & reply.seen_by for k in reply.node.interfaces if k is not reply)


def _way_in(tree: Tree, reply: Interface, expected: Node, is_dear: bool) -> Link | None:
    """The link by which a flow came, if that can be told without asking the hop before."""
    if reply.names_link and not _is_unpaired(reply, expected):
        link = reply.before[0]
        return link if link.near.node is expected or tree.onward(link.near.node) else None
    for link in reply.before:
        if link.near.node is expected:
            is_known = link.arc in tree.next.get(expected, ())
            if link.between or reply.is_shared:
                is_sure = tree.ways_in(reply.node) == [link.arc] and tree.is_measured(link.arc)
                return link if is_known and (is_dear or is_sure) else None
            return link
    return None


async def take(
    tracer: Tracer, tree: Tree, flow: Flow, link: Link, hop: int, step: str
) -> list[Link]:
    """`link.far` answered at `hop`."""
    onward = await Walk(tracer, tree, flow, step).run(link.far, hop)
    if onward is None:
        return []
    if link.between or link.far.is_shared:
        link.cross()
    elif tracer.grow(tree, link, Evidence.MEASURED):
        tracer.stretches.learn(link.arc, None, None)
    tree.sight(link.near, (flow.vantage, hop - link.arc.length))
    tree.join_ends(link)
    return [link, *onward]
