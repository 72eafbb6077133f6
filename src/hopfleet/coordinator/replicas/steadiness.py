"""When a worker that keeps failing may have work again."""

import math

FLAPS = 3  # failures with work, from which on it must first last without any
FIRST_TRIAL_S, LONGEST_TRIAL_S = 30.0, 1800.0  # each is twice the last
FORGIVEN_S = 600.0  # of steady work after its trial
MISSED_LOOKS = 2  # in a row. Looks are counted, so that the replica's own pause is no failure


class Steadiness:
    """One worker's, as one replica sees it. Each failure costs a takeover of all its roles."""

    def __init__(self) -> None:
        self._failures = self._missed = 0
        self._run: int | None = None
        self._has_work = False
        self._failed_at, self._trial_s = -math.inf, 0.0

    def is_steady(self, now: float) -> bool:
        return now >= self._failed_at + self._trial_s

    def look(self, is_fit: bool, run: int, has_work: bool, now: float) -> None:
        """`run` changes when the worker restarts, which may be between two looks."""
        self._missed = 0 if is_fit else self._missed + 1
        has_restarted, self._run = self._run not in (None, run), run
        if has_restarted or self._missed >= MISSED_LOOKS:
            self._fail(now)
        elif is_fit:
            self._has_work = has_work
            if now > self._failed_at + self._trial_s + FORGIVEN_S:
                self._failures, self._trial_s = 0, 0.0

    def _fail(self, now: float) -> None:
        self._failed_at = now
        if self._has_work:
            self._has_work = False
            self._failures += 1
            if self._failures >= FLAPS:
                self._trial_s = min(max(2 * self._trial_s, FIRST_TRIAL_S), LONGEST_TRIAL_S)
