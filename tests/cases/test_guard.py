"""The guard against a spinning planner goes by virtual time, however slow the machine is."""

import time

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator.world import World

LIMIT_S = 3


@pytest.fixture
def play_slowly(play, monkeypatch):
    def run(cpu_s_by_second):
        left, run_until = dict(enumerate(cpu_s_by_second)), World.run_until

        def slowly(world, end):
            until = time.process_time() + left.pop(int(end), 0)
            while time.process_time() < until:
                pass
            run_until(world, end)
            if not left:
                raise TimeoutError("it got past the slow part")

        monkeypatch.setattr(World, "run_until", slowly)
        play(Drawing(1).sites("core edge", targets=1, fates=[Fate.DARK]), cpu_limit_s=LIMIT_S)

    return run


def test_a_round_that_stands_still_is_stopped(play_slowly):
    with pytest.raises(pytest.fail.Exception, match="spins"):
        play_slowly([2 * LIMIT_S])


def test_a_slow_round_is_not(play_slowly):
    with pytest.raises(TimeoutError):
        play_slowly([LIMIT_S / 10] * 15)
