"""A coordinator replica: a result store, a relay, a candidate for leader, a host for shards."""

import asyncio
import logging
import shutil
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn, TypeVar

import msgspec

from hopfleet.control.losses import Losses
from hopfleet.control.role_lease import (
    TERM_S,
    RoleLease,
    RoleLeaseLost,
    Vacancy,
    claim,
    wait_for_vacancy,
)
from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.detours import Junction
from hopfleet.coordinator.hosting.roles import start_role
from hopfleet.coordinator.inputs import loading
from hopfleet.coordinator.inputs.blocklists import Blocklists, read_blocks
from hopfleet.coordinator.inputs.copies import look
from hopfleet.coordinator.processes import ForkServer, Process
from hopfleet.coordinator.proxy import mount_proxy
from hopfleet.coordinator.replicas import founding
from hopfleet.coordinator.replicas.admission import bar_revoked, change_access
from hopfleet.coordinator.replicas.crew import Crew
from hopfleet.coordinator.replicas.fitness import ANSWER_S, FAR_S, Fitness
from hopfleet.coordinator.replicas.greetings import Basis
from hopfleet.coordinator.replicas.growth import Growth
from hopfleet.coordinator.replicas.roster import Roster
from hopfleet.coordinator.replicas.stored_set import store_list
from hopfleet.coordinator.rounds.events import EventWriter, mount_events
from hopfleet.coordinator.rounds.leader import Leader
from hopfleet.coordinator.rounds.maintenance import placed
from hopfleet.coordinator.rounds.status import gather_identities, gather_status
from hopfleet.coordinator.state import LEADER, STATE_KEY, Duty, Seat, decode_state, succession
from hopfleet.coordinator.view import View
from hopfleet.core.access import Entry
from hopfleet.core.directory import Directory
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.job import Copy
from hopfleet.core.maintenance import Window
from hopfleet.core.orders import Command, Obeyed, Order, Preview
from hopfleet.core.release import RELEASE
from hopfleet.core.status import Forecast
from hopfleet.net import Peer, Refused, Server, Unavailable
from hopfleet.relay.calls import MEMORIES
from hopfleet.relay.relay import Relay
from hopfleet.store import Fenced, StoreServer
from hopfleet.store.transfer import together

STAGGER_S = 0.4  # between one replica's turn to take a vacant role and the next one's

STOP_S = 60.0  # to finish copying a map; systemd waits for 90
GLANCE_S = 0.05  # between looks at what this process already knows
REPEAT_S = 1.0  # an unchanged note
MEMBER_S = 4 * FAR_S  # a read takes two round trips, and may wait for one that is under way
MEMBER_POLL_S = 0.2

T = TypeVar("T")

log = logging.getLogger(__name__)


class Note(msgspec.Struct):
    """What a replica keeps telling the process that started it."""

    replica: str
    children: list[Process]
    map_dir: str | None  # where this replica holds the map of `only_round`
    bad_input: str | None
    failing: str | None  # why one of its children keeps failing
    map_version: int = 0  # of the one in `map_dir`
    has_grown: bool = False  # its stored list of replicas: all its processes must start again
    dismissal: str | None = None  # why it is no longer one of the fleet's replicas


async def run_replica(
    config: Config, name: str, children: ForkServer, tell: Callable[[Note], None]
) -> None:
    await _Replica(config, name, children).run(tell)


class _Replica:
    def __init__(self, config: Config, name: str, children: ForkServer) -> None:
        self._config, self._name, self._children = config, name, children
        self._me = config.replica(name)
        self._view = View(config, name)
        index = config.replicas.index(self._me)
        self._losses = Losses()
        self._store = StoreServer(
            self._view.network,
            config.addresses,
            index,
            config.store_dir(name),
            self._lost,
            partial(founding.may_found, config, name),
        )
        self._own_member = config.control_store(name, alone=True)
        self._has_member = False
        self._fitness = Fitness(self._view)
        self._crew = Crew(self._view, self._directory)
        self._leader: Leader | None = None
        self._events: EventWriter | None = None
        self._map_dir: str | None = None
        self._map_version, self._has_grown = 0, False
        self._looking: asyncio.Future[Copy] | None = None
        self._looker = ThreadPoolExecutor(1)  # a disk that hangs takes up the shared threads
        self._roster = Roster(config, name, self._view.network, Basis.ADMITTED)
        self._growth = Growth(config, self._roster)
        self._blocklists = Blocklists(self._view, partial(self._aside, "blocklist", read_blocks))
        self._dismissal: str | None = None

    async def run(self, tell: Callable[[Note], None]) -> None:
        view, store = self._view, self._store
        server = Server(view.network)
        store.mount(server)
        self._roster.mount(server)
        self._losses.mount(server)
        self._growth.mount(server)
        relay = Relay(self._name, view.network, self._directory)
        relay.mount(server)
        self._crew.mount(server)
        mount_proxy(server, view.control, lambda: view.mirror.fresh)
        server.handle(MEMORIES, lambda *_: relay.memories() | self._crew.memories())
        self._blocklists.mount(server)
        mount_events(server, view, lambda: self._events)
        Junction(view.network, self._config.addresses, self._crew.has_host).mount(server)
        server.handle(calls.HEALTH, lambda *_: self._health())
        server.handle(calls.SHOWN, self._note_shown)
        server.handle(calls.COPY, lambda *_: self._copy())
        server.handle(calls.CONTROL, lambda *_: self._config.control)
        server.handle(calls.STAGE, self._stage)
        server.handle(calls.FLEET_STATUS, lambda *_: gather_status(view))
        server.handle(calls.IDENTITIES, lambda *_: gather_identities(view))
        server.handle(calls.FORECAST, self._forecast)
        server.handle(calls.PREVIEW, self._preview)
        server.handle(calls.LEADS, lambda *_: bool(self._leader and self._leader.leads))
        server.handle(calls.COMMAND, lambda command, _: self._command(command))
        server.handle(calls.MAINTAIN, self._maintain)
        server.handle(calls.ACCESS, self._change_access)
        server.handle(calls.CONFIRM, lambda order, _: self._as_leader(lambda it: it.confirm(order)))
        server.handle(calls.TAKE_INPUTS, lambda *_: self._as_leader(Leader.take_inputs))
        await server.listen(self._me.address)
        with closing(store):
            try:
                with closing(server):
                    await asyncio.gather(
                        store.run(),
                        view.follow(),
                        relay.run(),
                        bar_revoked(server, self._config.store(self._name)),  # behind no transfer
                        self._keep_roster(),
                        self._use_up_founding(),
                        self._fitness.run(),
                        self._crew.watch(),
                        self._watch_own_member(),
                        self._children.watch(),
                        self._stand_for_leader(),
                        self._host_roles(),
                        self._hold_final_map(),
                        self._keep_telling(tell),
                    )
            except asyncio.CancelledError:
                if self._config.only_round is None:
                    await self._prepare_for_backup()
                raise

    def _lost(self) -> list[int]:
        replicas = self._growth.accepted or self._config.replicas
        return [place for place, each in enumerate(replicas) if each.name in self._losses.names]

    async def _change_access(self, wanted: Entry | None, _peer: Peer) -> list[Entry]:
        entries = await change_access(self._view.store, wanted)
        if wanted and self._leader:
            await self._as_leader(Leader.tell_agents)
        return entries

    async def _prepare_for_backup(self) -> None:
        with suppress(TimeoutError):
            if await asyncio.wait_for(self._store.fill_gaps(), STOP_S):
                return
        log.error("stopping, and may lack something that the others hold: take no backup now")

    async def _keep_roster(self) -> None:
        if self._config.source:  # `hopfleet map` has one list for all, and checks it itself
            storing = asyncio.to_thread(store_list, self._config, self._name)
            accepting = self._growth.accept(self._store.count_with)
            addresses = {each.name: each.address for each in self._config.replicas}
            noting = self._view.store.note_start(addresses, self._config.leaked)
            greeting = self._roster.run()
            await together([accepting, self._grow(), storing, noting, greeting, self._stay()])

    async def _use_up_founding(self) -> None:
        while not self._store.serving:
            await asyncio.sleep(GLANCE_S)
        await asyncio.to_thread(founding.use_up, self._config, self._name)

    async def _stay(self) -> None:
        self._dismissal = await self._roster.until_dismissed(lambda: self._store.generation)

    async def _grow(self) -> None:
        await self._growth.until_its_turn(self._view)
        log.info("restarting, to count with the new replicas")
        longer = msgspec.structs.replace(self._config, replicas=self._growth.accepted)
        await asyncio.to_thread(store_list, longer, self._name)
        self._has_grown = True

    def _directory(self) -> Directory | None:
        if self._fitness.is_too_far:
            return None
        found, crew = self._view.directory(), self._crew
        return msgspec.structs.replace(
            found,
            relays=crew.relays(),
            hosts=crew.hosts(),
            event=self._view.state.event,
            replicas=tuple(each.address for each in self._growth.accepted or self._config.replicas),
        )

    async def _health(self) -> calls.Health:
        directory = self._config.store_dir(self._name)
        # Both of its stores count toward a majority, so another replica may be taken down.
        serving = self._has_member and self._store.serving
        # etcd needs room for a whole log segment, and stops well before the disk is quite full.
        cramped = not serving and directory.exists() and not self._store.has_room
        if cramped or self._fitness.has_full_disk:
            health = calls.Health("disk full")
        elif self._fitness.has_bad_disk:
            health = calls.Health("disk failing")
        else:
            health = calls.Health("up" if serving else "catching up")
        health.trouble, health.release = self._fitness.flaw or self._children.failing, RELEASE
        health.accepted = self._growth.accepted
        health.cut_from, health.control = self._fitness.cut_from, self._config.control
        with suppress(OSError):
            health.disk_bytes, _, health.disk_free_bytes = shutil.disk_usage(directory)
        return health

    async def _note_shown(self, shown: calls.Shown, _peer: Peer) -> None:
        self._view.tallies.keep(shown.round, shown.tallies)

    async def _copy(self) -> Copy:
        """One look at a time, or files that hang would take up every thread."""
        while self._looking and not self._looking.done():
            if not (await asyncio.wait([self._looking], timeout=loading.SURVEY_TIMEOUT_S))[0]:
                raise Unavailable(f"the files on {self._name} do not answer")
        self._looking = asyncio.wrap_future(self._looker.submit(look, self._config, self._name))
        try:
            return await asyncio.shield(self._looking)
        except InputError as error:
            raise Refused(str(error)) from None

    async def _stage(self, round: int, _peer: Peer) -> str:
        stage = partial(loading.stage, has_bad_disk=self._fitness.has_bad_disk)
        return await self._aside("stager", stage, round)

    async def _watch_own_member(self) -> NoReturn:
        """A read takes a distant member several round trips, longer than a caller would wait."""
        while True:
            try:
                await asyncio.wait_for(self._own_member.get(STATE_KEY), MEMBER_S)
            except (Unavailable, TimeoutError):
                self._has_member = False
            else:
                self._has_member = True
            await asyncio.sleep(MEMBER_POLL_S)

    async def _command(self, given: Command | Order) -> Obeyed:
        order = given if isinstance(given, Order) else Order(given)
        return await self._as_leader(lambda leader: leader.command(order))

    async def _as_leader(self, act: Callable[[Leader], Awaitable[T]]) -> T:
        if self._leader is None or not self._leader.leads:
            raise Unavailable(f"{self._name} is not the leader")
        try:
            return await act(self._leader)
        except (RoleLeaseLost, Fenced) as error:
            raise Unavailable(f"{self._name} is no longer the leader: {error}") from None
        except HopfleetError as error:
            raise Refused(str(error)) from None

    async def _maintain(self, window: Window, _peer: Peer) -> Window:
        if not window.id:
            window = await self._aside("maintenance", placed, (self._view.state.version, window))
        if not ((events := self._events) and events.is_ready and events.leads()):
            raise Unavailable("the fleet's leader is changing")
        try:
            return await events.maintain(window)
        except HopfleetError as error:
            raise Refused(str(error)) from None

    async def _forecast(self, _request: None, _peer: Peer) -> Forecast:
        if not self._view.state.version:
            raise Refused("a dry run needs a map to go by, and there is none yet")
        return await self._aside("dry-run", loading.dry_run, self._view.state)

    async def _preview(self, order: Order, _peer: Peer) -> Preview:
        return await self._aside("preview", loading.preview, (self._view.state, order.source))

    async def _aside(self, name: str, chore: Callable[..., Awaitable[T]], subject: object) -> T:
        """Answer a call from a loader, so that this process stays responsive."""
        work = partial(chore, self._config, self._name, subject)
        try:
            return await self._children.run("loader", f"{self._name}.{name}", work)
        except HopfleetError as error:
            raise Refused(str(error)) from None

    async def _stand_for_leader(self) -> NoReturn:
        view = self._view
        seat = msgspec.json.encode(Seat(self._name, self._me.address)).decode()
        while True:
            vacancy = await wait_for_vacancy(view.mirror, LEADER)
            if self._fitness.stands_aside or not await self._is_record_ours():
                await asyncio.sleep(GLANCE_S)
                continue
            if view.state.round and self._name in view.state.round.crashed:
                await asyncio.sleep(TERM_S)  # the others have their turn first
            floor = (await view.store.highest()).epoch
            if not view.fresh and not await self._most_share_control():
                await asyncio.sleep(REPEAT_S)
                continue
            if role_lease := await claim(view.control, vacancy, seat, floor=floor):
                await self._lead(role_lease)

    async def _is_record_ours(self) -> bool:
        """One that a restore has left out may reach the new control store before it is told."""
        with suppress(Unavailable):
            state = decode_state(await self._view.mirror.get(STATE_KEY))
            return not (state and self._roster.own.generation.descent.is_ended_by(state.descent))
        return False

    async def _most_share_control(self) -> bool:
        """While `control` is being changed, one replica after another, both stores may work."""
        config, ask = self._config, self._view.ask
        others = [each for each in config.addresses if each != self._me.address]
        alike, asking = 1, [ask(each, calls.CONTROL, None, ANSWER_S) for each in others]
        for answer in asyncio.as_completed(asking):
            alike += await answer == config.control
            if 2 * alike > len(config.replicas):
                break
        return 2 * alike > len(config.replicas)

    async def _lead(self, role_lease: RoleLease) -> None:
        async def keep() -> NoReturn:
            await role_lease.keep()
            raise RoleLeaseLost("another replica has taken over")

        async def stay_fit() -> NoReturn:
            while not self._fitness.stands_aside:
                await asyncio.sleep(GLANCE_S)
            raise HopfleetError(self._fitness.flaw)

        async def keep_events() -> None:
            await leader.until_in_office()
            await events.run()

        log.info("leading in epoch %d", role_lease.epoch)
        self._leader = leader = Leader(self._view, role_lease, self._children)
        chain = self._view.store.events(role_lease.epoch)
        self._events = events = EventWriter(
            self._config,
            chain,
            lambda: leader.leads,
            lambda: leader.remembered_event,
        )
        try:
            leading = leader.run(lambda: events.saved.latest)
            await together([leading, keep_events(), self._crew.rebalance(), keep(), stay_fit()])
        except (HopfleetError, OSError) as error:
            log.warning("no longer the leader: %s", error)
        self._leader = self._events = None
        if not role_lease.lost:
            await role_lease.release(live_until=0.0)  # a leader grants nothing
            await asyncio.sleep(TERM_S)  # so that another replica takes over, if there is one

    @property
    def _duty(self) -> Duty | None:
        return None if self._fitness.stands_aside else self._view.duty

    async def _host_roles(self) -> NoReturn:
        while True:
            duty = self._duty
            async with asyncio.TaskGroup() as group:
                covers = [self._cover(duty, role) for role in duty.roles] if duty else []
                tasks = [group.create_task(cover) for cover in covers]
                while self._duty == duty:
                    await asyncio.sleep(GLANCE_S)
                for task in tasks:
                    task.cancel()

    async def _cover(self, duty: Duty, role: str) -> None:
        """Start a process whenever the role is vacant, even if our own frozen one holds it."""
        async with asyncio.TaskGroup() as group:
            process: asyncio.Task[None] | None = None
            while True:
                vacancy = await wait_for_vacancy(self._view.mirror, role, early=True)
                await asyncio.sleep(self._turn(duty, role) * STAGGER_S)
                if not (await self._still_vacant(vacancy) and await self._is_record_sound()):
                    await asyncio.sleep(GLANCE_S)
                    continue
                if process:
                    process.cancel()
                    await asyncio.wait([process])
                if not await self._crew.place(duty, vacancy):
                    starting = start_role(
                        self._children, self._view.control, self._config, self._name, duty, vacancy
                    )
                    process = group.create_task(starting)
                await asyncio.sleep(TERM_S)  # its time to claim the role

    def _turn(self, duty: Duty, role: str) -> int:
        return succession(duty, role, self._view.seats, [*self._config.names]).index(self._name)

    async def _still_vacant(self, vacancy: Vacancy) -> bool:
        with suppress(Unavailable):
            return await self._view.control.swap(vacancy.seen, {})
        return False

    async def _is_record_sound(self) -> bool:
        state, incarnations = self._view.state, await self._view.store.incarnations()
        is_old = state.is_from_before(incarnations, len(self._config.replicas))
        return not is_old and await self._is_record_ours()

    async def _hold_final_map(self) -> None:
        if (version := self._config.only_round) is None:
            return
        await self._until_made(version)
        while True:  # a fleet that stays may be told to run more rounds
            version = self._view.state.last_whole
            async with self._view.store.open_map(version) as directory:
                self._map_dir, self._map_version = str(directory), version
                await self._until_made(version + 1)

    async def _until_made(self, version: int) -> None:
        while not self._view.state.has_made(version):
            await asyncio.sleep(GLANCE_S)

    async def _keep_telling(self, tell: Callable[[Note], None]) -> NoReturn:
        children, told, repeat_at = self._children, None, 0.0
        while True:
            problem = self._view.state.problem
            failing = children.failing or self._view.state.failure
            note = Note(
                self._name, children.listing(), self._map_dir, problem, failing, self._map_version
            )
            note.has_grown, note.dismissal = self._has_grown, self._dismissal
            if note != told or time.monotonic() >= repeat_at:
                tell(note)
                told, repeat_at = note, time.monotonic() + REPEAT_S
            await asyncio.sleep(GLANCE_S)
