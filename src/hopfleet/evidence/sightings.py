"""The pairs of routers that each flow met one after the other, and how often it met them again."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, run_starts, spans
from hopfleet.evidence import rules

NO_HOP = -2  # in place of a responder: a reply came, but it names no router at that hop
AS_TARGET = -3  # or it is a router's, from the probe's own target


class Answers(NamedTuple):
    """One row for each probe."""

    flow: Array  # 64 bits, of which the highest 56 tell flows apart
    vantage: Array
    hop: Array
    id: Array  # grows with time
    responder: Array  # or NONE, NO_HOP or AS_TARGET
    expired: Array  # by `rules.arrived_expired`

    def take(self, rows: Array) -> "Answers":
        return Answers(*(column[rows] for column in self))


class Sightings(NamedTuple):
    """One row for each pair, with the most that any one flow says for it or against it."""

    key: Array  # link_key
    weight: Array  # or 0, if too little even for a pair that is not suspect
    repeats: Array  # the weight of each end's longest run of replies, whatever was lost
    silences: Array  # the fewest unanswered probes at a hop between its ends
    scrambled: Array  # neither end was steady, and one had several responders
    expired: Array  # the far end got a packet whose hop limit had run out
    latest: Array  # the id of its far end's last reply
    vantages: Array  # that saw it, as from `_bits`


class Habits(NamedTuple):
    """Addresses, each as often as it was seen so."""

    met: Array  # once for each flow and hop
    wavering: Array  # another one answered the same probe
    wavering_from: Array  # for each of those, the vantage, as from `_bits`
    asked_again: Array
    lost: Array  # the same probe also went unanswered
    quoting: Array  # it quoted a hop limit above 0
    before_target: Array  # the next hop answered as the probe's target
    after_target: Array  # or the hop before did

    def add(self, more: "Habits") -> None:
        """Add some to these, which are totals by address."""
        for name, total, addresses in zip(self._fields, self, more, strict=True):
            if name != "wavering_from":
                np.add.at(total, addresses, 1)
        np.bitwise_or.at(self.wavering_from.view(np.uint64), more.wavering, more.wavering_from)


def link_key(near: Array, far: Array, gap: Array) -> Array:
    key: Array = (near.astype(np.int64) << 28 | far) << 7 | gap
    return key


def link_of(key: Array) -> tuple[Array, Array, Array]:
    near, far = key >> 35, key >> 7 & (1 << 28) - 1
    return near.astype(np.int32), far.astype(np.int32), (key & 0x7F).astype(np.uint8)


def proved(seen: Sightings) -> Array:
    """The keys of those that have a link's proof. The builder publishes no others, and the planner
    sends what they lack."""
    is_silent = (link_of(seen.key)[2] == 0) | (seen.silences >= rules.SILENCES)
    return np.compress(is_silent & (seen.repeats >= rules.WEIGHT), seen.key)


def merge(parts: Sequence[Sightings]) -> Sightings:
    key, *evidence, vantages = map(np.concatenate, zip(*parts, strict=True))
    order = key.argsort()
    starts = run_starts(key[order])
    best = (np.maximum.reduceat(column[order], starts) for column in evidence)
    columns = [*best, np.bitwise_or.reduceat(vantages[order], starts)]
    return Sightings(key[order[starts]], *columns)


def _bits(vantages: Array) -> Array:
    """Vantages that share a bit only make each other's sightings count for less."""
    bits: Array = np.uint64(1) << (vantages % 64).astype(np.uint64)
    return bits


def sight(answers: Answers) -> tuple[Sightings, Habits]:
    hops = _Hops(answers)
    answered = hops.responders > 0
    parts = [hops.pairs(answered, hops.unanswered)]
    if (hidden := hops.hidden()).any():
        unheard = np.where(hidden, rules.SUSPECT_SILENCES, hops.unanswered)
        parts.append(hops.pairs(answered & ~hidden, unheard))
    return merge(parts), hops.habits()


class _Hops:
    """One row for each hop of each flow, in order, and one reply for each responder there."""

    def __init__(self, answers: Answers) -> None:
        place = answers.flow >> np.uint64(8) << np.uint64(8) | answers.hop
        order = place.argsort()
        place = place[order]
        starts = run_starts(place)
        probes = np.diff(starts, append=len(place))
        row = np.arange(len(starts)).repeat(probes)
        again = np.flatnonzero(probes[row] > 1)
        order[again] = order[again][np.lexsort((answers.id[order[again]], row[again]))]
        ids, responder = answers.id[order], answers.responder[order]

        self.place = place[starts].view(np.int64)  # consecutive for consecutive hops of a flow
        self.vantage = answers.vantage[order[starts]]
        # Of the probes that a silence may need. It may be asked again long after its ends.
        self.last_id = ids[starts + np.minimum(probes, rules.SUSPECT_SILENCES) - 1]
        self.unanswered = np.bincount(row[responder == NONE], minlength=len(starts))

        key = row << 32 | responder - AS_TARGET
        runs = run_starts(key)
        lengths = np.diff(runs, append=len(key))
        runs, lengths = runs[responder[runs] != NONE], lengths[responder[runs] != NONE]
        spell = (np.diff(key[runs], prepend=-1) != 0).cumsum()  # until another responder's reply
        in_a_row = np.bincount(spell, lengths)[spell]
        by_reply = key[runs].argsort(kind="stable")
        runs, lengths = runs[by_reply], lengths[by_reply]
        firsts = run_starts(key[runs])
        self.reply_hop, self.responder = row[runs[firsts]], responder[runs[firsts]]
        self.expired = answers.expired[order[runs[firsts]]]
        self.times = np.add.reduceat(lengths, firsts)
        self.in_a_row = np.maximum.reduceat(in_a_row[by_reply], firsts)
        self.since = ids[runs[firsts]]
        self.until = np.maximum.reduceat(ids[runs + lengths - 1], firsts)
        self.responders = np.bincount(self.reply_hop, minlength=len(starts))
        self.first_reply = self.responders.cumsum() - self.responders

    def hidden(self) -> Array:
        """The hops at which a router forwarded the expired probe, and the next one answered."""
        early = np.flatnonzero(self.expired[:-1] & (self.responder[:-1] == self.responder[1:]))
        here, there = self.reply_hop[early], self.reply_hop[early + 1]
        hidden = np.zeros(len(self.place), bool)
        hidden[here[self.place[there] == self.place[here] + 1]] = True
        return hidden

    def pairs(self, answered: Array, unheard: Array) -> Sightings:
        hops = np.flatnonzero(answered)
        near, far = hops[:-1], hops[1:]
        asked_throughout = self.place[far] - self.place[near] == far - near
        near, far = near[asked_throughout], far[asked_throughout]
        silences, silent_until = np.zeros(len(near), np.int64), np.zeros(len(near), np.int64)
        gaps = np.flatnonzero(far - near > 1)
        owners, between = spans(near[gaps] + 1, far[gaps])
        silences[gaps] = np.minimum.reduceat(unheard[between], run_starts(owners))
        silent_until[gaps] = np.maximum.reduceat(self.last_id[between], run_starts(owners))
        wavers = (self.responders[near] > 1) | (self.responders[far] > 1)
        unsteady = (self.responders > 1) | (self.unanswered > 0)
        scrambled = wavers & unsteady[near] & unsteady[far]

        # Every responder at the near hop, with every one at the far hop.
        pair, a = self._replies(near)
        ways, b = self._replies(far[pair])
        pair, a = pair[ways], a[ways]
        is_link = (self.responder[a] >= 0) & (self.responder[b] >= 0)
        is_link &= (self.responder[a] != self.responder[b]) | (far - near > 1)[pair]
        pair, a, b = pair[is_link], a[is_link], b[is_link]
        # Otherwise the route may have changed between the two, or the vantage gone deaf.
        overlap = (self.since[a] < self.until[b]) & (self.since[b] < self.until[a])
        still_heard = np.maximum(self.until[a], self.until[b]) > silent_until[pair]
        counts = overlap & ~wavers[pair] & ~self.expired[b]
        near_lost, far_lost = (self.unanswered[end[pair[counts]]] for end in (near, far))
        bits = rules.weight(
            self.times[a[counts]] - 1, near_lost, self.times[b[counts]] - 1, far_lost
        )
        weight = np.zeros(len(pair), np.int64)
        weight[counts] = bits * (bits >= rules.weight_needed(rules.is_patchy(near_lost + far_lost)))
        repeats = rules.weight(self.in_a_row[a] - 1, 0, self.in_a_row[b] - 1, 0) * overlap
        return Sightings(
            key=link_key(self.responder[a], self.responder[b], (far - near - 1)[pair]),
            weight=weight,
            repeats=repeats,
            silences=silences[pair] * still_heard,
            scrambled=scrambled[pair],
            expired=self.expired[b],
            latest=self.until[b],
            vantages=_bits(self.vantage[near[pair]]),
        )

    def habits(self) -> Habits:
        is_router = self.responder >= 0
        wavers = self.responders[self.reply_hop] > 1
        lost = self.unanswered[self.reply_hop] * (is_router & ~wavers)
        return Habits(
            met=self.responder[is_router],
            wavering=self.responder[is_router & wavers],
            wavering_from=_bits(self.vantage[self.reply_hop[is_router & wavers]]),
            asked_again=self.responder.repeat(lost + (self.times - 1) * is_router),
            lost=self.responder.repeat(lost),
            quoting=distinct(self.responder[is_router & ~self.expired]),
            before_target=self._beside_target(-1),
            after_target=self._beside_target(1),
        )

    def _beside_target(self, step: int) -> Array:
        hops = self.reply_hop[self.responder == AS_TARGET]
        beside = np.clip(hops + step, 0, len(self.place) - 1)
        _, rows = self._replies(beside[self.place[beside] == self.place[hops] + step])
        return distinct(self.responder[rows][self.responder[rows] >= 0])

    def _replies(self, hops: Array) -> tuple[Array, Array]:
        return spans(self.first_reply[hops], self.first_reply[hops] + self.responders[hops])
