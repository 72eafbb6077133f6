"""The plainest plan: one full trace for each prefix. It loads the budget in tests."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome
from hopfleet.planner.constants import LONGEST_PATH
from hopfleet.planner.probing import Flows, Prober, Progress, Row

AT_ONCE, GAP_LIMIT, TRIES, MOST_NAMED = 2_000, 3, 2, 8


class Survey:
    def __init__(
        self, prober: Prober, job: Job, index: int, random: Random, saved: Findings, _: Path | None
    ) -> None:
        self._prober, self._random, self._flows = prober, random, Flows(job, random)
        own = range(index, len(job.targets), job.settings.shards)
        self._ended = set(saved["ends"]["prefix"].to_pylist())
        self._left = [prefix for prefix in own if prefix not in self._ended]
        self._targets = len(own)
        self._next: defaultdict[object, Counter[Address | None]] = defaultdict(Counter)
        self._links: set[Row] = set()

    async def run(self) -> None:
        self._random.shuffle(self._left)
        await self._prober.tasks.each(self._left, self._trace, AT_ONCE)

    async def _trace(self, prefix: int) -> None:
        prober = self._prober
        flow = self._flows.draw(self._random.choice(prober.alive or [0]), prefix, 0, roam=False)
        path: dict[Address, int] = {}
        near, near_hop = None, 0
        for hop in range(1, LONGEST_PATH):
            place = near or flow.vantage, hop - near_hop
            seen = self._next[place]
            footprint = [(a, n / (seen.total() + 1)) for a, n in seen.most_common(MOST_NAMED)]
            for _ in range(TRIES):
                result = await prober.probe(flow, hop, footprint, ("trace", *place))
                if result is None or result.responder:
                    break
            if result is None:
                break
            seen[far := None if result.responder == flow.target else result.responder] += 1
            if result.responder is None and hop < near_hop + GAP_LIMIT:
                continue
            if far is None or far in path or result.outcome is not Outcome.TIME_EXCEEDED:
                break
            if near and (link := (near, far, hop - near_hop - 1, False)) not in self._links:
                self._links.add(link)
                prober.note("links", *link)
            near, near_hop, path[far] = far, hop, hop
        ending = Ending.DARK if near else Ending.NO_REPLY
        prober.note("ends", prefix, ending, 0, flow.vantage, near_hop, near, None, None, None)
        self._ended.add(prefix)

    async def catch_up(self) -> bool:
        return False

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        self._links.update(rows)

    def identify(self, identities: Mapping[Address, Address]) -> None:
        """Full traces need none."""

    def progress(self) -> Progress:
        return Progress(self._targets, len(self._ended), len(self._ended) / max(self._targets, 1))
