"""What one agent's lateness costs, and what is done about it. See journal/fleet/late-agents.md."""

import math

SPELL_S = 5.0  # over which agents are judged; longer than a lease takes to be overdue
DEAR_S = 2.0  # for each wave of probes, beyond twice what the usual agent takes
DEAR_SPELLS = 2  # in a row, since a single hiccup can spoil one
TRY_S, OVERDUE_TRY_S = 0.1, 4.0  # that a wasted lease takes besides its messages' ways
WAVE = 3  # the unluckiest of some twenty probes wastes so many times the mean
MISSING_LOOKS = 3  # in a row, after which its missed slots are no hiccup
LEAD_FADE = 0.98  # for each look
FIRST_REST_S, LONGEST_REST_S = 20.0, 600.0


class Punctuality:
    """An agent that keeps missing slots gets a lead of its own. Every wave of probes waits for its
    slowest vantage, so one that is still far dearer than the others is set aside for a while."""

    def __init__(self) -> None:
        self.sent = self.missed = self.overdue = 0  # how its leases have ended in this spell
        self.lead_s = self._unreported_s = 0.0
        self.why_aside: str | None = None
        self._counted = 0, 0  # `sent` and `missed` at the last look
        self._looks, self._ways_s, self._missing, self._dear = 0, 0.0, 0, 0
        self._rest_s, self._rests_until = 0.0, -math.inf

    def miss(self, ago_s: float) -> None:
        """It says that it could not use a slot of so long ago."""
        self.missed += 1
        self._unreported_s += max(ago_s, 0.0)

    def look(self, delay_s: float, ways_s: float) -> None:
        """`delay_s` is that of its recent Grants, and `ways_s` its notice plus a result's way."""
        self._looks += 1
        self._ways_s += ways_s
        if (counted := (self.sent, self.missed)) != self._counted:
            self._missing = self._missing + 1 if self.missed > self._counted[1] else 0
            self._counted = counted
            if self._missing >= MISSING_LOOKS and delay_s > self.lead_s:
                self.lead_s = delay_s
        if delay_s < self.lead_s:
            self.lead_s = max(delay_s, LEAD_FADE * self.lead_s)

    @property
    def cost_s(self) -> float:
        """The time that it has taken in this spell to get a wave of probes sent and reported."""
        wasted_s = self.missed * (self._usual_ways_s + TRY_S) + self._unreported_s
        wasted_s += self.overdue * OVERDUE_TRY_S
        return self._usual_ways_s + WAVE * wasted_s / max(self.sent, 1)

    @property
    def _usual_ways_s(self) -> float:
        return self._ways_s / max(self._looks, 1)

    def judge(self, ways_s: float, usual_s: float) -> str | None:
        """End the spell, and say why it should be set aside, if it should."""
        self._dear = self._dear + 1 if _is_dear(self.cost_s, usual_s) else 0
        why = None
        if self._dear >= DEAR_SPELLS:
            why = f"its messages take {1000 * ways_s:.0f} ms"
            if ways_s < DEAR_S / 2 and (wasted := self.missed + self.overdue):
                why = f"it uses only {self.sent / (self.sent + wasted):.0%} of its slots"
        self.sent = self.missed = self.overdue = self._looks = 0
        self._counted, self._ways_s, self._unreported_s = (0, 0), 0.0, 0.0
        return why

    def set_aside(self, why: str, now: float) -> None:
        """Some are late only under load, so each relapse doubles the rest."""
        is_relapse = now < self._rests_until + LONGEST_REST_S
        self._rest_s = min(2 * self._rest_s, LONGEST_REST_S) if is_relapse else FIRST_REST_S
        self.why_aside, self._rests_until = why, now + self._rest_s

    def may_return(self, ways_s: float, usual_s: float, now: float) -> bool:
        return not self.why_aside or (now >= self._rests_until and not _is_dear(ways_s, usual_s))

    def admit(self) -> None:
        self.why_aside = None


def _is_dear(cost_s: float, usual_s: float) -> bool:
    return cost_s > DEAR_S + 2 * usual_s
