"""Which of a planner's counts are `tallies`, and so pass to its successor."""

from collections.abc import Callable
from typing import TypeVar

from hopfleet.core.addresses import Address
from hopfleet.planner.coverage import FLOWS_BY_DEPTH, FLOWS_WHILE_FEW
from hopfleet.planner.graph import Link
from hopfleet.planner.survey import Survey
from hopfleet.planner.tallies import Tallies
from hopfleet.planner.tracer import Tracer

MOST_FOLLOWED = 64  # flows, beyond which no interface is worth following back from
LEAST_SPENT = 10  # replies; fewer are not worth saving

K = TypeVar("K")
Spending = tuple[int, int, int, float]  # an account's spared, expected, hosted and sharers
SPENDING: type[Spending] = tuple[int, int, int, float]
LINK: type[Link] = tuple[Address, Address, int]


def keep_counts(tracer: Tracer) -> None:
    _keep_evidence(tracer)
    _keep_doubts(tracer)
    _keep_spending(tracer)


def _keep_evidence(tracer: Tracer) -> None:
    """What has been searched and checked enough."""
    tallies, graph, approaches = tracer.notebook.tallies, tracer.graph, tracer.approaches
    coverage = graph.coverage
    coverage.hits = tallies.counter("hits", Address, FLOWS_WHILE_FEW)
    coverage.followed = tallies.counter("followed", Address, MOST_FOLLOWED)
    coverage.followers = tallies.counter("followers", Address)
    coverage.flows = tallies.counter("flows", int, max(FLOWS_BY_DEPTH))
    coverage.top_ups = tallies.counter("top_ups", Address)
    coverage.under_way = tallies.counter("under_way", Address)
    coverage.searches = tallies.counter("searches", tuple[int, Address])
    coverage.askers = tallies.counter("askers", Address)
    coverage.doubts = tallies.counter("doubts", tuple[Address, Address])
    coverage.foreign = tallies.set("foreign", Address)
    coverage.recalled = tallies.set("recalled", Address)
    graph.transit = tallies.set("transit", Address)
    graph.idle_sweeps = tallies.counter("idle_sweeps", tuple[Address, Address])
    approaches.checks = tallies.counter("checks", tuple[int, Address])
    approaches.errors = tallies.counter("errors", tuple[int, Address])
    approaches.unsettled = tallies.counter("unsettled", tuple[int, Address])
    approaches.branching = tallies.counter("branching", Address)


def _keep_doubts(tracer: Tracer) -> None:
    """What per-packet balancers may have made up. It is weighed only when tracing is over."""
    tallies, graph = tracer.notebook.tallies, tracer.graph
    graph.unstable = tallies.set("unstable", Address)
    graph.scrambled = tallies.set("scrambled", tuple[int, Address])
    graph.sponsors = tallies.counter("sponsors", LINK)
    graph.sightings = tallies.counter("sightings", LINK)
    graph.seen_by = tallies.counter("seen_by", LINK)

    def checking() -> dict[Link, bool]:
        return dict.fromkeys(graph.checking, True)

    graph.unchecked = list(tallies.watch("checking", LINK, bool, checking, closely=True))
    graph.doubters = _keep_sets(tallies, "doubters", LINK, lambda: graph.doubters)
    graph.scrambled_blocks = _keep_sets(tallies, "blocks", int, lambda: graph.scrambled_blocks)


def _keep_sets(
    tallies: Tallies, name: str, key: type[K], read: Callable[[], dict[K, set[int]]]
) -> dict[K, set[int]]:
    saved = tallies.watch(
        name,
        key,
        frozenset[int],
        lambda: {k: frozenset(v) for k, v in read().items()},
        closely=True,
    )
    return {k: set(v) for k, v in saved.items()}


def _keep_spending(tracer: Tracer) -> None:
    """The pools' records, and what makes a router hot or spent besides its replies."""
    tallies, ledger, pools = tracer.notebook.tallies, tracer.ledger, tracer.prober.pools

    def records() -> dict[str, tuple[int, int]]:
        return {name: (pool.trials, pool.replies) for name, pool in pools.items()}

    def spending() -> dict[Address, Spending]:
        return {
            each.identity: (round(each.spared), each.expected, each.hosted, each.sharers)
            for each in ledger.accounts()
            if abs(each.spared) + each.expected + each.hosted >= LEAST_SPENT or each.sharers > 1
        }

    for name, record in tallies.watch("pools", str, tuple[int, int], records).items():
        pools[name].trials, pools[name].replies = record
    for identity, spent in tallies.watch("spending", Address, SPENDING, spending).items():
        account = ledger.account(identity)
        account.spared, account.expected, account.hosted, account.sharers = spent


def keep_progress(survey: Survey, tracer: Tracer) -> None:
    """What blocks have taught, and how near its end the survey is."""
    tallies, ledger, blocks = tracer.notebook.tallies, tracer.ledger, survey.blocks

    def lessons() -> dict[int, tuple[int, list[int]]]:
        return {rank: (block.explorations, block.telling[:]) for rank, block in enumerate(blocks)}

    def ending() -> dict[str, bool]:
        return {"closing": tracer.closing, "searching": ledger.searching}

    for rank, lesson in tallies.watch("lessons", int, tuple[int, list[int]], lessons).items():
        blocks[rank].explorations, blocks[rank].telling[:] = lesson
    age = tallies.watch("age", str, float, lambda: {"survey": tracer.prober.now - survey.began})
    survey.began -= age.get("survey", 0.0)
    if saved := tallies.watch("ending", str, bool, ending):
        tracer.closing, ledger.searching = saved["closing"], saved["searching"]
