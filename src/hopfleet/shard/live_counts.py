"""Repeats the probes of a live trace, to count what each hop loses."""

from collections.abc import Sequence
from functools import partial
from random import Random

from hopfleet.core.errors import HopfleetError
from hopfleet.core.probes import Repeat, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.constants import DISCOVERY_S
from hopfleet.planner.probing import Flow
from hopfleet.shard.live import POLL_S, why_unsent
from hopfleet.shard.live_turns import LiveTurns

TURN_S = 1.0  # between two probes of one hop, as Linux answers each source
MOST_OUT = 4  # of one hop, so that a tight router gets no queue
LONGEST_S = 30.0  # after which no more are sent


async def count_live(
    turns: LiveTurns, flow: Flow, name: str, repeats: Sequence[Repeat]
) -> list[Result] | HopfleetError:
    """The hops take turns in a new order each time, so that a limit on the way back strikes all
    alike."""
    prober, asked = turns.prober, {each: list[Future[Result | None]]() for each in repeats}
    random, ends_at = Random(prober.now), prober.now + LONGEST_S
    while prober.now < ends_at and (left := [it for it in repeats if len(asked[it]) < it.times]):
        began = prober.now
        for n, it in enumerate(random.sample(left, len(left)), 1):
            if sum(not each.done for each in asked[it]) < MOST_OUT:
                footprint = [(it.responder, 1.0)] if it.responder else []
                ask = partial(prober.probe, flow, it.hop, footprint, ("live", it.hop), DISCOVERY_S)
                asked[it].append(turns.take(ask))
            await prober.until(began + TURN_S * n / len(left))
    probes = [each for some in asked.values() for each in some]
    while prober.now < ends_at + LONGEST_S and not all(each.done for each in probes):
        await prober.sleep(POLL_S)
    results = [each.value for each in probes if each.done and each.value]
    return results or why_unsent(turns, flow, name)
