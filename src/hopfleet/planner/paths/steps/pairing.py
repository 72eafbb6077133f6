"""Links that a tree lacks, though its other links suggest them."""

from collections.abc import Iterator
from itertools import combinations, permutations

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Graph, Interface, Node
from hopfleet.planner.model.tree import Tree


def likely_links(graph: Graph, tree: Tree) -> Iterator[tuple[Arc, list[Interface]]]:
    """Arcs, each with addresses that its near router should lead to as well. A router that
    answers from its egress has a link for each way in and each way out."""
    tree.refresh()
    egresses = [
        bundle
        for near, arcs in tree.next.items()
        if near.before and any(arc.far.is_egress for arc in arcs)
        for bundle in bundles(arcs)
        if bundle[0].far.is_egress
    ]
    beside: dict[Node, dict[Node, None]] = {}  # each egress, those of its router
    for bundle in egresses:
        for arc in bundle:
            beside.setdefault(arc.far, {}).update({each.far: None for each in bundle})
    for bundle in egresses:
        ways_out = {far: None for arc in bundle for far in beside[arc.far]}
        yield bundle[0], [each for far in ways_out for each in far.interfaces]
    # Egresses that all lead to one address make one node, and look like parallel links.
    for far in dict.fromkeys(arc.far for arcs in tree.next.values() for arc in arcs):
        is_funnel = far.is_tentative and len(far.interfaces) > constants.PAIRINGS
        is_wide = (is_funnel and not tree.ends_at(far)) or (far.is_shared and _overlaps(tree, far))
        if is_wide and not any(map(_forks, far.interfaces)):
            graph.part_before(far)
            for arc, other in _overlaps(tree, far):
                yield arc, [link.far for link in other.links]
        if far.before and len(tree.ways_in(far)) > 1:
            yield from _shared_forks(tree, far)


def _forks(interface: Interface) -> bool:
    """Whether a vantage has seen it lead over two links, as no egress does."""
    fars = [far for far, between in interface.after if not (between or far.node.is_egress)]
    return any(a.seen_by & b.seen_by for a, b in combinations(fars, 2))


def _shared_forks(tree: Tree, far: Node) -> Iterator[tuple[Arc, list[Interface]]]:
    """Two ways into one address may be one balancer, whose search has served only one."""
    alike: dict[tuple[Address, Interface], list[Arc]] = {}
    for arc in tree.ways_in(far):
        alike.setdefault((arc.links[0].near.identity, arc.links[0].far), []).append(arc)
    for arc, other in (pair for arcs in alike.values() for pair in permutations(arcs, 2)):
        if len(arc.near.arcs) == 1:
            forks = [k for k in tree.next[other.near] if k.far.before and not k.between]
            yield arc, [each.links[0].far for each in forks]


def _overlaps(tree: Tree, far: Node) -> list[tuple[Arc, Arc]]:
    """Two ways in that share several of its addresses."""
    tree.refresh()
    wide = [k for k in tree.ways_in(far) if len(k.interfaces) > 1 and not k.between]
    return [(a, b) for a, b in permutations(wide, 2) if len(a.interfaces & b.interfaces) > 1]


def bundles(arcs: list[Arc]) -> list[list[Arc]]:
    """The egresses of one router share its flows as parallel links do. They have one identity,
    or lead to one router."""
    found: list[list[Arc]] = []
    named: dict[Address | Node, list[Arc]] = {}
    for arc in arcs:
        names: list[Address | Node] = []
        if arc.far.is_egress and not arc.between:
            names = [arc.links[0].far.identity, *[far for far, _ in arc.far.arcs]]
        if not (bundle := next((named[name] for name in names if name in named), [])):
            found.append(bundle)
        bundle.append(arc)
        named |= dict.fromkeys(names, bundle)
    return found
