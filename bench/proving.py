"""What proving links costs, and what it lets through, in the simulator.

    python -m bench.proving --profile rough --seeds 20 --set per_packet=0.02 --rule WEIGHT=12

The plan is plain full traces, which meet far more impostors than a sparing planner does.
"""

import argparse
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest.mock import patch

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.core.job import Settings
from hopfleet.core.probes import Outcome
from hopfleet.evidence import rules
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.simulator import simulate
from hopfleet.planner.paths.tracing.proving import Proving
from hopfleet.planner.probing import Flow, Flows, Progress
from hopfleet.shard.shard import Shard

AT_ONCE, GAP_LIMIT, LONGEST = 300, 3, 30


class FullTraces:
    def __init__(self, counts: Counter[str], prober: Any, job: Any, index: int, *rest: Any) -> None:
        self._prober, self._random, self._counts = prober, rest[0], counts
        self._flows, self._proving = Flows(job, self._random), Proving(prober)
        self._prefixes = range(index, len(job.targets), job.settings.shards)
        self._after: dict[object, Counter[bytes | None]] = {}
        probe = prober.probe

        def counted(flow: Flow, hop: int, footprint: Any, like: Any, wait_s: float = 0.0) -> Any:
            counts[like[0]] += 1
            return probe(flow, hop, footprint, like, wait_s)

        prober.probe = counted

    async def run(self) -> None:
        await self._prober.tasks.each(self._prefixes, self._trace, AT_ONCE)
        await self._proving.finish()

    async def _trace(self, prefix: int) -> None:
        flow = self._flows.draw(self._random.choice(self._prober.alive), prefix, 0)
        answered, before = [0], (flow.vantage, 0)
        for hop in range(1, LONGEST):
            seen = self._after.setdefault(before, Counter())
            footprint = [(a, n / (seen.total() + 1)) for a, n in seen.most_common(8)]
            result = await self._prober.probe(flow, hop, footprint, ("trace", before))
            if not result or hop > answered[-1] + GAP_LIMIT:
                break
            seen[result.responder] += 1
            before = result.responder or before[0], 0 if result.responder else before[1] + 1
            answered += [hop] * bool(result.responder)
            if result.outcome not in (Outcome.TIME_EXCEEDED, Outcome.UNANSWERED):
                break
        copies = (replace(flow, results=dict(flow.results)) for _ in answered)
        proofs = (self._proving.prove(next(copies), *hops) for hops in pairwise(answered[1:]))
        await self._prober.tasks.gather(proofs)

    async def catch_up(self) -> bool:
        return False

    def follow(self, table: str, rows: Any) -> None:
        if table == "links":
            self._proving.follow(rows)

    def identify(self, _: object) -> None:
        """Full traces need none."""

    def progress(self) -> Progress:
        return Progress(len(self._prefixes), 0, 0.0)


def measure(options: argparse.Namespace, seed: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    network = Profile.named(options.profile, SIZES[options.size], options.set).network(seed)
    job = network.job(settings=Settings(shards=options.shards, seed=seed))
    make_shard = partial(Shard, make_plan=partial(FullTraces, counts))
    changes = {name: int(value) for name, value in (each.split("=") for each in options.rule)}
    with tempfile.TemporaryDirectory() as folder, patch.dict(vars(rules), changes):
        run = simulate(
            network, job, Path(folder), seed=seed, make_shard=make_shard, make_keeper=Keeper
        )
        links, examples = run.score.links, run.score.examples
    for kind in "false links", "false gaps":
        for example in examples.get(kind, ()):
            print(f"seed {seed}: {example}", flush=True)
    counts.update(links=links.published, doubtful=links.doubtful)
    counts.update(false=links.false, false_gaps=links.false_gaps)
    counts.update(found=links.recall.part, visible=links.recall.whole)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=VALUE")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(partial(measure, options), seeds), Counter[str]())
    print(
        f"{total['links']:,} links, {total['doubtful']:,} doubtful, {total['false']} false, "
        f"{total['false_gaps']} false gaps; recall {total['found'] / total['visible']:.2%}; "
        f"{total['prove'] / total['links']:.1f} probes of proof a link"
    )


if __name__ == "__main__":
    main()
