"""Taking up a shard from what its earlier owners saved."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import ADDRESS, NO_PREFIX, Ending, Purpose, Stage
from hopfleet.core.probes import Outcome
from hopfleet.planner.blocks import Block
from hopfleet.planner.census import Census
from hopfleet.planner.coverage import FLOWS_BY_DEPTH, FLOWS_PER_INTERFACE
from hopfleet.planner.graph import Link, Passage
from hopfleet.planner.lookout import Lookout
from hopfleet.planner.notebook import Row, to_rows
from hopfleet.planner.stitch import stitch
from hopfleet.planner.survey import Survey
from hopfleet.planner.tallies import Tallies
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Onward, Place, Tree

MOST_FOLLOWED = 64  # flows, beyond which no interface is worth following back from
SPREAD_S = 1.5  # trees set out over this long, or no probe would leave until all had planned
NEWS_S = 2.0  # for other shards' links to arrive
SPARED_STEP = 10  # replies; fewer are not worth saving

Saved = Mapping[str, pa.Table]
K = TypeVar("K")
LINK: type[Link] = tuple[Address, Address, int]


def resume_tracer(tracer: Tracer, saved: Saved) -> None:
    hops, graph, coverage = saved["hops"], tracer.graph, tracer.graph.coverage
    tracer.prober.sent = len(hops)
    seen = _grouped(_answers(saved), ["responder"], ("vantage", "count"), ("vantage", "distinct"))
    for address, replies, vantages in to_rows(seen):
        coverage.viewers[address] = sum(1 << v for v in vantages)
        tracer.ledger.credit(address, replies)
    _keep_evidence(tracer)
    _keep_doubts(tracer)
    _keep_spending(tracer)
    graph.follow(to_rows(saved["links"]))
    graph.follow_faces(to_rows(saved["faces"]))
    tracer.approaches.follow(to_rows(saved["approaches"]))
    graph.restore_siblings(to_rows(saved["siblings"]))
    for near, far, gap, *passage in to_rows(saved["passages"]):
        graph.passages[near, far, gap] = Passage(*passage)
    for entry in pc.value_counts(saved["ends"]["last_hop"].drop_null()).to_pylist():
        tracer.last_hops[entry["values"]] = entry["counts"]


def _keep_evidence(tracer: Tracer) -> None:
    """What has been searched and checked enough."""
    tallies, graph, approaches = tracer.notebook.tallies, tracer.graph, tracer.approaches
    coverage = graph.coverage
    coverage.hits = tallies.counter("hits", Address, FLOWS_PER_INTERFACE)
    coverage.followed = tallies.counter("followed", Address, MOST_FOLLOWED)
    coverage.followers = tallies.counter("followers", Address)
    coverage.flows = tallies.counter("flows", int, max(FLOWS_BY_DEPTH))
    coverage.top_ups = tallies.counter("top_ups", Address)
    coverage.under_way = tallies.counter("under_way", Address)
    coverage.askers = tallies.counter("askers", Address)
    coverage.doubts = tallies.counter("doubts", tuple[Address, Address])
    coverage.foreign = tallies.set("foreign", Address)
    coverage.recalled = tallies.set("recalled", Address)
    graph.transit = tallies.set("transit", Address)
    graph.idle_sweeps = tallies.counter("idle_sweeps", tuple[Address, Address])
    approaches.checks = tallies.counter("checks", tuple[int, Address])
    approaches.errors = tallies.counter("errors", tuple[int, Address])
    approaches.branching = tallies.counter("branching", Address)


def _keep_doubts(tracer: Tracer) -> None:
    """What per-packet balancers may have made up. It is weighed only when tracing is over."""
    tallies, graph = tracer.notebook.tallies, tracer.graph
    graph.unstable = tallies.set("unstable", Address)
    graph.scrambled = tallies.set("scrambled", tuple[int, Address])
    graph.sponsors = tallies.counter("sponsors", LINK)
    graph.sightings = tallies.counter("sightings", LINK)
    graph.seen_by = tallies.counter("seen_by", LINK)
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
    """The pools' records, and what routers have spared for optional probes."""
    tallies, ledger, pools = tracer.notebook.tallies, tracer.ledger, tracer.prober.pools

    def records() -> dict[str, tuple[int, int]]:
        return {name: (pool.trials, pool.replies) for name, pool in pools.items()}

    def spared() -> dict[Address, int]:
        busy = (account for account in ledger.accounts() if abs(account.spared) >= SPARED_STEP)
        return {account.identity: round(account.spared) for account in busy}

    for name, record in tallies.watch("pools", str, tuple[int, int], records).items():
        pools[name].trials, pools[name].replies = record
    for identity, replies in tallies.watch("spared", Address, int, spared).items():
        ledger.account(identity).spared = replies


def _keep_progress(survey: Survey, tracer: Tracer) -> None:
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


def resume_survey(survey: Survey, tracer: Tracer, saved: Saved) -> None:
    _keep_progress(survey, tracer)
    if len(saved["ends"]):
        block_of = {p: block for block in survey.blocks for p in block.prefixes.tolist()}
        last_hops = _restore_ends(survey, tracer, block_of, saved)
        survey.group.start(_resume_trees(survey, tracer, saved, block_of, last_hops))


async def _resume_trees(
    survey: Survey,
    tracer: Tracer,
    saved: Saved,
    block_of: Mapping[int, Block],
    last_hops: Mapping[int, Address],
) -> None:
    """Each goes on from the stage that it had reached."""
    await tracer.identified  # for evidence is pooled by router
    sites, forest = survey.sites, survey.forest
    members: dict[int, int] = dict(to_rows(saved["members"]))
    trees = {p: Tree(tracer, p, block_of[p].priority) for p in dict.fromkeys(members.values())}
    _restore_paths(trees, saved)
    stages: defaultdict[int, set[int]] = defaultdict(set)
    for prefix, stage in to_rows(saved["stages"]):
        stages[prefix].add(stage)
    _restore_sightings(trees, {p for p in trees if Stage.EXPLORED not in stages[p]}, saved)
    _forget_unsent(tracer)
    forest.pairs.resume(to_rows(saved["searches"]))

    bases: dict[int, int] = dict(to_rows(saved["trees"]))
    for prefix, tree in trees.items():
        block = block_of[prefix]
        site = sites.site(block, last_hops[prefix])
        if prefix in bases:
            tree.base = trees.get(bases[prefix])
            site.trees.append(tree)
            forest.keep(block, tree, stages[prefix], tracer.rng.uniform(0, SPREAD_S))
        else:
            sites.plant(site, tree, None, None)
        for address, onward in tree.onward.items():
            if onward.far is None:
                sites.add_twin(last_hops[prefix], address)
    for a, b, terminal in to_rows(saved["siblings"]):
        if terminal:
            sites.add_twin(a, b)
            sites.add_twin(b, a)
    for prefix, last_hop in last_hops.items():
        site = sites.site(block_of[prefix], last_hop)
        if prefix in members:
            sites.keep(site, prefix, trees[members[prefix]])
        elif site.trees:
            sites.place(site, prefix)
        else:
            sites.plant(site, Tree(tracer, prefix, site.block.priority), None, None)
    sites.relate()
    await tracer.prober.sleep(NEWS_S)
    forest.pairs.notice_all()
    for link, (vantage, prefix, hop, target, flow) in tracer.graph.passages.items():
        if link not in tracer.graph.links and link not in tracer.graph.doubters:
            trace = _retrace(tracer, block_of, vantage, prefix, target, flow)
            survey.group.start(_cross_again(survey, trace, hop, link[1], trees.get(prefix)))
    for address, hop, vantage, prefix, target, flow in _loose_ends(tracer, saved):
        trace = _retrace(tracer, block_of, vantage, prefix, target, flow)
        survey.group.start(_cross_again(survey, trace, hop, address, trees.get(prefix)))


def _forget_unsent(tracer: Tracer) -> None:
    """Flows are counted as they set out, and those that were under way are lost."""
    coverage = tracer.graph.coverage
    for far, flows in coverage.under_way.items():
        if flows:
            coverage.top_ups[far] -= flows
            coverage.under_way[far] = coverage.askers[tracer.ledger.identity(far)] = 0


def _loose_ends(tracer: Tracer, saved: Saved) -> list[Row]:
    """The last answer from each interface that no link leads into, or out of though it should."""
    graph, answers = tracer.graph, _answers(saved)
    loose = [
        address
        for address in answers["responder"].unique().to_pylist()
        if address not in graph.nears or not (address in graph.fars or address in tracer.last_hops)
    ]
    answers = answers.filter(
        pc.field("responder").isin(pa.array(loose, ADDRESS))
        & (pc.field("prefix") != NO_PREFIX)
        & (pc.field("purpose") == int(Purpose.MAP))
        & (pc.field("hop_limit") > 1)
    )
    columns = "hop_limit", "vantage", "prefix", "target", "flow"
    return to_rows(_grouped(answers, ["responder"], *((column, "last") for column in columns)))


def _retrace(
    tracer: Tracer, block_of: Mapping[int, Block], vantage: int, prefix: int, *path: Any
) -> Trace:
    flow = tracer.flow(vantage, prefix, block_of[prefix].priority, roam=False)
    flow.target, flow.flow = path
    return Trace(tracer, flow)


async def _cross_again(
    survey: Survey, trace: Trace, hop: int, address: Address, tree: Tree | None
) -> None:
    """Finish a trace that had found something new."""
    graph = trace.tracer.graph
    with suppress(Abandoned):
        await trace.probe(hop, "again", None, address)
        if hop in trace.routers:
            await survey.forest.pairs.follow(trace, hop)
            if tree and tree.onward and trace.routers[hop] not in graph.fars:
                await stitch(trace, tree, hop, back_to=hop)


def _answers(saved: Saved) -> pa.Table:
    return saved["hops"].filter(pc.equal(saved["hops"]["outcome"], int(Outcome.TIME_EXCEEDED)))


def _grouped(table: pa.Table, keys: list[str], *aggregates: tuple[str, str]) -> pa.Table:
    groups = table.group_by(keys, use_threads=False).aggregate(list(aggregates))
    return groups.select(keys + [f"{column}_{function}" for column, function in aggregates])


def _restore_ends(
    survey: Survey, tracer: Tracer, block_of: Mapping[int, Block], saved: Saved
) -> dict[int, Address]:
    last_hops: dict[int, Address] = {}
    unconfirmed: defaultdict[Block, dict[int, Row]] = defaultdict(dict)
    for prefix, ending, code, vantage, hop, last_hop in to_rows(saved["ends"]):
        survey.sites.ended.add(prefix)
        if ending == Ending.LOOP:
            survey.forest.looping.add(prefix)
        if last_hop is not None and ending < Ending.NO_REPLY:
            last_hops[prefix] = last_hop
            block_of[prefix].lengths.setdefault(vantage, Counter())[hop] += 1
            if ending < Ending.LOOP and prefix not in survey.sites.confirmed:
                unconfirmed[block_of[prefix]][prefix] = vantage, ending, code, hop, last_hop
    for block, ends in unconfirmed.items():
        survey.group.start(_look_again(survey, tracer, block, ends))
    return last_hops


async def _look_again(survey: Survey, tracer: Tracer, block: Block, ends: dict[int, Row]) -> None:
    await tracer.mature
    lookout = Lookout(tracer, block.priority + 1, False, None)
    found = [
        (End(Ending(ending), *rest), lookout.flow(vantage, prefix))
        for prefix, (vantage, ending, *rest) in ends.items()
    ]
    for _, flow in found:
        flow.patient = True  # its agent may still be looking for this owner
    await Census(tracer, survey.group, survey.sites, block, None).look_again(lookout, found)


def _restore_paths(trees: Mapping[int, Tree], saved: Saved) -> None:
    for prefix, near, far, gap in to_rows(saved["onward"]):
        onward = trees[prefix].onward
        onward[near] = Onward(far, gap, onward[far].depth + gap + 1 if far else 0)
    for prefix, vantage, hop, address in to_rows(saved["crossings"]):
        trees[prefix].crossings[vantage] = hop, address


def _restore_sightings(trees: Mapping[int, Tree], unexplored: set[int], saved: Saved) -> None:
    """Explored trees need only those of their ends, for loops."""
    answers, onward = _answers(saved), saved["onward"]
    ends = onward.filter(onward["far"].is_null())["near"].unique()
    is_open = pc.is_in(answers["prefix"], pa.array(list(unexplored), pa.uint32()))
    answers = answers.filter(pc.or_(is_open, pc.is_in(answers["responder"], ends)))
    answers = answers.filter(pc.is_in(answers["prefix"], pa.array(list(trees), pa.uint32())))
    first = _grouped(answers, ["prefix", "responder"], ("vantage", "first"), ("hop_limit", "first"))
    places: defaultdict[int, dict[Address, Place]] = defaultdict(dict)
    for prefix, address, vantage, hop in to_rows(first):
        places[prefix][address] = vantage, hop
    for prefix, seen in places.items():
        trees[prefix].sight_again(seen)
