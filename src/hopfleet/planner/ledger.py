"""What a shard has concluded so far, read back from its batches, and what rests on what."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import ADDRESS, Findings
from hopfleet.core.tasks import Future, Tasks
from hopfleet.maps.arrays import last_rows

TABLES = "members", "trees", "onward", "heads", "joins", "outdated", "retraced"
MOST_LOOSE = 64  # batches; an Arrow table costs kilobytes however small it is


class Ledger:
    def __init__(self, tasks: Tasks, saved: Findings) -> None:
        self.last_id: int = pc.max(saved["hops"]["id"]).as_py() or 0  # of any result
        self._tasks = tasks
        self._joined = {name: [saved[name]] for name in TABLES}
        self._loose: dict[str, list[pa.Table]] = {name: [] for name in TABLES}
        self._next: Future[None] = Future()

    def read(self, batch: Findings) -> None:
        if "hops" in batch:
            self.last_id = max(self.last_id, pc.max(batch["hops"]["id"]).as_py())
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

    def __getitem__(self, name: str) -> pa.Table:
        return pa.concat_tables(self._joined[name] + self._loose[name])

    def outdated(self) -> set[int]:
        """The prefixes whose results are outdated, and that have not been traced again since."""
        since, until = (self._by_prefix(name, "max") for name in ("outdated", "retraced"))
        return {prefix for prefix, id in since.items() if id > until.get(prefix, -1)}

    def times_retraced(self) -> dict[int, int]:
        return self._by_prefix("retraced", "count_distinct")

    def trees_through(self, interfaces: Iterable[Address]) -> set[int]:
        """Those with a path that shows any of these, whether measured or inferred."""
        wanted, heads = pa.array(list(interfaces), ADDRESS), self["heads"]
        found = [_where(heads, "address", wanted)["id"].combine_chunks()]
        while len(found[-1]):
            found.append(_where(heads, "parent", found[-1])["id"].combine_chunks())
        joined = _where(self["joins"], "head", pa.concat_arrays(found))["tree"]
        onward = _where(self["onward"], "near", wanted)["tree"]
        return {*joined.unique().to_pylist(), *onward.unique().to_pylist()}

    def with_dependants(self, prefixes: set[int]) -> set[int]:
        """These, and the members of their trees and of those trees' tails."""
        trees, members = _standing(self["trees"], "tree"), _standing(self["members"], "prefix")
        tails = _where(trees, "base", pa.array(list(prefixes), pa.uint32()))["tree"]
        leaders = prefixes.union(tails.to_pylist())
        led = _where(members, "tree", pa.array(list(leaders), pa.uint32()))["prefix"]
        return leaders.union(led.to_pylist())

    def _by_prefix(self, name: str, aggregate: str) -> dict[int, int]:
        table = self[name].group_by("prefix", use_threads=False).aggregate([("id", aggregate)])
        columns = (table[each].to_pylist() for each in ("prefix", f"id_{aggregate}"))
        return dict(zip(*columns, strict=True))


def _where(table: pa.Table, column: str, values: pa.Array) -> pa.Table:
    return table.filter(pc.is_in(table[column], values))


def _standing(table: pa.Table, key: str) -> pa.Table:
    return table.take(last_rows(np.asarray(table[key])))
