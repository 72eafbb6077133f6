"""When the leader moves a large round's keepers."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

from hopfleet.coordinator import calls
from hopfleet.coordinator.machines import Machine
from hopfleet.coordinator.replicas.crew import Crew
from hopfleet.coordinator.state import KEEPER, KEEPERS, PAIRED_FROM, Duty, Phase, Round, Seat, State
from tests.support.simulated_loop import simulate

DUTY = Duty(1, PAIRED_FROM)
OFFICE, SPARE = KEEPERS


def moved(office, spare, speeds, is_ready=True):
    """The roles that are told to leave. A host's first letter is its machine."""

    async def ask(address, method, *_):
        if method is calls.LEAVE:
            left.add(next(role for role in DUTY.roles if seats[role].address == address))
        return is_ready

    async def scenario():
        crew = Crew(view, lambda: None)
        crew._last_reports = lambda: reports
        crew._is_steady = lambda _: True
        with suppress(TimeoutError):
            await asyncio.wait_for(crew.rebalance(), 60)

    hosts, left = dict.fromkeys(DUTY.roles, "z") | {OFFICE: office, SPARE: spare}, set()
    seats = {role: Seat(at, f"{at[0]}:{n + 1}", 1) for n, (role, at) in enumerate(hosts.items())}
    reports = [
        calls.WorkerReport(
            name=name, address=f"{name[0]}:99", release="", machine=Machine(8, 1 << 36), speed=speed
        )
        for name, speed in (speeds | {"z": 1}).items()
    ]
    view = SimpleNamespace(
        config=SimpleNamespace(names="abc", replicas="abc", addresses=["a:1", "b:1", "c:1"]),
        state=State(round=Round(1, Phase.PROBING, 0.0, PAIRED_FROM)),
        tallies=SimpleNamespace(of=lambda _: {}),
        seats=seats | {KEEPER: seats[OFFICE]},
        duty=DUTY,
        fresh=True,
        ask=ask,
    )
    simulate(scenario())
    return left


def test_the_spare_leaves_the_machine_of_the_keeper_in_office():
    assert moved("x1", "y", {"x1": 1, "y": 1}) == set()
    assert moved("x1", "x2", {"x1": 1, "x2": 1}) == {SPARE}
    assert moved("a", "a", {}) >= {SPARE}


def test_the_keeper_leaves_a_slow_machine_only_once_the_spare_is_ready():
    assert moved("x", "y", {"x": 0.3, "y": 1}, is_ready=False) == set()
    assert moved("x", "y", {"x": 0.3, "y": 1}) == {OFFICE}
