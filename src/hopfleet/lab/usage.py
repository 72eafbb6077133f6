"""What a round costs: CPU time and memory, by the role of each process."""

import time
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress

import msgspec
import psutil

MAX_DUTY = 0.02  # of one core, for each of the two kinds of sample


class Usage(msgspec.Struct):
    """From samples, so a process's last moments, and very short-lived ones, are left out."""

    cpu_s: dict[str, float]
    peak_mb: dict[str, float]  # proportional set size: a shared page is split among its users
    peak_total_mb: float


class Meter:
    def __init__(self) -> None:
        self._cpu_s: dict[tuple[str, int], float] = {}
        self._peaks: Counter[str] = Counter()
        self._peak_total = 0
        self._cpu_due = self._memory_due = 0.0

    def sample(self, roles: Mapping[int, str]) -> None:
        """`roles` is by process id. Call often: it does nothing unless a sample is due."""
        if (began := time.monotonic()) >= self._cpu_due:
            for pid, role in roles.items():
                with suppress(psutil.Error):
                    times = psutil.Process(pid).cpu_times()
                    self._cpu_s[role, pid] = times.user + times.system
            self._cpu_due = _due(began)
        if (began := time.monotonic()) >= self._memory_due:
            held: Counter[str] = Counter()
            for pid, role in roles.items():
                with suppress(psutil.Error):
                    held[role] += psutil.Process(pid).memory_full_info().pss
            self._peaks |= held
            self._peak_total = max(self._peak_total, held.total())
            self._memory_due = _due(began)

    def usage(self) -> Usage:
        cpu_s: dict[str, float] = {}
        for (role, _), seconds in sorted(self._cpu_s.items()):
            cpu_s[role] = round(cpu_s.get(role, 0.0) + seconds, 2)
        peak_mb = {role: round(self._peaks[role] / 1e6, 1) for role in cpu_s}
        return Usage(cpu_s, peak_mb, round(self._peak_total / 1e6, 1))


def _due(began: float) -> float:
    return began + (time.monotonic() - began) / MAX_DUTY
