"""A shard's or keeper's right to grant, renewed by a thread that its work cannot hold up."""

import asyncio
import logging
import math
import os
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from typing import NoReturn

import msgspec

from hopfleet.control.role_lease import (
    ERA_KEY,
    TERM_S,
    RoleLease,
    Vacancy,
    claim,
    holder_key,
    wait_for_vacancy,
)
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.mirror import Mirror
from hopfleet.coordinator.replicas.fitness import FITNESS, Lag
from hopfleet.coordinator.state import KEEPER, STATE_KEY, Duty, Seat, State, read_seats, read_state
from hopfleet.net import Unavailable
from hopfleet.store import Highest, Pause

FOLLOW_S = 0.5
EAGER_S = 0.05  # while the round has no keeper
MOST_LAG = 20  # of its replica; the replica itself would have acted long before
STUCK_S = 120.0  # far beyond a planner's longest step
RECOVERY_S = 3600.0  # the same for its start, while that keeps a core busy
IDLE_SHARE = 0.02  # of a core: a process that only waits uses less

# Nothing of other shards, or the store's load would grow with the square of their number.
_FOLLOWED = STATE_KEY, ERA_KEY, holder_key(KEEPER), FITNESS

log = logging.getLogger(__name__)


class LeaseRenewal:
    """Ends the process as soon as another holds its role, or its round is over.

    Authority also lapses when the fleet's state cannot be read. That is what bounds the delay of
    a pause or a budget cut by one term, even for a holder that is cut off.
    """

    role_lease: RoleLease
    state: State

    def __init__(self, config: Config, seat: Seat, duty: Duty) -> None:
        self.keeper: str | None = None  # its address
        self.revision = -1  # of the job that the holder follows; the holder sets it
        self.is_ready = False
        self._config, self._seat, self._duty = config, seat, duty
        self._confirmed_until = -math.inf
        self._pause = Pause()  # the last order when the holder began
        self._missed = 0  # pulses in a row
        self._is_recovering = True  # until the first
        self._claimed: Future[None] = Future()

    async def claim(self, vacancy: Vacancy | None, highest: Highest) -> None:
        """Without a vacancy, watch the keeper in office, and succeed it once this `is_ready`."""
        self._pause = highest.pause
        threading.Thread(target=self._run, args=(vacancy, highest.epoch), daemon=True).start()
        await asyncio.wrap_future(self._claimed)

    async def pulse(self) -> NoReturn:
        """Run beside the work, whose role is given up if that stops taking turns."""
        while True:
            self._missed, self._is_recovering = 0, False
            await asyncio.sleep(FOLLOW_S)

    @property
    def authority_until(self) -> float:
        """On `time.monotonic`. Grant nothing past it."""
        return min(self.role_lease.authority_until, self._confirmed_until)

    def _run(self, vacancy: Vacancy | None, floor: int) -> None:
        try:
            asyncio.run(self._hold(vacancy, floor))
        except Exception:
            log.exception("the tenure failed")
            os._exit(1)

    async def _hold(self, vacancy: Vacancy | None, floor: int) -> None:
        control = self._config.control_store(self._seat.replica)
        payload = msgspec.json.encode(self._seat).decode()
        role_lease = None
        while role_lease is None:
            found = vacancy or await wait_for_vacancy(control, KEEPER, early=True)
            while not (vacancy or self.is_ready):
                await asyncio.sleep(EAGER_S)
            if not (role_lease := await claim(control, found, payload, floor=floor)) and vacancy:
                stop("another took the role first")
        self.role_lease = role_lease
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch(Mirror(control, _FOLLOWED)))
            tasks.create_task(self._feel_pulse())
            await role_lease.keep()
            stop("another holds its role")

    async def _feel_pulse(self) -> NoReturn:
        """In turns and not by the clock: a process that was frozen as a whole is not stuck.

        Recovery is one long step without a pulse, so it is judged by the CPU that it uses.
        """
        turns, worked_s = round(STUCK_S / FOLLOW_S), _others_cpu_s()
        while True:
            await asyncio.sleep(FOLLOW_S)
            self._missed = missed = self._missed + 1
            if missed % turns == 0:
                before_s, worked_s = worked_s, _others_cpu_s()
                is_busy = worked_s - before_s > IDLE_SHARE * STUCK_S
                if not (self._is_recovering and is_busy and missed * FOLLOW_S < RECOVERY_S):
                    log.error("stopping: its work has been stuck for %g s", missed * FOLLOW_S)
                    os._exit(1)

    async def _watch(self, control: Mirror) -> None:
        lag = Lag(self._seat.replica)
        while True:
            with suppress(Unavailable):
                asked = time.monotonic()
                await control.refresh()
                self.state = state = await read_state(control)
                if state.duty != self._duty:
                    stop("its round is over")
                if not self._config.worker and await lag.read(control) > MOST_LAG:
                    stop("its replica is in trouble, and others are not")
                if not self._claimed.done():
                    self.revision = state.revision  # the holder has yet to read the job
                    self._claimed.set_result(None)
                # An old copy of the record may not know of a pause.
                paused = state.paused or (self._pause.on and self._pause > state.pause)
                if not (paused or state.unchecked) and state.revision == self.revision:
                    self._confirmed_until = asked + TERM_S
                seat = (await read_seats(control)).get(KEEPER)
                self.keeper = seat.address if seat and seat.round == self._duty.round else None
            await asyncio.sleep(FOLLOW_S if self.keeper else EAGER_S)


def _others_cpu_s() -> float:
    """Of this process's other threads."""
    return time.process_time() - time.thread_time()


def stop(reason: str) -> NoReturn:
    log.info("stopping: %s", reason)
    os._exit(0)
