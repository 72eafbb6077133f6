"""The census alone under the real calendar, with its last hops audited.

    PYTHONHASHSEED=0 python -m bench.census 30k --seed 2 --profile field

It takes the cases of `bench.anatomy`, and counts the probes by purpose and by ending.
It exits 1 if a last hop, distance or ending is false.
"""

import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

from bench.anatomy.__main__ import arguments, prepare
from bench.anatomy.recorder import wrap
from hopfleet.lab.audit import audit
from hopfleet.lab.simulator import simulate
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.last_hops import Census
from hopfleet.planner.last_hops.descents import Descents
from hopfleet.planner.probing import Flows, Progress
from hopfleet.shard.shard import Shard

# A probe that is no descent's belongs to the outermost of these classes in its task.
PURPOSES = {
    "Stops": "witness",
    "Rivals": "witness",
    "SecondLooks": "second look",
    "Review": "sweep",
}


def purpose_here():
    frame, purpose = sys._getframe(), "inquiry"
    while frame := frame.f_back:
        purpose = PURPOSES.get(frame.f_code.co_qualname.partition(".")[0], purpose)
    return purpose


class CensusAlone:
    """It counts its probes in `kinds`, by prefix, purpose and kind."""

    def __init__(self, kinds, prober, job, index, random, saved, previous):
        self._tasks, self._blocks = prober.tasks, [each.tolist() for each in blocks_of(job, index)]
        self._census = Census(prober, job, Flows(job, random), random, saved, previous)
        self.identify, probe, streams = self._census.identify, prober.probe, {}
        kinds.ends.append(self._census._context.ends)

        @wrap(Descents, "_aim")
        def _(aim, descents, descent, why, hop):
            aimed = aim(descents, descent, why, hop)
            streams[aimed[1]] = f"descent {descent.kind}", ("first", "down", "up", "past")[why]
            return aimed

        def counted(flow, hop, footprint, like, wait_s=0.0):
            if like[0] != "census":
                purpose, kind = "other steps", like[0]
            elif isinstance(like[-1], int):
                purpose, kind = streams[like[1]]
            else:
                purpose, kind = purpose_here(), like[-1]
            while isinstance(kind, tuple):
                kind = kind[0]
            kinds[flow.prefix, purpose, kind] += 1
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


class Kinds(Counter):
    def __init__(self):
        self.ends = []  # each shard's

    def show(self):
        endings = {p: end.ending.name.lower() for ends in self.ends for p, end in ends.items()}
        prefixes, table, totals = Counter(endings.values()), Counter(), Counter()
        for (prefix, *purpose), count in self.items():
            is_own = purpose[0] != "other steps"
            for name in " ".join(purpose), purpose[0].upper(), *["CENSUS"] * is_own:
                table[name, endings.get(prefix)] += count
                totals[name] += count / len(endings)
        print(f"{'probes for each prefix':28}{'any':>8}", *(f"{each:>12}" for each in prefixes))
        for name in sorted((k for k in totals if totals[k] >= 0.02), key=str.lower):
            shares = (f"{table[name, each] / count:12.2f}" for each, count in prefixes.items())
            print(f"{name:28}{totals[name]:8.2f}", *shares)
        print(f"{'prefixes':28}{len(endings):8}", *(f"{each:12}" for each in prefixes.values()))


def main():
    network, job, behind = prepare(options := arguments())
    kinds, reached = Kinds(), {}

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
    print(f"{run.counters.probes / len(job.targets):.1f} probes a prefix")
    kinds.show()
    print(f"largest last hop: {replies} replies for {behind.max()} prefixes")
    print(f"hottest router: {tallies['requests'].max()} replies; {score.load.overruns} overrun")
    print(f"{targets.last_hops.part} of {len(job.targets)} right, {rows} rows of ends")
    print(f"{targets.false_last_hops} false last hops, {targets.wrong_ends} wrong hops or endings")
    for kind in "wrong last hops", "wrong hops or endings":
        print(*score.examples.get(kind, ()), sep="\n")
    sys.exit(bool(targets.false_last_hops or targets.wrong_ends))


if __name__ == "__main__":
    main()
