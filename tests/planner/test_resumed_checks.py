"""A successor does not send again the repeats that its predecessor has saved."""

from random import Random

import pytest

from hopfleet.core.findings import RECHECK, Purpose
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.evidence.outages import OUTAGE_S, REFUTING
from hopfleet.planner.checks.explanations import Explanations
from hopfleet.planner.checks.rechecks import Rechecks
from hopfleet.planner.notebook import Notebook, gather
from hopfleet.planner.paths.tracing.tracer import Tracer
from tests.planner.test_proving import TARGET, Bench
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch


def saved(*rows):
    """Each is a step, a hop limit, who answered, and when."""
    notebook = Notebook()
    for number, (step, hop, name, time) in enumerate(rows):
        outcome = Outcome.TIME_EXCEEDED if name else Outcome.UNANSWERED
        result = Result(number, Method.UDP, TARGET, 0, hop, outcome, name and address(name))
        result.time = time
        notebook.hops.add(0, 0, Purpose.MAP, result, step)
    return gather([notebook.take()[0]])


def recheck(prober, rows):
    prober.now = OUTAGE_S + 1  # too late to seek another explanation
    explanations = Explanations(Tracer(prober, Sketch(1, 1).job, Random(0)), 1)
    prober.run(Rechecks(prober, explanations, rows, print).finish())


def resumed(path, *names):
    bench = Bench(lambda _: path)
    repeats = [("prove", hop, name, 0.0) for hop, name in names]
    bench.proving.resume(saved(*repeats)["hops"])
    return bench


def test_a_proof_goes_on_with_one_more_repeat_at_each_end():
    bench = resumed("a b", *[(1, "a")] * 7, *[(2, "b")] * 12)
    assert bench.see(1, 2)
    assert bench.asked("a") == bench.asked("b") == 1 + 1


@pytest.mark.parametrize("other", ["c", None])
def test_repeats_that_were_not_all_alike_count_for_nothing(other):
    bench = resumed("a b", *[(1, "a")] * 7, (1, other), *[(2, "x")] * 12)
    assert bench.see(1, 2)
    assert len(bench.prober.sent) == 2 + 19


@pytest.mark.parametrize(
    ("repeats", "is_sent"),
    [
        ([(None, OUTAGE_S + 2)], False),
        ([(None, OUTAGE_S - 1)], True),
        ([("a", OUTAGE_S + 2), (None, OUTAGE_S + 3)], True),
    ],
)
def test_a_silence_is_asked_about_again_unless_it_has_been_borne_out(repeats, is_sent):
    silences = [("span", 3, None, 1.0)] * 4
    prober = InstantProber(lambda *_: None)
    recheck(prober, saved(*silences, *((RECHECK, 3, *it) for it in repeats)))
    assert bool(prober.sent) == is_sent


@pytest.mark.parametrize(("usual_hop", "repeats"), [(1, REFUTING), (3, 0)])
def test_a_reply_that_only_the_second_look_drew_is_asked_for_again(usual_hop, repeats):
    """It may be a passing loop's, unless it comes from that router's own distance."""
    replies = iter([{"outcome": Outcome.TIME_EXCEEDED, "responder": address("a")}])
    prober = InstantProber(lambda *_: next(replies, None))
    rows = saved(("span", usual_hop, "a", 0.0), *[("span", 3, None, 1.0)] * 4)
    recheck(prober, rows)
    assert sum(result.time >= 2 * OUTAGE_S for _, result in prober.sent) == repeats
