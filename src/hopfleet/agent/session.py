"""The agent's side of the Ask/Grant exchange with one shard in one round."""

import math
from random import Random

from hopfleet.agent.clock import ShardClock
from hopfleet.core.probes import MAX_BEAT_S, MAX_DOUBT_S, Ask, Grant, Probe, Result

MAX_ASK_RESULTS = 4_096
MAX_UNSAVED = 100_000  # with this many results waiting, leases are left unused
NO_EPOCH = -1

FIRST_BEAT_S = 1.0  # until the shard has named its own
SILENT_AFTER_S = 1.5  # beyond a beat, the shard may have a successor
SOONEST, JOINING = 0.75, 0.25  # of a beat: an agent that is awake anyway asks early

# First exchanges wait amid every other agent's handshake. Until this long after them, only a
# good reading of the shard's clock is owned up to.
SETTLE_S, SETTLING_ASK_S = 1.0, 0.1
GOOD_DOUBT_S = 0.02

_DELAY_DECAY = 0.8  # for each Grant, so that one slow one is soon forgotten


class Session:
    """Keeps every result until the shard's present owner says that it is saved."""

    def __init__(self, vantage: str, round: int, random: Random) -> None:
        self.vantage, self.round = vantage, round
        self.unsaved: list[Result] = []
        self.clock = ShardClock()
        self.ask_at = -math.inf  # even without results
        self.silent_at = -math.inf  # unless another Grant comes
        self._random = random
        self._asked_at = -math.inf
        self._settled_at = math.inf
        self._delay_s = self._return_s = 0.0
        self._beat_s = FIRST_BEAT_S
        self._rest_s = 0.0  # beyond a beat, once a shard that rests has answered the last Ask
        self._epoch, self._id, self._heard = NO_EPOCH, random.getrandbits(63), 0
        self._sent = self._saved = 0  # counts of this session's results

    def is_due(self, now: float, is_beat: bool = False) -> bool:
        """On another session's beat it joins in, so that all come to share one."""
        early_s = (JOINING if is_beat else SOONEST) * self._beat_s + self._rest_s
        if now >= self._asked_at + early_s or now >= self.ask_at:
            return True
        return self._sent < self._saved + len(self.unsaved) and self._epoch != NO_EPOCH

    def ask(self, now: float) -> Ask:
        first, results, doubt_s = self._sent, [], self.clock.doubt_s
        self._asked_at, self._rest_s, self.ask_at = now, 0.0, now + self._beat_s
        if self._epoch != NO_EPOCH:
            start = first - self._saved
            results = self.unsaved[start : start + MAX_ASK_RESULTS]
            self._sent = first + len(results)
            if start + MAX_ASK_RESULTS < len(self.unsaved):
                self.ask_at = now
        if doubt_s <= GOOD_DOUBT_S and now < self._settled_at:
            self._settled_at = now
        return Ask(
            self.vantage,
            self.round,
            self._epoch,
            self._id,
            self._heard,
            now,
            first,
            results,
            self._delay_s,
            doubt_s if now >= self._settled_at else math.inf,
            self._return_s,
        )

    def accept(
        self, grant: Grant, now: float, held_s: float = 0.0
    ) -> tuple[list[Probe], list[Result]]:
        """The probes that `grant` leases, and the results that it confirms as saved.

        A relay held it for `held_s`, which says nothing of the shard's clock or distance.
        """
        if grant.round != self.round or grant.session != self._id:
            return [], []
        if not grant.serial:
            self._restart(grant.epoch, now)
        elif grant.serial <= self._heard:
            return [], []
        self._heard, self._beat_s = grant.serial, min(grant.beat_s, MAX_BEAT_S)
        if grant.serial and (grant.beat_s > MAX_BEAT_S or self._rest_s):
            self._rest(grant)
        self.silent_at = now + grant.beat_s + SILENT_AFTER_S
        self.clock.observe(grant.asked_at, grant.heard_at, grant.clock + held_s, now)
        delay_s = now - self.clock.offset_s - grant.clock - min(held_s, grant.spare_s)
        self._delay_s = max(delay_s, self._delay_s * _DELAY_DECAY)
        self._return_s = grant.heard_at + self.clock.offset_s - grant.asked_at
        if self._asked_at < self._settled_at:
            wait_s = SETTLING_ASK_S if self.clock.doubt_s > GOOD_DOUBT_S else 0.0
            self.ask_at = min(self.ask_at, now + wait_s)
        if grant.resend_from is not None:
            self._sent, self.ask_at = grant.resend_from, now
        saved = self.unsaved[: grant.saved - self._saved]
        del self.unsaved[: len(saved)]
        self._saved, self._sent = grant.saved, max(self._sent, grant.saved)
        if saved and not (grant.probes or grant.hold_s):
            self.ask_at = now  # the end of the round may wait for this, unless the shard is busy
        fit = len(self.unsaved) < MAX_UNSAVED and self.clock.doubt_s <= MAX_DOUBT_S
        return grant.probes if fit else [], saved

    def _rest(self, grant: Grant) -> None:
        """An Ask that is lost may be the one that tells the shard of another relay."""
        self._rest_s = grant.beat_s - self._beat_s if grant.asked_at == self._asked_at else 0.0
        self.ask_at = self._asked_at + self._beat_s + self._rest_s

    def _restart(self, epoch: int, now: float) -> None:
        """A new owner has another clock, and none of the results that were not saved."""
        self._epoch, self._id = epoch, self._random.getrandbits(63)
        self._sent = self._saved = 0
        self.clock, self._settled_at, self.ask_at = ShardClock(), now + SETTLE_S, now
        self._delay_s = self._return_s = 0.0
