"""hopfleet with a fault at one exact step: `python flawed.py FLAW coordinator ...`."""

import asyncio
import os
import sys
import threading
import time
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hopfleet.agent import routes
from hopfleet.budget.keeper.identifier import Identifier
from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.cli import main
from hopfleet.control.embedded import EmbeddedStore
from hopfleet.coordinator import machines, replica, state, worker
from hopfleet.coordinator.inputs import loading
from hopfleet.coordinator.processes import kill
from hopfleet.coordinator.rounds import chores, leader
from hopfleet.coordinator.state import STATE_KEY
from hopfleet.net import TlsNetwork, wire
from hopfleet.planner.survey import Survey
from hopfleet.shard.dispatcher import Dispatcher

SLOW_START_S, LONG_STEP_S = 10, 7
LATER = "99.0"
TRIGGER = Path("trigger")  # some of them strike only while it is there


def leader_dies_once_it_has_saved_a_reload():
    revise = leader.Leader._revise

    async def fatal(*arguments):
        outcome = await revise(*arguments)
        if TRIGGER.exists():
            TRIGGER.unlink()
            kill(os.getpid())
        return outcome

    leader.Leader._revise = fatal


def loaders_die_at_their_end():
    _around_loaders(_die_at_the_end)


def loaders_dawdle():
    _around_loaders(_dawdle)


def _around_loaders(wrapper):
    run = leader.Leader._chore

    async def chore(self, role, work, *rest):
        return await run(self, role, partial(wrapper, work) if role == "loader" else work, *rest)

    leader.Leader._chore = chore
    loading.SETTLE_S = 0


async def _die_at_the_end(work, *arguments):
    outcome = await work(*arguments)
    if TRIGGER.exists():
        kill(os.getpid())
    return outcome


async def _dawdle(work, *arguments):
    while TRIGGER.exists():
        Path("hanging").touch()
        time.sleep(0.1)
    return await work(*arguments)


def builders_die_or_hang():
    def strike():
        if TRIGGER.exists():
            _hang() if TRIGGER.read_text() == "hang" else kill(os.getpid())

    _in_whole_builds(strike)


def builders_hang_past_a_short_limit():
    publish = leader.Leader._publish

    async def impatient(self):
        leader.CHORE_S = 2.0
        await publish(self)

    leader.Leader._publish = impatient
    _in_whole_builds(_hang)


def _hang():
    Path("hanging").touch()
    threading.Event().wait()


def _in_whole_builds(strike):
    build = chores.build

    def struck(job, batches, *rest):
        if batches != batches.only(["hops"]):
            strike()
        return build(job, batches, *rest)

    chores.build = struck


def syncs_hang_on_the_replica_that_the_trigger_names():
    sync = os.fsync

    def hanging(descriptor):
        while TRIGGER.exists() and f"--name={TRIGGER.read_text()}" in sys.argv:
            time.sleep(0.1)
        sync(descriptor)

    os.fsync = os.fdatasync = hanging


def c_is_far_away():
    if "--name=c" in sys.argv:
        TlsNetwork.round_trip_s = lambda *_: 0.6


def pauses_are_only_in_the_record():
    """As under the second release."""
    leader.Leader._paused = lambda _, on, state: replace(state, paused=on)


def reads_take_two_long_round_trips():
    get = EmbeddedStore.get

    async def slow(self, key):
        await asyncio.sleep(0.8 * (key == STATE_KEY))
        return await get(self, key)

    EmbeddedStore.get = slow


def keepers_are_slow_to_start():
    """As those of a large round."""
    start = Keeper.__init__

    def slowly(*arguments):
        time.sleep(SLOW_START_S)
        start(*arguments)

    Keeper.__init__ = slowly


def a_delivery_fails():
    deliver = Dispatcher.deliver

    def failing(self, vantage, results):
        if results and TRIGGER.exists():
            TRIGGER.unlink()
            raise IndexError
        deliver(self, vantage, results)

    Dispatcher.deliver = failing


def a_tick_and_a_booking_hold_the_interpreter():
    """As a long call into a library does."""

    def slowed(method, name):
        def slow(*arguments):
            if (trigger := TRIGGER.with_suffix(name)).exists():
                trigger.unlink()
                began = time.process_time()
                sum(range(10**7))
                sum(range(int(10**7 * LONG_STEP_S / (time.process_time() - began))))
            return method(*arguments)

        return slow

    Dispatcher.tick, Keeper.book = slowed(Dispatcher.tick, ".shard"), slowed(Keeper.book, ".keeper")


def planners_always_crash():
    async def crash(_):
        raise IndexError

    Survey.run = crash


def keepers_always_crash():
    Keeper.book = _crash


def identifiers_always_crash():
    Identifier.weigh = _crash


def _crash(*_):
    raise IndexError


def is_a_later_release():
    """Every message that it sends, and the fleet's record, have a field that is new."""

    def grown(value):
        if isinstance(value, msgspec.Struct):
            given = zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)
            fields = {name: grown(each) for name, each in given if each is not msgspec.UNSET}
            fields["later"] = ["a field", 1]
            return [*fields.values()] if value.__struct_config__.array_like else fields
        if isinstance(value, dict):
            return {key: grown(each) for key, each in value.items()}
        return [*map(grown, value)] if isinstance(value, list | tuple | set | frozenset) else value

    send, record = wire._encode_into, state.encode_state
    wire._encode_into = lambda message, *rest: send(grown(message), *rest)
    state.encode_state = lambda value: record(grown(value))
    for module in worker, replica, routes:
        module.RELEASE = LATER


def never_feels_slow():
    """However busy the machine that runs the tests is."""
    machines.SLOW = 0


if __name__ == "__main__":
    globals()[sys.argv.pop(1)]()
    main()
