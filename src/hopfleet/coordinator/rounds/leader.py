"""The one replica that moves rounds from phase to phase. It is not on the probing path."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from hopfleet.control.role_lease import RoleLease, RoleLeaseLost
from hopfleet.coordinator.calls import CREW
from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.inputs import loading
from hopfleet.coordinator.processes import Crashed, Died, ForkServer
from hopfleet.coordinator.rounds import chores
from hopfleet.coordinator.rounds.recovery import fence_loaders, heeded, squared
from hopfleet.coordinator.rounds.status import ask_replicas, ask_shards, is_cramped, lack_of_room
from hopfleet.coordinator.state import (
    HELD,
    STATE_KEY,
    Phase,
    State,
    as_record,
    read_record,
    state_in,
)
from hopfleet.coordinator.view import View
from hopfleet.core.errors import HopfleetError, InputError, complaint
from hopfleet.core.history import MAX_KEPT, Kept, last_editions, next_edition, number_by_clock
from hopfleet.core.job import Focus, Schedule
from hopfleet.core.orders import Command, Obeyed, Order
from hopfleet.net import Refused, Unavailable
from hopfleet.relay.calls import BLOCKS, KEPT, MEMORIES, Enquiry
from hopfleet.store import Fenced, Lost, NotKept, Pause
from hopfleet.store.transfer import together

STEP_S = 0.1
RETRY_S = 1.0  # after a chore has failed
TRIES = 3  # of a chore, before another replica gets its turn
CHORE_S = 2 * 3600.0  # the largest job's map takes a fraction of this
TALLY_S = 1.0
REREAD_S = 60.0  # after the operator's files could not be used
RECHECK_S = 10.0  # the same, while that holds up all probing
SAVE_S = 10.0  # that an operator waits for a majority of the result store
PRUNE_S = 2.0  # that a publication waits for the older maps to go
HEARING_S = 1.0  # for agents to say what they remember, after most replicas have restarted
SPREAD_S = 0.3  # for them to hear of a reload

T = TypeVar("T")

log = logging.getLogger(__name__)


class Leader:
    """While its role lease lasts, its own copy of the state is the true one."""

    def __init__(self, view: View, role_lease: RoleLease, children: ForkServer) -> None:
        self._view, self._role_lease, self._children = view, role_lease, children
        self._config, self._store = view.config, view.store
        self._catalogue = Catalogue(view.store)
        self._state = State()
        self._changing = asyncio.Lock()  # held only to write, so a pause waits behind no chore
        self._loading = asyncio.Lock()  # one loader at a time
        self._starting = asyncio.Lock()  # held only to save that a round has begun
        self._holding = asyncio.Lock()  # from a look at the store's hold until the record has it
        self._reread_at = 0.0
        self._in_office = False

    @property
    def leads(self) -> bool:
        """One that is cut off may never hear of its successor, but its authority runs out."""
        return self._in_office and time.monotonic() < self._role_lease.authority_until

    @property
    def remembered_event(self) -> int:
        return self._state.event

    async def run(self, last_event: Callable[[], int]) -> None:
        """Raise HopfleetError to leave the work to another replica."""
        await self._take_office()
        self._in_office = True
        saving = _follow(lambda: (self._state.pause, self._state.duty), self._save_orders)
        pruning = _follow(
            lambda: (self._state.duty, self._state.unchecked, self._schedule), self._prune
        )
        watches = self._keep_record(), self._keep_tally(), self._heed_shards(), self._vouch()
        doubts = self._await_unread(), self._heed_agents()
        telling = _follow(last_event, lambda: self._tell_of_event(last_event()))
        await together([self._lead(), *doubts, *watches, saving, pruning, telling])

    async def command(self, order: Order) -> Obeyed:
        command, source = order.command, order.source
        log.info("%s asked to %s", order.by, command)
        notes: tuple[str, ...] = ()
        if self._state.held and command in (Command.START, Command.RELOAD):
            raise Refused(HELD)
        if command is Command.START:
            self._check_idle()
            async with self._loading:
                self._check_idle()
                if reason := await self._lack_of_room():
                    raise Refused(reason)
                if order.side and not self._state.manifest:
                    raise Refused("there is no map yet for a side map to stand beside")
                await self._open_round(order.side, unless_paused=False)
        elif command is Command.RELOAD:
            async with self._loading:
                reload = partial(loading.revise, source=source)
                kept = await self._kept() if source else ()
                change, loaded = await self._revise(replace(self._state, kept=kept), reload)
                await self._change(lambda state: replace(change(state), is_reloaded=True))
                source, notes = loaded.source, loaded.notes
            await self._spread_inputs()
        else:
            paused = partial(self._paused, command is Command.PAUSE)
            await self._change(_cancelled if command is Command.CANCEL else paused)
            if command is Command.CANCEL and self._state.round and self._state.round.unbuilt:
                notes = ("Its builders kept failing, so the map will have only hop results.",)
            try:
                await asyncio.wait_for(self._save_orders(), SAVE_S)
            except TimeoutError:
                raise Refused(
                    f"the {command} is in force, but no majority of the replicas has saved it yet"
                ) from None
        return Obeyed(self._state.latest_round, source, notes)

    async def confirm(self, order: Order) -> Obeyed:
        """End a restore's hold. The files are in force first, so a crash only keeps it held."""
        async with self._loading:
            if not (highest := await self._store.highest()).is_held:
                return Obeyed(self._state.latest_round)
            log.info("%s confirms the restore", order.by)
            used = max(number_by_clock(), self._state.next_round - 1)
            kept = await self._kept() if order.source else ()
            chore = partial(loading.confirm, source=order.source)
            change, loaded = await self._revise(replace(self._state, kept=kept, used=used), chore)
            async with self._holding:
                await self._store.confirm(highest.restored_at, used)
                await self._change(lambda state: replace(change(state), held=False, used=used))
        await self._spread_inputs()
        return Obeyed(self._state.latest_round, loaded.source, loaded.notes)

    async def tell_agents(self) -> None:
        """Of a change, so that they notice if snapshots undo it."""
        await self._change(await self._new_edition(self._state))

    async def take_inputs(self) -> bool:
        """A live trace before the first round needs budgets and a blocklist too."""
        async with self._loading:
            state = self._state
            if not (state.duty or state.unchecked or state.held or self._config.only_round):
                change, _ = await self._revise(state, loading.take_first)
                await self._change(lambda state: replace(change(state), stands_by=True))
        return self._state.duty is not None

    async def _spread_inputs(self) -> None:
        """Give the agents that are in touch the time to take the blocklist."""
        await asyncio.sleep(SPREAD_S)
        if history := self._state.history:
            asking = (self._view.ask(at, BLOCKS, Enquiry(history)) for at in self._config.addresses)
            await asyncio.gather(*asking)

    def _check_idle(self) -> None:
        if self._state.phase is not Phase.PUBLISHED:
            raise Refused(f"round {self._state.latest_round} is still running")

    def _paused(self, on: bool, state: State) -> State:
        epoch = max(self._role_lease.epoch, state.pause.epoch)
        pause = Pause(epoch, state.pause.turn + 1, on, self._config.run)
        return replace(state, paused=on, pause=pause)

    async def _save_orders(self) -> None:
        """Where the loss of the control store cannot undo them."""
        async with self._starting:  # no round begins by the schedule once a pause is confirmed
            state = self._state
        if state.pause.turn:
            await self._store.pause(state.pause)
        if state.round and state.round.cancelled:
            await self._store.cancel(state.round.number)

    @property
    def _schedule(self) -> Schedule:
        return self._state.schedule or self._config.schedule

    async def _keep_record(self) -> NoReturn:
        while True:
            # The control store may have forgotten it.
            if not self._view.fresh or self._view.state != self._state.as_of(time.time()):
                await self._change(lambda state: state.as_of(time.time()))
            await asyncio.sleep(STEP_S)

    async def _keep_tally(self) -> NoReturn:
        while True:
            await asyncio.sleep(TALLY_S)
            if self._state.phase is Phase.PROBING:
                with suppress(Unavailable):
                    await ask_shards(self._view)
                await self._change(self._view.tallies.entered)

    async def _heed_shards(self) -> NoReturn:
        """One that finds the job or a saved record lost on every replica sets the round aside.
        A keeper that keeps crashing seals it."""
        while True:
            await asyncio.sleep(TALLY_S)
            if self._state.phase is Phase.PROBING:
                number = self._state.latest_round
                if (highest := await self._store.highest()).unbuilt == number:
                    await self._give_up(number, Lost("some of it is lost on every replica"))
                elif highest.sealed:
                    await self._change(partial(_finished, highest.round))

    async def _vouch(self) -> NoReturn:
        """Whichever replicas restart while this one runs, the record is no old copy."""
        while True:
            await asyncio.sleep(TALLY_S)
            if (incarnations := await self._store.incarnations()) != self._state.incarnations:
                await self._change(partial(replace, incarnations=incarnations))

    async def _prune(self) -> None:
        state = self._state
        if state.held or state.unchecked or (self._config.source and state.schedule is None):
            return  # `keep_maps` may be outdated, and an earlier round may hold the only inputs
        round, schedule = self._state.latest_round, self._schedule
        await self._catalogue.prune(round, schedule.keep_maps, schedule.keep_hops)

    async def _lead(self) -> NoReturn:
        while True:
            must_read = self._state.unchecked and not self._state.held
            if must_read and time.monotonic() >= self._reread_at:
                await self._check_files()
            state = self._state
            if state.phase is Phase.SEALED:
                await self._publish()
            elif state.phase is Phase.PROBING:
                if self._view.state.duty == state.duty and await self._view.all_done():
                    await self._change(partial(_finished, state.latest_round))
            elif self._round_is_due() and await self._lack_of_room():
                await asyncio.sleep(RETRY_S)
            elif self._round_is_due():
                async with self._loading:
                    if self._round_is_due():
                        await self._open_due_round()
            await asyncio.sleep(STEP_S)

    async def until_in_office(self) -> None:
        while not self._in_office:
            await asyncio.sleep(STEP_S)

    async def _check_files(self) -> None:
        async with self._loading:
            try:
                revise, _ = await self._revise(self._state, loading.resume)
            except InputError as error:
                log.warning(problem := f"no probe is sent until the files are settled: {error}")
                self._reread_at = time.monotonic() + RECHECK_S
                await self._change(partial(replace, problem=problem))
            else:
                await self._change(revise)

    async def _await_unread(self) -> NoReturn:
        """A majority goes on without them, but the only word of a block may be in their files."""
        while True:
            await asyncio.sleep(TALLY_S)
            for each in (each for each in self._config.replicas if each.name in self._state.unread):
                route = self._view.client(each.address)
                await route.find_way()
                if await loading.shows_files(route) and not self._state.unchecked:
                    await self._change(partial(replace, unchecked=True))

    async def _heed_agents(self) -> None:
        while self._config.source:
            await asyncio.sleep(TALLY_S)
            async with self._holding:
                remind, before = await self._reminder(), self._state
                if remind(before) != before:
                    await self._change(remind)
            if self._state.held and not before.held:
                raise HopfleetError("the fleet has gone back, so all must be taken over anew")
            if self._state.forgotten and not self._state.held:
                await self.tell_agents()
            if (kept := await self._kept()) != self._state.kept:
                await self._change(partial(replace, kept=kept))

    async def _tell_of_event(self, id: int) -> None:
        """Agents remember it, for disks that go back. Each writes that down, so not too often."""
        if id > self._state.event:
            await self._change(lambda state: replace(state, event=max(state.event, id)))
            await asyncio.sleep(TALLY_S)

    async def _kept(self) -> tuple[Kept, ...]:
        if (history := self._state.history) is None:
            return ()
        told = (self._view.ask(each, KEPT, history) for each in self._config.addresses)
        found = {kept for each in await asyncio.gather(*told) for kept in each or ()}
        return tuple(sorted(found, key=lambda kept: (kept.edition, str(kept)))[:MAX_KEPT])

    async def _reminder(self) -> Callable[[State], State]:
        told = (self._view.ask(each, MEMORIES, None) for each in self._config.addresses)
        memories = {memory for each in await asyncio.gather(*told) for memory in each or ()}
        highest, lost = await heeded(self._store, memories)
        event = max((each.event for each in memories), default=0)
        return lambda state: replace(
            state, held=highest.is_held, forgotten=lost, event=max(state.event, event)
        )

    async def _new_edition(self, before: State) -> Callable[[State], State]:
        """One that follows the forgotten ones too, so that their agents go on."""
        if before.editions is None:
            return lambda state: state
        added = (*before.forgotten, next_edition(before.editions + before.forgotten, before.used))
        await self._store.add_editions(added)
        return lambda state: replace(
            state, editions=last_editions((*added, *(state.editions or ()))), forgotten=()
        )

    def _round_is_due(self) -> bool:
        state = self._state
        is_stopped = state.paused or state.held or time.monotonic() < self._reread_at
        if state.phase is not Phase.PUBLISHED or is_stopped:
            return False
        if self._config.only_round is not None:
            return not state.has_made(self._config.only_round) and not state.failure
        start = state.next_start(self._schedule)
        return start is not None and time.time() >= start

    async def _lack_of_room(self) -> str | None:
        """`hopfleet map` does not wait, and ends once its disk is full."""
        healths = [] if self._config.only_round else await ask_replicas(self._view)
        is_lacking = 2 * sum(map(is_cramped, healths)) > len(healths)
        return lack_of_room(self._config.replicas, healths) if is_lacking else None

    async def _open_due_round(self) -> None:
        number = self._state.next_round
        try:
            await self._open_round(None, unless_paused=self._config.only_round is None)
        except InputError as error:
            log.warning("round %d cannot start: %s", number, problem := str(error))
            self._reread_at = time.monotonic() + REREAD_S
            await self._change(partial(replace, problem=problem))
        except HopfleetError as error:
            await self._change(partial(replace, stuck=f"round {number} cannot start: {error}"))
            raise

    async def _open_round(self, side: Focus | None, *, unless_paused: bool) -> None:
        crew = await self._view.ask(self._config.replica(self._view.replica).address, CREW, None)
        workers = [each.machine for each in crew or () if each.is_fit]
        prepare = partial(loading.prepare, workers=workers, side=side)
        loaded = await self._chore("loader", prepare, before := self._state)
        round = loaded.round
        assert round
        async with self._starting:
            if unless_paused and self._state.paused:
                return
            change = await self._adopt(loaded, before)
            begun = partial(replace, stuck=None, is_reloaded=False)
            await self._change(lambda state: begun(change(state).begun(round)))
        log.info("round %d has started, with %d shards", round.number, round.shards)

    async def _adopt(self, loaded: loading.Loaded, before: State) -> Callable[[State], State]:
        """Save what a loader made of the state `before`, and say how the record must change."""
        try:
            for number, name in loaded.staged:
                await self._store.adopt_job(number, name, self._role_lease.epoch)
        except OSError as error:
            raise HopfleetError(f"the job cannot be saved: {complaint(error)}") from None
        edit = await self._new_edition(before)
        change = partial(replace, schedule=loaded.schedule, problem=None, unchecked=False)
        if before.unchecked:
            change = partial(change, unread=loaded.unread)
        return lambda state: edit(change(state))

    async def _revise(
        self, state: State, chore: Callable[..., Awaitable[loading.Loaded]] = loading.revise
    ) -> tuple[Callable[[State], State], loading.Loaded]:
        """How the record must change for shards to follow, and what was read."""
        change = await self._adopt(loaded := await self._chore("loader", chore, state), state)
        self._reread_at, revision = 0.0, secrets.randbits(63)
        return lambda state: replace(change(state), revision=revision), loaded

    async def _publish(self) -> None:
        """If every replica's builder crashes, the hop results alone are published. If that crashes
        too, the round ends without a map. Either way the next one can start."""
        round = self._state.round
        assert round
        log.info("round %d is sealed", round.number)
        name = "salvager" if round.unbuilt else "builder"
        building = asyncio.create_task(self._chore("builder", chores.publish, self._state, name))
        try:
            while not (await asyncio.wait([building], timeout=STEP_S))[0]:
                if self._state.round and self._state.round.unbuilt != round.unbuilt:
                    return  # a cancel waits for no builder, which may hang for hours
            manifest = building.result()
        except (Fenced, RoleLeaseLost):
            raise
        except HopfleetError as error:
            if isinstance(error, Lost) or (round.unbuilt and isinstance(error, Crashed)):
                return await self._give_up(round.number, error)
            return await self._note_failed_build(error)
        finally:
            building.cancel()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._prune(), PRUNE_S)
        unbuilt = round.unbuilt if manifest.is_empty else None
        await self._change(lambda state: state.published(manifest).with_round(unbuilt=unbuilt))
        log.info("map %d is published", manifest.version)
        if manifest.missing.by_outage:
            log.warning("map %d is partial: %s", manifest.version, manifest.missing)

    async def _note_failed_build(self, error: HopfleetError) -> None:
        """Step down, unless no other replica is left to try."""
        round = self._state.round
        assert round
        healths = dict(zip(self._config.names, await ask_replicas(self._view), strict=True))
        able = {name for name, each in healths.items() if each.state == "up" and not each.trouble}
        has_room = not is_cramped(healths[self._view.replica])  # without, a library may crash
        is_failing = has_room and isinstance(error, Crashed | Died | InputError)
        crashed = {
            *round.crashed,
            *[self._view.replica] * (has_room and isinstance(error, Crashed)),
        }
        noted = partial(State.with_round, crashed=tuple(sorted(crashed)), is_failing=is_failing)
        stuck = f"the map of round {round.number} cannot be built: {error}"
        await self._change(lambda state: replace(noted(state), stuck=stuck))
        if able - crashed or round.unbuilt or 2 * len(crashed) <= len(self._config.replicas):
            raise error
        log.error("%s. Only its hop results will be published.", stuck)
        await self._change(lambda state: state.with_round(unbuilt=str(error)))

    async def _give_up(self, number: int, error: HopfleetError) -> None:
        def end(state: State) -> State:
            if state.latest_round != number or state.phase is Phase.PUBLISHED:
                return state
            if isinstance(error, NotKept):
                return state.without(number)
            return state.without(number, str(error))

        log.error("round %d ends without a map: %s", number, error)
        await self._store.set_aside(number)
        await self._change(end)

    async def _take_office(self) -> None:
        record, _ = await _insist(partial(read_record, self._view.control))
        state = state_in(record) or State()
        await fence_loaders(self._store, self._role_lease.epoch, state.used)
        now = await self._store.incarnations()
        if self._config.source and state.is_from_before(now, len(self._config.replicas)):
            state = replace(state, unchecked=True)
        # The last leader may have saved a job, and not lived to say so.
        state = replace(state, incarnations=now, revision=secrets.randbits(63), stands_by=False)
        state = await squared(state, self._store, self._config)
        if self._config.source:
            state = await self._squared_with_agents(state)
        if state.round and state.phase is not Phase.PUBLISHED:
            state = state.with_round(tallies=self._view.tallies.of(state.round))
        if state.paused and not state.pause.on:  # an earlier release kept it only in the record
            state = self._paused(True, state)
        may_probe = state.phase is Phase.PROBING or (state.round and self._config.stay)
        if not record[STATE_KEY] and self._config.only_round and may_probe:
            try:  # what the last run left goes on under this run's budgets and blocklist
                change, _ = await self._revise(state)
                state = change(state)
            except InputError as error:
                state = replace(state, paused=True, problem=str(error))
        await self._change(lambda _: state)

    async def _squared_with_agents(self, state: State) -> State:
        state = replace(state, editions=(highest := await self._store.highest()).editions)
        if not state.unchecked:  # then a failover waits for no replica
            return replace(state, held=highest.is_held)
        await asyncio.sleep(HEARING_S)
        return (await self._reminder())(state)

    async def _change(self, change: Callable[[State], State]) -> None:
        async def write(state: State) -> State | None:
            record, era = await read_record(self._view.control)
            wanted = as_record(state := replace(state, era=era))
            expect = {STATE_KEY: record[STATE_KEY]}  # the tallies would not fit in a swap twice
            return (
                state if wanted == record or await self._role_lease.swap(expect, wanted) else None
            )

        async with self._changing:
            writing = partial(write, change(self._state))
            while (state := await _insist(writing)) is None:
                await asyncio.sleep(STEP_S)
            self._state = state
        with suppress(Unavailable):
            await self._view.refresh()

    async def _chore(
        self, role: str, chore: Callable[..., Awaitable[T]], state: State, name: str | None = None
    ) -> T:
        """Try a few times, unless that cannot help."""
        replica = self._view.replica
        name = f"{replica}.{name or role}"
        work = partial(chore, self._config, replica, self._role_lease.epoch, state)

        async def attempt() -> T:
            await _insist(partial(self._role_lease.swap, {}, {}))  # a deposed leader starts nothing
            try:
                return await asyncio.wait_for(self._children.run(role, name, work), CHORE_S)
            except TimeoutError:
                raise Died(f"{name} did not end in time, and has been killed") from None

        for _ in range(TRIES - 1):
            try:
                return await attempt()
            except (Fenced, RoleLeaseLost, InputError, Lost):
                raise
            except HopfleetError as error:
                log.warning("%s; trying again", error)
            await asyncio.sleep(RETRY_S)
        return await attempt()


def _finished(number: int, state: State) -> State:
    is_probing = state.latest_round == number and state.phase is Phase.PROBING
    return state.sealed() if is_probing else state


def _cancelled(state: State) -> State:
    if state.round and state.phase is Phase.SEALED and state.stuck:
        if not state.round.is_failing:
            raise Refused(f"no round is probing, and the fleet keeps trying, but {state.stuck}")
        return state.with_round(unbuilt="it was cancelled while its builders kept failing")
    if state.phase is not Phase.PROBING:
        raise Refused("no round is probing")
    return state.sealed(cancelled=True)


async def _follow(facts: Callable[[], object], work: Callable[[], Awaitable[None]]) -> NoReturn:
    """Do the work now, and again whenever the facts have changed."""
    while True:
        followed = facts()
        await work()
        while facts() == followed:
            await asyncio.sleep(STEP_S)


async def _insist(call: Callable[[], Awaitable[T]]) -> T:
    while True:
        with suppress(Unavailable):
            return await call()
        await asyncio.sleep(STEP_S)
