"""A worker's own process. It stays in touch with the replicas, starts the roles that they offer it,
and is a relay."""

import asyncio
import logging
import math
import secrets
from collections.abc import Callable
from contextlib import closing, suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from hopfleet.control.role_lease import TERM_S, Vacancy
from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config, Replica, Worker
from hopfleet.coordinator.hosting.roles import start_role
from hopfleet.coordinator.machines import Speedometer, this_machine
from hopfleet.coordinator.processes import ForkServer
from hopfleet.coordinator.proxy import ProxiedStore
from hopfleet.coordinator.replica import Note
from hopfleet.coordinator.replicas.admission import bar_revoked
from hopfleet.coordinator.replicas.crew import ANSWER_S, CALL_S, SILENT_S
from hopfleet.coordinator.replicas.fitness import CHECK_S, FAR_S, DiskCheck
from hopfleet.coordinator.state import Duty
from hopfleet.core.directory import Directory
from hopfleet.core.release import RELEASE, is_earlier
from hopfleet.net import Client, Peer, Refused, Server, Unavailable
from hopfleet.relay.relay import Relay
from hopfleet.store.transfer import together

GLANCE_S = 0.1
SWEEP_S = 60.0
RELAPSE_S = 600.0
PATIENCE = 5  # checks in a row, before it gives up its roles
AHEAD = "it has a later release, and gets no work until the replicas are upgraded"

log = logging.getLogger(__name__)


class _Started(NamedTuple):
    duty: Duty
    vacancy: Vacancy
    is_retry: bool
    at: float
    task: asyncio.Task[None]


async def serve_as_worker(
    config: Config, children: ForkServer, tell: Callable[[Note], None]
) -> None:
    assert config.worker
    await _Worker(config, config.worker, children).run(tell)


class _Worker:
    def __init__(self, config: Config, me: Worker, children: ForkServer) -> None:
        self._config, self._me, self._children = config, me, children
        self._network, self._machine = config.network(), this_machine(me.cores)
        self._clock = asyncio.get_running_loop().time
        self._replicas = [Client(self._network, address) for address in config.addresses]
        self._listed = dict(zip(config.names, config.replicas, strict=True))
        self._tried = config.replicas  # by those clients
        self._reached_by: dict[Client, bool] = {}  # the replicas that answer
        self._refusals: dict[Client, str] = {}
        self._trouble: str | None = None
        self._relay = Relay(me.name, self._network, self._directory)
        self._briefing, self._briefed_at = calls.Briefing("", None), -math.inf
        self._run = secrets.randbits(63)
        self._roles: dict[str, _Started] = {}
        self._speedometer = Speedometer(self._machine, children.pids)

    async def run(self, tell: Callable[[Note], None]) -> None:
        with closing(Server(self._network)) as server:
            self._relay.mount(server)
            server.handle(calls.BRIEF, self._report)
            server.handle(calls.OFFER, self._take)
            await server.listen(self._me.address)
            watches = self._children.watch(), self._speedometer.run(), self._keep_checking()
            chores = self._relay.run(), self._keep_sweeping(), self._keep_telling(tell)
            barring = bar_revoked(server, self._config.store(self._me.name, knows_all=False))
            await together([self._call_all(), *watches, *chores, barring])

    async def _call_all(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            called: list[Client] = []
            while True:
                for replica in set(self._replicas) - set(called):
                    tasks.create_task(self._keep_calling(replica))
                called = self._replicas
                await asyncio.sleep(CALL_S)

    async def _keep_calling(self, replica: Client) -> None:
        joining = calls.Joining(self._me.name, self._me.address)
        while replica in self._replicas:
            try:
                self._reached_by[replica] = await replica.call(calls.JOIN, joining, ANSWER_S)
                self._refusals.pop(replica, None)
            except (Refused, Unavailable) as error:
                self._reached_by.pop(replica, None)
                self._refusals[replica] = str(error)
            await asyncio.sleep(CALL_S)
        replica.close()
        self._reached_by.pop(replica, None)
        self._refusals.pop(replica, None)

    def _report(self, briefing: calls.Briefing, _: Peer) -> calls.WorkerReport:
        # Replicas hear of a change one after another, so it keeps to one of them.
        is_heeded = briefing.replica == self._briefing.replica or not self._is_briefed()
        if briefing.directory and is_heeded:
            self._briefing, self._briefed_at = briefing, self._clock()
        self._speedometer.heeds_waits &= briefing.pool != self._machine.pool
        self._count_with(self._briefing)
        is_ahead = is_earlier(briefing.release)  # whose builder could not read its shards' results
        return calls.WorkerReport(
            name=self._me.name,
            address=self._me.address,
            release=RELEASE,
            machine=self._machine,
            speed=self._speedometer.speed,
            trouble=AHEAD if is_ahead else self._trouble or self._children.failing,
            memories=self._relay.memories(),
            run=self._run,
        )

    def _count_with(self, briefing: calls.Briefing) -> None:
        """The replicas say who they are, and the file only where to look for them."""
        if not (tried := tuple(map(self._way_to, briefing.names, briefing.replicas))):
            return
        if tried != self._tried:
            known, self._tried = {each.address: each for each in self._replicas}, tried
            addresses = (each.address for each in tried)
            self._replicas = [known.get(at) or Client(self._network, at) for at in addresses]
        # Roles keep the addresses that they start with, so those change only to one that answers.
        working = {each.address for each in self._reached_by}
        before = {each.name: each for each in self._config.replicas}
        replicas = (it if it.address in working else before.get(it.name, it) for it in tried)
        self._config = replace(self._config, replicas=tuple(replicas))

    def _way_to(self, name: str, told: str) -> Replica:
        """Either file may be from before a move, so the addresses take turns until one works."""
        used = next((each for each in self._tried if each.name == name), None)
        if used and all(each.address != used.address for each in self._refusals):
            return used
        if (listed := self._listed.get(name)) and (listed != used or listed.address == told):
            return listed
        return replace(self._config.replicas[0], name=name, address=told)

    def _is_briefed(self) -> bool:
        return self._clock() < self._briefed_at + SILENT_S

    def _directory(self) -> Directory | None:
        if not self._is_briefed():
            raise Unavailable("no replica has called lately")
        return self._briefing.directory

    def _take(self, offer: calls.Offer, _: Peer) -> None:
        """Each replica in its turn offers a vacancy, until it is filled."""
        duty, now = offer.duty, self._clock()
        vacancy = replace(offer.vacancy, free_at=now + offer.vacancy.free_at)
        last = self._roles.get(vacancy.role)
        if last and (last.duty, last.vacancy.seen) == (duty, vacancy.seen):
            if last.task.done() or now > last.at + 2 * TERM_S:
                raise Refused(f"{self._me.name} has failed to take that role")
            return
        if last and last.is_retry and offer.is_retry and now < last.at + RELAPSE_S:
            raise Refused(f"that role keeps ending on {self._me.name}")  # as for lack of memory

        async def succeed() -> None:
            if last:  # it may be frozen
                last.task.cancel()
                await asyncio.wait([last.task])
            control = ProxiedStore(self._network, self._config.addresses)
            try:
                await start_role(
                    self._children, control, self._config, self._me.name, duty, vacancy
                )
            finally:
                await control.close()

        task = asyncio.create_task(succeed())
        self._roles[vacancy.role] = _Started(duty, vacancy, offer.is_retry, now, task)

    async def _keep_checking(self) -> NoReturn:
        """A role lease needs only one replica, so a role could be held here without being
        served."""
        failed, disk = 0, DiskCheck(self._config.store_dir(self._me.name))
        while True:
            await asyncio.sleep(CHECK_S)
            flaw = self._check_replicas() or (await disk.check()).flaw
            failed = failed + 1 if flaw or not self._reached_by else 0
            self._trouble = flaw if failed >= PATIENCE else None
            if failed == PATIENCE:
                cause = flaw or "; ".join(sorted(set(self._refusals.values())))
                log.warning("%s can take no work: %s", self._me.name, cause)
            for started in self._roles.values() if self._trouble else ():
                started.task.cancel()

    def _check_replicas(self) -> str | None:
        majority = len(self._replicas) // 2 + 1
        if 0 < len(self._reached_by) < majority and self._is_briefed():
            return "it reaches no majority of the replicas"
        if sum(self._reached_by.values()) < majority <= len(self._reached_by):
            return f"most replicas cannot reach it at {self._me.address}"
        if sum((each.round_trip_s or 0.0) <= FAR_S for each in self._replicas) < majority:
            return f"most replicas are over {1000 * FAR_S:g} ms away from it"
        return None

    async def _keep_sweeping(self) -> NoReturn:
        with closing(self._config.store(self._me.name, knows_all=False)) as cache:
            while True:
                await asyncio.sleep(SWEEP_S)
                with suppress(OSError):
                    await cache.sweep()

    async def _keep_telling(self, tell: Callable[[Note], None]) -> NoReturn:
        while True:
            tell(Note(self._me.name, self._children.listing(), None, None, None))
            await asyncio.sleep(GLANCE_S)
