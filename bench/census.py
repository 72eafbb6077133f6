"""The census alone under the real calendar, with its last hops audited.

    PYTHONHASHSEED=0 python -m bench.census 30k --seed 2 --profile field

It takes the cases of `bench.anatomy`, and exits 1 if a last hop, distance or ending is false.
"""

import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

from bench.anatomy.__main__ import arguments, prepare
from hopfleet.lab.audit import audit
from hopfleet.lab.simulator import simulate
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.last_hops import Census
from hopfleet.planner.probing import Flows, Progress
from hopfleet.shard.shard import Shard


class CensusAlone:
    def __init__(self, kinds, prober, job, index, random, saved, previous):
        self._tasks, self._blocks = prober.tasks, [each.tolist() for each in blocks_of(job, index)]
        self._census = Census(prober, job, Flows(job, random), random, saved, previous)
        self.identify, probe = self._census.identify, prober.probe

        def counted(flow, hop, footprint, like, wait_s=0.0):
            kind = like[-1] if like[0] == "census" else like[0]
            while isinstance(kind, tuple):
                kind = kind[0]
            kinds["descents" if isinstance(kind, int) else kind] += 1
            return probe(flow, hop, footprint, like, wait_s)

        prober.probe = counted

    async def run(self):
        blocks = enumerate(self._blocks)
        await self._tasks.gather(self._census.run(b, rank, lambda *_: None) for rank, b in blocks)

    async def catch_up(self):
        return False

    def follow(self, table, rows):
        pass

    def progress(self):
        targets = sum(map(len, self._blocks))
        return Progress(targets, self._census.ended, self._census.ended / max(targets, 1))


def main():
    network, job, behind = prepare(options := arguments())
    kinds, reached = Counter(), {}

    def progress(now, statuses):
        for share in 0.5, 0.9, 0.99, 1:
            if sum(status.targets_done for status in statuses) >= share * len(job.targets):
                reached.setdefault(f"{share:.0%}", round(now))

    with tempfile.TemporaryDirectory() as scratch:
        shard = partial(Shard, make_plan=partial(CensusAlone, kinds))
        out = options.keep or Path(scratch) / "map"
        run = simulate(
            network, job, out, options.warm, seed=options.seed, progress=progress, make_shard=shard
        )
        score = audit(network, out, run.counters, pairs=0)
    tallies, targets = run.counters.tallies, score.targets
    replies = tallies["requests"][tallies["router"] == behind.argmax()].sum()
    rows = sum(len(batch["ends"]) for batch in run.batches if "ends" in batch)
    print(f"{run.round_s:.0f} s, {run.cpu_s:.0f} s of CPU; ends by then: {reached}")
    print(f"{run.counters.probes / len(job.targets):.1f} probes a prefix: {kinds.most_common()}")
    print(f"largest last hop: {replies} replies for {behind.max()} prefixes")
    print(f"hottest router: {tallies['requests'].max()} replies; {score.load.overruns} overrun")
    print(f"{targets.last_hops.part} of {len(job.targets)} right, {rows} rows of ends")
    print(f"{targets.false_last_hops} false last hops, {targets.wrong_ends} wrong hops or endings")
    for kind in "wrong last hops", "wrong hops or endings":
        print(*score.examples.get(kind, ()), sep="\n")
    sys.exit(bool(targets.false_last_hops or targets.wrong_ends))


if __name__ == "__main__":
    main()
