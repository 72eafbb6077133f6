"""The agent's side of the Ask/Grant exchange with one shard in one round."""

import math
from random import Random

from hopfleet.agent.clock import ShardClock
from hopfleet.core.probes import Ask, Grant, Probe, Result

MAX_ASK_RESULTS = 4_096
MAX_UNSAVED = 100_000  # with this many results waiting, leases are left unused
NO_EPOCH = -1

# First exchanges include connecting, amid every other agent's. Until this long after them, only
# a good reading of the shard's clock is owned up to, so that a passing doubt slows nobody.
SETTLE_S = 1.0
GOOD_DOUBT_S = 0.02

_ROUND_TRIP_DECAY = 0.8  # for each exchange, so that one slow answer is soon forgotten
_MAX_ROUND_TRIP_S = 1.0


class Session:
    """Keeps every result until the shard's present owner says that it is saved."""

    def __init__(self, vantage: str, round: int, random: Random) -> None:
        self.vantage, self.round = vantage, round
        self.unsaved: list[Result] = []
        self.ask_at = -math.inf  # when the next Ask is due
        self.clock = ShardClock()
        self._random = random
        self._pending: Ask | None = None
        self._asked_at = self._settled_at = self._round_trip_s = 0.0
        self._serial = self._heard = 0
        self._epoch, self._id = NO_EPOCH, 0
        self._received = self._saved = 0  # counts of this session's results

    def ask(self, now: float) -> Ask:
        """The next Ask. From here on, Grants for earlier ones are ignored."""
        self._serial += 1
        self._asked_at = now
        start = self._received - self._saved
        doubt_s = self.clock.latest - self.clock.earliest
        self._pending = ask = Ask(
            self.vantage,
            self.round,
            self._epoch,
            self._id,
            self._serial,
            self._heard,
            self._received,
            self.unsaved[start : start + MAX_ASK_RESULTS],
            self._saved,
            self._round_trip_s,
            doubt_s if doubt_s <= GOOD_DOUBT_S or now >= self._settled_at else math.inf,
        )
        return ask

    def accept(self, ask: Ask, grant: Grant, now: float) -> tuple[list[Probe], list[Result]]:
        """The probes that `grant` leases, and the results that it confirms as saved."""
        if ask is not self._pending:
            return [], []
        self._pending = None
        self.ask_at = self._asked_at + grant.ask_again_s
        if grant.round != self.round:
            return [], []
        new_owner = grant.epoch != self._epoch or grant.received < self._received
        if new_owner:
            self._restart(grant.epoch, now)
        self._heard = ask.serial
        self.clock.observe(grant.clock, self._asked_at, now)
        if new_owner:
            return [], []

        peak = max(now - self._asked_at, self._round_trip_s * _ROUND_TRIP_DECAY)
        self._round_trip_s = min(peak, _MAX_ROUND_TRIP_S)
        self._received = grant.received
        saved = self.unsaved[: grant.saved - self._saved]
        del self.unsaved[: len(saved)]
        self._saved = grant.saved
        if len(ask.results) == MAX_ASK_RESULTS:
            self.ask_at = now
        return grant.probes if len(self.unsaved) < MAX_UNSAVED else [], saved

    def _restart(self, epoch: int, now: float) -> None:
        """A new owner has another clock, and none of the results that were not saved."""
        self._epoch, self._id = epoch, self._random.getrandbits(63)
        self._received = self._saved = 0
        self.clock, self._settled_at = ShardClock(), now + SETTLE_S
