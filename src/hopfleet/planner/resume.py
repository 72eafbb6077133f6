"""Taking up a shard from what its earlier owners saved."""

from collections import Counter, defaultdict
from collections.abc import Mapping

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Stage
from hopfleet.core.probes import Outcome
from hopfleet.planner.blocks import Block
from hopfleet.planner.coverage import Stretch
from hopfleet.planner.graph import Passage
from hopfleet.planner.notebook import to_rows
from hopfleet.planner.survey import Survey
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Onward, Place, Tree

REPEATS = 2  # of an interface's replies, which checked a link and are no evidence about balancers
RESUMED_POOLS = ("aim", "backward", "branch", "census", "check", "forward", "witness")

Saved = Mapping[str, pa.Table]


def resume_tracer(tracer: Tracer, saved: Saved) -> None:
    hops, graph, coverage = saved["hops"], tracer.graph, tracer.graph.coverage
    tracer.prober.sent = len(hops)
    seen = _grouped(_answers(saved), ["responder"], ("vantage", "count"), ("vantage", "distinct"))
    for address, replies, vantages in to_rows(seen):
        coverage.hits[address] = coverage.followed[address] = max(replies - REPEATS, 1)
        coverage.viewers[address] = coverage.followers[address] = sum(1 << v for v in vantages)
        tracer.ledger.credit(address, replies)
    for name in RESUMED_POOLS:
        pool = tracer.prober.pools[name]
        pool.trials = pool.replies = len(hops) // len(RESUMED_POOLS)
    graph.follow(to_rows(saved["links"]))
    graph.follow_faces(to_rows(saved["faces"]))
    tracer.approaches.follow(to_rows(saved["approaches"]))
    graph.restore_siblings(to_rows(saved["siblings"]))
    for near, far, gap, *passage in to_rows(saved["passages"]):
        graph.passages[near, far, gap] = Passage(*passage)
    for entry in pc.value_counts(saved["ends"]["last_hop"].drop_null()).to_pylist():
        tracer.last_hops[entry["values"]] = entry["counts"]


def resume_survey(survey: Survey, tracer: Tracer, saved: Saved) -> None:
    if len(saved["ends"]):
        block_of = {p: block for block in survey.blocks for p in block.prefixes.tolist()}
        last_hops = _restore_ends(survey, block_of, saved)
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
    _restore_paths(tracer, trees, saved)
    stages: defaultdict[int, set[int]] = defaultdict(set)
    for prefix, stage in to_rows(saved["stages"]):
        stages[prefix].add(stage)
    _restore_sightings(trees, {p for p in trees if Stage.EXPLORED not in stages[p]}, saved)
    _restore_coverage(tracer, saved)
    forest.pairs.resume(to_rows(saved["searches"]))

    bases: dict[int, int] = dict(to_rows(saved["trees"]))
    for prefix, tree in trees.items():
        block = block_of[prefix]
        site = sites.site(block, last_hops[prefix])
        if prefix in bases:
            tree.base = trees.get(bases[prefix])
            site.trees.append(tree)
            forest.keep(block, tree, stages[prefix])
        else:
            sites.plant(site, tree, None, None)
        for address, onward in tree.onward.items():
            if onward.far is None:
                sites.add_twin(last_hops[prefix], address)
    for prefix, last_hop in last_hops.items():
        site = sites.site(block_of[prefix], last_hop)
        if prefix in members:
            sites.keep(site, prefix, trees[members[prefix]])
        elif site.trees:
            sites.place(site, prefix)
        else:
            sites.plant(site, Tree(tracer, prefix, site.block.priority), None, None)


def _answers(saved: Saved) -> pa.Table:
    return saved["hops"].filter(pc.equal(saved["hops"]["outcome"], int(Outcome.TIME_EXCEEDED)))


def _grouped(table: pa.Table, keys: list[str], *aggregates: tuple[str, str]) -> pa.Table:
    groups = table.group_by(keys, use_threads=False).aggregate(list(aggregates))
    return groups.select(keys + [f"{column}_{function}" for column, function in aggregates])


def _restore_ends(
    survey: Survey, block_of: Mapping[int, Block], saved: Saved
) -> dict[int, Address]:
    last_hops: dict[int, Address] = {}
    for prefix, ending, _, vantage, hop, last_hop in to_rows(saved["ends"]):
        survey.sites.ended.add(prefix)
        if ending == Ending.LOOP:
            survey.forest.looping.add(prefix)
        if last_hop is not None and ending < Ending.NO_REPLY:
            last_hops[prefix] = last_hop
            block_of[prefix].lengths.setdefault(vantage, Counter())[hop] += 1
    return last_hops


def _restore_paths(tracer: Tracer, trees: Mapping[int, Tree], saved: Saved) -> None:
    for prefix, near, far, gap in to_rows(saved["onward"]):
        onward = trees[prefix].onward
        onward[near] = Onward(far, gap, onward[far].depth + gap + 1 if far else 0)
        if far:
            tracer.graph.transit.add(near)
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


def _restore_coverage(tracer: Tracer, saved: Saved) -> None:
    coverage = tracer.graph.coverage
    counted = _grouped(saved["stretches"], saved["stretches"].column_names, ("far", "count"))
    for near, far, *after, flows in to_rows(counted):
        coverage.flows[coverage.key(Stretch(near, far, tuple(filter(None, after))))] += flows
        coverage.top_ups[far] += flows
        tracer.ledger.account(far).spared += flows  # or its stretches would want more again
