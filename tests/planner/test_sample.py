from collections import Counter
from dataclasses import replace
from random import Random
from unittest.mock import AsyncMock

import pyarrow as pa
from msgspec.structs import asdict

from hopfleet.core.findings import SCHEMAS, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.planner.paths.steps.sample import Sample, sample_of
from hopfleet.planner.paths.tracing.tracer import Tracer
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch


def run(job, path, prefixes, saved=None, **options):
    def answer(flow, hop_limit, _):
        name = [*path(flow).split()[hop_limit - 1 :], "*"][0]
        reply = {"outcome": Outcome.TIME_EXCEEDED, "responder": address(name)}
        return None if name == "*" else reply | {"quoted_hop_limit": 1}

    prober, random = InstantProber(answer, len(job.vantages), **options), Random(1)
    tracer = Tracer(prober, job, random)
    tracer.vantages.was_hearing = AsyncMock(return_value=True)  # its checks are not the sample's
    prober.run(Sample(tracer, job, prefixes, saved or {}).run())
    return prober


def answers(prober, hop):
    return [result.responder for _, result in prober.sent if result.hop_limit == hop]


def test_every_branch_is_listed_but_a_hot_router_answers_once():
    prober = run(
        Sketch(1).job,
        lambda flow: f"a hot b{flow.number % 4} * c",
        [0],
        heat=lambda at: float(at == address("hot")),
    )
    assert answers(prober, 2) == [address("hot")]
    assert set(answers(prober, 3)) == {address(f"b{n}") for n in range(4)}
    assert set(answers(prober, 5)) == {address("c")}
    assert {flow.purpose for flow, _ in prober.sent} == {Purpose.SAMPLE}


def test_a_hot_router_is_left_out_once_it_is_foreseen():
    job = Sketch(19_000, vantages=1).job  # a sample of 200
    prober = run(job, lambda _: "a hot b", range(19_000), heat=lambda at: at == address("hot"))
    assert len(answers(prober, 2)) <= len(sample_of(job)) / 2
    assert len({f.prefix for f, r in prober.sent if r.hop_limit == 3}) == len(sample_of(job))


def test_a_loop_ends_the_trace():
    prober = run(Sketch(1).job, lambda _: "a " + "b c " * 30, [0])
    assert max(result.hop_limit for _, result in prober.sent) == 4


def test_shards_and_successors_share_the_sample_out():
    job = Sketch(400).job
    first = run(job, lambda _: "a", range(200)).rows["full_traces"]
    saved = {"full_traces": pa.table(list(zip(*first, strict=True)), schema=SCHEMAS["full_traces"])}
    rest = run(job, lambda _: "a", range(400), saved).rows["full_traces"]
    assert first and rest
    assert sorted(row[:2] for row in first + rest) == sorted(sample_of(job))


def test_a_successor_sends_only_what_an_unfinished_pair_lacks():
    def path(flow):
        return f"a b{flow.number % 4} c d"

    job = Sketch(1).job
    whole = run(job, path, [0]).sent
    begun = whole[: len(whole) // 2]
    rows = [
        asdict(result) | {"vantage": flow.vantage, "prefix": 0, "purpose": flow.purpose}
        for flow, result in begun
    ]
    rest = run(job, path, [0], {"hops": pa.Table.from_pylist(rows, SCHEMAS["hops"])}).sent
    assert Counter(r.hop_limit for _, r in begun + rest) == Counter(r.hop_limit for _, r in whole)


def test_a_watched_pair_is_measured_for_the_map_across_a_long_silence():
    job = replace(Sketch(400).job, watched=((2, 7),))
    assert 7 not in {prefix for _, prefix in sample_of(job)}
    prober = run(job, lambda _: "a hot * * * * * c", [7], heat=lambda _: 1.0)
    assert len({(flow.target, flow.number) for flow, _ in prober.sent}) == 1
    assert prober.sent[0][0].purpose is Purpose.MAP
    assert set(answers(prober, 8)) == {address("c")}
    assert (address("hot"), address("c"), 5, False) in prober.rows["links"]


def test_a_router_that_runs_out_of_unreachables_is_not_asked_for_more():
    tokens = iter([{"outcome": Outcome.UNREACHABLE, "responder": address("a")}])

    def answer(flow, hop_limit, _):
        expired = {"outcome": Outcome.TIME_EXCEEDED, "responder": address("a")}
        reply = expired if hop_limit == 1 else next(tokens, None)
        return reply and reply | {"quoted_hop_limit": hop_limit}

    job, prober, random = Sketch(1).job, InstantProber(answer, 3), Random(1)
    prober.run(Sample(Tracer(prober, job, random), job, [0], {}).run())
    assert sum(result.hop_limit > 1 for _, result in prober.sent) == 2


def test_a_watched_pair_waits_out_an_outage(monkeypatch):
    monkeypatch.setattr("tests.support.instant.ROUND_TRIP_S", 0.6)  # as long as a timeout

    def answer(flow, hop_limit, _):
        is_out = len(prober.sent) >= 4 and prober.now < 20
        name = "*" if is_out else [*"abcdef"[hop_limit - 1 :], "*"][0]
        reply = {"outcome": Outcome.TIME_EXCEEDED, "responder": address(name)}
        return None if name == "*" else reply | {"quoted_hop_limit": 1}

    job, prober = replace(Sketch(400).job, watched=((2, 7),)), InstantProber(answer, 3)
    prober.run(Sample(Tracer(prober, job, Random(1)), job, [7], {}).run())
    assert address("f") in answers(prober, 6)
    assert prober.rows["full_traces"] == [(2, 7, True)]
