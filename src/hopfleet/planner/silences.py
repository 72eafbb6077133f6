"""What a walk must still ask, so that its vantage's own results place each silence of its path.

The map's rule for that is in `maps/inference/_results.h`.
"""

from collections.abc import Iterable

from hopfleet.planner import constants
from hopfleet.planner.graph import Arc
from hopfleet.planner.probing import Footprint
from hopfleet.planner.reading import Reading
from hopfleet.planner.tree import Tree


def placing_probe(
    tree: Tree, reading: Reading, hop: int, steps: Iterable[Arc | int]
) -> tuple[int, Footprint] | None:
    """`steps` lead on from a reply at `hop`. A number is the length of one that the flow met."""
    is_sure = True
    for step in steps:
        hop += step if isinstance(step, int) else step.length
        if isinstance(step, Arc):
            is_sure &= tree.has(step) and tree.is_measured(step)
            if not is_sure and _is_shown(tree, step):
                if probe := _test(reading, step, hop):
                    return probe
                is_sure = True
        is_sure |= hop in reading.replies
    return None


def _test(reading: Reading, arc: Arc, hop: int) -> tuple[int, Footprint] | None:
    """Of a silent arc that leads to `hop`."""
    asked, last = reading.replies.keys() | reading.nameless.keys(), max(reading.replies, default=0)
    if hop <= last:  # a silence spends no router's budget
        silent = hop - len(arc.between) + arc.between.index(None)
        is_placed = silent in asked or _has_crossed(reading, arc, hop)
        return None if is_placed else (silent, [(None, 0.9)])
    # Past the last reply, a silence may be the end of the path.
    if hop not in asked and hop < reading.beyond:
        return hop, [(arc.links[0].far.address, constants.PASSING)]
    free = (each for each in range(last + 1, min(hop, reading.beyond)) if each not in asked)
    return next(((each, []) for each in free), None)


def _is_shown(tree: Tree, arc: Arc) -> bool:
    """A path shows no silence at its end, nor one that a branch avoids."""
    ways = arc, *tree.next.get(arc.near, ())
    return bool(arc.far.before) and all(None in each.between for each in ways)


def _has_crossed(reading: Reading, arc: Arc, hop: int) -> bool:
    far = reading.replies.get(hop)
    return far is not None and all(len(link.between) >= len(arc.between) for link in far.before)
