"""Grafting a tree onto a spanned one whose paths it shares up to their last few hops.

Vantages that reach the base by the same last hops stand for one another, so a handful of checks
take the place of a probe from every vantage.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.planner.approaches import Hop
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

TAIL = 7  # hops of the base within which paths must part
LEAST_CHECKS = 6
UNJOINED_AT_ONCE = 3  # each may join the others, too


class Base:
    """A spanned tree, with its vantages sorted by their last hops."""

    def __init__(self, tracer: Tracer, tree: Tree) -> None:
        self.tree = tree
        self.grafts = 0
        self._tracer = tracer
        self._tails: defaultdict[tuple[Address, ...], list[int]] = defaultdict(list)

    @property
    def tails(self) -> dict[tuple[Address, ...], list[int]]:
        if not self._tails:
            for vantage in self.tree.crossings:
                tail = tuple(address for _, address in self.tree.path(vantage)[-TAIL:])
                self._tails[tail].append(vantage)
        return self._tails

    def disagreements(self, tree: Tree) -> int:
        """How many of the tree's measured paths are not this base's."""
        return sum(not _agree(self.tree.path(v), tree.path(v)) for v in tree.crossings)


def _agree(base_path: list[Hop], path: list[Hop]) -> bool:
    """Whether two paths meet near the base's end. An uneven balancer may have shifted one of
    them, so meeting at different hops counts too where it is well before the end."""
    tail, addresses = base_path[-TAIL:], {address for _, address in path}
    return not set(tail).isdisjoint(path) or any(address in addresses for _, address in tail[:3])


class Graft:
    def __init__(self, tracer: Tracer, tree: Tree, base: Base) -> None:
        self._tracer = tracer
        self._tree = tree
        self._base = base
        self._checked = set(tree.crossings)
        self._vouched: set[Hashable] = set()
        self._passes = 0
        self.dissenters: list[int] = []  # vantages from which the two trees differ
        self._parting = 2  # hops before the base's end at which paths last parted

    async def takes(self, telling: Iterable[int]) -> bool:
        """`telling` vantages have told similar trees apart before."""
        tracer, tree = self._tracer, self._tree
        for vantage in tree.crossings:
            self._judge(vantage, tree.path(vantage))
        wave = [v for v in telling if v in self._base.tree.crossings and v not in self._checked]
        most = max(2 * LEAST_CHECKS, tracer.vantages // 3)
        while len(self.dissenters) <= 1 + self._passes // 10 and self._passes <= most:
            wave = list(dict.fromkeys(wave + self._next_wave()))
            if not wave:
                return self._passes > 0
            self._checked.update(wave)
            await tracer.tasks.gather(self._check(vantage) for vantage in wave)
            wave = []
        return False

    def _way_in(self, tail: tuple[Address, ...]) -> tuple[Address | None, Address] | None:
        """Where a tail of the base joins the tree, and the router that it comes from."""
        onward = self._tree.onward
        for index, address in enumerate(tail):
            if address in onward:
                return self._tracer.ledger.identity(tail[index - 1]) if index else None, address
        return None

    def _next_wave(self) -> list[int]:
        """A vantage for each way into the tree that none has vouched for."""
        ways: dict[Hashable, int] = {}
        unjoined: dict[Hashable, int] = {}
        spare = []
        for tail, vantages in self._base.tails.items():
            way = self._way_in(tail)
            vantage = next((v for v in vantages if v not in self._checked), None)
            if vantage is None:
                continue
            if way is None:
                unjoined.setdefault(tail[-1 - self._parting :][0], vantage)
            elif way in self._vouched or ways.setdefault(way, vantage) != vantage:
                spare.append(vantage)
        wave = [*ways.values(), *list(unjoined.values())[:UNJOINED_AT_ONCE]]
        short = LEAST_CHECKS - self._passes - len(wave)
        if short > 0 and not unjoined:
            wave += self._tracer.rng.sample(spare, min(short, len(spare)))
        return wave

    async def _check(self, vantage: int) -> None:
        tracer, tree = self._tracer, self._tree
        base_path = self._base.tree.path(vantage)
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        join = next((item for item in base_path[-TAIL:] if item[1] in tree.onward), None)
        with suppress(Abandoned):
            if join:
                start = join[0]
                await trace.probe(start, "check", tree.contexts["check"], join[1], 0.8)
            else:
                hop, near = base_path[-1 - self._parting :][0]
                start = hop + 1
                await trace.probe(start, "graft", tracer.graph.after(near))
            hops = await stitch(trace, tree, start, set(base_path))
            self._judge(vantage, tree.path(vantage) or hops)

    def _judge(self, vantage: int, path: list[Hop]) -> None:
        base_path = self._base.tree.path(vantage)
        if not base_path:
            return
        if not _agree(base_path, path):
            self.dissenters.append(vantage)
            return
        self._passes += 1
        depths = {address: depth for depth, (_, address) in enumerate(reversed(base_path))}
        last = max(index for index, (_, address) in enumerate(path) if address in depths)
        self._parting = depths[path[last][1]]
        self._tree.extend(path[last:])
        self._vouched.add(self._way_in(tuple(address for _, address in base_path[-TAIL:])))
