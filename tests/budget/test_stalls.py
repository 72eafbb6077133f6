"""Machines that stall hold up or lose the replies of all routers at once. That teaches no limit."""

from random import Random

import pytest

from hopfleet.budget.throttles import Throttles
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.lab.simulator import run, simulate
from hopfleet.mapfile.limits import read_limits
from tests.budget.test_calendar import address
from tests.budget.test_learned_limits import ROUTER, among_tight_routers, ask, limited, new_counter
from tests.support.known import bounded, known_issue


@pytest.mark.parametrize(("lost", "seed"), [(0.5, 2), (1, 4)])
def test_stalls_of_the_fleet_teach_no_limit(tmp_path, monkeypatch, lost, seed):
    random, stalls = Random(seed), {}

    class Stalling(Routers):
        def probe(self, vantage, *probe):
            answer, (moment, into) = super().probe(vantage, *probe), divmod(probe[-1], 2.5)
            if moment not in stalls:
                stalls[moment] = random.uniform(0.2, 1.2) * (random.random() < 0.4), random.random()
            lasts_s, which = stalls[moment]
            if answer and into < lasts_s and (which < 0.5 or vantage % 2):
                answer.rtt_s += lasts_s - into + random.uniform(0.3, 1.5)
                return None if random.random() < lost else answer
            return answer

    monkeypatch.setattr(run, "Routers", Stalling)
    network = Drawing(6, seed=seed).sites("core a|b agg# edge#", 8, targets=60).network()
    played = simulate(network, network.job(), tmp_path, seed=seed, limit_s=150)
    assert sum(len(batch.get("limits", ())) for batch in played.batches) <= 2  # and taken back
    assert not read_limits(played.map_dir)


def test_a_few_misses_teach_no_limit_that_a_router_has_outrun_long_before():
    ask(10, lambda *_: True, counter := new_counter())
    ask(150, lambda *_: True, counter, at_once=3)
    tight = limited(Kind.TOTAL, 10, 5)
    assert not ask(160, lambda at, *rest: at > 153 or tight(at, *rest), counter, at_once=20)


def test_a_limit_behind_which_many_probes_wait_is_soon_tried():
    counter = among_tight_routers(Kind.TOTAL, 10)
    counter.calendar.learner.restore([(ROUTER, Kind.TOTAL, 10.0, 6_000)])
    assert not ask(75, lambda *_: True, counter, at_once=2_000)


def stalls_at(*starts):
    """Of the one router that is asked, so nothing shows that the vantages were deaf."""
    return lambda at, *_: not any(0 < at - start < 1 for start in starts)


def test_a_calm_under_a_test_is_no_cure_if_a_longer_one_came_before():
    assert not ask(45, stalls_at(20, 21.5, 23, 24.5))


def test_nor_is_one_with_a_stall_in_it():
    assert not ask(45, stalls_at(2, 3.5, 5, 6.5, 20))


@bounded("Stalls that lose every reply", today=3)
def test_stalls_at_random_times_teach_no_limit(most):
    starts = [[random.uniform(0, 60) for _ in range(10)] for random in map(Random, range(20))]
    assert sum(bool(ask(60, stalls_at(*each), at_once=8)) for each in starts) <= most


@known_issue("A silent router slows its neighbour")
def test_a_silent_branch_of_a_per_packet_balancer_brings_no_test(tmp_path, monkeypatch):
    drawing = Drawing(3).sites("core lb m join mute edge", 1, 16, [Fate.LOOP])
    drawing.link("lb x y join").set("lb", hashed=Hashed.PACKET).set("mute", silent=True)
    monkeypatch.setattr(Throttles, "begin", lambda _, throttle: tests.append(throttle))
    network, tests = drawing.network(), []
    simulate(network, network.job(), tmp_path, limit_s=150)
    assert not tests


@known_issue("Loss can put many routers in one account")
def test_a_spell_of_loss_that_ends_by_itself_forms_no_pool():
    def learned(random):
        counter, routers = new_counter(), [address(100 + n) for n in range(60)]
        counter.calendar.credit(dict.fromkeys(routers, 100))
        ask(70, lambda at, *_: random.random() > (0.3 if at < 20 else 0.04), counter, 60, routers)
        return counter.calendar.learner.changed

    assert not any(learned(Random(seed)) for seed in range(4))
