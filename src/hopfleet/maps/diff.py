"""What changed between two maps.

Two rounds rarely probe the same flows, so a difference counts only where a balancer, an alias or a
gap in the probing cannot explain it.
"""

from collections.abc import Iterator
from itertools import chain

import numpy as np

from hopfleet.core.arrays import NONE, Array
from hopfleet.core.findings import Ending
from hopfleet.inputs import PairList
from hopfleet.mapfile.labels import ending_word, is_traced, prefix_texts
from hopfleet.maps import answers
from hopfleet.maps.changes.alignment import Side
from hopfleet.maps.changes.causes import BRANCHES_KNOWN, find_causes
from hopfleet.maps.changes.endings import end_otherwise
from hopfleet.maps.changes.moves import have_moved
from hopfleet.maps.changes.pairs import KINDS, Comparison
from hopfleet.maps.changes.scope import Only, Scope
from hopfleet.maps.changes.tally import Tally
from hopfleet.maps.reader import Map

EVERYTHING = Only()
_UNTOLD: answers.Kind = "unconfirmed"


def diff(
    old: Map,
    new: Map,
    limit: int = 100,
    offset: int = 0,
    only: Only = EVERYTHING,
    moved_offset: int = 0,
) -> answers.Diff:
    """Each list has `limit` entries at most, from `offset` on. Those within a cause start at
    `moved_offset`."""
    comparison, page = Comparison(old, new), slice(offset, offset + limit)
    within = slice(moved_offset, moved_offset + limit)
    both, missing = comparison.both, comparison.missing
    scope, findings = Scope(both, only), find_causes(comparison)
    tally = Tally(comparison, scope, findings)

    counterparts = new.exact(old.index.prefixes.key)
    common = np.flatnonzero((counterparts != NONE) & scope.old_targets)
    common = common[scope.new_targets[counterparts[common]]]
    was = is_traced(old.index.prefixes.ending[common])
    now = is_traced(new.index.prefixes.ending[counterparts[common]])
    traced = common[was & now]
    moved = traced[have_moved(both, traced, counterparts[traced])]
    moved = moved[scope.concerns(comparison, moved, lambda found: found.has_moved)]
    ended = traced[end_otherwise(both, traced, counterparts[traced])]
    ended = ended[scope.concerns(comparison, ended, lambda found: found.kinds["ending"])]

    # A failure stands before the link that has taken its place.
    worth = {both.old: 1, both.new: BRANCHES_KNOWN}
    ranks = [-len(tally.caused[n]) * worth[each.culprit.side] for n, each in enumerate(findings)]
    ranked = sorted(enumerate(findings), key=lambda each: ranks[each[0]])
    # A side map lacks the other traffic that would clear a link, so no candidate comes first.
    sides = {it.version: str(it.side) for it in (old.manifest, new.manifest) if it.side}
    named = [[*it.culprit.rows, *(it.alternatives if sides else [])] for it in findings]
    blamed, absent = {}, {}
    for side in both.old, both.new:
        rows = [named[number] for number, each in ranked if each.culprit.side is side]
        blamed[side] = scope.links(side, np.array(list(dict.fromkeys(chain(*rows))), np.int64))
        absent[side] = scope.links(side, missing[side].absent)
    causes = [
        (each, tally.caused[number])
        for number, each in ranked
        if tally.caused[number] or np.isin(named[number], blamed[each.culprit.side]).any()
    ]

    def links(side: Side, rows: Array) -> answers.LinkChanges:
        return answers.LinkChanges(len(rows), side.map.links(rows[page]))

    def others(side: Side, rows: Array) -> Array:
        return np.compress(~np.isin(rows, blamed[side]), rows)

    unsought = {side: others(side, scope.links(side, missing[side].unsought)) for side in blamed}
    return answers.Diff(
        old=old.manifest.version,
        new=new.manifest.version,
        cause_count=len(causes),
        causes=[tally.cause(finding, pairs, within) for finding, pairs in causes[page]],
        appeared=links(both.new, np.append(blamed[both.new], others(both.new, absent[both.new]))),
        first_seen=links(both.new, unsought[both.new]),
        gone=links(both.old, blamed[both.old]),
        bypassed=links(both.old, others(both.old, absent[both.old])),
        not_looked_at=links(both.old, unsought[both.old]),
        ending_count=len(ended),
        endings=_endings(old, new, ended, counterparts[ended], page),
        moved_count=len(moved),
        moved=_moves(old, new, moved[page], counterparts[moved[page]]),
        vantages_added=scope.vantages_of_only(both.new),
        vantages_removed=scope.vantages_of_only(both.old),
        targets_added=int(scope.new_targets.sum()) - len(common),
        targets_removed=int(scope.old_targets.sum()) - len(common),
        newly_unfinished=int((was & ~now).sum()),
        newly_traced=int((~was & now).sum()),
        sampled=scope.is_sampled,
        pairs_compared=tally.whole,
        pairs_unknown=len(scope.prefixes) - tally.whole,
        pairs_by_change={kind: tally.counts[kind] for kind in KINDS},
        changed=tally.users(list(tally.changed), page),
        changed_pairs=tally.changed_pairs(page),
        pairs_rerouted=sum(len(group.pairs) for group in tally.rerouted.values()),
        reroute_count=len(tally.rerouted),
        reroutes=tally.reroutes(tally.rerouted, page),
        pairs_unconfirmed=sum(len(group.pairs) for group in tally.unconfirmed.values()),
        unconfirmed_count=len(tally.unconfirmed),
        unconfirmed=tally.reroutes(tally.unconfirmed, page),
        partial=[each.manifest.version for each in (old, new) if each.manifest.partial],
        why_partial={
            it.version: it.why_partial for it in (old.manifest, new.manifest) if it.partial
        },
        sides=sides,
    )


def pair_changes(old: Map, new: Map, pairs: PairList) -> Iterator[answers.PairChanges]:
    """One answer for each pair, in order. Of one that only one map has, nothing can be told."""
    names, keys = pairs.vantages, pairs.keys.copy()
    for name in set(names) - old.vantage_ids.keys():
        new.vantage_id(name)
    vantages = np.array([new.vantage_ids.get(name, NONE) for name in names], np.int64)
    prefixes, earlier = new.longest(keys), old.longest(keys)
    old.covering(keys[prefixes == NONE])
    keys[prefixes != NONE] = new.index.prefixes.key[prefixes[prefixes != NONE]]
    # The more specific of two matches is the pair's prefix, and has the greater key.
    is_gone = (earlier != NONE) & ((prefixes == NONE) | (old.index.prefixes.key[earlier] > keys))
    keys[is_gone], prefixes[is_gone] = old.index.prefixes.key[earlier[is_gone]], NONE
    is_shared = (vantages != NONE) & (prefixes != NONE) & (old.exact(keys) != NONE)
    is_shared &= np.array([name in old.vantage_ids for name in names], bool)
    verdicts = Comparison(old, new).judge(vantages[is_shared], prefixes[is_shared])
    found = chain.from_iterable(
        zip(each.changes(), each.rtt_ms.T.round(3).tolist(), strict=True) for each in verdicts
    )

    def answer(vantage: str, prefix: str, shared: bool) -> answers.PairChanges:
        changes, times = next(found) if shared else ([_UNTOLD], [])
        return answers.PairChanges(vantage, prefix, changes, *times * ("latency" in changes))

    return map(answer, names, prefix_texts(keys), is_shared.tolist())


def _moves(old: Map, new: Map, old_ids: Array, new_ids: Array) -> list[answers.Move]:
    before = old.interfaces(old.index.prefixes.last_hop[old_ids])
    after = new.interfaces(new.index.prefixes.last_hop[new_ids])
    return list(map(answers.Move, old.prefix_texts(old_ids), before, after))


def _endings(
    old: Map, new: Map, old_ids: Array, new_ids: Array, page: slice
) -> list[answers.EndingChange]:
    """Every kind of change, the commonest first, with its part of one page of prefixes."""
    columns = []
    for table, ids in (old.index.prefixes, old_ids), (new.index.prefixes, new_ids):
        ending, code = table.ending[ids], table.code[ids].astype(int)
        columns += [ending, np.where(ending == Ending.UNREACHABLE, code, NONE)]
    kinds, kind = np.unique(np.column_stack(columns), axis=0, return_inverse=True)
    counts = np.bincount(kind)
    shown = np.lexsort((kind, -counts[kind]))[page]
    found = [
        answers.EndingChange(
            before=ending_word(before, cancelled=False),
            after=ending_word(after, cancelled=False),
            code_before=None if old_code == NONE else old_code,
            code_after=None if new_code == NONE else new_code,
            count=int(counts[number]),
            prefixes=old.prefix_texts(old_ids[shown[kind[shown] == number]]),
        )
        for number, (before, old_code, after, new_code) in enumerate(kinds.tolist())
    ]
    return sorted(found, key=lambda each: -each.count)
