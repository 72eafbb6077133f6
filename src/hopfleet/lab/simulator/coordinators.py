"""Shards and the keeper under role leases, with ideal control and result stores."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from hopfleet.budget.keeper.keeper import RESOLVE_S, Keeper
from hopfleet.budget.keeper.reports import Advice, Report
from hopfleet.control.role_lease import MAX_DRIFT, RENEW_S, TERM_S
from hopfleet.core.bookings import Booking, Slots
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.probes import Ask, Grant
from hopfleet.lab.simulator.world import Process, World
from hopfleet.shard.shard import REPORT_S, TICK_S, Shard

TAKE_OVER_S = TERM_S * (1 + MAX_DRIFT)  # after the last renewal
START = 1e5  # of every round, on the shards' clocks: the real time would change the rounding
CALL_TIMEOUT_S = 1.0
BUSY_TICK_S = 0.001
SAVE_EVERY_S = 0.2  # as in a real shard's first minutes
SAVE_S = 0.02  # until a majority has fsynced

Message = TypeVar("Message")
H = TypeVar("H", bound="Holder")


class Fleet:
    """What outlives any process: the job, the posts and the saved batches."""

    def __init__(
        self,
        world: World,
        job: Job,
        round: int,
        previous: Path | None,
        make_shard: Callable[..., Shard],
        make_keeper: Callable[..., Keeper],
    ) -> None:
        self.world, self.job, self.round, self.previous = world, job, round, previous
        self.make_shard, self.make_keeper = make_shard, make_keeper
        self.stores = Process(world)
        indices = range(job.settings.shards)
        self.saved: list[list[Findings]] = [[] for _ in indices]
        self.unfinished = set(indices)
        self.keeper = Post(self, KeeperProcess)
        self.shards = [Post(self, partial(ShardProcess, index=index)) for index in indices]

    @property
    def batches(self) -> list[Findings]:
        return [batch for log in self.saved for batch in log]


class Post(Generic[H]):
    """A role that passes to a new process once its holder's authority has surely run out."""

    def __init__(self, fleet: Fleet, appoint: Callable[["Post[H]"], H]) -> None:
        self.fleet, self._appoint = fleet, appoint
        self.epoch, self._renewed_at = 1, fleet.world.now
        self.holder = appoint(self)
        self._watch()

    def renew(self, epoch: int) -> bool:
        if epoch == self.epoch:
            self._renewed_at = self.fleet.world.now
        return epoch == self.epoch

    def _watch(self) -> None:
        if self.fleet.world.now > self._renewed_at + TAKE_OVER_S:
            self.epoch, self._renewed_at = self.epoch + 1, self.fleet.world.now
            self.holder = self._appoint(self)
        self.fleet.stores.after(RENEW_S / 2, self._watch)


class Holder(Process):
    """It carries on until it hears that it was replaced, so that only its authority stops it."""

    def __init__(self, fleet: Fleet, epoch: int, renew: Callable[[int], bool]) -> None:
        super().__init__(fleet.world)
        self.fleet, self.epoch, self._renew = fleet, epoch, renew
        self.authority_until = self.clock() + TERM_S
        self.after(RENEW_S, self._ask_to_stay)

    def _ask_to_stay(self) -> None:
        asked_at = self.clock()

        def learn(_: int, renewed: bool | None) -> None:
            if renewed:
                self.authority_until = max(self.authority_until, asked_at + TERM_S)
            elif renewed is not None:
                self.dead = True

        self.call(self.fleet.stores, self._renew, self.epoch, learn, CALL_TIMEOUT_S)
        self.after(RENEW_S, self._ask_to_stay)


class KeeperProcess(Holder):
    def __init__(self, post: Post["KeeperProcess"]) -> None:
        super().__init__(post.fleet, post.epoch, post.renew)
        fleet = self.fleet
        self.keeper = fleet.make_keeper(
            fleet.job, self.epoch, self.clock(), fleet.batches, fleet.previous
        )
        self._tick()

    def book(self, booking: Booking) -> Slots:
        return self.keeper.book(_carried(booking), self.clock(), self.authority_until)

    def exchange(self, report: Report) -> Advice:
        return _carried(self.keeper.exchange(report, self.clock()))

    def _tick(self) -> None:
        self.keeper.tick(self.clock())
        self.after(RESOLVE_S, self._tick)


class ShardProcess(Holder):
    def __init__(self, post: Post["ShardProcess"], index: int) -> None:
        super().__init__(post.fleet, post.epoch, post.renew)
        fleet = self.fleet
        self.offset = START - self.world.now * (self.rate - 1)
        self.authority_until = self.clock() + TERM_S
        self._post, self._index, self._log = post, index, fleet.saved[index]
        self.shard = fleet.make_shard(
            fleet.job, fleet.round, index, self.epoch, self.clock(), self._log[:], fleet.previous
        )
        self._is_booking = False
        for loop in (self._tick, self._report, self._take_batch):
            self.after(self.world.random.uniform(0, TICK_S), loop)

    def receive(self, ask: Ask, send: Callable[[Grant], None]) -> None:
        if (now := self.clock()) < self.authority_until:
            self.shard.receive(ask, send, now)

    def _tick(self) -> None:
        self.shard.tick(now := self.clock())
        if not self._is_booking and (booking := self.shard.booking(now, self.authority_until)):
            keeper = self.fleet.keeper.holder
            self._is_booking = True
            self.call(keeper, keeper.book, booking, self._lease, CALL_TIMEOUT_S)
        self._dispatch()
        if self.shard.done and self.epoch == self._post.epoch:
            self.fleet.unfinished.discard(self._index)
        self.after(BUSY_TICK_S if self.shard.busy else TICK_S, self._tick)

    def _lease(self, _: Booking, slots: Slots | None) -> None:
        self._is_booking = False
        if slots is not None:
            self.shard.lease(slots, self.clock(), self.authority_until)
            self._dispatch()

    def _dispatch(self) -> None:
        if (now := self.clock()) < self.authority_until:
            self.shard.dispatch(now)

    def _report(self) -> None:
        keeper, now = self.fleet.keeper.holder, self.clock()

        def follow(_: Report, advice: Advice | None) -> None:
            if advice is not None:
                self.shard.follow(advice, self.clock())
            is_current = advice is None or advice.current
            self.at(now + (REPORT_S if is_current else BUSY_TICK_S), self._report)

        report = _carried(self.shard.report(now))
        self.call(keeper, keeper.exchange, report, follow, CALL_TIMEOUT_S)

    def _take_batch(self) -> None:
        if (batch := self.shard.take_findings()) is None:
            self.after(SAVE_EVERY_S, self._take_batch)
        else:
            self._save([batch])

    def _save(self, unstored: list[Findings]) -> None:
        self.call(self.fleet.stores, self._store, unstored, self._on_stored, CALL_TIMEOUT_S)

    def _store(self, unstored: list[Findings]) -> bool:
        """Empties its argument, so that a repeated request stores nothing twice."""
        if self.epoch != self._post.epoch:
            return False
        self._log += unstored
        unstored.clear()
        return True

    def _on_stored(self, unstored: list[Findings], stored: bool | None) -> None:
        if stored is None:
            self._save(unstored)
        elif stored:
            self.after(SAVE_S, self.shard.mark_saved)
            self.after(SAVE_EVERY_S, self._take_batch)


def _carried(message: Message) -> Message:
    """A copy by way of the wire, so that no state is shared between processes."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))
