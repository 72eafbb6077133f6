"""Telling which of a last hop's trees a prefix follows, by one probe where they differ.

Prefixes behind one router need not share a path: some may be announced through one provider only.
"""

from collections import defaultdict
from collections.abc import Sequence

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.planner.stitch import FLOWS_PER_INTERFACE
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

DEPTHS = (3, 4, 2, 5, 6)  # hops before the end, in order of preference
MOST_WITNESSES = 4  # for one prefix
VANTAGES_TRIED = 8  # in search of one from which the trees differ
MOST_FLOWS = 48
BUSY_S = 0.3


class Witnesses:
    """Compares prefixes with the trees of one last hop."""

    def __init__(self, tracer: Tracer, priority: int, telling: list[int]) -> None:
        self._tracer = tracer
        self._priority = priority
        self._telling = telling  # vantages from which prefixes of this block have differed
        self._context = Context()
        # By (tree, vantage, hop): who answered there, and how many flows were tried.
        self._seen: dict[tuple[int, int, int], set[Address | None]] = defaultdict(set)
        self._flows: dict[tuple[int, int, int], int] = defaultdict(int)

    async def match(self, prefix: int, trees: Sequence[Tree]) -> Tree | int:
        """The tree that the prefix follows, or else a vantage from which it follows none."""
        candidates = list(trees)
        for _ in range(MOST_WITNESSES):
            if (witness := self._choose(candidates)) is None:
                break
            vantage, hop, guess = witness
            try:
                answer = await self._ask(prefix, vantage, hop, guess, 1 / len(candidates))
                matches = [t for t in candidates if answer in self._seen[t.prefix, vantage, hop]]
                if not matches:
                    shown = await self._tracer.tasks.gather(
                        self._shows(tree, prefix, vantage, hop, answer) for tree in candidates
                    )
                    matches = [tree for tree, yes in zip(candidates, shown, strict=True) if yes]
            except Abandoned:
                continue
            if not matches:
                return vantage
            candidates = matches
            if len(candidates) == 1:
                break
        return candidates[0]

    def _choose(self, trees: list[Tree]) -> tuple[int, int, Address] | None:
        """Where the trees differ most, at a router not in demand, and clear of balancers."""
        tracer = self._tracer
        alive, rng = tracer.prober.desk.alive, tracer.rng
        best = None
        for attempt in range(VANTAGES_TRIED if alive else 0):
            known = self._telling and attempt == 0 and rng.random() < 0.5
            vantage = rng.choice(self._telling if known else alive)
            paths = [dict(tree.path(vantage)) for tree in trees]
            if not all(paths) or not tracer.prober.desk.is_alive(vantage):
                continue
            end = min(map(max, paths))
            for preference, hop in enumerate(end - depth for depth in DEPTHS):
                addresses = [path[hop] for path in paths if hop in path]
                if len(addresses) == len(paths):
                    score = (
                        len(trees) - len(set(addresses)),
                        any(tracer.ledger.wait_s(address) > BUSY_S for address in addresses),
                        not tracer.graph.balanced.isdisjoint(addresses),
                        preference,
                    )
                    if best is None or score < best[0]:
                        best = score, vantage, hop, addresses
            if best and not any(best[0][:2]) and (attempt or not best[0][2]):
                break
        if best is None:
            return None
        _, vantage, hop, addresses = best
        for tree, address in zip(trees, addresses, strict=True):
            self._seen[tree.prefix, vantage, hop].add(address)
        return vantage, hop, addresses[0]

    async def _ask(
        self, prefix: int, vantage: int, hop: int, guess: Address | None, chance: float
    ) -> Address | None:
        trace = Trace(self._tracer, self._tracer.flow(vantage, prefix, self._priority))
        result = await trace.probe(hop, "witness", self._context, guess, max(0.8 * chance, 0.6))
        if result.responder is None and self._tracer.lossy:
            result = await trace.probe(hop, "witness", self._context, guess, 0.5)
        return result.responder

    async def _shows(
        self, tree: Tree, prefix: int, vantage: int, hop: int, answer: Address | None
    ) -> bool:
        """Whether a balancer explains the answer: do other flows of the two ever meet there?"""
        key = tree.prefix, vantage, hop
        seen, answers = self._seen[key], {answer}
        while answers.isdisjoint(seen):
            if self._flows[key] >= min((FLOWS_PER_INTERFACE - 1) * len(seen), MOST_FLOWS):
                return False
            self._flows[key] += 2
            theirs = next(filter(None, seen), None)
            asked = [(prefix, answer), (tree.prefix, theirs), (tree.prefix, theirs)]
            own, *others = await self._tracer.tasks.gather(
                self._try(target, vantage, hop, guess) for target, guess in asked
            )
            answers.add(own)
            seen.update(others)
        seen.add(answer)
        return True

    async def _try(
        self, prefix: int, vantage: int, hop: int, guess: Address | None
    ) -> Address | None:
        try:
            return await self._ask(prefix, vantage, hop, guess, 1.0)
        except Abandoned:
            return None
