"""No replies, however odd, keep a watched pair or a live trace from being read."""

from dataclasses import replace
from random import Random

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hopfleet.api.live import live_trace
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.evidence.hops import results_in
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.questions import watched
from tests.support.maps import Sketch, ip, prefix

PAIRS = 300
OUTCOMES = [Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG, Outcome.REACHED]


@pytest.mark.parametrize("seed", range(2))
def test_any_last_hop_is_one_that_answered(tmp_path, seed):
    random, sketch, heard = Random(seed), Sketch(PAIRS, vantages=2), {}
    sketch.job = replace(sketch.job, watched=tuple((1, n) for n in range(PAIRS)))
    for n in range(PAIRS):
        sketch.route(0, n, [1, 2, 3], Ending(random.randrange(5)))
        senders = random.sample([1, 2, 3, 4, None, "fe80::1", f"2001:db8:{n + 1:x}::1"], n % 5 + 1)
        heard[prefix(n)], weights = {*map(ip, senders)}, [random.choice([2, 30, 999]), 1, 1, 1]
        for hop in range(1, random.choice([2, 3, 5, 16, 49])):
            for sender in random.choices(senders, k=1 + (random.random() < 0.1)):
                (outcome,) = random.choices(OUTCOMES, weights) if sender else [Outcome.UNANSWERED]
                reply = {
                    "code": random.choice([0, 3, 4]),
                    "reply_hop_limit": random.randint(63, 64),
                }
                quoted = random.choice([0, 1, 1, 1, 2, 60])
                sketch.hop(1, n, hop, sender, outcome=outcome, quoted_hop_limit=quoted, **reply)
    map_ = sketch.build(tmp_path)
    lines = watched(map_, PAIRS).paths
    assert len(lines) == PAIRS
    for line in lines:
        assert line.last_hop is None or line.last_hop.address in heard[line.prefix]
        assert detailed_route(map_, "v1", line.prefix).hops

    hops = pa.concat_tables(batch["hops"] for batch in sketch.batches() if "hops" in batch)
    hops = hops.combine_chunks()  # a filter takes seconds over chunks of one row
    for n in range(PAIRS):
        results = results_in(hops.filter((pc.field("vantage") == 1) & (pc.field("prefix") == n)))
        answer = live_trace("v1", results[0].target, results)
        assert answer.last_hop in heard[prefix(n)] | {None}
