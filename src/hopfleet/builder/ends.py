"""The last word on ends: a target is traced only if the saved rows prove its end and leave no
doubt open. Otherwise it is unfinished, and keeps its last hop as a candidate."""

from dataclasses import replace

import numpy as np

from hopfleet.builder.contradictions import Contradictions
from hopfleet.builder.stops import Guards, rival_stops
from hopfleet.core.arrays import NONE, Array, to_numpy
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.probes import Outcome
from hopfleet.evidence.ends import Basis
from hopfleet.evidence.hops import are_due
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.bases import graded
from hopfleet.maps.paths import replies_of


def verified_ends(
    index: ix.Index,
    found: Findings,
    contradictions: Contradictions,
    guards: Guards,
    *,
    is_timed: bool,
    cancelled: bool,
) -> ix.Index:
    """It spoils the original. Results that have no times are an earlier release's."""
    prefixes = index.prefixes
    unheard = is_traced(prefixes.ending) & (prefixes.last_hop != NONE) & ~_heard(index, is_timed)
    prefixes.ending[unheard], prefixes.last_hop[unheard] = Ending.INCONCLUSIVE, NONE
    may_pass, is_due = _may_pass(prefixes, found), are_due(found, len(prefixes.key))
    if is_timed or cancelled:
        is_refuted, rival = contradictions.rivals(index.addresses.router, index.links)
        _withhold(index, is_refuted | is_due[:-1] & may_pass, Ending.UNSTABLE, rival)
        prefixes.tree[prefixes.ending == Ending.UNSTABLE] = NONE
    if cancelled:  # these keep the last router that has answered so far
        stale = _are_stale(prefixes, is_due)
        unproved = (stale | may_pass & ~_settled(prefixes, found)) & is_traced(prefixes.ending)
        prefixes.tree[stale], prefixes.ending[unproved] = NONE, ix.NO_ENDING
    is_guess = (index.bases.basis == Basis.AMBIGUOUS) & (prefixes.ending == Ending.INCONCLUSIVE)
    prefixes.ending[is_guess] = Ending.AMBIGUOUS
    _withhold(index, is_open := _settle_loops(index), Ending.AMBIGUOUS, index.bases.other)
    prefixes.tree[is_open] = NONE  # nor is it known where its paths turn
    rival = rival_stops(index, guards)
    _withhold(index, rival != NONE, Ending.AMBIGUOUS, rival)
    return replace(index, bases=graded(index))


def verify_trees(prefixes: ix.Prefixes, found: Findings) -> bool:
    """Withdraw those that were due to be traced again, as their paths may mix two states. Whether
    any traced prefix has lost its paths."""
    stale = _are_stale(prefixes, are_due(found, len(prefixes.key)))
    stale &= is_traced(prefixes.ending) & (prefixes.tree != NONE)
    prefixes.tree[stale] = NONE
    return bool(stale.any())


def _settle_loops(index: ix.Index) -> Array:
    """By prefix, whether its loop still reads in two ways. Confirmed aliases may have shown that
    the other candidate is only the way back."""
    prefixes, bases, router = index.prefixes, index.bases, index.addresses.router
    is_open: Array = (bases.basis == Basis.LIKELY) & (prefixes.ending == Ending.LOOP)
    is_open &= bases.other != NONE
    rows = np.flatnonzero(is_open)
    key = ix.reply_key(rows, prefixes.vantage[rows], prefixes.hop[rows] - 1, Outcome.TIME_EXCEEDED)
    owners, before = rows_at(index.replies.key, key)
    other = router[bases.other[rows]]
    is_told = other == router[prefixes.last_hop[rows]]
    is_told[owners[router[index.replies.address[before]] == other[owners]]] = True
    told, rows = rows[is_told], rows[~is_told]
    bases.basis[told], bases.likelier[told], bases.other[told] = Basis.SINGLE, NONE, NONE
    is_open[told] = is_open[rows[_are_borne_out(index, rows)]] = False
    return is_open


def _are_borne_out(index: ix.Index, loops: Array) -> Array:
    """Of those that read in two ways: whether the signs favour a way back, and other prefixes end
    at the router that this makes the last hop, and none at the other."""
    prefixes, replies, router = index.prefixes, index.replies, index.addresses.router
    ends = router[prefixes.last_hop[(prefixes.ending < Ending.LOOP) & (prefixes.last_hop != NONE)]]
    other = index.bases.other[loops]
    stands = np.isin(router[prefixes.last_hop[loops]], ends) & ~np.isin(router[other], ends)
    owners, met = replies_of(replies, prefixes.vantage[loops], loops)
    is_before = (replies.address[met] == other[owners]) & (
        replies.hop(met) < prefixes.hop[loops][owners]
    )
    stands[owners[is_before]] = False
    return np.asarray(stands)


def _withhold(index: ix.Index, is_doubted: Array, reason: Ending, rival: Array) -> None:
    prefixes, bases = index.prefixes, index.bases
    rows = np.flatnonzero(is_doubted & is_traced(prefixes.ending))
    bases.basis[rows] = Basis[reason.name]
    bases.likelier[rows], bases.other[rows] = prefixes.last_hop[rows], rival[rows]
    prefixes.ending[rows], prefixes.last_hop[rows] = reason, NONE


def _heard(index: ix.Index, is_exact: bool) -> Array:
    """By prefix, whether its last hop has answered: to be exact, the named vantage at the named
    distance. A refusal comes back for every further hop limit too."""
    prefixes = index.prefixes

    def ended(some: ix.Replies) -> Array:
        key = some.key[some.address == prefixes.last_hop[ix.high(some.key)]]
        toward, hop = ix.high(key), ix.hop_of(key)
        is_refusal = np.isin(key & 0xFF, (Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG))
        fits = (hop == prefixes.hop[toward]) | is_refusal & (hop > prefixes.hop[toward])
        fits &= ix.vantage_of(key) == prefixes.vantage[toward]
        return np.compress(fits | (not is_exact), toward)

    heard = np.zeros(len(prefixes.key), bool)
    heard[index.replies.keys_of(ended)] = True
    return heard


def _may_pass(prefixes: ix.Prefixes, found: Findings) -> Array:
    """By prefix, whether its end rests on a silence, a refusal or a loop, which may be an outage's
    or a filter's. A target that answers from behind a silence has a repeat."""
    may_pass: Array = prefixes.ending != Ending.REACHED
    prefix, ending = (to_numpy(found["repeats"][name]) for name in ("prefix", "ending"))
    may_pass[prefix[ending == Ending.REACHED]] = True
    return may_pass


def _settled(prefixes: ix.Prefixes, found: Findings) -> Array:
    is_settled = np.ones(len(prefixes.key), bool)
    for some, value in zip(*found["settled"].columns, strict=True):
        is_settled[some.values.to_numpy()] = value.as_py()
    return is_settled


def _are_stale(prefixes: ix.Prefixes, is_due: Array) -> Array:
    """By prefix, whether it or its tree is due."""
    base = np.append(prefixes.base, NONE)
    stale: Array = is_due[:-1] | is_due[prefixes.tree] | is_due[base[prefixes.tree]]
    return stale
