"""Findings with the row counts of a real round, made by arithmetic in seconds.

They time the builder and the readers. They say nothing about any planner.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import NONE, Array, gather, packed, strings, to_arrow
from hopfleet.core.findings import ADDRESS, SCHEMAS, Findings
from hopfleet.core.job import Budget, Job, Router, Targets, Vantage
from hopfleet.core.probes import Outcome

ROWS_PER_BATCH = 2_000
CROSSING_HOP = 10
FAN_OUT = 8  # of each vantage's approaches
ENTRIES = 4  # into each tree
PREFIXES_PER_BASE = 140
PREFIXES_PER_TREE = 4
PROBES_PER_PREFIX = 12


@dataclass
class Synthetic:
    """`changed` is the share of trees whose tails differ from those of the unchanged network."""

    vantages: int
    prefixes: int
    interfaces: int
    changed: float = 0.0

    def __post_init__(self) -> None:
        random = np.random.default_rng(0)
        network = np.zeros((self.prefixes, 16), np.uint8)
        network[:, :2] = 0x2A, 0
        network[:, 2:6] = np.arange(self.prefixes, dtype=">u4")[:, None].view(np.uint8)
        self.network = network
        pool = network[random.integers(self.prefixes, size=self.interfaces)]
        pool[:, [6, 7, 14, 15]] = random.integers(1, 256, (self.interfaces, 4))
        self.pool = strings(pool)

    def job(self) -> Job:
        address = self.network.copy()
        address[:, 15] = 1
        ids = np.arange(self.prefixes, dtype=np.uint32)
        length, free_bits = (np.full(self.prefixes, n, np.uint8) for n in (48, 16))
        core = packed(self.pool[: self.interfaces // 50])
        return Job(
            Targets(self.network, length, address, free_bits, 1 + ids // PREFIXES_PER_BASE),
            tuple(Vantage(f"v{n}", bytes(14) + n.to_bytes(2)) for n in range(self.vantages)),
            tuple(
                Router(f"r{n}", tuple(core[n : n + 5]), Budget()) for n in range(0, len(core), 5)
            ),
        )

    def batches(self) -> Iterator[Findings]:
        for name, columns in self._tables():
            table = self._table(name, columns)
            for start in range(0, len(table), ROWS_PER_BATCH):
                yield {name: table.slice(start, ROWS_PER_BATCH)}

    def _at(self, hop: int, number: Array) -> Array:
        """An interface. Each hop has its own part of the pool, so no path meets one twice."""
        width = self.interfaces // 16
        return hop * width + number * 7919 % width

    def _approach(self, vantage: Array, base: Array, hop: int) -> Array:
        if hop == CROSSING_HOP:
            return self._at(hop, base * ENTRIES + vantage % ENTRIES)
        branch = base // FAN_OUT ** (CROSSING_HOP - hop)
        return self._at(hop, branch * ENTRIES + vantage % ENTRIES if hop > 4 else vantage)

    def _tail(self, prefix: Array, hop: int) -> Array:
        tree = prefix // PREFIXES_PER_TREE
        moved = (tree * 7919 % 1000 < 1000 * self.changed) & (hop > CROSSING_HOP + 1)
        return self._at(
            hop, prefix // PREFIXES_PER_BASE if hop == CROSSING_HOP + 1 else tree + moved
        )

    def _tables(self) -> Iterator[tuple[str, list]]:
        prefix = np.arange(self.prefixes)
        bases, trees = prefix[::PREFIXES_PER_BASE], prefix[::PREFIXES_PER_TREE]
        for hop in range(1, CROSSING_HOP + 1):
            numbers = np.arange(0, len(bases), FAN_OUT ** (CROSSING_HOP - hop))
            vantage, base = (axis.ravel() for axis in np.meshgrid(range(self.vantages), numbers))
            far = self._approach(vantage, base, hop)
            near = self._approach(vantage, base, hop - 1) if hop > 1 else NONE
            yield "hops", self._hops(vantage, bases[base], 0, hop, far)
            yield "approaches", [vantage, hop, far, near, 0]
            if hop > 1:
                pairs = np.unique(near << 32 | far)
                yield "links", [pairs >> 32, pairs & 0xFFFFFFFF, 0, False]
        yield "crossings", [bases[base], vantage, CROSSING_HOP, far]
        for entry in range(ENTRIES):
            near = self._approach(np.array(entry), np.arange(len(bases)), CROSSING_HOP)
            yield "onward", [bases, near, self._tail(bases, CROSSING_HOP + 1), 0]
            yield "links", [near, self._tail(bases, CROSSING_HOP + 1), 0, False]
        for hop in range(CROSSING_HOP + 1, 15):
            yield "onward", [trees, self._tail(trees, hop), self._tail(trees, hop + 1), 0]
            yield "links", [self._tail(trees, hop), self._tail(trees, hop + 1), 0, False]
        yield "onward", [trees, self._tail(trees, 15), NONE, 0]
        base = trees - trees % PREFIXES_PER_BASE
        yield "trees", [trees, np.ma.masked_equal(np.where(base == trees, NONE, base), NONE)]
        yield "members", [prefix, prefix - prefix % PREFIXES_PER_TREE]
        for probe in range(PROBES_PER_PREFIX):
            hop = CROSSING_HOP + 1 + probe % 6
            responder = self._tail(prefix, hop) if hop <= 15 else NONE
            yield "hops", self._hops(prefix % self.vantages, prefix, 1 + probe // 6, hop, responder)
        yield (
            "ends",
            [prefix, 0, 0, prefix % self.vantages, 15, self._tail(prefix, 15), 0, None, None],
        )

    def _hops(self, vantage: Array, prefix: Array, flow: int, hop: int, responder: Array) -> list:
        target = self.network[prefix]
        target[:, 15] = 1 + flow
        ids = ((prefix * self.vantages + vantage) * 64 + hop) * 4 + flow
        outcome = np.where(responder == NONE, Outcome.UNANSWERED, Outcome.TIME_EXCEEDED)
        rtt_ms = np.random.default_rng(hop).uniform(1, 300, len(ids)).round(3)
        labels = pa.ListArray.from_arrays(np.zeros(len(ids) + 1, np.int32), pa.array([], "uint32"))
        target = to_arrow(strings(target))
        return [
            vantage,
            prefix,
            0,
            ids,
            0,
            target,
            flow,
            hop,
            outcome,
            responder,
            rtt_ms,
            0,
            1,
            50,
            labels,
            (1.8e9 + 4 * rtt_ms).round(3),
            0.6,
            pa.repeat("census", len(ids)),
        ]

    def _table(self, name: str, columns: list) -> pa.Table:
        arrays = []
        for field, values in zip(SCHEMAS[name], columns, strict=True):
            if values is None:
                values = pa.nulls(len(columns[0]), field.type)
            elif not isinstance(values, pa.Array) and np.ndim(values) == 0:
                values = np.full(len(columns[0]), values)
            if isinstance(values, pa.Array):
                arrays.append(values)
            elif field.type == ADDRESS:
                arrays.append(gather(to_arrow(self.pool), values))
            else:
                arrays.append(pa.array(values).cast(field.type, safe=False))
        return pa.table(arrays, schema=SCHEMAS[name])
