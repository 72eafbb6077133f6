"""Taking up a shard from what its earlier owners saved."""

from collections import Counter
from collections.abc import Mapping

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.planner.notebook import to_rows
from hopfleet.planner.survey import Survey
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Onward, Tree

EXPLORED_HITS = 7  # after which an interface is not topped up again
RESUMED_POOLS = ("aim", "backward", "branch", "census", "check", "forward", "witness")

Saved = Mapping[str, pa.Table]


def resume_tracer(tracer: Tracer, saved: Saved) -> None:
    hops, graph = saved["hops"], tracer.graph
    tracer.prober.sent = len(hops)
    replies = hops.filter(pc.equal(hops["outcome"], int(Outcome.TIME_EXCEEDED)))["responder"]
    # About half of an interface's replies are repeats, which are no evidence about balancers.
    for entry in pc.value_counts(replies).to_pylist():
        graph.coverage.hits[entry["values"]] = graph.coverage.top_ups[entry["values"]] = (
            entry["counts"] // 2
        )
        tracer.ledger.credit(entry["values"], entry["counts"])
    for name in RESUMED_POOLS:
        pool = tracer.prober.pools[name]
        pool.trials = pool.replies = len(hops) // len(RESUMED_POOLS)
    graph.follow(to_rows(saved["links"]))
    graph.follow_faces(to_rows(saved["faces"]))
    tracer.approaches.follow(to_rows(saved["approaches"]))
    for a, b, _ in to_rows(saved["siblings"]):
        graph.balanced.update((a, b))
    for entry in pc.value_counts(saved["ends"]["last_hop"].drop_null()).to_pylist():
        tracer.last_hops[entry["values"]] = entry["counts"]


def resume_survey(survey: Survey, tracer: Tracer, saved: Saved) -> None:
    """Finished trees stand, unfinished ones go on from their saved paths."""
    if not len(saved["ends"]):
        return
    sites, forest = survey.sites, survey.forest
    block_of = {p: block for block in survey.blocks for p in block.prefixes.tolist()}
    last_hops: dict[int, Address] = {}
    for prefix, ending, _, vantage, hop, last_hop in to_rows(saved["ends"]):
        sites.ended.add(prefix)
        if ending == Ending.LOOP:
            forest.looping.add(prefix)
        if last_hop is not None and ending < Ending.NO_REPLY:
            last_hops[prefix] = last_hop
            block_of[prefix].lengths.setdefault(vantage, Counter())[hop] += 1
    members: dict[int, int] = dict(to_rows(saved["members"]))
    trees = {p: Tree(tracer, p, block_of[p].priority) for p in dict.fromkeys(members.values())}
    _restore_paths(trees, saved)

    bases: dict[int, int] = dict(to_rows(saved["trees"]))
    for prefix, tree in trees.items():
        block = block_of[prefix]
        site = sites.site(block, last_hops[prefix])
        if prefix in bases:
            tree.base = trees.get(bases[prefix])
            site.trees.append(tree)
            forest.keep(block, tree)
        else:
            _sight_again(tracer, tree)
            sites.plant(site, tree, None, None)
        for address, onward in tree.onward.items():
            if onward.far is None:
                sites.add_twin(last_hops[prefix], address)
    for prefix, last_hop in last_hops.items():
        site = sites.site(block_of[prefix], last_hop)
        if prefix in members:
            site.placed.append(prefix)
            trees[members[prefix]].add_member()
        elif site.trees:
            sites.place(site, prefix)
        else:
            sites.plant(site, Tree(tracer, prefix, site.block.priority), None, None)


def _sight_again(tracer: Tracer, tree: Tree) -> None:
    """Give an unfinished tree places at which to top up its rarer interfaces."""
    lengths = {v: hop + tree.onward[at].depth for v, (hop, at) in tree.crossings.items()}
    for vantage, crossing in tree.crossings.items():
        tree.sight(vantage, [crossing, *tree.rest(*crossing)])
    on_paths = {stretch.far for stretch in tree.sightings}
    for address in sorted(tree.onward.keys() - on_paths):  # balancers' other branches
        vantage = tracer.prober.seen_by.get(address, -1)
        if (hop := lengths.get(vantage, 0) - tree.onward[address].depth) > 0:
            tree.sight(vantage, [(hop, address)])
    for stretch in [s for s in tree.sightings if tracer.graph.coverage.hits[s.far] > EXPLORED_HITS]:
        del tree.sightings[stretch]


def _restore_paths(trees: Mapping[int, Tree], saved: Saved) -> None:
    for prefix, near, far, gap in to_rows(saved["onward"]):
        onward = trees[prefix].onward
        onward[near] = Onward(far, gap, onward[far].depth + gap + 1 if far else 0)
    for prefix, vantage, hop, address in to_rows(saved["crossings"]):
        trees[prefix].crossings[vantage] = hop, address
