"""What a warm round takes from the last map. It only aims probes; none of it is published."""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.maps.arrays import NONE, octets, strings
from hopfleet.maps.reader import Map


class Hint(NamedTuple):
    """Where a prefix's path ended last time."""

    vantage: int
    hop: int
    ending: int
    last_hop: Address
    tree: int  # an id of the last round, shared by the prefixes that were routed alike


@dataclass(frozen=True)
class Memory:
    evidence: Findings  # of aliases
    replies: dict[Address, int]
    addresses: list[Address]
    hints: NDArray[np.int32]  # a row for each target, with a position in `addresses`

    def hint(self, prefix: int) -> Hint | None:
        vantage, hop, ending, last_hop, tree = self.hints[prefix].tolist()
        return (
            None if vantage == NONE else Hint(vantage, hop, ending, self.addresses[last_hop], tree)
        )


def recall(map_dir: Path, job: Job) -> Memory:
    """Read the last map. Blocking: call it off the event loop."""
    last = Map(map_dir)
    table = last.index.addresses
    packed = octets(table.address).tobytes()
    addresses = [packed[start : start + 16] for start in range(0, len(packed), 16)]
    replies = {a: n for a, n in zip(addresses, table.replies.tolist(), strict=True) if n}
    evidence: dict[str, pa.Table] = {n: last.findings(n) for n in ("links", "siblings", "aliases")}
    return Memory(evidence, replies, addresses, _hints(last, job))


def _hints(last: Map, job: Job) -> NDArray[np.int32]:
    old, targets = last.index.prefixes, job.targets
    hints = np.full((len(targets), len(Hint._fields)), NONE, np.int32)
    if not len(targets):
        return hints
    ids = last.exact(strings(np.column_stack([targets.network, targets.length])))
    rows = np.flatnonzero(ids != NONE)
    rows = rows[(old.ending[ids[rows]] < Ending.NO_REPLY) & (old.last_hop[ids[rows]] != NONE)]
    ids = ids[rows]
    now = {vantage.name: position for position, vantage in enumerate(job.vantages)}
    vantages = np.array([now.get(vantage.name, NONE) for vantage in last.vantages])
    columns = vantages[old.vantage[ids]], old.hop[ids], old.ending[ids], old.last_hop[ids]
    hints[rows] = np.column_stack([*columns, old.tree[ids]])
    return hints
