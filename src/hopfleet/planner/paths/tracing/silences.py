"""What a walk must still ask, so that its vantage's own results place each silence of its path.

The map's rule for that is in `maps/inference/_results.h`.
"""

from collections.abc import Iterable
from typing import TypeAlias
from weakref import ref

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.reading import Reading
from hopfleet.planner.probing import Footprint

FURTHER = 3  # routers past a silence, among which one is likely to be cool

_Probe: TypeAlias = tuple[int, Footprint]


def placing_probe(
    tree: Tree, reading: Reading, hop: int, steps: Iterable[Arc | int]
) -> _Probe | None:
    """`steps` lead on from a reply at `hop`. A number is the length of one that the flow met."""
    way = [(hop := hop + (k if isinstance(k, int) else k.length), k) for k in steps]
    is_sure, inferred = True, 0
    for number, (hop, step) in enumerate(way):
        if isinstance(step, Arc):
            if not (tree.has(step) and tree.is_measured(step)):
                is_sure, inferred = False, number
            if not is_sure and _is_shown(tree, step):
                probe = _measure(tree, reading, step, hop)
                if probe := probe or _test(
                    reading, step, hop, way[inferred : number + 1 + FURTHER]
                ):
                    return probe
                is_sure = True
        is_sure |= hop in reading.replies
    return None


def _measure(tree: Tree, reading: Reading, arc: Arc, hop: int) -> _Probe | None:
    """Once two vantages have asked about a silent arc, the next asks each of its hops. That
    spares the later ones."""
    if not tree.has(arc) or tree.is_measured(arc) or not tree.is_shared(arc.near):
        return None
    if tree.measurers.setdefault(arc, ref(reading))() is not reading:
        return None
    likely = [arc.links[0].near.address, *[None] * len(arc.between), arc.links[0].far.address]
    for at, address in enumerate(likely, hop - arc.length):
        if 0 < at < reading.beyond and at not in reading.replies and at not in reading.nameless:
            return at, [(address, constants.PASSING)]
    return None


def _test(reading: Reading, arc: Arc, hop: int, way: list[tuple[int, Arc | int]]) -> _Probe | None:
    """Of a silent arc that leads to `hop`. `way` has it, and begins with the last inferred step."""
    asked, last = reading.replies.keys() | reading.nameless.keys(), max(reading.replies, default=0)
    if hop <= last:  # a silence spends no router's budget
        silent = hop - len(arc.between) + arc.between.index(None)
        is_placed = silent in asked or _has_crossed(reading, arc, hop)
        return None if is_placed else (silent, [(None, 0.9)])
    # Past the last reply, a silence may be the end of the path. A reply from further on than its
    # own far end takes a second probe, at the silent hop.
    if hop not in asked and hop < reading.beyond:
        arcs = {at: k for at, k in way if isinstance(k, Arc) and k.far.before}
        hops = (at for at in arcs if at not in asked and at < reading.beyond)
        at = min(hops, key=lambda at: round(arcs[at].far.price) + constants.DEAR * (at > hop))
        return at, [(arcs[at].links[0].far.address, constants.PASSING)]
    free = (each for each in range(last + 1, min(hop, reading.beyond)) if each not in asked)
    return next(((each, []) for each in free), None)


def _is_shown(tree: Tree, arc: Arc) -> bool:
    """A path shows no silence at its end, nor one that a branch avoids."""
    if None not in arc.between or not arc.far.before:
        return False
    return all(None in each.between for each in tree.next.get(arc.near, ()))


def _has_crossed(reading: Reading, arc: Arc, hop: int) -> bool:
    far = reading.replies.get(hop)
    return far is not None and all(len(link.between) >= len(arc.between) for link in far.before)
