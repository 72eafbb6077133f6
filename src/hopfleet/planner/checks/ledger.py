"""What a shard has concluded so far, read back from its batches, and what rests on what."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, last_rows, to_numpy
from hopfleet.core.findings import ADDRESS, Findings
from hopfleet.core.tasks import Future, Tasks
from hopfleet.mapfile.index import pair_key
from hopfleet.planner.paths.tracing.proving import Gap

TABLES = "onward", "heads", "joins", "passages"
MOST_LOOSE = 64  # batches; an Arrow table costs kilobytes however small it is


class Written(NamedTuple):
    """A tree's rows."""

    joins: dict[int, Address]  # where each vantage's head ends
    onward: dict[Address, tuple[Address | None, int]]

    def reference_path(self, vantage: int) -> set[Address]:
        """The interfaces from the end of its head on."""
        passed: set[Address] = set()
        at = self.joins.get(vantage)
        while at and at not in passed:
            passed.add(at)
            at = self.onward.get(at, (None, 0))[0]
        return passed


class Ledger:
    def __init__(self, tasks: Tasks, saved: Findings, prefixes: int) -> None:
        self.last_id = 0  # of any result
        self.outdated: dict[int, int] = {}  # and not traced again since, up to each one's id
        # By prefix. One counts half when it begins, so a takeover costs little, but not nothing.
        self.repairs = defaultdict[int, float](float)
        self.times_rerouted: Counter[int] = Counter()
        self._rerouted: dict[int, int] = {}
        # The keys of this shard's own searches, after the last result until they were done.
        self._searched: list[tuple[float, Array]] = []
        self._last_time = math.nan
        self._retraced: dict[int, int] = {}
        self._shown: dict[Address | None, Address | None] = {}  # by stand-in
        self._tasks = tasks
        self._trees, self._bases = np.tile(np.arange(prefixes, dtype=np.uint32), (2, 1))
        self.is_written = np.zeros(prefixes, bool)  # by tree
        self._joined = {name: [saved[name][:0]] for name in TABLES}
        self._loose: dict[str, list[pa.Table]] = {name: [] for name in TABLES}
        self._next: Future[None] = Future()
        self.read(saved)
        self._searched = [(math.nan, keys) for _, keys in self._searched]

    def read(self, batch: Findings) -> None:
        if hops := batch.get("hops"):
            self.last_id = max(self.last_id, pc.max(hops["id"]).as_py())
            self._last_time = pc.max(hops["time"]).as_py() or math.nan
        if members := batch.get("members"):
            self._trees[to_numpy(members["prefix"])] = to_numpy(members["tree"])
        if trees := batch.get("trees"):
            self._bases[to_numpy(trees["tree"])] = pc.coalesce(trees["base"], trees["tree"])
            self.is_written[to_numpy(trees["tree"])] = True
        if searched := batch.get("searched"):
            self._searched.append((self._last_time, to_numpy(pc.list_flatten(searched["keys"]))))
        for prefix, _, id in rows_of(batch.get("rerouted")):
            self.times_rerouted[prefix] += id > self._rerouted.get(prefix, -1)
            self._rerouted[prefix] = id
        for (prefix,) in rows_of(batch.get("repairs")):
            self.repairs[prefix] += 0.5
        for prefix, id in rows_of(batch.get("retraced")):
            self.repairs[prefix] += 0.5 * (id > self._retraced.get(prefix, -1))
            self._retraced[prefix] = id
            if self.outdated.get(prefix, id) <= id:
                self.outdated.pop(prefix, None)
        for prefix, id in rows_of(batch.get("outdated")):
            if id > max(self._retraced.get(prefix, -1), self.outdated.get(prefix, -1)):
                self.outdated[prefix] = id
        self._shown.update(rows_of(batch.get("stand_ins")))
        for name in batch.keys() & TABLES:
            (loose := self._loose[name]).append(batch[name])
            if len(loose) == MOST_LOOSE:
                self._joined[name].append(pa.concat_tables(loose).combine_chunks())
                loose.clear()
        self._tasks.resolve(self._next, None)
        self._next = Future()

    def updated(self) -> Future[None]:
        """Once it has all that has been noted until now."""
        return self._next

    def searched_since(self, time: float) -> list[int]:
        """The keys of the searches that may have ended after it."""
        return [key for ended, keys in self._searched if not ended < time for key in keys.tolist()]

    def where(self, name: str, column: str, values: Iterable[object] | pa.Array) -> pa.Table:
        table = pa.concat_tables(self._joined[name] + self._loose[name])
        return table.filter(pc.is_in(table[column], pa.array(values, table[column].type)))

    def base(self, tree: int) -> int:
        """Itself, unless it is a tail."""
        return int(self._bases[tree])

    def classes(self, prefixes: Array) -> Array:
        """For each, its tree or that tree's base. A prefix in no tree is a class of its own."""
        bases: Array = self._bases[self._trees[prefixes]]
        return bases

    def members(self, tree: int) -> Array:
        """Of its class."""
        return np.flatnonzero(self._bases[self._trees] == tree)

    def with_dependants(self, prefixes: Collection[int], among: Array) -> Array:
        """These, and the members of their trees and of those trees' tails."""
        leaders = np.stack([among, self._trees[among], self.classes(among)])
        found: Array = among[np.isin(leaders, list(prefixes)).any(axis=0)]
        return found

    def written(self, trees: Collection[int]) -> dict[int, Written]:
        written = {tree: Written({}, {}) for tree in trees}
        joins = self._joins(trees)
        ends = dict(
            rows_of(self.where("heads", "id", joins["head"].unique()).select(["id", "address"]))
        )
        for tree, vantage, head in rows_of(joins):
            written[tree].joins[vantage] = ends[head]
        for tree, near, far, gap in rows_of(self.where("onward", "tree", [*trees])):
            if near is None:
                written[tree].onward.clear()
            else:
                written[tree].onward.setdefault(near, (far, gap))
        return written

    def passing(self, interfaces: set[Address], tree: int) -> set[int]:
        """The vantages whose reference paths in the tree show any of these."""
        rows = self.written([tree])[tree]
        found = {
            each for each in rows.joins if not interfaces.isdisjoint(rows.reference_path(each))
        }
        ids = self._joins([tree])["head"].unique()
        while heads := self.where("heads", "id", ids):
            shown = rows_of(heads.select(["vantage", "address"]))
            found.update(vantage for vantage, address in shown if address in interfaces)
            ids = heads["parent"].unique()
        return found

    def showing(
        self, fars: set[Address | None], counts: Callable[[Gap], bool], vantages: Sequence[int]
    ) -> dict[int, set[int] | None]:
        """The written trees whose reference paths cross a gap that `counts`, to one of these
        addresses. Each with those of the `vantages` whose heads do, or None if its own steps do."""
        shown, steps = self._shown, dict[int, set[Address]]()
        names = [*filter(None, fars), *(name for name in shown if shown[name] in fars)]

        def is_meant(near: Address | None, far: Address | None, gap: int) -> bool:
            return counts((shown.get(near, near), shown.get(far, far), gap))

        has_gap = pc.field("gap") > 0
        for tree, near, far, gap in rows_of(self.where("onward", "far", names).filter(has_gap)):
            if is_meant(near, far, gap):
                steps.setdefault(tree, set()).add(near)
        nears = pa.array([None, *set().union(*steps.values())], ADDRESS)
        onward, found = self.where("onward", "tree", [*steps]), set[int]()
        for tree, near, far, gap in rows_of(onward.filter(pc.is_in(onward["near"], nears))):
            if near is None:
                found.discard(tree)
            elif is_meant(near, far, gap):
                found.add(tree)

        heads = self.where("heads", "address", names).filter(has_gap)
        heads = heads.filter(np.isin(to_numpy(heads["vantage"]), vantages))
        parents = self.where("heads", "id", heads["parent"].unique())
        before = dict(rows_of(parents.select(["id", "address"])))
        rows = rows_of(heads.select(["id", "parent", "address", "gap"]))
        ids = later = [id for id, parent, *step in rows if is_meant(before.get(parent), *step)]
        while later := later and self.where("heads", "parent", later)["id"].to_pylist():
            ids = ids + later
        joins = self._joins(self.where("joins", "head", ids)["tree"].unique().to_pylist())
        is_joined = pc.is_in(joins["head"], pa.array(ids, pa.int64()))
        own = defaultdict[int, set[int]](set)
        for tree, vantage, _ in rows_of(joins.filter(is_joined)):
            own[tree].add(vantage)
        both = {**own, **dict.fromkeys(found)}
        return {tree: both[tree] for tree in both if self.is_written[tree]}

    def _joins(self, trees: Collection[int]) -> pa.Table:
        joins = self.where("joins", "tree", [*trees])
        joins = joins.take(last_rows(pair_key(*map(to_numpy, joins.columns[:2]))))
        return joins.filter(pc.greater_equal(joins["head"], 0))


def rows_of(table: pa.Table | None) -> Iterable[Any]:
    return zip(*(column.to_pylist() for column in table.columns), strict=True) if table else ()
