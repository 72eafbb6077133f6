"""One trace, against answers written down hop by hop."""

from contextlib import suppress

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import MAX_HOP_LIMIT, Method, Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.brackets import Bracket, ask_between
from hopfleet.planner.shard import Shard
from hopfleet.planner.trace import Abandoned, Trace
from tests.support.lab import tiny


def router(number):
    return (0x20010DB8 << 96 | number << 64 | 1).to_bytes(16)


def trace_along(route_at):
    """`route_at` is given the hop limits sent so far, and returns the routers on the way."""
    tracer, sent = Shard(tiny().job(), 1, 0, 1, 0.0).tracer, []

    def probe(flow, hop, *_, **__):
        route, future = route_at(sent), Future()
        sent.append(hop)
        responder = router(route[hop - 1]) if hop <= len(route) else None
        outcome = Outcome.TIME_EXCEEDED if responder else Outcome.UNANSWERED
        result = Result(len(sent), Method.UDP, flow.target, flow.flow, hop, outcome, responder)
        tracer.tasks.resolve(future, result)
        return future

    async def run():
        trace = Trace(tracer, tracer.flow(0, 0, 0))
        await trace.probe(1, "blind", None)
        with suppress(Abandoned):
            return await trace.to_end(1)

    tracer.prober.probe = probe
    task = tracer.tasks.spawn(run())
    tracer.tasks.run(10_000)
    return task.value, sent


def test_a_route_that_grows_longer_is_no_loop():
    def route_at(sent):
        return [1, 2, 3, 4, 5, 6] if len(sent) < 3 else [1, 7, 8, 9, 3, 4, 5, 6]

    end, _ = trace_along(route_at)
    assert end is None  # so the prefix is traced anew


def test_a_long_loop_draws_no_probe_past_the_greatest_hop_limit():
    end, sent = trace_along(lambda _: list(range(1, 41)) * 3)
    assert (end.ending, end.address) == (Ending.LOOP, router(40))
    assert max(sent) <= MAX_HOP_LIMIT


@pytest.mark.parametrize("is_scrambled", [False, True])
def test_a_miss_is_not_blamed_on_a_router_that_others_found_behind_a_balancer(is_scrambled):
    tracer = Shard(tiny().job(), 1, 0, 1, 0.0).tracer
    if is_scrambled:
        tracer.graph.scramble(1, router(2), priority=0)
    trace = Trace(tracer, tracer.flow(0, 0, 0))
    sent = 1, Method.UDP, trace.flow.target, trace.flow.flow, 3
    trace.keep(3, Result(*sent, Outcome.UNANSWERED))
    trace.keep(3, Result(*sent, Outcome.TIME_EXCEEDED, router(3)))
    tracer.tasks.run(10)
    assert (tracer.ledger.account(router(3)).back_off is None) == is_scrambled


@pytest.mark.parametrize(("hop", "hop_limits"), [(2, [3, 1]), (1, [1])])
def test_a_router_at_the_first_hop_is_asked_itself(hop, hop_limits, monkeypatch):
    tracer, sent = Shard(tiny().job(), 1, 0, 1, 0.0).tracer, []

    def probe(flow, at, *_, **__):
        answer, future = (Outcome.TIME_EXCEEDED, router(at - hop + 2)), Future()
        if flow is not trace.flow:  # an alias probe
            return future
        sent.append(at)
        tracer.tasks.resolve(future, Result(at, Method.UDP, flow.target, flow.flow, at, *answer))
        return future

    monkeypatch.setattr(Bracket, "pays", lambda *_: True)
    tracer.prober.probe = probe
    tracer.graph.confirm((router(2), router(3), 0))
    trace, bracket = Trace(tracer, tracer.flow(0, 0, 0)), Bracket(*map(router, (1, 2, 3)))
    task = tracer.tasks.spawn(ask_between(trace, hop, bracket, "pair", None, 1, lambda *_: True))
    tracer.tasks.run(100)
    assert (task.value, sent) == (router(2), hop_limits)
