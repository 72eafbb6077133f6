"""The probes that a round may send toward each block, whatever the network makes it believe.

Only sent probes count, so waiting for a slot is free. They are counted from the saved results, so
no takeover or repair refills anything. A planner's loop that goes on must send, and so it ends.
"""

from collections import Counter
from typing import cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import to_numpy
from hopfleet.core.findings import NO_PREFIX, RECHECK
from hopfleet.core.job import Job
from hopfleet.core.probes import Result
from hopfleet.planner.blocks import all_blocks
from hopfleet.planner.probing import Flow, Prober

# Toward one prefix. A tree's probes all go toward one, and a round's first tree proves the most.
# A block has about as many trees as the root of its prefixes, and compares each prefix with them.
TREE_PROBES, TREE_PROBES_PER_VANTAGE, MEMBER_PROBES = 50_000, 1_000, 200
RESERVE = 2_000  # of each prefix, for the steps that find its end and test what has been believed
# For which the search for one end may wait on unanswered probes. It asks one after another, so its
# probes would last for hours. Tight routers have made calm rounds wait for a third of this.
WAITS_S = 600
ALIAS_PROBES = 2_000  # to one address; most get 10, and a hub's first is compared with all others

_CENSUS, _ALIAS = "census", "alias"
_RESERVED = _CENSUS, RECHECK, "meaning"
_APART_S = np.float64(1e6)  # longer than any round
# A probe needs most of its prefix's, and each fetch from memory costs more than all the sums.
_ACCOUNT = np.dtype(
    [("until", "f8"), ("waited_s", "f4"), ("block", "i4"), ("probes", "i4"), ("reserve", "i4")]
)
_FREE = "check"  # whether a vantage hears; each follows a silence that some block has paid for


class Credit:
    def __init__(self, prober: Prober, job: Job) -> None:
        self._prober, self._last_id, targets = prober, 0, job.targets
        blocks, accounts = list(all_blocks(targets)), np.zeros(len(targets), _ACCOUNT)
        for number, block in enumerate(blocks):
            accounts["block"][block] = number
        tree = TREE_PROBES + TREE_PROBES_PER_VANTAGE * len(job.vantages)
        sizes = np.array([*map(len, blocks)])
        # What is left. Views are several times quicker than arrays for one item at a time.
        accounts["probes"], accounts["reserve"] = tree, RESERVE
        self._block_of = accounts["block"].data
        self._blocks = (tree * np.sqrt(sizes) + MEMBER_PROBES * sizes).astype(np.int64).data
        self._prefixes, self._reserves = accounts["probes"].data, accounts["reserve"].data
        self._waited_s = cast("memoryview[float]", accounts["waited_s"].data)
        self._waited_until = cast("memoryview[float]", accounts["until"].data)
        self._doubted: set[int] = set()
        self._aliased = Counter[Address]()

    def restore(self, hops: pa.Table) -> None:
        """Spend what earlier owners have."""
        self._last_id = pc.max(hops["id"]).as_py() or 0
        hops = hops.select(["prefix", "step", "target", "responder", "time", "wait_s"])
        aliased = hops.filter(pc.field("step") == _ALIAS)["target"].value_counts()
        self._aliased.update(dict(zip(*(k.to_pylist() for k in aliased.flatten()), strict=True)))
        hops = hops.filter((pc.field("prefix") != NO_PREFIX) & (pc.field("step") != _FREE))
        self._restore_waits(hops)
        prefix, count = to_numpy(hops["prefix"]), len(self._prefixes)
        is_reserved = to_numpy(pc.is_in(hops["step"], pa.array(_RESERVED)))
        own = np.minimum(np.bincount(prefix[is_reserved], minlength=count), RESERVE)
        spent = np.bincount(prefix, minlength=count) - own
        np.asarray(self._reserves)[:] -= own
        np.asarray(self._prefixes)[:] -= spent
        np.subtract.at(np.asarray(self._blocks), np.asarray(self._block_of), spent)

    def _restore_waits(self, hops: pa.Table) -> None:
        hops = hops.filter((pc.field("step") == _CENSUS) & pc.field("responder").is_null())
        prefix, time, wait_s = (to_numpy(hops[name]) for name in ("prefix", "time", "wait_s"))
        order = np.lexsort((time, prefix))
        prefix, wait_s = prefix[order], wait_s[order]
        until = np.maximum.accumulate(time[order] + wait_s + prefix * _APART_S)
        np.add.at(np.asarray(self._waited_s), prefix, np.minimum(np.diff(until, prepend=0), wait_s))

    def is_left(self, prefix: int) -> bool:
        """Besides its reserve."""
        has_probes = self._prefixes[prefix] > 0 and self._blocks[self._block_of[prefix]] > 0
        return has_probes and self._waited_s[prefix] < WAITS_S

    def admits(self, flow: Flow, step: str) -> bool:
        """If not, what the probe was to settle goes on record as a doubt."""
        prefix = flow.prefix
        if step == _ALIAS:
            return self._aliased[flow.target] < ALIAS_PROBES
        if prefix == NO_PREFIX or self.is_left(prefix) or step == _FREE:
            return True
        if step not in _RESERVED:
            self._prober.forgo(flow)
        elif self._reserves[prefix] > 0 and self._waited_s[prefix] < WAITS_S:
            return True
        elif prefix not in self._doubted:
            self._doubted.add(prefix)
            self._prober.note("abandoned", prefix, False)
            self._prober.note("outdated", prefix, self._last_id)
        return False

    def spend(self, prefix: int, step: str, result: Result) -> None:
        """For a probe that was sent."""
        self._last_id = result.id
        if step == _ALIAS:
            self._aliased[result.target] += 1
        if prefix == NO_PREFIX or step == _FREE:
            return
        if step == _CENSUS and not result.responder:  # those that wait together count once
            until = max(before := self._waited_until[prefix], result.time + result.wait_s)
            self._waited_s[prefix] += min(until - before, result.wait_s)
            self._waited_until[prefix] = until
        if step in _RESERVED and self._reserves[prefix] > 0:
            self._reserves[prefix] -= 1
        else:
            self._prefixes[prefix] -= 1
            self._blocks[self._block_of[prefix]] -= 1
