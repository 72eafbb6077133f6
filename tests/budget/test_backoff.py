"""Limits that no replay explains are found by asking less. A vantage's loss is no router's."""

from collections import deque
from random import Random

import numpy as np
import pytest

from hopfleet.budget.drops import PROBE, explain
from hopfleet.budget.misses import Misses
from hopfleet.budget.policers import Policers
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.lab.emulator.buckets import DrainedTokens, Tokens
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.limits import read_limits
from tests.budget.test_calendar import address
from tests.budget.test_learned_limits import ask, new_counter
from tests.budget.test_overruns import tally


class Sliding:
    def __init__(self, count, seconds):
        self._given, self._seconds = deque([-seconds] * count, count), seconds

    def take(self, at):
        return at >= self._given[0] + self._seconds and not self._given.append(at)


class Fixed:
    def __init__(self, count, seconds):
        self._count, self._seconds, self._left = count, seconds, {}

    def take(self, at):
        self._left[period] = self._left.get(period := at // self._seconds, self._count) - 1
        return self._left[period] >= 0


def play(seconds, take):
    """The limits, and when each probe came and whether it was answered."""
    asked = []
    limits = ask(seconds, lambda *probe: asked.append((probe[0], take(*probe))) or asked[-1][1])
    return limits, asked


@pytest.mark.parametrize(
    ("make", "rate"),
    [
        (lambda: Fixed(100, 10), 10),
        (lambda: Fixed(50, 7), 7),
        (lambda: Sliding(100, 10), 10),
        (lambda: Tokens(13, 100), 13),
        (lambda: DrainedTokens(100, 10, 85, Random(0)), 15),
    ],
    ids=["window", "odd window", "sliding window", "large burst", "drained"],
)
def test_any_limit_ends_its_drops(make, rate):
    limiter = make()
    limits, asked = play(120, lambda at, *_: limiter.take(at))
    later = [is_answered for at, is_answered in asked if at > 40]
    assert limits and later.count(False) <= 0.05 * len(later)  # others' requests come at random
    assert len(later) > 0.25 * rate * 80


@pytest.mark.parametrize(("asked", "count", "found"), [(18, 100, True), (30, 250, False)])
def test_where_its_rate_is_common_two_windows_teach_it(asked, count, found):
    window, times = Fixed(count, 10), np.arange(4.5, 30, 1 / asked).tolist()
    is_answered = {at: window.take(at) for at in times}
    replies = np.array([(at, 0, 0, False) for at in times if is_answered[at]], PROBE)
    misses = [(at, 0, False, True) for at in times if not is_answered[at]]
    limits = explain(replies, misses, 0, {(Kind.TOTAL, 10): 7}, 100)
    assert limits == ({Kind.TOTAL: 10} if found else {})


def test_a_window_for_unreachables_slows_nothing_else():
    window = Fixed(12, 10)
    limits, _ = play(60, lambda at, _, refused: not refused or window.take(at))
    assert limits.keys() == {Kind.UNREACHABLES} and 0.5 < limits[Kind.UNREACHABLES] < 2.4


@pytest.mark.parametrize(("down_s", "period_s"), [(4, 10), (10, 30), (30, 90)])
def test_a_flapping_route_teaches_no_limit(down_s, period_s):
    assert not play(240, lambda at, *_: (at + period_s / 2) % period_s > down_s)[0]


@pytest.mark.parametrize("loss", [0.15, 0.25, 0.5])
def test_loss_costs_few_slots(loss):
    random = Random(0)
    limits, asked = play(120, lambda *_: random.random() > loss)
    assert not limits and len(asked) > 0.85 * 50 * 120


def test_a_limit_by_the_window_is_kept_for_the_next_round(tmp_path):
    drawing = Drawing(3).sites("core agg# edge#", 6, targets=6).set("core", rate=10, window_s=10)
    network = drawing.network()
    first = simulate(network, network.job(), tmp_path / "first")
    second = simulate(network, network.job(), tmp_path / "second", first.map_dir)
    assert {network.router_of(row[0]) for row in read_limits(first.map_dir)} == {
        *drawing.routers("core")
    }
    core = tally(drawing, second, "core")
    assert core["drops"] <= 0.01 * core["requests"] and second.score.links.recall.share == 1


@pytest.mark.parametrize("policers", [{0: 3}, {1: 20}, {0: 5, 2: 10}], ids=str)
def test_a_policer_at_a_vantage_is_named_and_limits_no_router(tmp_path, policers):
    drawing = Drawing(4).sites("core agg# edge#", 4, targets=6)
    for vantage, rate in policers.items():
        drawing.set_vantage(vantage, policer=rate)
    named = set()

    def watch(_, statuses):
        named.update(v for v, why in statuses[0].troubles.items() if "get in" in why)

    network = drawing.network()
    run = simulate(network, network.job(), tmp_path, progress=watch, progress_every_s=2)
    assert not read_limits(run.map_dir) and named == {run.job.vantages[v].name for v in policers}
    assert run.score.links.recall.share == run.score.paths.accuracy.share == 1


@pytest.mark.parametrize("is_sure", [True, False])
def test_only_sure_misses_slow_a_vantage(is_sure):
    """A search for last hops often expects a reply where the path has ended."""
    routers, heard = new_counter().calendar.routers, []

    def replies_of(interface, _):
        return np.array(heard if interface is policers.inlets[0] else [], PROBE).tobytes()

    policers = Policers(routers, 8, Misses(), replies_of)
    for step in range(100):
        routers.now = step / 10
        heard.append((routers.now, 0.01, 0, False))
        for inlet in policers.inlets:
            inlet.replies += 1
        policers.take((address(200 + step % 8), routers.now + 0.05, 0, False, is_sure))
    assert policers.inlets[0].router.limited == is_sure
