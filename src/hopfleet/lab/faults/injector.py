"""Kills and freezes the processes in processes.json, and wipes or rolls back their disks."""

import logging
import os
import random
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from enum import StrEnum
from pathlib import Path
from typing import Self

import msgspec

PAUSE_S = 0.5, 8.0  # from well within a role lease to well past it
# Nothing outside shows when a replica has caught up, and a second disk lost before then would be
# a majority's failure. So disks are left alone this long after one was lost.
CATCH_UP_S = 15.0
POLL_S = 0.05

log = logging.getLogger(__name__)


class Kind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PAUSE_TREE = "pause with children"
    WIPE = "wipe"
    ROLL_BACK = "roll back"


_PAUSE_KINDS = Kind.PAUSE, Kind.PAUSE_TREE
_DISK_KINDS = Kind.WIPE, Kind.ROLL_BACK
_USUAL_KINDS = Kind.KILL, *Kind  # as many kills as pauses
_WEIGHTS = {"coordinator": 3, "shard": 3}  # they hold the results and the leases


class Listed(msgspec.Struct, frozen=True):
    role: str
    name: str
    pid: int
    data_dir: str | None = None


class Fault(msgspec.Struct, frozen=True):
    at: float  # Unix time
    kind: Kind
    role: str
    names: list[str]
    lasted_s: float

    def __str__(self) -> str:
        paused = f" for {self.lasted_s:.1f} s" if self.kind in _PAUSE_KINDS else ""
        return f"{self.kind} {', '.join(self.names)}{paused}"


class Injector:
    """One fault at a time, on a minority of one role's processes, or on the only one.

    It signals only descendants of `fleet_pid`, and touches only directories inside `state`.
    `every_s` is the mean time from the end of one fault to the next.
    """

    def __init__(
        self,
        state: Path,
        fleet_pid: int,
        seed: int,
        every_s: float = 10.0,
        *,
        kinds: Sequence[Kind] = _USUAL_KINDS,
    ) -> None:
        self.faults: list[Fault] = []
        self._state = state.resolve()
        self._fleet_pid = fleet_pid
        self._random = random.Random(seed)
        self._every_s, self._kinds = every_s, kinds
        self._stopping = threading.Event()
        self._disks_safe_at = 0.0

    def __enter__(self) -> Self:
        self._pool = ThreadPoolExecutor(1)
        self._running = self._pool.submit(self._run)
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._pool.shutdown()
        self._running.result()

    def listing(self) -> list[Listed]:
        try:
            content = (self._state / "processes.json").read_bytes()
        except FileNotFoundError:
            return []
        ours = set(_tree(self._fleet_pid)[1:])
        return [
            each for each in msgspec.json.decode(content, type=list[Listed]) if each.pid in ours
        ]

    def strike(self, kind: Kind, names: Collection[str], after_s: float = 0.0) -> Fault | None:
        """Return None if the victims have gone by then. A disk rolls back to how it is now."""
        with tempfile.TemporaryDirectory(dir=self._state.parent, prefix="faults-") as spare:
            if kind is Kind.ROLL_BACK:
                for victim in self._named(names):
                    with _frozen(victim.pid), suppress(shutil.Error, FileNotFoundError):
                        shutil.copytree(self._disk(victim), Path(spare, victim.name))
            if self._stopping.wait(after_s) or not (victims := self._named(names)):
                return None
            began = time.time()
            if kind in _PAUSE_KINDS:
                with _frozen(*(each.pid for each in victims), children=kind is Kind.PAUSE_TREE):
                    self._stopping.wait(self._random.uniform(*PAUSE_S))
            else:
                for victim in victims:
                    self._kill(victim, Path(spare) if kind in _DISK_KINDS else None)
            fault = Fault(began, kind, victims[0].role, sorted(names), time.time() - began)
        log.info("%s", fault)
        self.faults.append(fault)
        return fault

    def _run(self) -> None:
        while not self._stopping.wait(POLL_S):
            gap_s = self._every_s * self._random.uniform(0.5, 1.5)
            kind = self._random.choice(self._kinds)
            if kind in _DISK_KINDS and time.monotonic() + gap_s < self._disks_safe_at:
                continue
            # Only a roll-back has to know its victim early. The others may hit short-lived ones.
            early = kind is Kind.ROLL_BACK
            if self._stopping.wait(gap_s / 2 if early else gap_s):
                return
            if names := self._draw(kind):
                self.strike(kind, names, gap_s / 2 if early else 0)

    def _draw(self, kind: Kind) -> list[str]:
        by_role: dict[str, list[str]] = {}
        for each in self.listing():
            if each.data_dir or kind not in _DISK_KINDS:
                by_role.setdefault(each.role, []).append(each.name)
        if not by_role:
            return []
        roles = sorted(by_role)
        weights = [_WEIGHTS.get(role, 1) for role in roles]
        names = sorted(by_role[self._random.choices(roles, weights)[0]])
        minority = max(1, (len(names) - 1) // 2)
        return self._random.sample(names, self._random.randint(1, minority))

    def _named(self, names: Collection[str]) -> list[Listed]:
        return [each for each in self.listing() if each.name in names]

    def _disk(self, victim: Listed) -> Path:
        disk = Path(victim.data_dir or self._state).resolve()
        if self._state not in disk.parents:
            raise ValueError(f"{victim.name} has no data_dir inside {self._state}")
        return disk

    def _kill(self, victim: Listed, spare: Path | None) -> None:
        if spare is None:
            _signal([victim.pid], signal.SIGKILL)
            return
        disk = self._disk(victim)
        with _frozen(victim.pid) as tree:  # so that no restart comes between the steps
            with suppress(FileNotFoundError):
                disk.rename(spare / f"{victim.name}.lost")
                (spare / victim.name).rename(disk)  # if there is an old copy
            _signal(tree, signal.SIGKILL)
        self._disks_safe_at = time.monotonic() + CATCH_UP_S


def _tree(pid: int) -> list[int]:
    """The process, and then its descendants."""
    children: dict[int, list[int]] = {}
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            parent = int((path / "stat").read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent, []).append(int(path.name))
    found = [pid]
    for parent in found:
        found += children.get(parent, ())
    return found


@contextmanager
def _frozen(*pids: int, children: bool = True) -> Iterator[list[int]]:
    frozen = [each for pid in pids for each in _tree(pid)] if children else list(pids)
    # A frozen process may be killed and its number reused; a handle stays true to it.
    handles = []
    try:
        for pid in frozen:
            with suppress(ProcessLookupError):
                handles.append(os.pidfd_open(pid))
                signal.pidfd_send_signal(handles[-1], signal.SIGSTOP)
        yield frozen
    finally:
        for handle in handles:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, signal.SIGCONT)
            os.close(handle)


def _signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
