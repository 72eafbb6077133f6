"""Replies that a moment's loop may have drawn are asked for again, an outage later."""

import pyarrow as pa
import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.findings import RECHECK
from hopfleet.core.probes import Outcome
from hopfleet.evidence.outages import OUTAGE_S, REFUTING
from hopfleet.planner.checks.explanations import Explanations
from hopfleet.planner.checks.strays import Strays
from tests.planner.test_rare_ways import planted
from tests.support.maps import Sketch, ip

PATH = [1, 2, 3, 4, 5]


@pytest.mark.parametrize(
    ("vantage", "hop", "router", "repeats"),
    [
        (0, 3, 3, 0),
        (0, 5, 3, REFUTING),
        (1, 17, 3, REFUTING),
        (1, 6, 50, REFUTING),
        (1, 5, 30, REFUTING),
    ],
    ids=["in its place", "too far", "past the end", "just past it", "no link leads to it"],
)
def test_an_odd_reply_gets_enough_repeats_to_refute_it(vantage, hop, router, repeats):
    assert sent_after(vantage, hop, router, "census") == [(vantage, hop, True)] * repeats


def test_so_does_a_rechecks_own_reply_from_past_the_end():
    assert sent_after(1, 7, 5, RECHECK) == [(1, 7, True)] * REFUTING


def test_a_refusal_by_the_same_router_bears_none_out():
    refusal = {"outcome": Outcome.UNREACHABLE, "responder": parse(ip(5))}
    assert len(sent_after(0, 7, 5, "census", lambda *_: refusal)) == REFUTING


@pytest.mark.parametrize(("router", "repeats"), [(5, 1), (3, 4 * REFUTING)])
def test_one_repeat_bears_equal_replies_out_but_each_is_refuted_by_itself(router, repeats):
    found = {"outcome": Outcome.TIME_EXCEEDED, "responder": parse(ip(5))}
    assert len(sent_after(0, 7, router, "census", lambda *_: found, flows=range(4))) == repeats


def test_a_probe_that_drew_many_is_refuted_once():
    assert len(sent_after(0, 7, 3, RECHECK, flows=[0] * 50)) == REFUTING


def sent_after(vantage, hop, router, step, answer=None, flows=(0,)):
    sketch, way = Sketch(), " ".join(map(ip, PATH))
    sketch.route(0, 0, PATH, time=0.0, step="span")
    sketch.hop(1, 0, 5, 50, time=0.0, step="census")
    for flow in flows:
        sketch.hop(vantage, 0, hop, router, flow=flow, time=0.0, step=step)
    prober, tracer, _ = planted(lambda _: way, way, vantages=2)
    tracer.proving.follow([(parse(ip(k)), parse(ip(k + 1)), 0, False) for k in PATH[:-1]])
    tracer.proving.follow([(parse(ip(4)), parse(ip(50)), 0, False)])
    prober._answer = answer or prober._answer
    strays = Strays(tracer, Explanations(tracer, 1), prefixes=1)
    for name, read in ("hops", strays.read), ("ends", strays.read_ends):
        read(pa.concat_tables(batch[name] for batch in sketch.batches() if name in batch))
    prober.run(strays.ask_again())
    sent = [(flow.vantage, k.hop_limit, k.time >= OUTAGE_S) for flow, k in prober.sent]
    return [each for each in sent if each[2]]  # earlier ones only seek another explanation
