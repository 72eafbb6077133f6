"""Repeated probes to the hops of one flow, and the loss that they prove."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from typing import NamedTuple

from hopfleet.evidence.loss import Count, Onset, onsets, pooled, stretches

LEAST_LOSS = 0.03  # of round trips, for an event
PROOF = 9.0  # nats, that loss is higher past a link than before it
ALIKE = 5.0  # the most by which two counts of one loss differ
UNLIKE = 3.0  # from which on two counts are told apart, where a mistake costs only time
ROUTERS_ALONE = 3  # that prove it with no other witness; one more if such a one denies it
LEAST_TURNS = 5  # with a loss, so that no single mishap counts
RECENT_TURNS = 20
USUAL, LOW = 0.015, 0.06  # shares, between which `is_clean` decides
CLEAN = 2.5  # nats

SECOND = -1  # in place of a hop: see `Counting`


class Lossy(NamedTuple):
    """By hops."""

    near: int
    far: int
    loss: float
    rivals: list[tuple[int, int]]


class Tally:
    """In each turn, a hop is asked at most once. `target` is the hop limit that gets there."""

    def __init__(self, target: int) -> None:
        self._target, self._is_denied = target, False  # by a second witness that lost less
        self._turns = defaultdict[int, dict[int, bool]](dict)  # by hop: whether it was lost

    def add(self, turn: int, hop: int, is_lost: bool) -> None:
        self._turns[turn][hop] = is_lost

    def counts(self, without: Collection[int] = ()) -> defaultdict[int, Count]:
        """By hop, `without` some turns."""
        kept = [each for turn, each in self._turns.items() if turn not in without]
        sent = Counter(hop for each in kept for hop in each)
        lost = Counter(hop for each in kept for hop, is_lost in each.items() if is_lost)
        return defaultdict(lambda: Count(0, 0), {hop: Count(sent[hop], lost[hop]) for hop in sent})

    def heard(self) -> dict[int, Count]:
        """The hops that have answered, in order."""
        counts = sorted(self.counts().items())
        return {hop: it for hop, it in counts if hop != SECOND and it.lost < it.sent}

    def drop_second(self) -> bool:
        """If it does not lose as the last router does. Return whether it was dropped."""
        second, last = self.counts()[SECOND], pooled([*self.heard().values()][-1:])
        if is_unlike := _difference(second, last) >= UNLIKE:
            self._is_denied |= second.share < last.share
            self.forget_second()
        return is_unlike

    def forget_second(self) -> None:
        for each in self._turns.values():
            each.pop(SECOND, None)

    def last_stretch(self) -> list[int]:
        """The hops at the last level, if that is a rise."""
        hops, found = [*(heard := self.heard())], stretches([*heard.values()])
        return [hops[n] for each in found[1:][-1:] for n in each.witnesses]

    def before(self, hop: int) -> Count:
        """Of the responders that have one level with the last before that hop."""
        counts = [count for each, count in self.heard().items() if each < hop]
        return stretches(counts)[-1].total if counts else Count(0, 0)

    def lossy(self, tight: Collection[int]) -> Iterator[Lossy]:
        """What a `tight` hop's router loses may be its own, so loss may begin after that."""
        hops, counts = [*(heard := self.heard())], [*heard.values()]
        for onset in onsets(counts):
            if (loss := self._latest_loss(onset, hops)) >= LEAST_LOSS and self._proves(onset, hops):
                starts, first = [onset.after.start, *onset.rivals], onset.after.start
                starts += [first + 1] * (hops[first] in tight and first + 1 not in starts)
                links = [(hops[n - 1], hops[n]) for n in starts if n < len(hops)]
                links = [each for each in links if each[1] != self._target]
                yield Lossy(*links[0], loss, links[1:])

    def _latest_loss(self, onset: Onset, hops: list[int]) -> float:
        """It may have begun, changed or ended while the tally ran."""
        counts = self.counts(without=sorted(self._turns)[:-RECENT_TURNS])
        recent = pooled([counts[hops[n]] for n in onset.after.witnesses])
        if not 0 < recent.lost < recent.sent:
            return 0.0
        if _difference(recent, onset.after.total) < UNLIKE:
            return onset.loss
        return onset._replace(after=onset.after._replace(total=recent)).loss

    def _proves(self, onset: Onset, hops: list[int]) -> bool:
        """It must hold without any one responder, and without the turns of an outage."""
        before, past = ([hops[n] for n in it.witnesses] for it in (onset.before, onset.after))
        second = self.counts()[SECOND]
        is_alike = second.lost < second.sent and _difference(second, onset.after.total) < ALIKE
        seconds = [SECOND] * (is_alike and past[-1] == hops[-1])
        spoiled = self._outages([hop for hop in hops if hop >= past[0]] + seconds)
        counts = self.counts(spoiled)
        usual = pooled([counts[hop] for hop in before])
        # Routers in a row may be short of tokens alike, as under a scan. Other replies need none.
        others = [hop for hop in past + seconds if hop in (SECOND, self._target)]
        if any(counts[hop].excess_over(usual) >= ALIKE for hop in others):
            past += seconds
        elif len(past) - (self._target in past) < ROUTERS_ALONE + self._is_denied:
            return False
        past.remove(max(past, key=lambda hop: counts[hop].lost))
        turns = (each for turn, each in self._turns.items() if turn not in spoiled)
        if sum(any(map(each.get, past)) for each in turns) < LEAST_TURNS:
            return False
        return pooled([counts[hop] for hop in past]).excess_over(usual) >= PROOF

    def _outages(self, hops: list[int]) -> set[int]:
        """The turns in which none of them answered, and two in which an outage may have begun and
        ended."""
        got = {turn: [it[hop] for hop in hops if hop in it] for turn, it in self._turns.items()}
        dead = {turn for turn, lost in got.items() if all(lost)}
        several = [turn for turn in got if turn not in dead and sum(got[turn]) > 1]
        return dead.union(sorted(several, key=lambda turn: sum(got[turn]))[-2:])


def is_clean(count: Count, usual: float = USUAL, lossy: float = LOW, by: float = CLEAN) -> bool:
    return count.fit(usual) - count.fit(lossy) >= by


def _difference(one: Count, other: Count) -> float:
    return max(one.excess_over(other), other.excess_over(one))
