"""Telling which of a last hop's trees a prefix follows, by one probe where they differ.

Prefixes behind one router need not share a path: some may be announced through one provider only.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import combinations, groupby
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Task
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# A lone tree is tested this many hops before its end: nearer, paths may have met again, and
# farther, they may not have parted yet.
LONE_DEPTHS = range(8)
SHALLOW_HEAT = 2  # the last two hops tell less
MOST_WITNESSES = 5  # for one prefix
VANTAGES_TRIED = 12  # in search of one from which the trees differ
VANTAGES_COMPARED, VANTAGES_TO_TELL = 4, 24
BALANCED_HEAT = 3  # a balanced hop costs this many probes, to tell its branches from a difference
HOT_HEAT, UNSTABLE_HEAT = 3, 100

# Paths that differ in only a router or two are mostly a balancer's branches.
RUN_HEATS = (25, 5, 1)

FLOWS_TO_DIFFER = 6  # toward a tree, none of which shows what the prefix did
FLOWS_TO_PROVE, CHOICES_TO_PROVE = 2, 3  # that trees differ at a witness
REUSES = 24  # of one proven witness

Path = dict[int, Address]


class Witness(NamedTuple):
    vantage: int
    hop: int
    expected: list[Address]  # of each tree
    kinds: list[list[Tree]]  # those that pass there, as each tree does


def _runs_apart(tracer: Tracer, ours: Path, theirs: Path) -> list[list[int]]:
    """The runs of our hops whose routers the other path does not pass."""
    identity = tracer.ledger.identity
    shared = set(map(identity, theirs.values()))
    runs = groupby(ours, lambda hop: identity(ours[hop]) in shared)
    return [list(run) for is_shared, run in runs if not is_shared]


def distinct(tracer: Tracer, trees: Sequence[Tree]) -> list[Tree]:
    """One of each kind: a balancer may have made a prefix look like a stranger, and a few
    paths of any two trees differ by wrong inference."""
    vantages = range(0, tracer.vantages, -(-tracer.vantages // VANTAGES_TO_TELL))
    kinds: dict[Tree, list[Path]] = {}

    def differ(ours: list[Path], theirs: list[Path]) -> bool:
        pairs = [(a, b) for a, b in zip(ours, theirs, strict=True) if a and b]
        longest = [max(map(len, _runs_apart(tracer, *pair)), default=0) for pair in pairs]
        return sum(run >= len(RUN_HEATS) for run in longest) > len(pairs) // 12

    for tree in trees if len(trees) > 1 else ():
        paths = [dict(tree.path(vantage)) for vantage in vantages]
        if all(differ(paths, other) for other in kinds.values()):
            kinds[tree] = paths
    return list(kinds or trees)


class Witnesses:
    """Compares prefixes with the trees of one last hop."""

    def __init__(self, tracer: Tracer, priority: int, telling: list[int]) -> None:
        self._tracer = tracer
        self._priority = priority
        self._telling = telling  # vantages from which prefixes of this block have differed
        self._seen: dict[tuple[int, int, int], set[Address | None]] = defaultdict(set)
        self._flows: Counter[tuple[int, int, int]] = Counter()
        self._chosen: dict[tuple[Tree, ...], Task[Witness | None]] = {}
        self._places: defaultdict[object, dict[int, list[tuple[float, Witness]]]]
        self._places = defaultdict(dict)  # by the trees and kinds, and then by vantage
        self._uses: Counter[tuple[Tree, ...]] = Counter()

    async def match(
        self, prefix: int, trees: Sequence[Tree], kinds: Sequence[Tree], explore: bool
    ) -> Tree | int:
        """The tree that the prefix follows, or else a vantage from which it follows none.

        `kinds` are the trees of a related last hop that has more. They show where a prefix would
        differ that follows a route which this one has no tree for yet. To `explore` is to look
        for unheard-of routes too, at a place drawn at random.
        """
        candidates, rivals = list(trees), list(kinds)
        for _ in range(MOST_WITNESSES):
            is_open = len(candidates) > 1 or len(rivals) > 1
            witness = await self._witness(candidates, rivals) if is_open else None
            if witness is None and explore:
                candidates, rivals, explore = candidates[:1], [], False
                witness = self._choose(candidates, rivals)
            if witness is None:
                break
            try:
                matches = await self._matches(prefix, candidates, witness)
            except Abandoned:
                continue
            if not matches:
                return witness.vantage
            if len(matches) == len(candidates) > 1:
                self._uses[(*candidates, *rivals)] = 0  # it has stopped telling them apart
            candidates = [candidates[i] for i in matches]
            rivals = [kind for kind in rivals if any(kind in witness.kinds[i] for i in matches)]
        return candidates[0]

    async def _matches(self, prefix: int, trees: list[Tree], witness: Witness) -> list[int]:
        """A different answer may be a balancer's doing, so more flows are tried, toward the
        prefix and toward the trees, until some meet."""
        vantage, hop, expected, _ = witness
        seen = [self._seen[tree.prefix, vantage, hop] for tree in trees]
        for addresses, address in zip(seen, expected, strict=True):
            addresses.add(address)
        trace = Trace(self._tracer, self._tracer.flow(vantage, prefix, self._priority))
        was_hot = self._tracer.is_hot(expected[0])

        def has_heated_up() -> bool:
            return not was_hot and self._tracer.is_hot(expected[0])

        if not await trace.probe_unless(has_heated_up, hop, "witness", None, expected[0], 0.7):
            self._uses.clear()
            raise Abandoned
        answers = {trace.results[hop].responder}
        for addresses, address in zip(seen, expected, strict=True):
            if any(self._are_branches(address, answer) for answer in answers):
                addresses |= answers
        for flows in (1, FLOWS_TO_DIFFER, 3 * FLOWS_TO_DIFFER):
            balanced = any(len(addresses) > 1 for addresses in seen)
            if any(not answers.isdisjoint(addresses) for addresses in seen):
                break
            if flows > FLOWS_TO_DIFFER and not balanced:
                break
            own = (balanced or self._tracer.lossy) * min(flows, FLOWS_TO_DIFFER)
            asked = [(prefix, next(iter(answers)), answers)] * own
            for tree, address, addresses in zip(trees, expected, seen, strict=True):
                key = tree.prefix, vantage, hop
                more = max(flows - self._flows[key], 0)
                asked += [(tree.prefix, address, addresses)] * more
            await self._tracer.tasks.gather(
                self._sample(witness, target, guess, into) for target, guess, into in asked
            )
            for tree in trees:
                key = tree.prefix, vantage, hop
                self._flows[key] = max(self._flows[key], flows)
        matches = [i for i, addresses in enumerate(seen) if not answers.isdisjoint(addresses)]
        if len(matches) == 1:
            seen[matches[0]] |= answers
        return matches

    def _are_branches(self, expected: Address, answer: Address | None) -> bool:
        """Whether two answers are known to be branches, parallel links, or one router's faces."""
        graph = self._tracer.graph
        if expected in graph.unstable:
            return True
        if answer is None:
            return False
        if self._tracer.ledger.identity(answer) == self._tracer.ledger.identity(expected):
            nears = graph.nears.get(expected, ())[:1]
            if answer in graph.faces or any(graph.joins(n, answer, gap) for n, gap in nears):
                return True
        return graph.are_siblings(expected, answer)

    async def _witness(self, trees: list[Tree], kinds: list[Tree]) -> Witness | None:
        """A lone tree is tested from ever new vantages, since it is not known which would tell."""
        if len(trees) == 1:
            return self._choose(trees, kinds)
        key = (*trees, *kinds)
        if self._uses[key] % REUSES == 0:
            self._chosen[key] = self._tracer.tasks.spawn(self._prove(trees, kinds))
        self._uses[key] += 1
        if witness := await self._chosen[key]:
            self._tracer.expect(witness.expected[0])
        return witness

    async def _prove(self, trees: list[Tree], kinds: list[Tree]) -> Witness | None:
        """The paths are inferred, and hold one branch of each balancer. Where they differ for
        either reason, prefixes would be sorted by chance."""
        for _ in range(CHOICES_TO_PROVE):
            if (witness := self._choose(trees, kinds)) is None:
                break
            vantage, hop, expected, _ = witness
            keys = [(tree.prefix, vantage, hop) for tree in trees]
            asked = []
            for key, address in zip(keys, expected, strict=True):
                self._seen[key].add(address)
                asked += [(key[0], address, self._seen[key])] * (FLOWS_TO_PROVE - self._flows[key])
                self._flows[key] = max(self._flows[key], FLOWS_TO_PROVE)
            await self._tracer.tasks.gather(self._sample(witness, *ask) for ask in asked)
            if any(self._seen[a].isdisjoint(self._seen[b]) for a, b in combinations(keys, 2)):
                return witness
        return None

    def _choose(self, trees: list[Tree], kinds: list[Tree]) -> Witness | None:
        """Where the trees differ most surely, at the coldest router."""
        tracer = self._tracer
        alive, rng = tracer.prober.desk.alive, tracer.rng
        is_lone = len(trees) == 1 and not kinds
        places = self._places[tuple(trees), tuple(kinds)]
        best, least = None, math.inf
        for attempt in range(VANTAGES_TRIED if alive else 0):
            known = self._telling and attempt % 4 == 0 and rng.random() < 0.6
            vantage = rng.choice(self._telling if known else alive)
            if not tracer.prober.desk.is_alive(vantage):
                continue
            if vantage not in places:
                places[vantage] = list(self._find_places(trees, kinds, vantage))
            for doubt, witness in places[vantage]:
                if (cost := doubt * self._cost(witness.expected)) < least:
                    best, least = witness, cost
            is_cool = best and not any(map(tracer.is_hot, best.expected))
            if is_cool and (is_lone or attempt + 1 >= VANTAGES_COMPARED):
                break
        if best:
            tracer.expect(best.expected[0])
        return best

    def _find_places(
        self, trees: list[Tree], kinds: list[Tree], vantage: int
    ) -> Iterator[tuple[float, Witness]]:
        """One vantage's witnesses, each after a weight that is low if it tells surely."""
        identity, is_lone = self._tracer.ledger.identity, len(trees) == 1 and not kinds
        paths = [dict(tree.path(vantage)) for tree in trees]
        if not all(paths):
            return
        others = [dict(kind.path(vantage)) for kind in kinds]
        routers = [set(map(identity, path.values())) for path in others]
        for hop, doubt in self._lone(paths[0]) if is_lone else self._partings(paths, others):
            if all(hop in path for path in paths):
                addresses = [path[hop] for path in paths]
                passing = [
                    [kind for kind, on in zip(kinds, routers, strict=True) if router in on]
                    for router in map(identity, addresses)
                ]
                # Where no kind passes, the path has come to what is this last hop's own.
                if is_lone or len(trees) > 1 or passing[0]:
                    yield doubt, Witness(vantage, hop, addresses, passing)

    def _cost(self, addresses: list[Address]) -> float:
        tracer, graph = self._tracer, self._tracer.graph
        if any(map(tracer.is_spent, addresses)):
            return math.inf
        heat = max(map(tracer.heat, addresses)) + 50
        heat *= HOT_HEAT if any(map(tracer.is_hot, addresses)) else 1
        heat *= 1 if graph.balanced.isdisjoint(addresses) else BALANCED_HEAT
        return heat * (1 if graph.unstable.isdisjoint(addresses) else UNSTABLE_HEAT)

    @staticmethod
    def _lone(path: Path) -> list[tuple[int, float]]:
        end = max(path)
        hops = [end - depth for depth in LONE_DEPTHS if 2 * depth <= end]
        return [(hop, SHALLOW_HEAT if hop > end - 2 else 1) for hop in hops]

    def _partings(self, paths: list[Path], kinds: list[Path]) -> Iterator[tuple[int, float]]:
        """The hops that tell some of the paths apart, or a lone one from some kinds. Each comes
        with a weight, which is low where it tells many apart and does so surely."""
        pairs = combinations(paths, 2) if len(paths) > 1 else ((paths[0], kind) for kind in kinds)
        told: defaultdict[int, float] = defaultdict(float)
        for ours, theirs in pairs:
            for run in _runs_apart(self._tracer, ours, theirs):
                for hop in run:
                    told[hop] += 1 / RUN_HEATS[min(len(run), len(RUN_HEATS)) - 1]
        return ((hop, 1 / count) for hop, count in told.items())

    async def _sample(
        self, witness: Witness, prefix: int, guess: Address | None, into: set[Address | None]
    ) -> None:
        trace = Trace(self._tracer, self._tracer.flow(witness.vantage, prefix, self._priority))
        with suppress(Abandoned):
            result = await trace.probe(witness.hop, "witness", None, guess, 0.8)
            if result.responder is not None or not self._tracer.lossy:
                into.add(result.responder)
