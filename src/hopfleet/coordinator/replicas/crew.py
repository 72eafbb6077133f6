"""The workers that one replica is in touch with.

None is listed or stored. Each keeps calling every replica, which calls it back, so one that counts
is known to be reachable both ways.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.control.role_lease import TERM_S, Vacancy
from hopfleet.coordinator import calls
from hopfleet.coordinator.machines import this_machine
from hopfleet.coordinator.replicas.placement import EARLY, REPLICAS, Host, misplaced, preferences
from hopfleet.coordinator.replicas.steadiness import Steadiness
from hopfleet.coordinator.state import KEEPER, KEEPERS, Duty, shard_role, twin_of
from hopfleet.coordinator.view import View
from hopfleet.core.directory import Directory
from hopfleet.core.history import Memory
from hopfleet.core.release import RELEASE
from hopfleet.net import Client, Peer, Refused, RpcError, Server, Unavailable, split_address

CALL_S = 0.5  # between a worker's calls, and between those to it
SILENT_S = 1.5  # after which it is given no work
FORGET_S = 600.0  # for which the status shows it as down
GLANCE_S = 0.1
ANSWER_S = 2.0
MAX_WORKERS = 256
CORES_PER_RELAY = 16  # of the workers. Each further relay splits every shard's messages again
REPLICA_SHARE = 0.5  # of their cores; the rest is for the stores, the relays and the builder
SETTLE_S = 2 * TERM_S  # from a role's move until its next, and doubled each time
UNSTEADY = "it keeps failing, and gets no more work until it has been steady for a while"

log = logging.getLogger(__name__)


@dataclass
class _Worker:
    joining: calls.Joining
    client: Client
    called_at: float
    steadiness: Steadiness
    report: calls.WorkerReport | None = None
    answered_at: float = -math.inf
    following: asyncio.Task[None] | None = None


def _machine_at(address: str) -> str:
    return split_address(address)[0]


def relays_among(crew: Sequence[calls.WorkerReport]) -> tuple[str, ...]:
    """Those that agents are sent to: the last by name, since the keeper goes to the first."""
    quick = [each for each in reversed(crew) if each.is_fit and each.speed == 1]
    wanted = math.ceil(sum(each.machine.cores for each in quick) / CORES_PER_RELAY)
    return tuple(each.address for each in quick[:wanted])


class Crew:
    """`find` gives the directory for the workers' relays, as for a `Relay`."""

    def __init__(self, view: View, find: Callable[[], Directory | None]) -> None:
        self._view, self._find = view, find
        self._workers: dict[str, _Worker] = {}
        self._clock = asyncio.get_running_loop().time
        self._machine = this_machine()
        room = REPLICA_SHARE * self._machine.room * len(view.config.replicas)
        machine, *others = map(_machine_at, view.config.addresses)
        self._replicas = Host(REPLICAS, room, machine="" if {*others} - {machine} else machine)

    def mount(self, server: Server) -> None:
        server.handle(calls.JOIN, self._hear)
        server.handle(calls.CREW, lambda *_: self.reports())

    def reports(self) -> list[calls.WorkerReport]:
        """The last of each, by name."""
        return [
            each if self._is_steady(each) else replace(each, trouble=each.trouble or UNSTEADY)
            for each in self._last_reports()
        ]

    async def watch(self) -> NoReturn:
        """A replica that is cut off itself blames no worker."""
        while True:
            await asyncio.sleep(CALL_S)
            if self._view.fresh:
                duty = self._view.duty
                busy = set(self._last_hosts(duty).values() if duty else ())
                for each in self._last_reports():
                    steadiness = self._workers[each.name].steadiness
                    steadiness.look(each.is_fit, each.run, each.name in busy, self._clock())

    def _is_steady(self, report: calls.WorkerReport) -> bool:
        return self._workers[report.name].steadiness.is_steady(self._clock())

    def _last_reports(self) -> list[calls.WorkerReport]:
        return [
            replace(each.report, is_down=not self._answers(each))
            for _, each in sorted(self._workers.items())
            if each.report and self._clock() < each.called_at + FORGET_S
        ]

    def has_host(self, host: str) -> bool:
        return any(_machine_at(w.joining.address) == host for w in self._workers.values())

    def memories(self) -> set[Memory]:
        return {memory for each in self._fit() for memory in each.memories}

    def relays(self) -> tuple[str, ...]:
        return relays_among(self.reports())

    def hosts(self) -> dict[int, str]:
        workers = (
            self._workers.get(seat.replica) if seat else None for seat in self._view.shards()
        )
        return {shard: each.joining.address for shard, each in enumerate(workers) if each}

    async def place(self, duty: Duty, vacancy: Vacancy) -> bool:
        """Have a worker start the role, unless it is better off on a replica."""
        hosted, last = self._hosted(duty), self._last_hosts(duty)
        hosts, failed = self._hosts(), last.get(vacancy.role)
        is_alone = failed in {h.name for h in hosts if h.is_open}  # or its machine's others follow
        vacant = [r for r in duty.roles if last.get(r) == failed and not is_alone]
        vacant = vacant or [vacancy.role]
        known = {role: hosted.get(role) for role in duty.roles}
        for name in preferences(vacant, known, hosts)[vacancy.role]:
            if name == REPLICAS:
                break
            # It arrives later than it leaves, so the worker's wait is no shorter than ours.
            due = replace(vacancy, free_at=vacancy.free_at - self._clock())
            offer = calls.Offer(duty, due, is_retry=name == failed)
            with suppress(RpcError):
                await self._workers[name].client.call(calls.OFFER, offer, ANSWER_S)
                return True
        return False

    async def rebalance(self) -> NoReturn:
        """For the leader. One role at a time ends, and is then placed like any that has failed."""
        view, duty = self._view, None
        while True:
            await asyncio.sleep(CALL_S)
            if view.duty != duty:
                duty, moves, settled_at = view.duty, Counter[str](), dict[str, float]()
            if not (duty and view.fresh) or len(hosted := self._hosted(duty)) < len(duty.roles):
                continue
            hosts = self._hosts()
            if not {host.name for host in hosts}.issuperset(hosted.values()):
                continue  # first see where a lost worker's roles go
            for role in self._exposed_spare(hosts) + misplaced(hosted, hosts, self._progress(duty)):
                has_settled = self._clock() >= settled_at.get(role, -math.inf)
                if has_settled and await self._may_go(role, duty):
                    settled_at[role] = self._clock() + SETTLE_S * 2 ** moves[role]
                    moves[role] += 1
                    await self._move(role, duty)
                    break

    async def _may_go(self, role: str, duty: Duty) -> bool:
        """A keeper waits until the other could take over, or all probing would stop meanwhile."""
        if (twin := self._view.seats.get(twin_of(role))) is None:
            return True
        return bool(await self._view.ask(twin.address, calls.IS_READY, duty.round))

    async def _move(self, role: str, duty: Duty) -> None:
        view, until = self._view, self._clock() + SETTLE_S
        log.info("%s leaves %s for a better machine", role, view.seats[role].replica)
        await view.ask((seat := view.seats[role]).address, calls.LEAVE, duty.round, TERM_S)
        while view.seats.get(role) == seat and self._clock() < until:
            await asyncio.sleep(GLANCE_S)

    def _exposed_spare(self, hosts: Sequence[Host]) -> list[str]:
        """The keeper that stands by, if it would fail with the one in office and need not."""
        seats = self._view.seats
        if not (office := seats.get(KEEPER)) or office not in map(seats.get, KEEPERS):
            return []
        machine = _machine_at(office.address)
        machines = {host.machine for host in hosts if host.is_open}
        spares = (role for role in KEEPERS if seats.get(role, office) != office)
        beside = [role for role in spares if _machine_at(seats[role].address) == machine]
        return beside if machines - {machine} else []

    def _progress(self, duty: Duty) -> dict[str, float]:
        """All probing waits for a new keeper, so in a round it moves only off a slow machine."""
        if duty.standby or not (round := self._view.state.round):
            return dict.fromkeys(duty.roles, 0.0)
        tallies = self._view.tallies.of(round)
        return dict.fromkeys([KEEPER, *KEEPERS], EARLY) | {
            shard_role(n): each.progress for n, each in tallies.items()
        }

    def _last_hosts(self, duty: Duty) -> dict[str, str]:
        seats = {role: self._view.seats.get(role) for role in duty.roles}
        return {role: seat.replica for role, seat in seats.items() if seat and seat.is_of(duty)}

    def _hosted(self, duty: Duty) -> dict[str, str]:
        replicas = self._view.config.names
        return {r: REPLICAS if at in replicas else at for r, at in self._last_hosts(duty).items()}

    def _hosts(self) -> list[Host]:
        workers = (
            Host(w.name, w.machine.room, w.speed, _machine_at(w.address), self._is_steady(w))
            for w in self._fit()
        )
        return [self._replicas, *workers]

    def _fit(self) -> list[calls.WorkerReport]:
        return [each for each in self._last_reports() if each.is_fit]

    def _answers(self, worker: _Worker) -> bool:
        return self._clock() < worker.answered_at + SILENT_S

    def _hear(self, joining: calls.Joining, _: Peer) -> bool:
        now, name = self._clock(), joining.name
        if (worker := self._workers.get(name)) is None or worker.joining != joining:
            self._workers = {n: w for n, w in self._workers.items() if now < w.called_at + FORGET_S}
            if name in self._view.config.names:
                raise Refused(f"{name} is a replica's name")
            if worker and self._answers(worker):
                raise Refused(f"worker {name} is running already, at {worker.joining.address}")
            if not worker and len(self._workers) >= MAX_WORKERS:
                raise Refused(f"the fleet has {MAX_WORKERS} workers already")
            client = Client(self._view.network, joining.address)
            steadiness = worker.steadiness if worker else Steadiness()
            worker = self._workers[name] = _Worker(joining, client, now, steadiness)
            log.info("worker %s has joined from %s", name, joining.address)
        worker.called_at = now
        if worker.following is None or worker.following.done():
            worker.following = asyncio.create_task(self._follow(worker))
        return self._answers(worker)

    async def _follow(self, worker: _Worker) -> None:
        told, due_at = None, -math.inf
        with closing(worker.client):
            while self._clock() < worker.called_at + TERM_S:
                directory = None
                with suppress(Unavailable):
                    directory = self._find()
                if directory != told or self._clock() >= due_at:
                    told, due_at = directory, self._clock() + CALL_S
                    word = calls.Briefing(
                        self._view.replica,
                        directory,
                        self._machine.pool,
                        self._view.config.addresses,
                        self._view.config.names,
                        RELEASE,
                    )
                    try:
                        worker.report = await worker.client.call(calls.BRIEF, word, ANSWER_S)
                        worker.answered_at = self._clock()
                    except RpcError:
                        worker.answered_at = -math.inf
                await asyncio.sleep(GLANCE_S)
