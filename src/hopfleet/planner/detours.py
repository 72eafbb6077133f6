"""Doubletree's blind spot: a vantage may reach one interface, at one hop, by two different routes,
chosen by destination. So inferred hops are spot-checked, more often where they have erred."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Stage
from hopfleet.planner.approaches import Hop
from hopfleet.planner.graph import anonymous
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

CHECKED_HOPS = range(2, 10)  # routes part in the first few networks, if at all
PRIOR_ERRORS, PRIOR_CHECKS = 0.3, 2.0
TOLERATED = 0.05  # the chance of error at which an interface is no longer checked every time
SPOT_CHECKS = 0.05  # of the other paths
# A block pays for checking as many paths of a tree as it has prefixes. The others tolerate more.
LEAST_PAID = 64
LOOSELY_TOLERATED, LOOSELY_TOLERATED_SILENT = 0.25, 0.05
FLOWS_TO_DIFFER = (1, 3)  # more, before a different answer is blamed on routing

# To call a hop silent that is not is the worse error, and asking a silent router costs little.
TOLERATED_SILENT = 0.001

HOT_CHANCE = 0.2  # that a hot router answers a check, from which on it is left out
ERROR_WEIGHT = 2  # of a silence that proved wrong, against one that proved to be a branch

REVIEWED_PER_PREFIX = 4  # vantages
LEAST_DETOUR = 2  # routers; a route that differs in one is nearly always a balancer's branch
MOST_RIVALS = 32  # ways to one interface


class Doubt(NamedTuple):
    vantage: int
    hop: int
    about: Address  # the interface that is inferred there, or the stand-in for a silent router
    is_silent: bool = False


async def check_approach(tracer: Tracer, tree: Tree, vantage: int, crossing: Hop) -> None:
    """Probe the inferred hops most likely to be wrong. If one is, trace the real route."""
    approaches = tracer.approaches
    inferred = approaches.path(vantage, *crossing)
    is_paid = tracer.rng.randrange(tracer.vantages) < max(tree.block_size, LEAST_PAID)
    tolerated = TOLERATED_SILENT if is_paid else LOOSELY_TOLERATED_SILENT
    doubts = [
        doubt
        for doubt in silences(vantage, inferred)
        if _risk(tracer, vantage, doubt.about) > tolerated and not _falls_on_hot(tracer, doubt)
    ]
    if riskiest := _riskiest(tracer, vantage, inferred[:-2], is_paid):
        doubts.append(Doubt(vantage, *riskiest))
    approaches.checks.update((vantage, doubt.about) for doubt in doubts)
    traces = await tracer.tasks.gather(_detour(tracer, tree, doubt) for doubt in doubts)
    for (_, hop, about, _), trace in zip(doubts, traces, strict=True):
        if trace is None:
            continue
        if await _reroute(trace, tree, hop):
            missed = {address for _, address in inferred} - {a for _, a in tree.path(vantage)}
            approaches.errors.update((vantage, address) for address in missed | {about})
            approaches.checks.update((vantage, address) for address in missed - {about})
        return


async def check(tracer: Tracer, tree: Tree, doubt: Doubt) -> None:
    if trace := await _detour(tracer, tree, doubt):
        await _reroute(trace, tree, doubt.hop)


async def review(tracer: Tracer, tree: Tree, *, resumed: bool) -> None:
    """Check a tree's paths where the grown map gives cause for doubt. One vantage is asked for all
    that share a doubt, and the others only if it proves right. If an earlier owner began, only its
    unsettled doubts are `resumed`."""
    await tracer.mature
    doubts: defaultdict[Address, list[Doubt]] = defaultdict(list)
    reviewed = min(tracer.vantages, REVIEWED_PER_PREFIX * tree.weight)
    for vantage in tracer.rng.sample(range(tracer.vantages), reviewed):
        _cut_short(tracer, tree, vantage)
        for doubt in _doubts(tracer, tree, vantage):
            doubts[tracer.ledger.identity(doubt.about)].append(doubt)
    unsettled, rerouted = tracer.approaches.unsettled, set[int]()
    left = [about for about in doubts if not resumed or (tree.prefix, about) in unsettled]
    for about in left:
        unsettled[tree.prefix, about] = 1
    tracer.notebook.note("stages", tree.prefix, Stage.REVIEWING)

    async def is_wrong(doubt: Doubt) -> bool:
        can_wait = tracer.closing and not doubt.is_silent
        trace = None if can_wait else await _detour(tracer, tree, doubt)
        if trace and doubt.vantage not in rerouted:
            rerouted.add(doubt.vantage)
            await _reroute(trace, tree, doubt.hop)
        return trace is not None

    async def settle(about: Address) -> None:
        first, *others = dict.fromkeys(doubts[about])
        if await is_wrong(first):
            await tracer.tasks.gather(map(is_wrong, others))
        del unsettled[tree.prefix, about]

    await tracer.tasks.gather(map(settle, left))


def _cut_short(tracer: Tracer, tree: Tree, vantage: int) -> None:
    """No route passes a router twice. An approach and a tree that do so meet earlier than they
    were thought to."""
    if (crossing := tree.crossings.get(vantage)) is None:
        return
    path = tree.path(vantage)
    last_at = {tracer.ledger.identity(address): hop for hop, address in path}
    for hop, address in path:
        if hop < crossing[0] and last_at[tracer.ledger.identity(address)] > hop + 1:
            if met := [(at, a) for at, a in path if at <= hop and a in tree.onward]:
                tree.cross(vantage, met[-1])
            return


def _doubts(tracer: Tracer, tree: Tree, vantage: int) -> Iterator[Doubt]:
    if tree.base:  # whose silent hops were checked toward another prefix
        whole = tree.path(vantage)
        borrowed = sum(address not in tree.onward for _, address in whole)
        yield from silences(vantage, whole[: borrowed + 1])
    if (crossing := tree.crossings.get(vantage)) is None:
        return
    path, errors = tracer.approaches.path(vantage, *crossing), tracer.approaches.errors
    yield from (doubt for doubt in silences(vantage, path) if errors[vantage, doubt.about])
    if erred := [(at, a) for at, a in path[:-1] if errors[vantage, a] and not tracer.is_hot(a)]:
        yield Doubt(vantage, *max(erred, key=lambda hop: _risk(tracer, vantage, hop[1])))
    rivals = list(_rivals(tracer, vantage, path))
    if tree.base:  # whose path was checked, and which a graft's should follow at first
        rivals.append(tree.base.path(vantage))
    identity = tracer.ledger.identity
    for rival in rivals:
        theirs = {(hop, identity(address)) for hop, address in rival}
        met = max((hop for hop, a in path if (hop, identity(a)) in theirs), default=0)
        own = [(hop, a) for hop, a in path if hop < met and (hop, identity(a)) not in theirs]
        if len(own) >= LEAST_DETOUR:
            yield Doubt(vantage, *min(own, key=lambda hop: tracer.heat(hop[1])))


def silences(vantage: int, path: list[Hop]) -> Iterator[Doubt]:
    """The last hop of each silent run, since another route may share its first."""
    for (near_hop, near), (far_hop, _) in pairwise(path):
        if far_hop > near_hop + 1:
            yield Doubt(vantage, far_hop - 1, anonymous(near), is_silent=True)


def _rivals(tracer: Tracer, vantage: int, path: list[Hop]) -> Iterator[list[Hop]]:
    """The vantage's other routes to an interface of the path, of the same length."""
    approaches = tracer.approaches
    for before, (hop, far) in pairwise(path):
        for near, gap in tracer.graph.nears.get(far, ())[:MOST_RIVALS]:
            if (rival := (hop - 1 - gap, near)) != before and approaches.step(vantage, *rival):
                yield [*approaches.path(vantage, *rival), (hop, far)]


async def _reroute(trace: Trace, tree: Tree, hop: int) -> bool:
    """Make a trace that went elsewhere at this hop its vantage's path."""
    vantage = trace.flow.vantage
    with suppress(Abandoned):
        hops = await stitch(trace, tree, hop, back_to=hop)
        if hops and trace.tracer.approaches.step(vantage, *hops[0]):
            tree.cross(vantage, hops[0])
            return True
    return False


def _risk(tracer: Tracer, vantage: int, address: Address) -> float:
    errors, checks = tracer.approaches.errors, tracer.approaches.checks
    return (errors[vantage, address] + PRIOR_ERRORS) / (checks[vantage, address] + PRIOR_CHECKS)


def _riskiest(tracer: Tracer, vantage: int, hops: list[Hop], is_paid: bool) -> Hop | None:
    risks = [
        (_risk(tracer, vantage, address), (hop, address))
        for hop, address in hops
        if hop in CHECKED_HOPS and not tracer.is_hot(address)
    ]
    if risks and max(risks)[0] >= (TOLERATED if is_paid else LOOSELY_TOLERATED):
        return max(risks)[1]
    is_drawn = is_paid and tracer.rng.random() < SPOT_CHECKS
    return tracer.rng.choice(risks)[1] if risks and is_drawn else None


def _falls_on_hot(tracer: Tracer, doubt: Doubt) -> bool:
    """As where a hot router is the other branch of a balancer. Where it lies on another route,
    a silence is worth checking all the same."""
    if not doubt.is_silent or tracer.approaches.branching[doubt.about] <= 0:
        return False
    context = tracer.approaches.contexts[tracer.ledger.identity(doubt.about)]
    likely = tracer.ledger.footprint(context)
    return sum(p for account, p in likely if tracer.is_hot(account.identity)) > HOT_CHANCE


async def _detour(tracer: Tracer, tree: Tree, doubt: Doubt) -> Trace | None:
    """A trace that went elsewhere at the doubted hop, if no flow goes where it was expected to."""
    identity, graph = tracer.ledger.identity, tracer.graph
    expected = None if doubt.is_silent else doubt.about
    context = None if expected else tracer.approaches.contexts[identity(doubt.about)]

    def agrees(answer: Address | None) -> bool:
        if answer is None or expected is None:
            return answer is expected
        return identity(answer) == identity(expected) or graph.are_siblings(answer, expected)

    async def attempt(is_first: bool) -> Trace | None:
        trace = Trace(tracer, tracer.flow(doubt.vantage, tree.prefix, tree.priority))
        trace.flow.optional = is_first or expected is not None
        moot = partial(_falls_on_hot, tracer, doubt) if is_first else bool
        with suppress(Abandoned):
            if not moot() and await trace.probe_unless(
                moot, doubt.hop, "detour", context, expected, 0.8
            ):
                trace.flow.optional = False
                if doubt.is_silent and doubt.hop in trace.misses and tracer.lossy:
                    await trace.probe(doubt.hop, "detour", context)
                return None if agrees(trace.results[doubt.hop].responder) else trace
        return None

    traces = [await attempt(is_first=True)]
    for flows in FLOWS_TO_DIFFER:
        if all(traces):
            traces += await tracer.tasks.gather(attempt(is_first=False) for _ in range(flows))
    if doubt.is_silent and traces[0]:
        tracer.approaches.branching[doubt.about] += -ERROR_WEIGHT if all(traces) else 1
    return traces[0] if all(traces) else None
