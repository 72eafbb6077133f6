"""How one pair's path ends. The prefix's ending is one vantage's, and others may fare otherwise."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hopfleet.core import addresses
from hopfleet.core.arrays import NONE, distinct, find
from hopfleet.core.findings import Ending
from hopfleet.core.probes import ADDRESS_UNREACHABLE, LONG_LOOK, PORT_UNREACHABLE, Outcome
from hopfleet.evidence.trace import ending_by
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.answers import Hop
from hopfleet.maps.cutoffs import cutoff_rows
from hopfleet.maps.paths import replies_of
from hopfleet.maps.reader import Map

LATE_MS = 1000  # a refusal after a failed search for the host, for which few probes wait


class PairEnding(NamedTuple):
    ending: int
    code: int | None = None  # of a Destination Unreachable, if the map has it
    borrowed: bool = False  # only another vantage saw it


class _Refusal(NamedTuple):
    sender: int
    outcome: int
    code: int | None = None
    is_listed: bool = False  # surely of a probe to the target's own address


def ending_of(index: ix.Index, vantage: int, prefix: int, hops: Sequence[Hop]) -> PairEnding:
    prefixes, pair = index.prefixes, ix.pair_key(np.array([prefix]), np.array([vantage]))
    theirs = _coded(prefixes.ending[prefix], int(prefixes.code[prefix]))
    if not is_traced(prefixes.ending[prefix]):
        return theirs
    ends, traced = index.watched_ends, PairEnding(ix.NO_ENDING)
    if (row := find(ends.key, pair)[0]) != NONE:
        traced = _coded(ends.ending[row], int(ends.code[row]))
    # A silence or a loop is no reply, and yields to one that another flow got.
    if traced.ending not in (ix.NO_ENDING, Ending.DARK, Ending.LOOP):
        return traced
    stops_short = bool(hops) and hops[-1].evidence == "unknown"
    is_traced_alone = traced.ending != ix.NO_ENDING
    if vantage == prefixes.vantage[prefix] and not (stops_short or is_traced_alone):
        return theirs
    if find(index.arrivals.key, pair)[0] != NONE:
        return PairEnding(Ending.REACHED)
    for each in sorted(_refusals(index, vantage, prefix), key=lambda each: not each.is_listed):
        own = _coded(ending_toward(index, prefix, each.sender, each.outcome, each.code), each.code)
        if each.is_listed or not (is_traced_alone or _spares_target(index, prefix, each, own)):
            # An earlier release kept only the tracing vantage's code.
            is_alike = each.code is None and own.ending == theirs.ending and not stops_short
            return theirs if is_alike and _is_tracers(index, prefix, each.sender) else own
    if (row := cutoff_rows(index, np.array([vantage]), np.array([prefix]))[0]) != NONE:
        outcome, code = index.cutoffs.outcome[row], int(index.cutoffs.code[row])
        return _coded(ending_by(outcome, code, from_target=False, from_router=True), code)
    return traced if is_traced_alone else theirs._replace(borrowed=True)


def may_share_ending(index: ix.Index, prefix: int) -> bool:
    """Whether a pair could have its prefix's ending without its trace showing that."""
    prefixes, replies = index.prefixes, index.replies
    ending, last_hop = prefixes.ending[prefix], prefixes.last_hop[prefix]
    if ending == Ending.DARK or last_hop == NONE:
        return True
    if ending == Ending.UNREACHABLE:
        _, rows = replies_of(replies, prefixes.vantage[[prefix]], np.array([prefix]))
        times = replies.rtt_ms[rows[replies.outcome(rows) == Outcome.UNREACHABLE]]
        return bool(len(times) and times.min() > LATE_MS)
    return False


def is_own_unkept(map_: Map, vantage: int, prefix: int, hops: Sequence[Hop]) -> bool:
    """Whether a watched pair's trace bears out its prefix's ending, on an earlier release's map.
    Those keep no pair's silence or loop as an ending, and the first ones no arrivals."""
    index, replies = map_.index, map_.index.replies
    ending, last_hop = index.prefixes.ending[prefix], index.prefixes.last_hop[prefix]
    is_unkept = ending in (Ending.DARK, Ending.LOOP) or (
        ending == Ending.REACHED and not len(index.arrivals.key)
    )
    if len(index.watched_ends.key) or not is_unkept:
        return False
    _, rows = replies_of(replies, np.array([vantage]), np.array([prefix]))
    if not len(rows := rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]):
        return False
    top = int(replies.hop(rows).max())
    if ending == Ending.LOOP:
        senders = ix.high(distinct(ix.pair_key(replies.address[rows], replies.hop(rows))))
        return top > len(hops) and len(distinct(senders)) < len(senders)
    # Branches of unequal length come to the last hop at several distances.
    passed = [addresses.parse(text) for hop in hops for text in hop.addresses]
    ids = map_.address_ids(np.array(passed, "S16"))
    groups = index.addresses.router, index.nodes.node
    if last_hop != NONE and not any(g[last_hop] in g[ids] for g in groups if len(g)):
        return False
    after = np.arange(top + 1, top + 1 + LONG_LOOK)
    silences = ix.reply_key(np.array([prefix]), vantage, after, Outcome.UNANSWERED)
    return bool(ending == Ending.DARK or (find(index.dead_ends.key, silences) == NONE).any())


def ending_toward(
    index: ix.Index, prefix: int, sender: int, outcome: int, code: int | None
) -> Ending:
    """What a reply says, given what the round knows of its `sender`, which is NONE for the target.
    The census has told whether one that refused it too is a router."""
    theirs = index.prefixes.ending[prefix]
    if theirs in (Ending.REACHED, Ending.UNREACHABLE) and _is_tracers(index, prefix, sender):
        is_router = theirs == Ending.UNREACHABLE
    else:
        is_router = sender != NONE and index.addresses.seen[sender]
    code = PORT_UNREACHABLE if code is None else code
    return ending_by(outcome, code, from_target=sender == NONE, from_router=is_router)


def _coded(ending: int, code: int | None) -> PairEnding:
    return PairEnding(int(ending), code if ending == Ending.UNREACHABLE else None)


def _refusals(index: ix.Index, vantage: int, prefix: int) -> list[_Refusal]:
    """The latest first. An earlier release's map has them only among its replies."""
    table, replies = index.refusals, index.replies
    if table.is_listed.dtype == bool:  # the map has the table, though perhaps no rows
        _, rows = rows_at(table.key, ix.pair_key(np.array([prefix]), np.array([vantage])))
        columns = table.address, table.outcome, table.code, table.is_listed
        return list(map(_Refusal, *(column[rows[::-1]].tolist() for column in columns)))
    _, rows = replies_of(replies, np.array([vantage]), np.array([prefix]))
    rows = rows[np.isin(replies.outcome(rows), (Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG))]
    return list(map(_Refusal, replies.address[rows].tolist(), replies.outcome(rows).tolist()))


def _is_tracers(index: ix.Index, prefix: int, sender: int) -> bool:
    """Whether it has refused the vantage that traced the prefix."""
    if not is_traced(index.prefixes.ending[prefix]):
        return False
    theirs = _refusals(index, int(index.prefixes.vantage[prefix]), prefix)
    return any(each.sender == sender for each in theirs)


def _spares_target(index: ix.Index, prefix: int, refusal: _Refusal, own: PairEnding) -> bool:
    """Whether a refusal of some address in the prefix may not hold for the target's."""
    prefixes, router = index.prefixes, index.addresses.router
    if own.ending in (prefixes.ending[prefix], Ending.REACHED):
        return False
    last_hop = prefixes.last_hop[prefix]
    is_last = last_hop != NONE and router[last_hop] == router[refusal.sender]
    lacks_host = is_last and refusal.code == ADDRESS_UNREACHABLE
    # Where a target answers, a filter or a reject route may well cover the rest of its prefix.
    is_spared = prefixes.ending[prefix] == Ending.REACHED and refusal.code is not None
    is_spared = is_spared and (
        is_last
        or refusal.sender not in index.links.near
        or _is_beside(index, refusal.sender, last_hop)
    )
    return bool(lacks_host or is_spared) or _is_tracers(index, prefix, refusal.sender)


def _is_beside(index: ix.Index, sender: int, last_hop: int) -> bool:
    """Whether it may be the last hop, or another router on its LAN: flows toward some prefix end
    at either, or both follow one router."""
    if last_hop == NONE:
        return False
    links, siblings, router = index.links, index.siblings, np.asarray(index.addresses.router)
    node = np.asarray(index.nodes.node) if len(index.nodes.node) else router
    ours, theirs = ((router == router[it]) | (node == node[it]) for it in (sender, last_hop))
    befores = (node[links.near[each[links.far]]] for each in (ours, theirs))
    are_ends = ours[siblings.a] & theirs[siblings.b] & siblings.terminal[:]
    return bool(ours[last_hop] or are_ends.any() or np.isin(*befores).any())
