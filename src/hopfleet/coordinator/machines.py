"""What a machine has to offer, and how much of that its processes get."""

import asyncio
import os
import time
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import Annotated, NoReturn

import msgspec
import psutil

ROLE_BYTES = 2e9  # of memory
PULSE_S, SAMPLE_S = 0.05, 1.0
SAMPLES = 5  # whose median counts, so that a single pause does not
SLOW, SLOWEST = 0.6, 0.05
# A machine without work cannot tell whether it is still slow, so it is tried, ever more seldom.
FIRST_REST_S, LONGEST_REST_S = 30.0, 1800.0


class Machine(msgspec.Struct, frozen=True):
    cores: Annotated[int, msgspec.Meta(ge=1)]
    memory_bytes: int
    kernel: int = 0  # the same for all processes of one machine
    all_cores: int = 0  # of which it may offer fewer
    pool: int = 0  # the same for processes that compete for the same cores on equal terms

    @property
    def room(self) -> float:
        """For so many roles."""
        return max(1.0, min(self.cores, self.memory_bytes // ROLE_BYTES))


def this_machine(cores: int | None = None) -> Machine:
    allowed = sorted(os.sched_getaffinity(0))
    kernel = zlib.crc32(Path("/proc/sys/kernel/random/boot_id").read_bytes())
    terms = f"{Path('/proc/self/cgroup').read_text()} {allowed} {os.nice(0)}"
    cores, pool = cores or len(allowed), zlib.crc32(terms.encode(), kernel)
    return Machine(cores, psutil.virtual_memory().total, kernel, max(cores, len(allowed)), pool)


def shares(workers: Sequence[Machine]) -> Iterator[tuple[float, float]]:
    """The cores and the bytes that each has to itself, since several may be on one machine."""
    for each in workers:
        offered = sum(other.cores for other in workers if other.pool == each.pool)
        sharing = sum(other.kernel == each.kernel for other in workers)
        yield each.cores * min(1.0, each.all_cores / offered), each.memory_bytes / sharing


class Speedometer:
    """The share of the time for which a machine's roles are neither paused nor kept from a core,
    other than by each other. It is 1 unless that is far less."""

    def __init__(self, machine: Machine, pids: Callable[[], list[int]]) -> None:
        self.speed = 1.0
        self.heeds_waits = True  # for a core, which is no use where every machine is this one
        self._machine, self._pids = machine, pids
        self._samples = deque([1.0] * SAMPLES, SAMPLES)
        self._rest_s, self._slow_at = FIRST_REST_S, -LONGEST_REST_S

    async def run(self) -> NoReturn:
        clock = asyncio.get_running_loop().time
        while True:
            began, before, lost_s = clock(), _waits([os.getpid(), *self._pids()]), 0.0
            while (asleep_at := clock()) < began + SAMPLE_S:
                worked = time.process_time()
                await asyncio.sleep(PULSE_S)
                lost_s += max(0.0, clock() - asleep_at - PULSE_S - (time.process_time() - worked))
            waits = {pid: wait_s - before[pid] for pid, wait_s in _waits(before).items()}
            lost_s -= waits.pop(os.getpid(), 0.0)
            lost_s = max([lost_s, *waits.values()]) if self.heeds_waits else lost_s
            crowding = max(1.0, len(waits) / self._machine.cores)
            self.note(crowding * (1 - lost_s / (clock() - began)), clock())

    def note(self, sample: float, now: float) -> None:
        self._samples.append(sample)
        if (usual := median(self._samples)) < SLOW:
            if self.speed == 1:
                is_relapse = now < self._slow_at + 2 * self._rest_s
                self._rest_s = min(2 * self._rest_s, LONGEST_REST_S) if is_relapse else FIRST_REST_S
            self.speed, self._slow_at = min(self.speed, max(usual, SLOWEST)), now
        elif now > self._slow_at + self._rest_s:
            self.speed = 1.0


def _waits(pids: Iterable[int]) -> dict[int, float]:
    """The seconds for which each has been ready to run, and did not."""
    waits = {}
    for pid in pids:
        with suppress(OSError):
            waits[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return waits
