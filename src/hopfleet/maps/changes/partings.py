"""Where a pair's old and new ways part."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, first_rows
from hopfleet.mapfile import index as ix
from hopfleet.maps.changes.pairs import Difference, Verdicts
from hopfleet.maps.changes.repeats import Repeats
from hopfleet.maps.changes.ways import Ways


class Parting(NamedTuple):
    at: int  # an address of the old map, or NONE for the vantage
    before: int  # the one that followed it, or NONE if the path ended there
    after: int  # and that of the new map which follows it now
    gap_before: int  # the silent hops before those two
    gap_after: int


def partings(verdicts: Verdicts, repeats: Repeats, pairs: Array) -> Iterator[tuple[int, Parting]]:
    """For those of the pairs that have steps in both maps. Any may also differ by a branch that one
    round missed, so the fork is taken that the proof lies behind."""
    lost, gained = verdicts.lost, verdicts.gained
    was, now = lost.ways, gained.ways
    # Forks are named by the old map's nodes. The vantage's is 0, and one that it lacks is NONE.
    old_forks = ix.pair_key(was.pair, was.near + 1)
    new_forks = _as_forks(now, was, now.near)
    sent, sent_now = (_are_senders(each, verdicts.proof, repeats) for each in (was, now))
    # A probe's two answers mark a fork only together. An earlier change may just have moved them.
    old_scores = _scores(lost, sent, np.isin(old_forks, new_forks[sent_now]))
    new_scores = _scores(gained, sent_now, np.isin(new_forks, old_forks[sent]))
    left, taken = _best(old_forks, old_scores), _best(new_forks, new_scores)
    rows = find(new_forks[taken], old_forks[left])
    left, taken = left[rows != NONE], taken[rows[rows != NONE]]
    scores = old_scores[left] + new_scores[taken]
    left, taken, scores = (column[scores > 0] for column in (left, taken, scores))

    # Where there is no fork, one path may go on past the other's end.
    steps = np.full((2, len(verdicts.prefixes)), NONE)
    ends = ix.pair_key(was.pair, was.node + 1)[was.is_last]
    for row, (difference, forks, other_ends) in enumerate(
        [(lost, old_forks, _as_forks(now, was, now.node)[now.is_last]), (gained, new_forks, ends)]
    ):
        pair = difference.ways.pair
        goes_on = difference.is_parting & np.isin(forks, other_ends) & verdicts.is_whole[pair]
        steps[:, pair[goes_on]] = NONE
        steps[row, pair[goes_on]] = np.flatnonzero(goes_on)
    best = _best(was.pair[left], scores)
    steps[:, was.pair[left[best]]] = left[best], taken[best]
    pairs = pairs[(steps[:, pairs] != NONE).any(axis=0)]
    left, taken = steps[:, pairs]
    columns = (
        _entries(was, np.maximum(_at(old_forks, left), _at(new_forks, taken))),
        *(_at(was.address, left), _at(now.address, taken)),
        *(_at(was.gap, left, 0), _at(now.gap, taken, 0)),
    )
    return zip(pairs.tolist(), map(Parting, *(each.tolist() for each in columns)), strict=True)


def _at(column: Array, rows: Array, absent: int = NONE) -> Array:
    return np.asarray(np.append(column, absent)[rows])


def _are_senders(ways: Ways, proof: Array, repeats: Repeats) -> Array:
    """By step: whether it answered its pair's proof."""
    return np.asarray(ways.address == np.append(repeats.senders[ways.side], NONE)[proof[ways.pair]])


def _scores(difference: Difference, is_sender: Array, is_beside_other: Array) -> Array:
    """By step: how surely the change begins with it."""
    ways = difference.ways
    is_sender = is_sender & (difference.is_own | is_beside_other)
    is_told = difference.is_own & (difference.is_proved | is_sender)
    leads_there = is_told | ways.go_on(difference.is_own, ends=is_told)
    return np.asarray(difference.is_parting * (1 + 4 * leads_there) + 2 * is_sender)


def _best(keys: Array, scores: Array) -> Array:
    """The row with the highest score for each key, in order of key."""
    order = np.argsort(-scores, kind="stable")
    return np.asarray(order[first_rows(keys[order])])


def _entries(ways: Ways, forks: Array) -> Array:
    """An address of each, or NONE for the vantage."""
    heads = ix.pair_key(ways.pair, ways.node + 1)
    first = first_rows(heads)
    return _at(ways.address[first], find(heads[first], forks))


def _as_forks(ours: Ways, theirs: Ways, nodes: Array) -> Array:
    """By step: one of its ends as the other ways have it, if they share an address or a router."""
    keys = ix.pair_key(theirs.pair, theirs.side.router[theirs.address])
    first = first_rows(keys)
    rows = find(keys[first], ix.pair_key(ours.pair, ours.side.router[ours.address]))
    heads = ix.pair_key(ours.pair, ours.node + 1)[rows != NONE]
    names = ix.pair_key(theirs.pair, theirs.node + 1)[first[rows[rows != NONE]]]
    order = heads.argsort()
    forks = np.append(names[order], NONE)[find(heads[order], ix.pair_key(ours.pair, nodes + 1))]
    return np.where(nodes == NONE, ours.pair.astype(np.int64) << 32, forks)
