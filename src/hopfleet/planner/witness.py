"""Telling which of a last hop's trees a prefix follows, by one probe where they differ.

Prefixes behind one router need not share a path: some may be announced through one provider only.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# A lone tree is tested this many hops before its end: nearer, paths may have met again, and
# farther, they may not have parted yet.
LONE_DEPTHS = range(8)
SHALLOW_HEAT = 2  # the last two hops tell less
MOST_WITNESSES = 4  # for one prefix
VANTAGES_TRIED = 10  # in search of one from which the trees differ
BALANCED_HEAT = 3  # a balanced hop costs this many probes, to tell its branches from a difference

FLOWS_TO_DIFFER = 6  # toward a tree, none of which shows what the prefix did
REUSES = 8  # of one witness, by prefixes of one last hop


class Witness(NamedTuple):
    vantage: int
    hop: int
    expected: list[Address]  # of each tree


class Witnesses:
    """Compares prefixes with the trees of one last hop."""

    def __init__(self, tracer: Tracer, priority: int, telling: list[int]) -> None:
        self._tracer = tracer
        self._priority = priority
        self._telling = telling  # vantages from which prefixes of this block have differed
        self._contexts = Context(), Context()  # with one tree, and with several
        self._seen: dict[tuple[int, int, int], set[Address | None]] = defaultdict(set)
        self._flows: Counter[tuple[int, int, int]] = Counter()
        self._chosen: dict[tuple[int, ...], Witness | None] = {}
        self._uses: Counter[tuple[int, ...]] = Counter()

    async def match(self, prefix: int, trees: Sequence[Tree]) -> Tree | int:
        """The tree that the prefix follows, or else a vantage from which it follows none."""
        candidates = list(trees)
        for _ in range(MOST_WITNESSES):
            if (witness := self._witness(candidates)) is None:
                break
            try:
                matches = await self._matches(prefix, candidates, witness)
            except Abandoned:
                continue
            if not matches:
                return witness.vantage
            if len(matches) in (1, len(candidates)):
                return matches[0]
            candidates = matches
        return candidates[0]

    async def _matches(self, prefix: int, trees: list[Tree], witness: Witness) -> list[Tree]:
        """A different answer may be a balancer's doing, so more flows are tried, toward the
        prefix and toward the trees, until some meet."""
        vantage, hop, expected = witness
        seen = [self._seen[tree.prefix, vantage, hop] for tree in trees]
        for addresses, address in zip(seen, expected, strict=True):
            addresses.add(address)
        trace = Trace(self._tracer, self._tracer.flow(vantage, prefix, self._priority))
        was_hot = self._tracer.is_hot(expected[0])

        def has_heated_up() -> bool:
            return not was_hot and self._tracer.is_hot(expected[0])

        context = self._contexts[len(trees) > 1]
        if not await trace.probe_unless(has_heated_up, hop, "witness", context, expected[0], 0.7):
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
                self._sample(target, vantage, hop, guess, into) for target, guess, into in asked
            )
            for tree in trees:
                key = tree.prefix, vantage, hop
                self._flows[key] = max(self._flows[key], flows)
        matches = [i for i, addresses in enumerate(seen) if not answers.isdisjoint(addresses)]
        if len(matches) == 1:
            seen[matches[0]] |= answers
        return [trees[i] for i in matches]

    def _are_branches(self, expected: Address, answer: Address | None) -> bool:
        """Whether two answers are known to be a balancer's, or one router's faces."""
        graph = self._tracer.graph
        if expected in graph.unstable:
            return True
        if answer in graph.faces:
            return self._tracer.ledger.identity(answer) == self._tracer.ledger.identity(expected)
        return answer is not None and graph.are_siblings(expected, answer)

    def _witness(self, trees: list[Tree]) -> Witness | None:
        key = tuple(tree.prefix for tree in trees)
        # A lone tree is tested from ever new vantages, since it is not known which would tell.
        if len(trees) == 1 or self._uses[key] % REUSES == 0:
            self._chosen[key] = self._choose(trees)
        self._uses[key] += 1
        if witness := self._chosen[key]:
            self._tracer.expect(witness.expected[0])
        return witness

    def _choose(self, trees: list[Tree]) -> Witness | None:
        """Where the trees differ most, at the coldest router."""
        tracer = self._tracer
        alive, rng, identity = tracer.prober.desk.alive, tracer.rng, tracer.ledger.identity
        best, best_score = None, (0, 0.0)
        for attempt in range(VANTAGES_TRIED if alive else 0):
            known = self._telling and attempt % 4 == 0 and rng.random() < 0.6
            vantage = rng.choice(self._telling if known else alive)
            paths = [dict(tree.path(vantage)) for tree in trees]
            if not all(paths) or not tracer.prober.desk.is_alive(vantage):
                continue
            end = min(map(max, paths))
            lone = [end - depth for depth in LONE_DEPTHS if 2 * depth <= end] or [end - 1]
            for hop in lone if len(trees) == 1 else range(2, end):
                addresses = [path[hop] for path in paths if hop in path]
                if len(addresses) == len(paths):
                    balanced = not tracer.graph.balanced.isdisjoint(addresses)
                    heat = (max(map(tracer.heat, addresses)) + 50) * BALANCED_HEAT**balanced
                    heat *= SHALLOW_HEAT if len(trees) == 1 and hop > end - 2 else 1
                    score = len(trees) - len({identity(address) for address in addresses}), heat
                    if best is None or score < best_score:
                        best, best_score = Witness(vantage, hop, addresses), score
            if best and best_score[0] == 0 and (len(trees) == 1 or attempt >= 3):
                break
        return best

    async def _ask(
        self, prefix: int, vantage: int, hop: int, guess: Address | None
    ) -> Address | None:
        trace = Trace(self._tracer, self._tracer.flow(vantage, prefix, self._priority))
        return (await trace.probe(hop, "witness", self._contexts[0], guess, 0.8)).responder

    async def _sample(
        self, prefix: int, vantage: int, hop: int, guess: Address | None, into: set[Address | None]
    ) -> None:
        try:
            answer = await self._ask(prefix, vantage, hop, guess)
        except Abandoned:
            return
        if answer is not None or not self._tracer.lossy:
            into.add(answer)
