"""Runs one etcd member behind a guard, which never lets it vote on a disk that may be old.

No disk can tell that it is old, so every start is treated alike. If the others have a quorum, the
member rejoins as a learner with an empty directory. If not, it waits until *all* members have
stopped and shown their logs, and follows `restart.plan_restart`. One that the operator names as
lost counts as empty.
"""

import asyncio
import logging
import math
import secrets
import shutil
import tempfile
import time
import zlib
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from hopfleet.control import membership, refuge
from hopfleet.control.daemon import Member, check_etcd, find_etcd, run_etcd
from hopfleet.control.etcd import NO_OP, WRITE_TIMEOUT_S, EtcdStore, Gateway, Json
from hopfleet.control.losses import Losses
from hopfleet.control.placing import Placing
from hopfleet.control.restart import (
    Disk,
    NoSafeRestart,
    Plan,
    has_earlier_release,
    majority,
    plan_restart,
)
from hopfleet.control.role_lease import MAX_DRIFT, TERM_S
from hopfleet.control.wal import read_log_end
from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.net import (
    Client,
    Method,
    RpcError,
    Server,
    TlsNetwork,
    Unavailable,
    coordinator_file,
    etcd_file,
)

__all__ = ["Member", "run_member"]

WAITING_POLL_S = 0.05
RUNNING_POLL_S = 0.5
SURVEY_TIMEOUT_S = 2.0
TIMING_S = 10.0  # for which an answer that came too late for a survey still shows its distance
COMPARE_S = 1.0
CRASH_PAUSE_S = 0.5
HEAD_START_S = 1.0  # for a member that has started to read its log
SEAT_S = 15.0  # for it to hear of the plan and start
CATCH_UP_S = 60.0  # then a learner starts over
STRANDED_S = 30.0  # many elections
QUIET_WAIT_S = 5.0  # a longer wait is explained in the log
RECHECK_S = 10.0  # for an etcd that is too old to be replaced
STALL_S = 5.0  # a few elections
ATTEMPT_S = 5 * SURVEY_TIMEOUT_S  # for the members of a plan to come to it too
PARDON_S = 2 * ATTEMPT_S  # then a member that has failed is worth another try

T = TypeVar("T")
log = logging.getLogger(__name__)


class _Status(msgspec.Struct):
    waiting: Disk | None = None
    voting: bool = False
    plan: Plan | None = None  # that it started under
    remoteness_s: float | None = None
    is_stalled: bool = False  # it waits and hears every member, but none moves or has a quorum


_STATUS = Method("etcd.status", type(None), _Status)


async def run_member(
    name: str,
    members: Sequence[Member],
    data_dir: Path,
    credentials: Path,
    may_join: Callable[[str], Awaitable[bool]] | None = None,
) -> None:
    """Keep this member's etcd running until cancelled. `credentials` is their directory.

    etcd is a child of the calling thread, and dies with it. Before any seat in a running cluster
    is touched, `may_join` is asked with the name of a member of that.
    """
    find_etcd()
    names = [member.name for member in members]
    if name not in names or len(set(names)) < len(names) or len(names) % 2 == 0:
        raise InputError(f"etcd needs an odd number of distinct members, {name} among them")
    guard = _Guard(members[names.index(name)], members, data_dir, credentials)
    try:
        await guard.run(may_join)
    finally:
        await guard.close()


class _Guard:
    def __init__(
        self, me: Member, members: Sequence[Member], data_dir: Path, credentials: Path
    ) -> None:
        self._me, self._members = me, members
        self._etcd_dir = data_dir / "etcd"
        self._learner_mark = self._etcd_dir / "learner"
        self._address_mark = self._etcd_dir / "address"
        self._credentials = credentials
        others = [member for member in members if member != me]
        network = TlsNetwork(coordinator_file(credentials))
        self._server = Server(network)
        self._guards = {member.name: Client(network, member.guard) for member in others}
        self._cluster = EtcdStore([member.client for member in others], etcd_file(credentials))
        self._gateway = Gateway(etcd_file(credentials))
        self._placing = Placing(me, members, self._gateway)
        self._losses = Losses()
        self._status = _Status()
        self._crashed = False
        self._cut_from = frozenset[str]()  # when its etcd was last stopped
        self._calls: set[asyncio.Task[None]] = set()

    async def run(self, may_join: Callable[[str], Awaitable[bool]] | None) -> None:
        self._server.handle(
            _STATUS, lambda *_: replace(self._status, remoteness_s=self._placing.remoteness_s)
        )
        self._losses.mount(self._server)
        await self._server.listen(self._me.guard)
        refuge.clear(self._etcd_dir)
        while True:
            end = read_log_end(self._etcd_dir)
            is_learner = self._learner_mark.exists()
            disk = Disk(secrets.token_hex(8), end, is_learner, self._crashed, self._has_moved())
            disk, self._cut_from = replace(disk, cut_from=self._cut_from), frozenset()
            self._status = _Status(waiting=disk)
            plan = await _first(self._wait_for_plan(disk), self._wait_for_quorum(may_join))
            disk = self._status.waiting or disk  # of the last attempt
            self._status = _Status(voting=plan is not None, plan=plan)
            work = self._start(plan, disk) if plan else self._rejoin()
            ends = self._until_outnumbered(), self._until_futile(), self._until_damaged()
            await _first(work, *ends, self._placing.run())
            self._status = _Status()
            await asyncio.sleep(CRASH_PAUSE_S if self._crashed else WAITING_POLL_S)

    async def close(self) -> None:
        self._server.close()
        await _cancel(list(self._calls))
        for client in self._guards.values():
            client.close()
        await self._cluster.close()
        await self._gateway.close()

    def _has_moved(self) -> bool:
        """A move empties every member, so a mark that is torn or damaged does not count."""
        with suppress(FileNotFoundError):
            mark = self._address_mark.read_bytes()
            return mark == _checked(mark.rpartition(b" ")[0]) != _checked(self._me.peer.encode())
        return False

    async def _survey(self) -> dict[str, _Status]:
        """This member and all that answer."""
        statuses = {self._me.name: self._status}

        async def ask(name: str, client: Client) -> None:
            with suppress(RpcError):
                began = time.monotonic()
                statuses[name] = status = await client.call(_STATUS, None, TIMING_S)
                theirs = status.remoteness_s if status.voting else None
                return self._placing.note(name, time.monotonic() - began, theirs)
            self._placing.note(name, math.inf, None)

        calls = [asyncio.create_task(ask(*guard)) for guard in self._guards.items()]
        for call in calls:
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)
        if calls:
            await asyncio.wait(calls, timeout=SURVEY_TIMEOUT_S)
        return dict(statuses)

    async def _wait_for_quorum(self, may_join: Callable[[str], Awaitable[bool]] | None) -> None:
        async def until_let_in(other: Member) -> None:
            while True:
                with suppress(Unavailable):
                    await self._cluster.go_through(other.client)
                    await self._until_new_enough(other)
                    if may_join is None or await may_join(other.name):
                        return await self._cluster.go_through(other.client)
                await asyncio.sleep(2 * WAITING_POLL_S)

        others = (each for each in self._members if each != self._me)
        await _first(*map(until_let_in, others), asyncio.sleep(math.inf))

    async def _until_new_enough(self, other: Member) -> None:
        """No etcd joins a cluster of a later release, so it would give up its log for nothing."""
        with suppress(InputError):  # then its start fails too, and says why
            while (theirs := await self._gateway.cluster_release(other.client)) > (
                ours := await asyncio.to_thread(check_etcd)
            ):
                releases = (".".join(map(str, each)) for each in (ours, theirs))
                log.error("%s has etcd %s, but needs %s to rejoin", self._me.name, *releases)
                await asyncio.sleep(RECHECK_S)

    async def _wait_for_plan(self, disk: Disk) -> Plan | None:
        loop = asyncio.get_running_loop()
        quiet_until, pardon_at = loop.time() + QUIET_WAIT_S, loop.time() + PARDON_S
        before: dict[str, Disk] = {}
        explained, moved_at = "", loop.time()
        while True:
            statuses = await self._survey()
            plans = [status.plan for status in statuses.values() if status.plan]
            disks = {name: status.waiting for name, status in statuses.items() if status.waiting}
            absent = [member.name for member in self._members if member.name not in statuses]
            reason = f"no word from {', '.join(absent)}" if absent else "the others have no leader"
            attempts = {0} if has_earlier_release(disks) else {d.attempt for d in disks.values()}
            attempt = max(attempts)
            for name in self._losses.names.intersection(absent):
                disks[name] = Disk(name, None, cut_from=frozenset(statuses), attempt=attempt)
            # Two equal surveys prove that all were stopped at one instant between them.
            if len(disks) == len(self._members) and disks == before and len(attempts) == 1:
                try:
                    plans.append(plan_restart(disks))
                    # Those whom it starts may not hear each other, and so never come to it.
                    attempt += loop.time() > moved_at + ATTEMPT_S and not has_earlier_release(disks)
                except NoSafeRestart as error:
                    reason = str(error)
            for plan in plans:
                if disk.visit in plan.visits:
                    return plan
            if disk.crashed and loop.time() > pardon_at and not has_earlier_release(disks):
                attempt, disk = attempt + 1, replace(disk, crashed=False)
            if attempt > disk.attempt:
                visit, cut_from = secrets.token_hex(8), frozenset(absent)
                disk = replace(disk, visit=visit, cut_from=cut_from, attempt=attempt)
                self._status = _Status(waiting=disk)
            if reason != explained and loop.time() > quiet_until:
                log.warning("etcd has no quorum, and %s waits: %s", self._me.name, reason)
                explained = reason
            if absent or disks != before:
                moved_at = loop.time()
            self._status = replace(self._status, is_stalled=loop.time() > moved_at + STALL_S)
            before = disks
            await asyncio.sleep(WAITING_POLL_S)

    async def _until_outnumbered(self) -> None:
        """Return when every member is back but too few vote, so that all must compare.

        Across a broken link, only a member that waits in between can tell that all are back.
        """
        plan = self._status.plan
        starting = plan.visits if plan else frozenset()
        while True:
            await asyncio.sleep(RUNNING_POLL_S)
            statuses = (heard := await self._survey()).values()
            voters = sum(
                status.voting or (status.waiting is not None and status.waiting.visit in starting)
                for status in statuses
            )
            unheard = frozenset(self._guards.keys() - heard.keys())
            awaited = unheard - self._losses.names
            are_all_back = not awaited or any(status.is_stalled for status in statuses)
            if are_all_back and voters < majority(len(self._members)):
                self._cut_from = unheard
                log.warning("%s stops its etcd, to compare logs with the others", self._me.name)
                return

    async def _until_futile(self) -> None:
        """Return if a plan has elected nobody, as when one that it started has a learner's seat."""
        while self._status.plan:
            with suppress(TimeoutError):  # etcd serves no client before it has found a leader
                async with asyncio.timeout(SEAT_S + STRANDED_S):
                    await self._call_own_etcd("maintenance/status", {})
                    break
            if any(status.is_stalled for status in (await self._survey()).values()):
                return log.warning("%s's etcd has found no leader, and stops", self._me.name)
        await asyncio.Event().wait()

    async def _until_damaged(self) -> None:
        """Return when a majority agrees on other contents than this member's.

        etcd checks nothing that it reads from its file, and each member judges a swap on its own
        copy. So one flipped bit sets a member on a history of its own for good.
        """
        others = [member.client for member in self._members if member != self._me]
        while True:
            await asyncio.sleep(COMPARE_S)
            with suppress(Unavailable):
                revision, ours = await self._gateway.contents(self._me.client)
                await asyncio.sleep(COMPARE_S)  # for the others to get as far
                copies = []
                for endpoint in others if self._status.voting else ():
                    with suppress(Unavailable):
                        copies.append((await self._gateway.contents(endpoint, revision))[1])
                needed = majority(len(self._members))
                if any(copy != ours and copies.count(copy) >= needed for copy in copies):
                    log.error("%s's etcd differs from the others', and is replaced", self._me.name)
                    return

    async def _start(self, plan: Plan, disk: Disk) -> None:
        try:
            await self._follow(plan, disk)
        except OSError as error:
            self._crashed = True  # so that the next plan does without it, if one can
            log.warning("%s cannot start its etcd: %s", self._me.name, error)

    async def _follow(self, plan: Plan, disk: Disk) -> None:
        if disk.visit in plan.blank:
            if not (plan.new_cluster or await self._wait_for_seat()):
                return None  # with its log, which may yet be needed
            self._empty_directory()
        if plan.after_move:  # the new cluster knows of no holder whose term may still run
            log.warning("a member has a new address, so all form a new cluster")
            await asyncio.sleep(TERM_S * (1 + MAX_DRIFT))
        if disk.visit == plan.irreplaceable and not refuge.can_write(self._etcd_dir):
            return await self._run_on_copy()
        running = self._run_etcd(min(plan.visits) if plan.new_cluster else None)
        if await _first(running, self._until_stranded()):
            log.warning("%s is a learner with no leader, and gives up its log", self._me.name)
            self._empty_directory()
            durable.replace(self._learner_mark, b"")

    async def _run_on_copy(self) -> None:
        """Its disk grows old until it is mended. The plan's other voters use theirs."""

        async def until_mended() -> None:
            while not refuge.can_write(self._etcd_dir):
                await asyncio.sleep(COMPARE_S)

        log.warning("%s cannot write, and runs its etcd on a temporary copy", self._me.name)
        with refuge.copy_of(self._etcd_dir) as copy:
            running = run_etcd(self._me, self._members, copy, self._credentials)
            if await _first(running, until_mended()) is not None:
                return
            returned = await asyncio.to_thread(refuge.bring_back, copy, self._etcd_dir)
        self._empty_directory()
        returned.replace(self._etcd_dir)
        durable.sync(self._etcd_dir.parent)
        await self._run_etcd()

    async def _wait_for_seat(self) -> bool:
        """An etcd without a log gives up at once if nobody can tell it its seat."""

        async def until_up(other: Member) -> bool:
            for _ in range(2):  # one on a bad disk may end just after its start
                while not await self._gateway.lists_members(other.peer_url):
                    await asyncio.sleep(WAITING_POLL_S)
                await asyncio.sleep(HEAD_START_S / 2)
            return True

        others = (each for each in self._members if each != self._me)
        return await _first(*map(until_up, others), asyncio.sleep(SEAT_S, False))

    async def _until_stranded(self) -> bool:
        """It was started for its log, in case it had been promoted. If it had not, it can neither
        vote nor lead, and no write was ever acknowledged on its word."""
        try:
            if self._learner_mark.exists():
                # etcd serves no client before it has found a leader.
                await asyncio.wait_for(self._call_own_etcd("maintenance/status", {}), STRANDED_S)
        except TimeoutError:
            return True
        return await asyncio.Event().wait()

    async def _rejoin(self) -> None:
        # On a disk that takes no writes, it would lose its vote and have no mark of that.
        self._etcd_dir.parent.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=self._etcd_dir.parent).close()
        etcd: asyncio.Task[None] | None = None
        try:
            needs_turns = await membership.needs_turns(self._cluster, self._members)
            turn = membership.sole_change(self._cluster) if needs_turns else nullcontext()
            async with asyncio.timeout(CATCH_UP_S), turn:
                peers = await membership.become_learner(self._cluster, self._me, self._members)
                self._empty_directory()
                durable.replace(self._learner_mark, b"")
                etcd = asyncio.create_task(self._run_etcd(peers=peers))
                await _first(self._catch_up(), asyncio.wait([etcd]))
            await etcd
        except (Unavailable, TimeoutError) as error:
            log.warning("%s could not rejoin etcd: %s", self._me.name, str(error) or "too slow")
        finally:
            if etcd is not None:
                await _cancel([etcd])

    async def _catch_up(self) -> None:
        # etcd serves no client before it has applied the log up to its own arrival.
        await self._call_own_etcd("maintenance/status", {})
        await membership.promote(self._cluster, self._me)
        self._status = _Status(voting=True)
        # A member writes down that the promotion was committed only with a later entry. Until
        # then it would restart as a learner. The second entry proves that the first was written.
        for _ in range(2):
            await self._call_own_etcd("kv/txn", NO_OP)
        self._learner_mark.unlink(missing_ok=True)
        log.info("%s has caught up with etcd, and votes again", self._me.name)

    async def _call_own_etcd(self, path: str, body: Json) -> None:
        while True:
            with suppress(Unavailable):
                await self._gateway.post(self._me.client, path, body, WRITE_TIMEOUT_S)
                return
            await asyncio.sleep(WAITING_POLL_S)

    async def _run_etcd(self, new_cluster: str | None = None, peers: Sequence[Member] = ()) -> None:
        self._crashed = False
        with suppress(OSError):  # then etcd fails too, and says why
            durable.replace(self._address_mark, _checked(self._me.peer.encode()))
        status = await run_etcd(
            self._me, peers or self._members, self._etcd_dir, self._credentials, new_cluster
        )
        self._crashed = status >= 0  # as opposed to killed

    def _empty_directory(self) -> None:
        # Renamed first, since half a directory would pass for a log.
        discarded = self._etcd_dir.with_suffix(".discarded")
        shutil.rmtree(discarded, ignore_errors=True)
        with suppress(FileNotFoundError):
            self._etcd_dir.rename(discarded)
            shutil.rmtree(discarded)
        self._etcd_dir.mkdir(mode=0o700, parents=True)


def _checked(text: bytes) -> bytes:
    return text + b" %08x" % zlib.crc32(text)


async def _first(*works: Coroutine[Any, Any, T]) -> T:
    """The outcome of whichever ends first. The others are cancelled."""
    tasks = [asyncio.create_task(work) for work in works]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        await _cancel(tasks)


async def _cancel(tasks: Sequence[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
