"""The builder's part: from an index of reference paths, links and replies to one that has
branches."""

from concurrent.futures import Executor
from dataclasses import replace
from functools import partial

import numpy as np

from hopfleet.builder.branching.crowding import find_company
from hopfleet.builder.branching.diamonds import Trees, find_diamonds
from hopfleet.builder.branching.exits import find_exits, find_unused
from hopfleet.builder.branching.mending import mend
from hopfleet.builder.branching.merges import find_shortcuts, find_wavering
from hopfleet.builder.branching.outskirts import find_outer
from hopfleet.builder.branching.reply_sources import find_reply_sources
from hopfleet.builder.branching.responders import find_responders
from hopfleet.builder.branching.scatter import find_scatter
from hopfleet.builder.branching.steps import (
    find_steps,
    find_taken,
    last_hops,
    tree_ranges,
    with_twin_ends,
)
from hopfleet.builder.branching.turning import turn_off
from hopfleet.core.arrays import Array
from hopfleet.core.probes import Outcome
from hopfleet.evidence.nodes import find_nodes
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import find_arcs, find_entrances, find_ways_in


def _current(index: ix.Index) -> ix.Links:
    """Without the links into an address that answered only before a route change, and
    those of an address that stands for two hops."""
    replies, count = index.replies, len(index.addresses.router)
    old = replies.address[replies.where(lambda some: some.key & 0xFF == Outcome.LATE)]
    old = np.bincount(old, minlength=count)
    is_gone = (old > 0) & (old == replies.counts(count))
    is_recurring = np.isin(np.arange(count), index.stand_ins.shown)
    near, far = index.links.near, index.links.far
    return index.links.take(~(is_gone[far] | is_recurring[near] | is_recurring[far]))


def with_branches(index: ix.Index, identity: Array, pool: Executor) -> ix.Index:
    """`identity` is equal for the addresses that the budget took for one router."""
    responders = pool.submit(find_responders, index)
    ends = last_hops(index)
    views = index.replies.views()
    node = find_nodes(index, identity, ends, views)
    arcs, bundles = find_arcs(_current(index), node)
    reply_sources, has_faces = find_reply_sources(node, index.links, views)
    index = replace(
        index,
        nodes=ix.Nodes(node, has_faces),
        arcs=arcs,
        bundles=bundles,
        ways_in=find_ways_in(bundles, node),
        faces=reply_sources,
    )
    index = replace(index, entrances=find_entrances(index.links, len(node)))
    index = replace(index, shortcuts=find_shortcuts(index))
    taken = find_taken(index, pool)
    steps, flows = find_steps(index, taken, with_twin_ends(index, ends), pool)
    index = replace(index, steps=steps)
    # Of the steps below, only the last reads the reference paths.
    mended = pool.submit(lambda unmended: turn_off(mend(unmended, flows)), index)
    company, wavering = pool.submit(find_company, index, taken), pool.submit(find_wavering, index)
    unused, outer = pool.submit(find_unused, index, taken), pool.submit(find_outer, index)
    parts = list(pool.map(partial(Trees, index, flows), *tree_ranges(steps.key)))
    forks, leads = find_diamonds(index, parts, pool)
    index = replace(index, forks=forks, leads=leads, exits=find_exits(index, parts, taken, pool))
    index = replace(index, responders=responders.result(), unused=unused.result())
    index = replace(
        index, company=company.result(), wavering=wavering.result(), outer=outer.result()
    )
    index = replace(index, onward=mended.result().onward, crossings=mended.result().crossings)
    return replace(index, scatter=find_scatter(index))
