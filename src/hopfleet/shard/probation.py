"""When an agent that keeps dying may have work again."""

import math

SHORT_LIFE_S = 10.0  # well above the longest wait for a reply
MOST_SHORT_LIVES = 5  # in a row
FLAPS = 3  # short lives in a row that the operator is told of
GONE_S = 60.0  # after its last life, an agent is simply down
# That it must then last without work. The first is longer than a probe waits for an absent agent.
# They double, since some die only of work.
FIRST_TRIAL_S, LONGEST_TRIAL_S = 20.0, 600.0


class Probation:
    """One vantage's. Each return would renew the wait for it, and no probe might ever end."""

    def __init__(self) -> None:
        self._short_lives, self._trial_s = 0, 0.0
        self._up_since = self._working_since = math.inf
        self._flaps, self._lapsed_at = 0, -math.inf  # short lives in a row, excused or not

    def is_flapping(self, now: float) -> bool:
        """Not once its agent has stayed up, or away."""
        is_lasting = now > min(self._up_since + SHORT_LIFE_S, self._lapsed_at + GONE_S)
        return self._flaps >= FLAPS and not is_lasting

    @property
    def is_running(self) -> bool:
        """Whether an agent is up, and has yet to last long enough."""
        return self._up_since < self._working_since == math.inf and self._trial_s > 0

    def is_served(self, now: float) -> bool:
        """Ask whenever its agent is heard."""
        self._up_since = min(self._up_since, now)
        return now >= self._up_since + self._trial_s

    def admit(self, now: float) -> None:
        self._working_since = now

    def excuse(self) -> None:
        """Most agents have fallen silent together, so the fault is not theirs."""
        self._short_lives, self._trial_s = 0, 0.0

    def lapse(self, heard_at: float) -> None:
        """Its agent has restarted or fallen silent."""
        if heard_at >= self._up_since:
            self._flaps = self._flaps + 1 if heard_at < self._up_since + SHORT_LIFE_S else 0
            self._lapsed_at = heard_at
        life_s = heard_at - self._working_since
        self._up_since = self._working_since = math.inf
        if life_s >= SHORT_LIFE_S:
            self._short_lives, self._trial_s = 0, 0.0
        elif life_s >= 0:
            self._short_lives += 1
            if self._short_lives >= MOST_SHORT_LIVES:
                self._trial_s = min(max(2 * self._trial_s, FIRST_TRIAL_S), LONGEST_TRIAL_S)
