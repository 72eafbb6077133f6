"""What a map lacks, and why, so that an outage does not pass for topology."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.findings import Ending
from hopfleet.core.job import Vantage
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct
from hopfleet.maps.labels import ending_word, is_traced
from hopfleet.maps.manifest import Missing
from hopfleet.maps.walk import chunks, is_complete, walk

PATHS_TRIED = 32  # of a vantage, before it is said to have no whole one


def withdraw_unheard_ends(prefixes: ix.Prefixes, replies: ix.Replies) -> None:
    """A target is traced only if its last hop answered a probe toward it in this round."""
    toward = ix.high(replies.key)
    heard = np.zeros(len(prefixes.key), bool)
    heard[toward[replies.address == prefixes.last_hop[toward]]] = True
    unheard = is_traced(prefixes.ending) & (prefixes.last_hop != NONE) & ~heard
    prefixes.ending[unheard], prefixes.last_hop[unheard] = Ending.INCONCLUSIVE, NONE


def find_missing(
    index: ix.Index,
    vantages: Sequence[Vantage],
    probes: Array,
    answers: Array,
    cut_off: Array,
    cancelled: bool,
) -> Missing:
    """`probes` and `answers` count each vantage's. `cut_off` met a router that drops probes."""
    endings = index.prefixes.ending
    reasons, counts = np.unique(endings[~is_traced(endings)], return_counts=True)
    words = (ending_word(ending, cancelled) for ending in reasons.tolist())
    faults = {
        "no_probes": probes == 0,
        "no_reply": answers == 0,
        "no_path": _pathless(index, len(vantages)),
        "lost_paths": np.isin(np.arange(len(vantages)), cut_off) | _left_out(index, len(vantages)),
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


def _left_out(index: ix.Index, vantage_count: int) -> Array:
    """The vantages that some prefix's tree has no path from."""
    prefixes, joined = index.prefixes, index.crossings.key
    trees = distinct(prefixes.tree[is_traced(prefixes.ending) & (prefixes.tree != NONE)])
    bases = distinct(np.where(prefixes.base[trees] == NONE, trees, prefixes.base[trees]))
    entered = ix.low(joined[np.isin(ix.high(joined), bases)])
    left_out: Array = np.bincount(entered, minlength=vantage_count) < len(bases)
    return left_out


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
