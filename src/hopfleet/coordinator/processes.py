"""Child processes that start in milliseconds and never outlive their parent."""

import asyncio
import ctypes
import faulthandler
import logging
import multiprocessing
import os
import pickle
import signal
import socket
import threading
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Generic, NamedTuple, NoReturn, TypeVar

import msgspec
import psutil

from hopfleet.core.errors import HopfleetError, InputError, complaint

READ_BYTES = 1 << 16
MAX_FAILURES = 5  # in a row, not counting kills, before a process is held to be broken
STABLE_S = 30.0  # a process that lived this long was not failing in a row
RECENT_S = 60.0  # for which a child that kept failing is reported
BEAT_S = 0.5
FROZEN_BEATS = 8  # that a child has missed while it did no work

T = TypeVar("T")
R = TypeVar("R")

_BEAT = b"."  # no pickle begins with it
_FATAL = b"Fatal Python error"  # what faulthandler writes first
_WORKING = psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_prctl = ctypes.CDLL(None).prctl

log = logging.getLogger(__name__)


class Process(msgspec.Struct, frozen=True):
    """One entry of processes.json."""

    role: str
    name: str
    pid: int
    data_dir: str | None = None
    listen: str | None = None


def fork(name: str, target: Callable[[], object], keep: tuple[int, ...] = ()) -> int:
    """Run `target` in a child that inherits only the standard streams and the files in `keep`.

    The caller must hold no lock in another thread. The kernel kills the child, even a frozen one,
    when the calling thread ends.
    """
    parent = os.getpid()
    if pid := os.fork():
        return pid
    code = 1
    try:
        die_with_parent()
        if os.getppid() == parent:
            _detach(keep)
            _run(name, target)
            code = 0
    except Struck as error:
        log.warning("%s stopped: %s", name, error)
        kill(os.getpid())
    except BaseException as error:
        if line := complaint(error):
            log.error("%s stopped: %s", name, line)
        else:
            log.exception("%s failed", name)
    finally:
        os._exit(code)


def _detach(keep: tuple[int, ...]) -> None:
    faulthandler.disable()  # its file is about to be closed
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent to act on
    for file in {int(path.name) for path in Path("/proc/self/fd").iterdir()} - {0, 1, 2, *keep}:
        with suppress(OSError):  # the listing's own is closed already
            os.close(file)


def _run(name: str, target: Callable[[], object]) -> None:
    multiprocessing.current_process().name = name  # for log records
    if isinstance(work := target(), Coroutine):
        # Not asyncio.run, which would wait for threads and free a planner's objects one by one.
        asyncio.new_event_loop().run_until_complete(work)


async def until_terminated(work: Awaitable[object]) -> None:
    """Let SIGTERM cancel `work`, for a process that has something to tidy up."""
    task = asyncio.ensure_future(work)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    with suppress(asyncio.CancelledError):
        await task


def die_with_parent() -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def adopt_orphans() -> None:
    """Become the parent of descendants that lose theirs, so as to wait for them all."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def kill(pid: int, how: signal.Signals = signal.SIGKILL) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, how)


class Died(HopfleetError):
    """A child ended without an answer."""


class Struck(Died):
    """A process that this one cannot do without was killed. That is no failure of its own."""


class Crashed(HopfleetError):
    """A child failed by a fault in the program, and not in its machine or its input."""


class _Failures(NamedTuple):
    in_a_row: int
    cause: str
    at: float


class ForkServer:
    """Forks on behalf of a process that will have threads. Make it before the first of them."""

    def __init__(self, name: str) -> None:
        self._orders, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._orders.setblocking(False)
        with theirs:
            self._pid = pid = fork(name, partial(_serve, theirs), keep=(theirs.fileno(),))
        self._children = {pid: Process("forkserver", name, pid)}
        self._failures: dict[str, _Failures] = {}

    @property
    def failing(self) -> str | None:
        """Why a child keeps failing, if one does."""
        recent = (each for each in self._failures.values() if time.monotonic() < each.at + RECENT_S)
        return next((each.cause for each in recent if each.in_a_row >= MAX_FAILURES), None)

    def pids(self) -> list[int]:
        return [pid for pid in self._children if pid != self._pid]

    def is_working(self, name: str) -> bool:
        """Whether a thread of that child runs, or waits only for a core or a page."""
        with suppress(psutil.Error):
            for pid in (each.pid for each in self._children.values() if each.name == name):
                threads = (psutil.Process(each.id) for each in psutil.Process(pid).threads())
                return any(each.status() in _WORKING for each in threads)
        return False

    def listing(self) -> list[Process]:
        helpers = [
            Process("helper", f"{each.name}.helper-{n}", pid)
            for each in self._children.values()
            if each.pid != self._pid
            for n, pid in enumerate(_children_of(each.pid))
        ]
        return [*self._children.values(), *helpers]

    async def watch(self) -> NoReturn:
        with suppress(ConnectionResetError):  # it has left an order unread
            await asyncio.get_running_loop().sock_recv(self._orders, 1)
        if os.WIFSIGNALED((await asyncio.to_thread(os.waitpid, self._pid, 0))[1]):
            raise Struck("the fork server was killed")
        raise Died("the fork server died")

    async def run(self, role: str, name: str, work: Callable[[], Awaitable[T]]) -> T:
        """Await a picklable `work` in a new process. Cancelling kills the process.

        Raise Died if the process dies or freezes.
        """
        began = time.monotonic()
        answer = await self._run(role, name, work)
        outcome: T | HopfleetError = _outcome(name, answer)
        failed = isinstance(outcome, HopfleetError) and not isinstance(outcome, InputError)
        if failed and time.monotonic() - began < STABLE_S:
            before = self._failures[name].in_a_row if name in self._failures else 0
            self._failures[name] = _Failures(before + 1, str(outcome), time.monotonic())
        else:
            self._failures.pop(name, None)
        if isinstance(outcome, HopfleetError):
            raise outcome
        return outcome

    async def _run(self, role: str, name: str, work: Callable[[], object]) -> bytes:
        ours, theirs = socket.socketpair()
        with theirs, suppress(ConnectionError):  # then `ours` finds nobody there
            socket.send_fds(self._orders, [name.encode()], [theirs.fileno()])
        reader, writer = await asyncio.open_connection(sock=ours)
        pid, ended = 0, False
        try:
            if pid := int(await _unless_frozen("the fork server", self._pid, reader.readline) or 0):
                self._children[pid] = Process(role, name, pid)
                writer.write(pickle.dumps(work))  # it starts only once we are able to kill it
            answer = b""
            read = partial(reader.read, READ_BYTES)
            while pid and (part := await _unless_frozen(name, pid, read)):
                answer = (answer + part).lstrip(_BEAT)
            ended = True
        except ConnectionError:
            answer = b""
        finally:
            writer.close()
            if self._children.pop(pid, None) and not ended:
                kill(pid)
        return answer


def _outcome(name: str, answer: bytes) -> Any:
    if answer.startswith(_FATAL):
        log.warning("%s", report := answer.decode(errors="replace"))
        return Crashed(f"{name} failed: {report.splitlines()[0]}")
    try:
        return pickle.loads(answer)
    except (pickle.UnpicklingError, EOFError):
        raise Died(f"{name} died") from None


class Helper(Generic[T, R]):
    """Runs a function on another core, in a copy of this process that keeps its state.

    The function must take no lock that another thread may hold at the time of the copy.
    """

    def __init__(self, name: str, function: Callable[[T], R]) -> None:
        self._name = name
        self._line, theirs = multiprocessing.Pipe()
        with theirs:
            self.pid = fork(name, partial(_help, theirs, function), keep=(theirs.fileno(),))

    async def call(self, argument: T) -> R:
        """One at a time. Raise Died if the helper dies or freezes, and RuntimeError for a bug."""
        # In a thread, since a busy loop would move one socket buffer in each of its turns.
        loop = asyncio.get_running_loop()
        reply = loop.run_in_executor(None, self._exchange, pickle.dumps(argument))
        try:
            data = await _unless_frozen(self._name, self.pid, partial(asyncio.shield, reply))
            answer: R | RuntimeError = pickle.loads(data)
        except EOFError:
            raise Died(f"{self._name} died") from None
        if isinstance(answer, RuntimeError):
            raise answer
        return answer

    def _exchange(self, order: bytes) -> bytes:
        """Empty if the helper has died."""
        with suppress(EOFError, OSError):
            self._line.send_bytes(order)
            return self._line.recv_bytes()
        return b""


def _help(line: Connection, function: Callable[[T], R]) -> None:
    with suppress(EOFError, OSError):
        while True:
            order = line.recv()
            try:
                answer = pickle.dumps(function(order))
            except Exception:
                answer = pickle.dumps(RuntimeError(traceback.format_exc()))
            line.send_bytes(answer)


def _children_of(pid: int) -> list[int]:
    with suppress(OSError):
        return [int(each) for each in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return []


async def _unless_frozen(name: str, pid: int, read: Callable[[], Awaitable[bytes]]) -> bytes:
    """What the process sends next.

    Silence alone is no proof: a long call into a library holds up its beats too.
    """
    missed, effort = 0, None
    while missed < FROZEN_BEATS:
        with suppress(TimeoutError):
            async with asyncio.timeout(BEAT_S):
                return await read()
        before, effort = effort, _effort(pid)
        missed = missed + 1 if effort is not None and effort == before else 0
    kill(pid)
    raise Died(f"{name} was frozen, and has been killed")


def _effort(pid: int) -> object:
    """Changes whenever the process has run. None while it is running or waits for a core."""
    with suppress(psutil.Error):
        if (process := psutil.Process(pid)).status() != psutil.STATUS_RUNNING:
            return process.cpu_times()
    return None


def _serve(orders: socket.socket) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel reaps
    while True:
        order, files, _, _ = socket.recv_fds(orders, READ_BYTES, 1)
        if not order:
            return
        name = order.decode()
        with socket.socket(fileno=files[0]) as line, suppress(ConnectionError):
            pid = fork(name, partial(_answer, name, line), keep=(files[0],))
            line.sendall(b"%d\n" % pid)


async def _answer(name: str, line: socket.socket) -> None:
    with line.makefile("rb") as orders:
        if not orders.peek(1):
            return
        work: Callable[[], Awaitable[object]] = pickle.load(orders)
    faulthandler.enable(line.fileno(), all_threads=False)  # tells a segfault from a kill
    turn = threading.Lock()
    threading.Thread(target=_beat, args=(line, turn), daemon=True).start()
    try:
        outcome = await work()
    except HopfleetError as error:
        outcome = error
    except Exception as error:
        if cause := complaint(error):
            outcome = HopfleetError(f"{name} failed: {cause}")
        else:
            log.exception("%s failed", name)
            outcome = Crashed(f"{name} failed: {error!r:.500}")
    turn.acquire()
    line.sendall(pickle.dumps(outcome))


def _beat(line: socket.socket, turn: threading.Lock) -> None:
    with suppress(OSError):
        while True:
            time.sleep(BEAT_S)
            with turn:
                line.sendall(_BEAT)
