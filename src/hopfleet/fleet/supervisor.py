"""Keeps a set of processes running, and processes.json up to date.

The supervisor has no event loop and forks its children directly, so that 600 agents share one
copy of the interpreter and start in about a second.
"""

import fcntl
import gc
import logging
import os
import resource
import select
import signal
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from hopfleet.coordinator.disks import is_broken, is_full
from hopfleet.coordinator.processes import (
    MAX_FAILURES,
    STABLE_S,
    Process,
    adopt_orphans,
    fork,
    kill,
)
from hopfleet.coordinator.replica import Note
from hopfleet.core.durable import opened
from hopfleet.core.errors import HopfleetError, InputError

POLL_S = 0.1
STOP_POLL_S = 0.005
RESTART_S = 0.1  # doubled for each failure in a row
MAX_RESTART_S = 5.0
ROOM_CHECK_S = 2.0
GRACE_S = 1.0  # between SIGTERM and SIGKILL
LEAST_FILES = 128
MAX_NOTE_BYTES = 1 << 16

_STOP_SIGNALS = signal.SIGINT, signal.SIGTERM

log = logging.getLogger(__name__)


@dataclass
class Service:
    role: str
    name: str
    target: Callable[[], object]
    data_dir: Path | None = None
    listen: str | None = None
    runs: str | None = None  # the role of the program that it starts
    grace_s: float = GRACE_S
    starts: int = 0
    started: float = 0.0
    due: float = 0.0
    failures: int = 0


def _children(pid: int) -> list[int]:
    with suppress(OSError):
        return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split()))
    return []


@contextmanager
def exclusive(lock: Path) -> Iterator[None]:
    """`lock` is a directory, or a file that stands for its directory."""
    place, flags = (lock, os.O_RDONLY) if lock.is_dir() else (lock.parent, os.O_WRONLY | os.O_CREAT)
    if lock.exists() and is_broken(place):  # only a lock on a remote disk needs to write
        flags = os.O_RDONLY
    with opened(lock, flags) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"{place} is in use by another hopfleet") from None
        yield


class Supervisor:
    def __init__(self, listing: Path) -> None:
        self._listing = listing
        self._listed: list[Process] | None = None
        self._entries: dict[int, Process] = {}
        self._inbox, self._outbox = socket.socketpair(type=socket.SOCK_DGRAM)
        self._inbox.setblocking(False)
        self._outbox.setblocking(False)
        self._waiting: list[Service] = []
        self._running: dict[int, Service] = {}
        self._notes: dict[str, Note] = {}
        self._signals: list[int] = []
        self._room_checked = 0.0

    def __enter__(self) -> Self:
        adopt_orphans()
        # Every agent may connect to one replica, and the usual soft limit is 1,024 files.
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        if most_files < LEAST_FILES:  # or connections would fail, and be tried again for ever
            raise InputError(f"the limit on open files is {most_files}; raise it to 1,024 or more")
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        for number in _STOP_SIGNALS:
            signal.signal(number, lambda number, _: self._signals.append(number))
        return self

    def __exit__(self, *_: object) -> None:
        self._stop()
        self._inbox.close()
        self._outbox.close()

    def add(self, services: Sequence[Service]) -> None:
        self._waiting += services

    def tell(self, note: Note) -> None:
        """For children. A note that finds the supervisor busy is dropped, so keep repeating it."""
        try:
            self._outbox.send(msgspec.msgpack.encode(note))
        except BlockingIOError:
            log.debug("the supervisor is busy")

    def step(self) -> list[Note]:
        """Start what is due and wait a moment. Return the notes that came in."""
        self.heed_signals()
        self._reap()
        self._start()
        notes: list[Note] = []
        while select.select([self._inbox], [], [], 0 if notes else POLL_S)[0]:
            notes.append(msgspec.msgpack.decode(self._inbox.recv(MAX_NOTE_BYTES), type=Note))
        self._notes.update((note.replica, note) for note in notes)
        self._list()
        return notes

    def heed_signals(self) -> None:
        if self._signals:
            raise SystemExit(128 + self._signals[0])

    def check_room(self) -> None:
        """For a whole fleet: raise if its disks keep it from saving anything more."""
        if time.monotonic() < self._room_checked + ROOM_CHECK_S:
            return
        self._room_checked = time.monotonic()
        services = [*self._running.values(), *self._waiting]
        replicas = [s.data_dir for s in services if s.role == "coordinator" and s.data_dir]
        home = self._listing.parent
        for test, trouble in (
            (is_full, "is full; make room"),
            (is_broken, "takes no writes; mend it"),
        ):
            if test(home) or 2 * sum(map(test, replicas)) > len(replicas):
                raise HopfleetError(f"{home}: the disk {trouble}, and run again to go on")

    def _start(self) -> None:
        now = time.monotonic()
        due = [service for service in self._waiting if service.due <= now]
        if due:
            gc.freeze()  # or each child's collector would copy every page that it shares
            self._waiting = [service for service in self._waiting if service.due > now]
        for service in due:
            if service.data_dir:
                with suppress(OSError):  # then the service fails, and says why
                    service.data_dir.mkdir(parents=True, exist_ok=True)
            service.starts += 1
            service.started = now
            pid = fork(service.name, service.target, keep=(self._outbox.fileno(),))
            data_dir = str(service.data_dir) if service.data_dir else None
            self._running[pid] = service
            self._entries[pid] = Process(service.role, service.name, pid, data_dir, service.listen)

    def _reap(self) -> None:
        for service, code in self._ended():
            now = time.monotonic()
            failed = code > 0 and now - service.started < STABLE_S
            service.failures = service.failures + 1 if failed else 0
            if service.failures >= MAX_FAILURES:
                places = filter(None, (self._listing.parent, service.data_dir))
                if not any(is_full(place) or is_broken(place) for place in places):
                    raise HopfleetError(f"{service.role} {service.name} keeps failing")
                service.failures = MAX_FAILURES  # it is tried again until the disk takes writes
            log.warning(
                "%s %s ended with status %d; restarting it", service.role, service.name, code
            )
            service.due = now + min(RESTART_S * 2**service.failures, MAX_RESTART_S)
            self._waiting.append(service)

    def _ended(self) -> list[tuple[Service, int]]:
        ended = []
        while self._running and (child := os.waitpid(-1, os.WNOHANG))[0]:
            if service := self._running.pop(child[0], None):
                del self._entries[child[0]]
                self._notes.pop(service.name, None)
                ended.append((service, os.waitstatus_to_exitcode(child[1])))
        return ended

    def _list(self) -> None:
        processes = [
            *self._entries.values(),
            *(child for note in self._notes.values() for child in note.children),
            *(
                Process(service.runs, f"{service.name}.{service.runs}", child)
                for pid, service in self._running.items()
                if service.runs
                for child in _children(pid)
            ),
        ]
        if processes != self._listed:
            partial = self._listing.with_suffix(".partial")
            try:
                partial.write_bytes(msgspec.json.encode(processes))
                partial.replace(self._listing)
            except OSError as error:
                # None is better than one whose process ids may since have gone to others.
                with suppress(OSError):
                    self._listing.unlink()
                    log.warning("%s cannot be written: %s", self._listing, error.strerror)
                self._listed = None
            else:
                self._listed = processes

    def _stop(self) -> None:
        for pid in self._running:
            kill(pid, signal.SIGTERM)
        began = time.monotonic()
        while self._running:
            time.sleep(STOP_POLL_S)
            self._ended()
            for pid, service in self._running.items():
                if time.monotonic() > began + service.grace_s:
                    kill(pid)
        with suppress(ChildProcessError):
            while True:
                os.wait()  # their children, which the kernel is killing
        self._notes.clear()
        self._list()
