"""A router's token bucket, and the counters that the audit reads.

Requests are made known when they are sent and judged by when they arrive, so they come out of
order by as much as forward delays differ.
"""

import math
import random
from bisect import bisect_left, bisect_right, insort
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import chain, repeat
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.emulator.tables import Table

DISORDER_S = 2.0  # no request is made known later than this after a newer one
MAX_LAG_S = 0.5  # an emulator that falls further behind voids the run
FORMAT = 2
LEARNING_S = 5.0  # after a router's first drop, in which a fleet may still be finding its limit
OVERRUN_STEP_S = 0.1  # of a router's overruns within it, one's time is kept
_SLACK_S = 1e-6  # for rounding, so that a schedule exactly at the limit passes

TALLY = np.dtype(
    [
        ("router", "i4"),
        ("requests", "i8"),
        ("drops", "i8"),
        ("peak", "i8"),  # the most requests in any sliding second
        ("first_request_s", "f8"),
        ("first_overrun_s", "f8"),  # infinite when there was none
        ("last_overrun_s", "f8"),
        ("later_drops", "i8"),  # more than LEARNING_S after the first
    ]
)
OVERRUN = np.dtype([("router", "i4"), ("at_s", "f8")])


@dataclass(frozen=True)
class Counters:
    tallies: Table  # one TALLY for each router that was asked for an error and is not silent
    probes: int  # all packets received
    malformed: int = 0
    overflows: int = 0  # datagrams that the emulator's sockets lost
    lag_s: float = 0.0  # the most that it fell behind
    echoes: Table = field(default_factory=lambda: np.zeros(0, TALLY))  # the same for Echo Requests
    overrun_times: Table = field(default_factory=lambda: np.zeros(0, OVERRUN))
    changes: tuple[Change, ...] = ()  # the log of what truly changed
    changed_at_s: tuple[float, ...] = ()  # on any host, and also as each transient ended
    began_s: float = math.inf  # at the first probe
    ended_s: float = 0.0  # at the last
    # The requests that would have gone elsewhere a moment before, and when they arrived.
    diverted: Table = field(default_factory=lambda: np.zeros(0, OVERRUN))

    @property
    def failed_links(self) -> tuple[int, ...]:
        """Those that have failed, and not returned."""
        kinds = Kind.LINK_DOWN, Kind.LINK_UP
        last = {change.subject: change.kind for change in self.changes if change.kind in kinds}
        return tuple(link for link, kind in last.items() if kind is Kind.LINK_DOWN)

    @property
    def overruns(self) -> Table:
        """The tallies of the routers that were overrun."""
        return np.compress(np.isfinite(self.tallies["first_overrun_s"]), self.tallies)

    @property
    def void(self) -> bool:
        """Whether the emulator struggled so much that the run proves nothing."""
        return self.overflows > 0 or self.lag_s > MAX_LAG_S

    @classmethod
    def combine(cls, parts: Iterable["Counters"]) -> "Counters":
        hosts = list(parts)
        return cls(
            np.sort(np.concatenate([host.tallies for host in hosts]), order="router"),
            sum(host.probes for host in hosts),
            sum(host.malformed for host in hosts),
            sum(host.overflows for host in hosts),
            max(host.lag_s for host in hosts),
            np.sort(np.concatenate([host.echoes for host in hosts]), order="router"),
            np.concatenate([host.overrun_times for host in hosts]),
            max(hosts, key=lambda host: (len(host.changes), -host.began_s)).changes,
            tuple(sorted(at_s for host in hosts for at_s in host.changed_at_s)),
            min(host.began_s for host in hosts),
            max(host.ended_s for host in hosts),
            np.concatenate([host.diverted for host in hosts]),
        )

    def save(self, file: Path | BinaryIO) -> None:
        log: dict[str, Any] = {"changes": msgspec.json.encode(self.changes)}
        np.savez(file, format=FORMAT, **(vars(self) | log))

    @classmethod
    def load(cls, file: Path | BinaryIO) -> "Counters":
        try:
            with np.load(file) as saved:
                if saved["format"] != FORMAT:
                    raise ValueError(
                        f"their format is {saved['format']}, not {FORMAT}; emulate again"
                    )
                figures = {
                    n: saved[n].item() for n in ("probes", "malformed", "overflows", "lag_s")
                }
                return cls(saved["tallies"], echoes=saved["echoes"], **figures, **_course(saved))
        except (OSError, ValueError, KeyError) as error:
            raise InputError(f"{file} holds no router counters: {error}") from None


def _course(saved: Mapping[str, Table]) -> dict[str, Any]:
    if "changes" not in saved:  # an earlier release's, whose links could only fail
        times = [float(at_s) for at_s in saved.get("failed_at_s", ())]
        failed = zip(saved["failed_links"].tolist(), chain(times, repeat(0.0)), strict=False)
        changes = tuple(Change(Kind.LINK_DOWN, *each) for each in failed)
        return {"changes": changes, "changed_at_s": tuple(times)}
    return {
        **{name: saved[name] for name in ("overrun_times", "diverted") if name in saved},
        "changes": msgspec.json.decode(saved["changes"].item(), type=tuple[Change, ...]),
        "changed_at_s": tuple(saved["changed_at_s"].tolist()),
        **{name: saved[name].item() for name in ("began_s", "ended_s")},
    }


class Tokens:
    """A request gets a token only if every token handed out so far stays covered.

    So the bucket drops something exactly when one fed in arrival order would, though where two
    requests compete, the one made known first wins.
    """

    __slots__ = ("_full_at", "_granted", "_interval_s", "_room", "_tolerance_s")

    def __init__(self, rate: float, burst: int) -> None:
        self._interval_s = 1 / rate
        self._tolerance_s = (burst - 1) / rate + _SLACK_S
        self._room = 16
        # When tokens were taken and, after each, when the bucket would be full again.
        self._granted = [-math.inf]
        self._full_at = [-math.inf]

    def take(self, at_s: float) -> bool:
        granted, full_at = self._granted, self._full_at
        if len(granted) > self._room:
            old = bisect_left(granted, at_s - DISORDER_S, 1) - 1
            del granted[:old], full_at[:old]
            self._room = 2 * len(granted) + 16
        place = bisect_right(granted, at_s, 1)
        full, taken_s, end, updated = full_at[place - 1], at_s, place, []
        while True:  # push the later tokens back, until one is not affected
            if full - taken_s > self._tolerance_s:
                return False
            full = (full if full > taken_s else taken_s) + self._interval_s
            updated.append(full)
            if end == len(granted) or full <= (taken_s := granted[end]):
                break
            end += 1
        granted.insert(place, at_s)
        full_at[place:end] = updated
        return True


class DrainedTokens(Tokens):
    """A bucket that also serves other people's requests, which arrive at random."""

    __slots__ = ("_next_s", "_others_rate", "_rng")

    def __init__(self, rate: float, burst: int, others_rate: float, rng: random.Random) -> None:
        super().__init__(rate, burst)
        self._others_rate, self._rng = others_rate, rng
        self._next_s = -math.inf

    def take(self, at_s: float) -> bool:
        idle_s = at_s - 2 * self._tolerance_s - self._interval_s
        if self._next_s < idle_s:  # what came before has been refilled
            self._next_s = idle_s + self._rng.expovariate(self._others_rate)
        while self._next_s < at_s:
            super().take(self._next_s)
            self._next_s += self._rng.expovariate(self._others_rate)
        return super().take(at_s)


class Windows:
    """So many replies in each fixed window, however they bunch."""

    __slots__ = ("_allowed", "_phase_s", "_used", "_window_s")

    def __init__(self, rate: float, window_s: float, phase_s: float) -> None:
        self._allowed, self._window_s, self._phase_s = rate * window_s, window_s, phase_s
        self._used: Counter[float] = Counter()

    def take(self, at_s: float) -> bool:
        self._used[window := (at_s - self._phase_s) // self._window_s] += 1
        return self._used[window] <= self._allowed


class Meter:
    """Counts a router's requests and drops, and judges each sliding second against `rate`."""

    __slots__ = (
        *("_arrivals", "_counted", "_first_drop_s", "_room", "drops", "first_overrun_s"),
        *("first_request_s", "last_overrun_s", "later_drops", "overrun_s", "peak", "rate"),
        "requests",
    )

    def __init__(self, rate: float) -> None:
        self.rate = rate
        self.requests = self.drops = self.later_drops = self.peak = 0
        self.first_request_s = self.first_overrun_s = self._first_drop_s = math.inf
        self.last_overrun_s = -math.inf
        self.overrun_s: dict[float, float] = {}
        self._arrivals: list[float] = []
        self._counted = 0  # arrivals whose sliding second is complete and counted
        self._room = 16

    def record(self, arrival_s: float, answered: bool) -> None:
        self.requests += 1
        insort(self._arrivals, arrival_s)
        if len(self._arrivals) > self._room:
            self._forget(arrival_s - DISORDER_S)
        if not answered:
            self.drops += 1
            self._first_drop_s = min(self._first_drop_s, arrival_s)
            self.later_drops += arrival_s > self._first_drop_s + LEARNING_S
            self._overrun(arrival_s)

    def tally(self, router: int) -> tuple[float, ...]:
        self._count(len(self._arrivals))
        times = self.first_request_s, self.first_overrun_s, self.last_overrun_s
        return router, self.requests, self.drops, self.peak, *times, self.later_drops

    def _overrun(self, at_s: float) -> None:
        self.first_overrun_s = min(self.first_overrun_s, at_s)
        self.last_overrun_s = max(self.last_overrun_s, at_s)
        self.overrun_s[at_s // OVERRUN_STEP_S] = at_s

    def _count(self, end: int) -> None:
        arrivals = self._arrivals
        self.first_request_s = min(self.first_request_s, arrivals[0])
        for n in range(self._counted, end):
            second = n + 1 - bisect_right(arrivals, arrivals[n] - 1 + _SLACK_S)
            if second > self.peak:
                self.peak = second
            if second > self.rate:
                self._overrun(arrivals[n])

    def _forget(self, settled_s: float) -> None:
        arrivals = self._arrivals
        end = bisect_left(arrivals, settled_s)
        self._count(end)
        old = bisect_left(arrivals, settled_s - 1)
        del arrivals[:old]
        self._counted = end - old
        self._room = 2 * len(arrivals) + 16


class Bucket(Meter):
    """One limit for all of a router's errors."""

    __slots__ = ("_take",)

    def __init__(self, rate: float, burst: int) -> None:
        super().__init__(rate)
        self._take = Tokens(rate, burst).take

    def request(self, arrival_s: float) -> bool:
        """Count a request for an error, and say whether the router sends it."""
        self.record(arrival_s, sent := self._take(arrival_s))
        return sent
