"""A round's close waits out an outage only for what nothing else explains."""

import itertools
from random import Random

import pyarrow as pa
import pytest

from hopfleet.core.findings import ADDRESS, Ending, Purpose
from hopfleet.core.probes import Method, Outcome
from hopfleet.evidence.outages import OUTAGE_S
from hopfleet.planner.checks.explanations import Explanations
from hopfleet.planner.checks.rechecks import Rechecks
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.repeats import Sent
from tests.planner.test_proving import TARGET
from tests.planner.test_resumed_checks import saved
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch


def explaining(path, ending=Ending.DARK):
    """`path()` is the next packet's. The prefix's last hop is `z`."""

    def answer(_, hop, __):
        if (name := [*path().split()[hop - 1 :], "*"][0]) != "*":
            return {"outcome": Outcome.TIME_EXCEEDED, "responder": address(name)}
        return None

    tracer = Tracer(InstantProber(answer), Sketch(1, 1).job, Random(0))
    explanations = Explanations(tracer, 1)
    last_hop = pa.array([address("z")], ADDRESS)
    explanations.read_ends(pa.table({"prefix": [0], "ending": [ending], "last_hop": last_hop}))
    return tracer, explanations


def is_explained(path, hop, name=None, outcome=Outcome.TIME_EXCEEDED, ending=Ending.DARK):
    tracer, explanations = explaining(path if callable(path) else lambda: path, ending)
    tracer.proving.follow([(address("z"), address("back"), 0, False)])
    probe = 0, 0, Purpose.MAP, Method.UDP, tracer.flows.address(0), 0, hop
    sent = Sent(*probe, name and address(name), 0.0, 0.0)
    return tracer.prober.run(explanations.explain(sent, outcome if name else Outcome.UNANSWERED))


@pytest.mark.parametrize(
    ("path", "expected"),
    [("a b z", True), ("a z", True), ("a b c * z", True), ("a b c", False), ("a b c d z", False)],
)
def test_a_silence_lies_past_the_last_hop_or_lets_packets_through(path, expected):
    assert is_explained(path, 4) == expected


def test_an_outage_that_ends_between_the_probes_explains_nothing():
    paths = itertools.chain(["a b c"], itertools.repeat("a b c d z"))
    assert not is_explained(lambda: next(paths), 4)


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("a p q b z", True),
        ("a b c" + " b c" * 30, False),
        ("a b *" + " b *" * 30, False),
        ("a b c d z", False),
    ],
    ids=["a longer way", "a loop", "one with a silent router", "one that has passed"],
)
def test_a_reply_from_further_than_usual_lies_on_a_straight_way(path, expected):
    assert is_explained(path, 4, "b") == expected


@pytest.mark.parametrize("name", ["z", "back", "b"])
@pytest.mark.parametrize("ending", [Ending.LOOP, Ending.DARK])
def test_only_the_loop_that_a_prefix_ends_in_explains_its_later_turns(name, ending):
    expected = ending is Ending.LOOP and name != "b"
    assert is_explained("a b z" + " back z" * 30, 9, name, ending=ending) == expected


@pytest.mark.parametrize("name", ["z", "b"])
@pytest.mark.parametrize("ending", [Ending.UNREACHABLE, Ending.REACHED])
def test_only_the_refusal_that_a_prefix_ends_in_is_explained(name, ending):
    expected = (name, ending) == ("z", Ending.UNREACHABLE)
    assert is_explained("a b z", 9, name, Outcome.UNREACHABLE, ending) == expected


@pytest.mark.parametrize(("path", "waits"), [("a z", False), ("a b", True)])
def test_the_close_waits_only_for_a_silence_that_is_not_explained(path, waits):
    tracer, explanations = explaining(lambda: path)
    rows = saved(*[("search", 3, None, 0.0)] * 4)
    tracer.prober.run(Rechecks(tracer.prober, explanations, rows, print).finish())
    assert (tracer.prober.sent[-1][1].time >= OUTAGE_S) == waits
    assert {flow.target for flow, _ in tracer.prober.sent} == {TARGET}


def test_its_blind_probes_are_booked_at_the_last_hop():
    """All vantages' checks begin at once, and a router in pieces was overrun by them."""
    tracer, explanations = explaining(lambda: "a b z")
    probe, named = tracer.prober.probe, []

    def naming(flow, hop, footprint, *rest):
        named.append([each for each, _ in footprint])
        return probe(flow, hop, footprint, *rest)

    tracer.prober.probe = naming
    sent = Sent(0, 0, Purpose.MAP, Method.UDP, tracer.flows.address(0), 0, 6, None, 0.0, 0.0)
    assert tracer.prober.run(explanations.explain(sent, Outcome.UNANSWERED))
    assert named == [[address("z")]] * 4
