"""How each pair has changed. `diff` and `history` both ask this."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import get_args

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, first_rows, hashed, in_threads
from hopfleet.evidence.rules import flows_needed
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.answers import Kind
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.delays import Delays
from hopfleet.maps.changes.endings import compare_endings
from hopfleet.maps.changes.latency import Timing, compare_times
from hopfleet.maps.changes.links import Missing
from hopfleet.maps.changes.moves import have_moved
from hopfleet.maps.changes.repeats import Repeats
from hopfleet.maps.changes.ways import Ways, ways_of
from hopfleet.maps.inference.walk import chunks
from hopfleet.maps.reader import Map

KINDS: tuple[Kind, ...] = get_args(Kind)
ENOUGH_FLOWS = flows_needed(2, 0.05)  # at a fork, for one of them to find a third branch


@dataclass(frozen=True)
class Difference:
    """One map's ways against the other's. Each column has a row for each step."""

    ways: Ways
    is_own: Array  # the other map lacks it for this pair
    is_parting: Array  # so it does, but has a way up to it
    link: Array  # its position among the links that the other round shows absent, or NONE
    proof: Array  # a probe that tells of it, or NONE
    has_shared_way: Array  # by pair

    @property
    def is_proved(self) -> Array:
        return np.asarray((self.link != NONE) | (self.proof != NONE))

    @property
    def is_bypassed(self) -> Array:
        """By step: whether it is its own, and every way through it has a proved step."""
        ways, is_open = self.ways, ~self.is_proved
        return np.asarray(self.is_own & ~(is_open & ways.come_to(is_open) & ways.go_on(is_open)))

    @property
    def cuts_every_way(self) -> Array:
        """By pair."""
        ways, is_open = self.ways, ~self.is_proved
        return np.asarray(
            ways.is_whole & ~ways.pairs_with(is_open & ways.come_to(is_open) & ways.is_last)
        )


@dataclass(frozen=True)
class Verdicts:
    """For a chunk of pairs, by the new map's ids."""

    vantages: Array
    prefixes: Array
    is_whole: Array  # both maps know all of its path
    has_moved: Array  # its prefix has another last router
    kinds: dict[Kind, Array]
    proof: Array
    rtt_ms: Array  # a row for each map; NaN where the two cannot be compared
    lost: Difference
    gained: Difference

    @property
    def is_rerouted(self) -> Array:
        return np.asarray(self.kinds["path"] | self.kinds["branch"])

    def changes(self) -> list[list[Kind]]:
        found: list[list[Kind]] = [[] for _ in self.prefixes]
        for kind in KINDS:
            for pair in np.flatnonzero(self.kinds[kind]).tolist():
                found[pair].append(kind)
        return found


class Comparison:
    def __init__(self, old: Map, new: Map) -> None:
        self.both = both = Alignment(old, new)
        self.repeats, self._delays = Repeats(both), Delays(both)
        self.missing = {side: Missing(both, self.repeats, side) for side in (both.old, both.new)}

    def judge(self, vantages: Array, prefixes: Array) -> Iterator[Verdicts]:
        """Both maps must have the pairs, which are by the new one's ids."""
        return in_threads(lambda at: self._judge(vantages[at], prefixes[at]), chunks(len(prefixes)))

    def _judge(self, vantages: Array, prefixes: Array) -> Verdicts:
        old, new = self.both.old, self.both.new
        earlier = new.other_vantages(vantages), new.other_prefixes(prefixes)
        was, now = ways_of(old, *earlier), ways_of(new, vantages, prefixes)
        has_ends = is_traced(old.index.prefixes.ending[earlier[1]])
        has_ends &= is_traced(new.index.prefixes.ending[prefixes])
        is_whole = has_ends & was.is_whole & now.is_whole
        lost, gained = self._difference(was, now), self._difference(now, was)

        proof = self._moved_flows(vantages, prefixes)
        is_apart = ~(lost.has_shared_way & gained.has_shared_way)
        has_moved = is_apart & is_whole
        has_moved[has_moved] = have_moved(self.both, earlier[1][has_moved], prefixes[has_moved])
        is_rerouted = (proof != NONE) | has_moved
        for each in lost, gained:
            is_rerouted |= each.ways.pairs_with(each.is_proved) & is_whole
            steps = np.flatnonzero((each.proof != NONE) & (proof[each.ways.pair] == NONE))
            proof[each.ways.pair[steps]] = each.proof[steps]
        ends_otherwise, may_end_otherwise = compare_endings(
            self.both, earlier, (vantages, prefixes)
        )
        # Where a round left ways unprobed, only proofs can show that none of the old ones is left.
        is_thin = ~is_whole | old.map.manifest.cancelled | new.map.manifest.cancelled
        is_unsure = (
            is_rerouted & is_apart & is_thin & ~has_moved & ~(has_ends & lost.cuts_every_way)
        )
        is_apart &= ~is_unsure
        is_open = ~(lost.has_shared_way | gained.has_shared_way | self._is_guess(lost, gained))
        is_open |= ~is_whole | self._is_untested(lost) | self._is_untested(gained)
        is_open |= self.missing[old].may_have_served(was) | self.missing[new].may_have_served(now)
        rtt_ms, has_other_time, may_have_other_time = self._timing(was, now, is_rerouted)
        kinds: dict[Kind, Array] = {
            "path": is_rerouted & is_apart,
            "branch": is_rerouted & ~is_apart,
            "ending": ends_otherwise & has_ends,
            "latency": has_other_time,
            "unconfirmed": (is_open & ~is_rerouted)
            | is_unsure
            | may_end_otherwise
            | may_have_other_time,
        }
        proof[~is_rerouted] = NONE
        return Verdicts(vantages, prefixes, is_whole, has_moved, kinds, proof, rtt_ms, lost, gained)

    def _timing(self, was: Ways, now: Ways, is_rerouted: Array) -> Timing:
        """A pair's own times go first where they show a change. Where they show none, they may
        have stopped short of it, or taken another branch."""
        own = compare_times(was, now, is_rerouted)
        inferred = self._delays.compare(now)
        is_left = ~(own.has_changed | is_rerouted)
        has_changed = own.has_changed | (inferred.has_changed & is_left)
        may_have_changed = own.may_have_changed | (inferred.may_have_changed & is_left)
        rtt_ms = np.where(inferred.has_changed & is_left, inferred.rtt_ms, own.rtt_ms)
        return Timing(rtt_ms, has_changed, may_have_changed & ~has_changed)

    def _difference(self, ours: Ways, theirs: Ways) -> Difference:
        side, missing = ours.side, self.missing[ours.side]
        is_kept, link = ours.kept_in(theirs), missing.places(ours)
        proof = np.append(missing.proofs, NONE)[link]
        steps = np.flatnonzero(~is_kept)
        senders, toward = self.repeats.pairs(side)
        instead = side.other.shared[self.repeats.senders[side.other]]
        # A probe has left the step for one that is new to the pair. Its vantage sent it, or it went
        # to a prefix that is routed alike.
        for own, sent in (
            (ours.vantages, senders),
            (_classes(side, ours.prefixes), _classes(side, toward)),
        ):
            keys = hashed(sent, self.repeats.senders[side])
            proofs = first_rows(hashed(keys, instead))
            proofs = proofs[keys[proofs].argsort(kind="stable")]
            owners, rows = rows_at(keys[proofs], hashed(own[ours.pair[steps]], ours.address[steps]))
            taken = ix.pair_key(ours.pair[steps[owners]], instead[proofs[rows]])
            counts = (find(theirs.met, taken) != NONE) & (find(ours.met, taken) == NONE)
            proof[steps[owners[counts]]] = proofs[rows[counts]]
        is_next = ours.come_to(is_kept)
        has_shared_way = ours.pairs_with(is_next & is_kept & ours.is_last)
        return Difference(ours, ~is_kept, is_next & ~is_kept, link, proof, has_shared_way)

    def _moved_flows(self, vantages: Array, prefixes: Array) -> Array:
        """For each pair, a proof from its vantage toward a prefix that is routed alike, or NONE."""
        new = self.both.new
        senders, toward = self.repeats.pairs(new)
        keys = hashed(senders, _classes(new, toward))
        proofs = first_rows(keys)
        found = find(keys[proofs], hashed(vantages, _classes(new, prefixes)))
        return np.asarray(np.append(proofs, NONE)[found])

    def _is_guess(self, lost: Difference, gained: Difference) -> Array:
        """By pair: whether its vantage's flows have held on both sides of where its ways part, and
        one map has only inferred which side it takes. Such a difference is no sign of a change."""
        have_held, is_measured = np.ones((2, len(lost.has_shared_way)), bool)
        for each in lost, gained:
            ways, steps = each.ways, np.flatnonzero(each.is_parting)
            senders = ways.vantages[ways.pair[steps]]
            is_held = self.repeats.have_held(ways.side, ways.address[steps], senders)
            have_held &= ways.pairs_with(steps[is_held])
            is_measured &= ways.pairs_with(each.is_own & (find(ways.heard, ways.keys) != NONE))
        return np.asarray(have_held & ~is_measured)

    def _is_untested(self, difference: Difference) -> Array:
        """By pair: whether it has a branch of its own that may be gone. The other round has only
        missed one if it has its first link, and a flow has stayed as it was at the fork."""
        ways = difference.ways
        _, forks = np.unique(ix.pair_key(ways.pair, ways.near + 1), return_inverse=True)
        held = np.bincount(forks, self.repeats.held[ways.side][ways.address])[forks]
        # No round looks for every way across a silence.
        is_unsought = self.missing[ways.side].are_unsought(ways) & (ways.gap == 0)
        if ways.side is self.both.new:  # a link that had come would have drawn some of many flows
            is_unsought &= held < ENOUGH_FLOWS
        return ways.pairs_with(difference.is_parting & (is_unsought | (held == 0)))


def _classes(side: Side, prefixes: Array) -> Array:
    """Equal for prefixes that share a tree in both maps."""
    ours = side.index.prefixes.tree[prefixes]
    theirs = side.other.index.prefixes.tree[side.other_prefixes(prefixes)]
    return hashed(ours, theirs, np.where((ours == NONE) | (theirs == NONE), prefixes, NONE))
