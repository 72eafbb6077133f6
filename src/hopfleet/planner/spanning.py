"""Spanning a tree: a path to it from every vantage, for about one probe each."""

from collections import deque
from contextlib import suppress
from itertools import islice
from statistics import fmean

from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Task
from hopfleet.planner.detours import check_approach
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

FIRST_WAVE = 3
MOST_AT_ONCE = 128
ATTEMPTS = 3
MOST_PAST_HOT = 4


async def span(tracer: Tracer, tree: Tree) -> None:
    """Each trace that ends starts two more, so that most can aim at what earlier ones found."""
    vantages = [v for v in range(tracer.vantages) if v not in tree.crossings]
    tracer.rng.shuffle(vantages)
    waiting = deque(vantages)
    workers: list[Task[None]] = []

    async def work() -> None:
        while waiting:
            await _reach(tracer, tree, waiting.popleft())
            if len(workers) < MOST_AT_ONCE and len(waiting) > 1:
                workers.extend(tracer.tasks.spawn(work()) for _ in range(2))

    workers.extend(tracer.tasks.spawn(work()) for _ in range(FIRST_WAVE))
    for worker in workers:  # grows as it is read
        await worker


async def _reach(tracer: Tracer, tree: Tree, vantage: int) -> None:
    for _ in range(ATTEMPTS):
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        with suppress(Abandoned):
            hop = await _first_probe(tracer, tree, trace)
            if hops := await stitch(trace, tree, hop):
                await check_approach(tracer, tree, vantage, hops[0])
            else:
                tree.tried.add(vantage)
            return


async def _first_probe(tracer: Tracer, tree: Tree, trace: Trace) -> int:
    vantage = trace.flow.vantage

    def can_aim_better() -> bool:
        return (
            guess is not None
            and tracer.is_hot(guess)
            and _aim(tracer, tree, vantage) != (hop, guess)
        )

    while True:
        hop, guess = _aim(tracer, tree, vantage)
        pool, context = ("aim", tree.contexts["aim"]) if guess else ("blind", tracer.blind[hop])
        if await trace.probe_unless(can_aim_better, hop, pool, context, guess, 0.6):
            return hop


def _aim(tracer: Tracer, tree: Tree, vantage: int) -> tuple[int, Address | None]:
    """The interface in both stop sets that makes the shortest path, as far along it as possible:
    the nearer the destination, the fewer other paths share a router."""
    steps, onward = tracer.approaches.steps[vantage], tree.onward
    best, best_score = None, 0.0
    for address in steps.keys() & onward.keys():
        score = steps[address].hop + 1.3 * onward[address].depth
        if best is None or (score, address) < (best_score, best):
            best, best_score = address, score
    if best is None:
        known = islice(tree.crossings.values(), 8)
        lengths = [hop + onward[address].depth for hop, address in known]
        return max(1, round(fmean(lengths or [tracer.usual_length])) - 1), None
    hop = steps[best].hop
    # Aiming past a hot router costs a walk back to it, once: the next aim starts from there.
    for further in tree.rest(hop, best)[:MOST_PAST_HOT]:
        if not tracer.is_hot(best):
            break
        hop, best = further
    return hop, best
