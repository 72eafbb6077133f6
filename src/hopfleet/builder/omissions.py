"""What a map lacks, and why, so that an outage does not pass for topology."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from hopfleet.builder.shortfalls import LEAST_NETWORKS, count_networks
from hopfleet.core.arrays import NONE, Array, distinct, find, last_rows, search
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import Ending
from hopfleet.core.job import Job, Vantage
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import ending_word, is_traced
from hopfleet.mapfile.manifest import Missing
from hopfleet.maps.inference.walk import chunks, is_complete, walk

PATHS_TRIED = 32  # of a vantage, before it is said to have no whole one
USUAL_LOSS = 0.01  # of the trees, in which a healthy vantage's walks may fail or end at a filter


def withdraw_lifted_blocks(prefixes: ix.Prefixes, job: Job) -> None:
    """For a cancelled round: a target that a reload has unblocked was still awaiting its turn."""
    is_free = ~Blocklist(job.blocklist).covers(job.targets.address)
    freed = is_free & (prefixes.ending == Ending.BLOCKED)
    prefixes.ending[freed], prefixes.vantage[freed] = ix.NO_ENDING, NONE


def withdraw_abandoned(prefixes: ix.Prefixes, abandoned: pa.Table) -> None:
    """To the planner, these seemed to be blocked, or to have lost their agents."""
    prefix, stands = (column.to_numpy() for column in abandoned.columns)
    prefix = prefix[~(stands & is_traced(prefixes.ending[prefix]))]
    prefixes.ending[prefix], prefixes.last_hop[prefix] = Ending.ABANDONED, NONE


def find_missing(
    index: ix.Index,
    vantages: Sequence[Vantage],
    probes: Array,
    answers: Array,
    cut_off: Array,
    refused: Array,
    forgone: pa.Table,
    cancelled: bool,
) -> Missing:
    """`probes` and `answers` count each vantage's. `cut_off` is from `Shortfalls`, and `refused`
    from `Refused.whole_trees`."""
    endings = index.prefixes.ending
    reasons, counts = np.unique(endings[~is_traced(endings)], return_counts=True)
    words = (ending_word(ending, cancelled) for ending in reasons.tolist())
    faults = {
        "no_probes": probes == 0,
        "no_reply": answers == 0,
        "no_path": _pathless(index, len(vantages)),
        "lost_paths": _left_out(index, len(vantages), cut_off, refused)
        | _stayed_away(index, len(vantages), forgone),
    }
    fault = np.select(list(faults.values()), list(faults), "")
    is_wanted = (endings != Ending.BLOCKED).any()
    return Missing(
        targets=dict(zip(words, counts.tolist(), strict=True)),
        vantages={
            v.name: why
            for v, why in zip(vantages, fault.tolist(), strict=True)
            if why and is_wanted
        },
    )


def _left_out(index: ix.Index, vantage_count: int, cut_off: Array, refused: Array) -> Array:
    """The vantages that never got to probe toward some tree, or failed in too many. One that hangs
    on a silent last hop fails toward that network in every round, and that is no outage."""
    prefixes, joined = index.prefixes, index.crossings.key
    trees = distinct(prefixes.tree[is_traced(prefixes.ending) & (prefixes.tree != NONE)])
    bases = distinct(np.where(prefixes.base[trees] == NONE, trees, prefixes.base[trees]))
    entered = np.bincount(ix.low(joined[np.isin(ix.high(joined), bases)]), minlength=vantage_count)
    wanted = ix.pair_key(bases[:, None], np.flatnonzero(entered < len(bases))).ravel()
    lacking = wanted[(find(joined, wanted) == NONE) & (find(refused, wanted) == NONE)]
    start, is_tried = (
        ix.reply_key(ix.high(lacking), ix.low(lacking), 0, 0),
        np.zeros(len(lacking), bool),
    )
    for keys in index.replies.key, index.dead_ends.key:
        is_tried |= search(keys, start + (1 << 16)) > search(keys, start)
    was_away = np.bincount(ix.low(lacking[~is_tried]), minlength=vantage_count) > 0

    lost = np.append(lacking, cut_off[find(refused, cut_off) == NONE])
    share = np.bincount(ix.low(lost), minlength=vantage_count) / max(len(bases), 1)
    networks = count_networks(index, ix.low(lost), ix.high(lost), vantage_count)
    left_out: Array = (
        was_away | (share >= 0.5) | (share > USUAL_LOSS) & (networks >= LEAST_NETWORKS)
    )
    return left_out


def _stayed_away(index: ix.Index, vantage_count: int, forgone: pa.Table) -> Array:
    """The vantages whose work on some tree or member was given up, and never made up."""
    prefix, vantage, made_up = (column.to_numpy() for column in forgone.columns)
    rows = last_rows(ix.pair_key(prefix.astype(np.int64), vantage))
    tree = index.prefixes.tree
    rows = rows[
        ~made_up[rows] & np.isin(prefix[rows], np.append(tree, np.flatnonzero(tree != NONE)))
    ]
    return np.bincount(vantage[rows], minlength=vantage_count) > 0


def _pathless(index: ix.Index, vantage_count: int) -> Array:
    """The vantages that have no whole path, as behind a router that drops their probes."""
    traced = np.flatnonzero(is_traced(index.prefixes.ending))
    pathless = np.full(vantage_count, len(traced) > 0)
    if len(traced):
        vantages = np.arange(vantage_count).repeat(PATHS_TRIED)
        prefixes = np.random.default_rng(0).choice(traced, len(vantages))
        for chunk in chunks(len(vantages)):
            whole = is_complete(walk(index, vantages[chunk], prefixes[chunk]))
            pathless[vantages[chunk][whole]] = False
    return pathless
