"""Grafting a tree onto a spanned one, whose paths it shares up to their last few hops.

Paths to the routers of one network enter it at a few gates and part only inside. So one trace from
each gate takes the place of a probe from every vantage. Nothing says where the gates are: they are
moved back along the base's paths whenever a graft is seen to part earlier.
"""

from collections import Counter
from collections.abc import Iterable, Set
from contextlib import suppress
from functools import partial

from hopfleet.core.addresses import Address
from hopfleet.planner.approaches import Hop
from hopfleet.planner.stitch import stitch, take_up
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

FIRST_GATE_DEPTH = 2  # hops before the base's end
EARLIEST_GATE = 0.4  # of a path's length; trees that part before are routed differently
CHECK_CHANCE, BASE_CHANCE = 0.8, 0.6  # that the expected router answers
LEAST_CHECKS, LEAST_CHECKS_OF_KIN = 6, 3
# Wrong paths of the base make some dissenters. The dearer spanning is, the more it takes.
PASSES_PER_DISSENTER, VANTAGES_PER_DISSENTER = 10, 150
MOST_MISSED = 6  # hops by which one check may move a gate back
FLOWS_AT_GATE = 3  # more, before a different answer is blamed on routing and not on a balancer

Way = tuple[Address, ...]  # the last interfaces up to and including a gate
WAY_LENGTH = 3


class Base:
    """A spanned tree, and where its grafts part from it."""

    def __init__(self, tree: Tree) -> None:
        self.tree = tree
        self.grafts = 0
        self.inner: frozenset[Address] = frozenset()  # interfaces that some graft does not pass
        self._ways: tuple[Set[Address], dict[Way, list[int]]] | None = None

    def up_to_gate(self, vantage: int, inner: Set[Address] | None = None) -> list[Hop]:
        """The part of a vantage's path that all grafts share."""
        path, inner = self.tree.path(vantage), self.inner if inner is None else inner
        inside = (index for index, (_, address) in enumerate(path) if address in inner)
        return path[: max(1, min(next(inside, len(path)), len(path) - FIRST_GATE_DEPTH))]

    def ways(self, inner: Set[Address]) -> dict[Way, list[int]]:
        """The vantages that come in by each way."""
        if self._ways is not None and self._ways[0] == inner:
            return self._ways[1]
        ways: dict[Way, list[int]] = {}
        for vantage in self.tree.crossings:
            way = tuple(address for _, address in self.up_to_gate(vantage, inner)[-WAY_LENGTH:])
            ways.setdefault(way, []).append(vantage)
        if inner == self.inner:
            self._ways = inner, ways
        return ways

    @staticmethod
    def parting(path: list[Hop], shared: list[Hop]) -> list[Address] | None:
        """The interfaces up to the gate that a path misses, or None if it left far back."""
        theirs = set(path)
        common = max((index + 1 for index, hop in enumerate(shared) if hop in theirs), default=0)
        if common < min(len(shared), EARLIEST_GATE * len(path)):
            return None
        return [address for _, address in shared[common:]]

    def disagreements(self, tree: Tree) -> int:
        return sum(self.parting(tree.path(v), self.up_to_gate(v)) is None for v in tree.crossings)


class Graft:
    def __init__(self, tracer: Tracer, tree: Tree, base: Base) -> None:
        self._tracer = tracer
        self._tree = tree
        self._base = base
        self._inner = base.inner
        self._checked = set(tree.crossings)
        self._passes = 0
        is_kin = tree.is_kin_to(base.tree)
        self._least = LEAST_CHECKS_OF_KIN if is_kin else LEAST_CHECKS
        self.dissenters: list[int] = []  # vantages from which the two trees differ

    async def takes(self, telling: Iterable[int]) -> bool:
        """`telling` vantages have told similar trees apart before."""
        tracer, base = self._tracer, self._base
        first = [*self._tree.begun, *telling]
        wave = [v for v in first if v in base.tree.crossings and v not in self._checked]
        most_gates = min(max(12, tracer.vantages // 3), 48)
        few = 1 + tracer.vantages // VANTAGES_PER_DISSENTER
        while len(self.dissenters) <= few + self._passes // PASSES_PER_DISSENTER:
            self._inner |= base.inner
            ways = base.ways(self._inner)
            gates = Counter(tracer.ledger.identity(way[-1]) for way in ways)
            if len(gates) > most_gates and self._inner != base.inner:
                return False
            wave = list(dict.fromkeys(wave + self._next_wave(ways)))
            if not wave:
                base.inner = self._inner
                base.grafts += 1
                return True
            self._checked.update(wave)
            await tracer.tasks.gather(self._check(vantage) for vantage in wave)
            wave = []
        return False

    def _next_wave(self, ways: dict[Way, list[int]]) -> list[int]:
        """A vantage for each gate that does not lead into the tree yet, then some for spare."""
        onward, rng = self._tree.onward, self._tracer.rng
        gates: dict[Address, int] = {}
        spare = []
        for way, vantages in ways.items():
            vantage = rng.choice(vantages)
            if vantage in self._checked:
                vantage = next((v for v in vantages if v not in self._checked), -1)
            if vantage < 0:
                continue
            if way[-1] not in gates and not any(address in onward for address in way):
                gates[way[-1]] = vantage
            else:
                spare.append(vantage)
        short = max(self._least * (1 + len(self.dissenters)) - self._passes - len(gates), 0)
        return [*gates.values(), *rng.sample(spare, min(short, len(spare)))]

    async def _check(self, vantage: int) -> None:
        tracer, tree, base = self._tracer, self._tree, self._base
        shared = base.up_to_gate(vantage, self._inner)
        with suppress(Abandoned):
            begun = await take_up(tracer, tree, vantage)
            trace, hop = begun or await self._begin(vantage, *shared[-1])
            hops = await stitch(trace, tree, hop, dict(shared))
            if not hops:
                return
            path = tracer.approaches.path(vantage, *hops[0])[:-1] + hops
            missed = base.parting(path, shared)
            if missed != [] and await self._is_balanced(trace, *shared[-1]):
                missed = []
            if missed is None or len(missed) > MOST_MISSED:
                self.dissenters.append(vantage)
                return
            self._passes += 1
            self._inner = self._inner.union(missed)
            common = set(shared)
            tree.extend(path[max((i for i, h in enumerate(path) if h in common), default=-1) :])

    async def _begin(self, vantage: int, hop: int, gate: Address) -> tuple[Trace, int]:
        """At the gate or, if that is hot, at the first router after it that is not. Where the tree
        does not say which come after it, the base's are the best guess."""
        tracer, tree = self._tracer, self._tree
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        if gate in tree.onward:
            rest = tree.rest(hop, gate)
        else:
            rest = [each for each in self._base.tree.path(vantage) if each[0] > hop]
        ahead = [(hop, gate), *rest]
        for at, guess in ahead:
            is_hot = bool if at == ahead[-1][0] else partial(tracer.is_hot, guess)
            chance = CHECK_CHANCE if at == hop or gate in tree.onward else BASE_CHANCE
            if not is_hot() and await trace.probe_unless(is_hot, at, "check", None, guess, chance):
                break
        return trace, at

    async def _is_balanced(self, trace: Trace, hop: int, gate: Address) -> bool:
        """Whether a trace missed the gate only because its flow took another branch."""
        tracer, tree = self._tracer, self._tree
        identity = tracer.ledger.identity

        def is_gate(address: Address | None) -> bool:
            return address is not None and (
                identity(address) == identity(gate) or tracer.graph.are_siblings(address, gate)
            )

        async def other_flow() -> Address | None:
            other = Trace(
                tracer, tracer.optional_flow(trace.flow.vantage, tree.prefix, tree.priority)
            )
            with suppress(Abandoned):
                await other.probe(hop, "check", None, trace.routers.get(hop, gate), CHECK_CHANCE)
            return other.routers.get(hop)

        if is_gate(trace.routers.get(hop)):
            return True
        return any(
            map(is_gate, await tracer.tasks.gather(other_flow() for _ in range(FLOWS_AT_GATE)))
        )
