"""Taking up a shard from what its earlier owners saved."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import takewhile

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import ADDRESS, NO_PREFIX, SCHEMAS, Ending, Purpose, Stage
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner.blocks import Block
from hopfleet.planner.census import Census
from hopfleet.planner.graph import Passage
from hopfleet.planner.handover import keep_counts, keep_progress
from hopfleet.planner.lookout import Lookout, census_flow
from hopfleet.planner.notebook import Row, to_rows
from hopfleet.planner.stitch import stitch
from hopfleet.planner.survey import Survey
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Begun, Onward, Place, Tree

SPREAD_S = 1.5  # trees set out over this long, or no probe would leave until all had planned
LOOSE_ENDS_S = 2.0  # after the trees, many of which will tie them up

ANSWER_COLUMNS = ["vantage", "prefix", "purpose", "target", "flow", "hop_limit", "responder"]
RESULT_COLUMNS = list(takewhile(SCHEMAS["hops"].names.__contains__, Result.__struct_fields__))

Saved = Mapping[str, pa.Table]


def resume_tracer(tracer: Tracer, saved: Saved) -> None:
    hops, graph, coverage = saved["hops"], tracer.graph, tracer.graph.coverage
    tracer.prober.sent = len(hops)
    seen = _grouped(_answers(saved), ["responder"], ("vantage", "count"), ("vantage", "distinct"))
    for address, replies, vantages in to_rows(seen):
        coverage.viewers[address] = sum(1 << v for v in vantages)
        tracer.ledger.credit(address, replies)
    keep_counts(tracer)
    graph.follow(to_rows(saved["links"]))
    graph.follow_faces(to_rows(saved["faces"]))
    tracer.approaches.follow(to_rows(saved["approaches"]))
    graph.restore_siblings(to_rows(saved["siblings"]))
    for near, far, gap, *passage in to_rows(saved["passages"]):
        graph.passages[near, far, gap] = Passage(*passage)
    for entry in pc.value_counts(saved["ends"]["last_hop"].drop_null()).to_pylist():
        tracer.last_hops[entry["values"]] = entry["counts"]


def resume_survey(survey: Survey, tracer: Tracer, saved: Saved) -> None:
    keep_progress(survey, tracer)
    if len(saved["hops"]):
        block_of = {p: block for block in survey.blocks for p in block.prefixes.tolist()}
        _inherit_census(tracer, block_of, saved)
        last_hops = _restore_ends(survey, tracer, block_of, saved)
        survey.group.start(_resume_trees(survey, tracer, saved, block_of, last_hops))


def _inherit_census(tracer: Tracer, block_of: Mapping[int, Block], saved: Saved) -> None:
    """A prefix's census always takes one flow, so one that starts over can use saved results."""
    hops = saved["hops"].filter(
        ~pc.field("prefix").isin(saved["ends"]["prefix"].combine_chunks())
        & (pc.field("prefix") != NO_PREFIX)
    )
    for vantage, prefix, result in _results(hops):
        if result.flow == census_flow(result.target):
            tracer.prober.inherit(vantage, result)
            block_of[prefix].begun[prefix] = vantage


def _inherit_traces(tracer: Tracer, growing: Mapping[int, Tree], saved: Saved) -> None:
    """The first flow toward each tree from each vantage that has no path yet."""
    hops = saved["hops"].filter(pc.field("prefix").isin(pa.array(list(growing), pa.uint32())))
    pairs = pc.add(pc.shift_left(hops["prefix"].cast(pa.int64()), 16), hops["vantage"])
    crossed = [p << 16 | vantage for p, tree in growing.items() for vantage in tree.crossings]
    has_path = pc.is_in(pairs, pa.array(crossed, pa.int64()))
    for vantage, prefix, result in _results(hops.filter(pc.invert(has_path))):
        begun = Begun(result.target, result.flow, result.hop_limit)
        if growing[prefix].begun.setdefault(vantage, begun)[:2] == begun[:2]:
            tracer.prober.inherit(vantage, result)


def _results(hops: pa.Table) -> Iterator[tuple[int, int, Result]]:
    for vantage, prefix, *columns in to_rows(hops.select(["vantage", "prefix", *RESULT_COLUMNS])):
        yield vantage, prefix, msgspec.convert(columns, Result)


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
    _inherit_traces(tracer, {p: tree for p, tree in trees.items() if p not in bases}, saved)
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
    await tracer.informed
    sites.relate()
    await tracer.prober.sleep(LOOSE_ENDS_S)
    forest.pairs.notice_all()

    def retrace(address: Address, at: Passage) -> None:
        priority = block_of[at.prefix].priority
        trace = Trace(
            tracer, tracer.saved_flow(at.vantage, at.prefix, priority, at.target, at.flow)
        )
        survey.group.start(_cross_again(survey, trace, at.hop, address, trees.get(at.prefix)))

    for link in tracer.graph.unchecked:
        if link not in tracer.graph.links:
            retrace(link[1], tracer.graph.passages[link])
    retraced = tracer.notebook.tallies.set("retraced", Address)  # some stay loose for good
    for address, *passage in _loose_ends(tracer, saved):
        if address not in retraced:
            retraced.add(address)
            retrace(address, Passage(*passage))


def _forget_unsent(tracer: Tracer) -> None:
    """Flows are counted as they set out, and those that were under way are lost."""
    coverage = tracer.graph.coverage
    for far, flows in coverage.under_way.items():
        if flows:
            coverage.top_ups[far] -= flows
            coverage.under_way[far] = 0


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
    columns = "vantage", "prefix", "hop_limit", "target", "flow"  # as a Passage has them
    return to_rows(_grouped(answers, ["responder"], *((column, "last") for column in columns)))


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
    hops = saved["hops"]
    return hops.select(ANSWER_COLUMNS).filter(pc.equal(hops["outcome"], int(Outcome.TIME_EXCEEDED)))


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
