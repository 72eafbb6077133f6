"""A worker gives up its role when its work, or its replica, has stopped."""

import asyncio
import multiprocessing
import secrets
import time

import msgspec
import pytest

from hopfleet.control.role_lease import wait_for_vacancy
from hopfleet.coordinator.hosting import lease_renewal
from hopfleet.coordinator.state import KEEPER, STATE_KEY, Phase, Round, Seat, State
from hopfleet.store import Highest

PROBING = State(round=Round(1, Phase.PROBING, started=0.0))
HELD = 42  # the exit status of a worker that kept its role


class Control(dict):
    """A control store in which the `fit` replicas say so before every read."""

    worker = None

    def __init__(self, fit, word=b"fit "):
        super().__init__({STATE_KEY: msgspec.json.encode(PROBING)})
        self._fit, self._word = fit, word

    def control_store(self, _near):
        return self

    async def get_all(self, prefix):
        self.update({f"fitness/{name}": self._word + secrets.token_bytes(4) for name in self._fit})
        return {key: value for key, value in self.items() if key.startswith(prefix)}

    async def swap(self, expect, write):
        if holds := all(self.get(key) == value for key, value in expect.items()):
            self.update(write)
        return holds


def work(fit, is_stuck):
    async def run():
        control = Control(fit)
        held = lease_renewal.LeaseRenewal(control, Seat("a", "a:1", 1), PROBING.duty)
        await held.claim(await wait_for_vacancy(control, KEEPER), Highest(1, False, False, 0, 0))
        pulse = asyncio.create_task(held.pulse())
        await asyncio.sleep(0.1)
        time.sleep(6) if is_stuck else await asyncio.sleep(6)
        pulse.cancel()

    lease_renewal.FOLLOW_S = lease_renewal.EAGER_S = 0.01
    lease_renewal.STUCK_S = 1.0
    asyncio.run(run())
    raise SystemExit(HELD)


@pytest.mark.parametrize(
    ("fit", "is_stuck", "is_held"),
    [("ab", False, True), ("", False, True), ("ab", True, False), ("b", False, False)],
)
def test_a_role_is_held_only_while_the_work_and_the_replica_go_on(fit, is_stuck, is_held):
    worker = multiprocessing.get_context("fork").Process(target=work, args=(fit, is_stuck))
    worker.start()
    worker.join()
    assert (worker.exitcode == HELD) == is_held


def recover(is_busy, patience_s):
    async def run():
        control = Control("ab")
        held = lease_renewal.LeaseRenewal(control, Seat("a", "a:1", 1), PROBING.duty)
        await held.claim(await wait_for_vacancy(control, KEEPER), Highest(1, False, False, 0, 0))
        until = time.monotonic() + 3
        while time.monotonic() < until:
            sum(range(10_000)) if is_busy else time.sleep(1)

    lease_renewal.FOLLOW_S = lease_renewal.EAGER_S = 0.05
    lease_renewal.STUCK_S, lease_renewal.RECOVERY_S = 0.5, patience_s
    asyncio.run(run())
    raise SystemExit(HELD)


@pytest.mark.parametrize(
    ("is_busy", "patience_s", "is_held"), [(False, 60, False), (True, 60, True), (True, 1, False)]
)
def test_a_recovery_may_be_long_but_neither_idle_nor_endless(is_busy, patience_s, is_held):
    worker = multiprocessing.get_context("fork").Process(target=recover, args=(is_busy, patience_s))
    worker.start()
    worker.join()
    assert (worker.exitcode == HELD) == is_held
