"""Random pairs traced in full, so that the map can estimate its own accuracy."""

from hopfleet.core.findings import Purpose
from hopfleet.planner.live import trace_in_full
from hopfleet.planner.tracer import Tracer

PAIRS = 400  # in the whole round
AT_ONCE = 100
PRIORITY = 1


async def trace_sample(tracer: Tracer, prefixes: list[int]) -> None:
    """`prefixes` are this shard's."""
    pairs = min(len(prefixes) // 20, PAIRS * len(prefixes) // max(len(tracer.job.targets), 1))

    async def trace(prefix: int) -> None:
        if (vantage := await tracer.any_vantage()) is not None:
            flow = tracer.flow(vantage, prefix, PRIORITY)
            flow.purpose = Purpose.SAMPLE
            await trace_in_full(tracer, flow)

    await tracer.tasks.each(tracer.rng.sample(prefixes, pairs), trace, AT_ONCE)
