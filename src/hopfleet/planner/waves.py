"""Probes as columns, for the steps that keep their state in arrays."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from hopfleet.core.arrays import NONE, Array
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.probing import Flow, Flows, Footprint, Prober

TARGET = -2  # in place of a responder's id: the probe's own target

_INTEGERS, _FLOATS = 12, 3  # columns of `Replies`
_UNSENT = Result(NONE, Method.UDP, b"", 0, 0, Outcome.NOT_SENT)


@dataclass(frozen=True)
class Replies:
    """Results. The outcome is NOT_SENT where `Prober.probe` gives None."""

    row: Array
    vantage: Array
    prefix: Array
    flow: Array
    hop: Array
    stream: Array
    outcome: Array
    responder: Array  # an id in `Prober.addresses`, NONE or TARGET
    code: Array
    quoted: Array
    reply_hop: Array
    id: Array
    rtt_ms: Array
    time: Array
    wait_s: Array

    def __len__(self) -> int:
        return len(self.row)

    def __getitem__(self, rows: Any) -> "Replies":
        return Replies(*(column[rows] for column in vars(self).values()))

    @property
    def is_target(self) -> Array:
        is_target: Array = self.responder == TARGET
        return is_target


class Waves:
    """One step's probes. Each belongs to a *row*, which is any number that the step chooses.

    A row's flows and their results are kept until it is closed, since the budget's precautions
    depend on what a flow has met.
    """

    def __init__(
        self, prober: Prober, flows: Flows, step: str, purpose: Purpose | None = Purpose.MAP
    ) -> None:
        self.pending = 0  # probes whose results have not been taken
        self._prober, self._flows, self._step, self._purpose = prober, flows, step, purpose
        self._name = flows.random.getrandbits(32)  # the calendar also has other shards' streams
        self._open: defaultdict[int, dict[tuple[int, ...], Flow]] = defaultdict(dict)
        self._integers: list[int] = []
        self._floats: list[float] = []
        self._arrival: Future[None] = Future()

    def send(
        self,
        row: ArrayLike,
        vantage: ArrayLike,
        prefix: ArrayLike,
        flow: ArrayLike,
        hop: ArrayLike,
        expected: ArrayLike = NONE,
        chance: ArrayLike = 0.0,
        stream: ArrayLike = 0,
        rank: ArrayLike = 0,
        wait_s: ArrayLike = 0.0,
        recalled: ArrayLike = False,
    ) -> None:
        """Each argument is a column, or one value for all. `flow` is a `Flow.key`.

        `expected` and `chance` are the footprint, with a second axis if that names several
        routers. NONE stands for nobody. The step and `stream` are the probe's `like`.
        `recalled` says that the footprint is the last map's.
        """
        given = np.atleast_1d(row), vantage, prefix, flow, hop, stream, rank, wait_s, recalled
        *columns, ranks, waits, recalls = (each.tolist() for each in np.broadcast_arrays(*given))
        footprints = self._footprints(len(ranks), expected, chance)
        probe, after, step = self._prober.probe, self._prober.tasks.after, self._step
        self.pending += len(ranks)
        for n, asked in enumerate(zip(*columns, strict=True)):
            flows, name = self._open[asked[0]], asked[1:4]
            if (own := flows.get(name)) is None:
                own = flows[name] = self._flows.of_key(*name)
                own.purpose = self._purpose
            own.rank, own.recalled = ranks[n], recalls[n]
            result = probe(own, asked[4], footprints[n], (step, asked[5], self._name), waits[n])
            after(result, self._collect, asked, result)

    async def receive(self) -> Replies:
        """Wait until a result has come, or for `wake`. Then `take`."""
        await self._arrival
        return self.take()

    async def receive_all(self) -> Replies:
        """Wait for every result. They are in the order in which they came."""
        while len(self._floats) < _FLOATS * self.pending:
            self._arrival = Future()
            await self._arrival
        return self.take()

    def wake(self) -> None:
        if not self._arrival.done:
            self._prober.tasks.resolve(self._arrival, None)

    def take(self) -> Replies:
        """The results that have come since the last call."""
        floats = np.array(self._floats, np.float64).reshape(-1, _FLOATS)
        integers = np.array(self._integers, np.int64).reshape(-1, _INTEGERS)
        self._integers, self._floats = [], []
        self.pending -= len(floats)
        if self._arrival.done:
            self._arrival = Future()
        return Replies(*integers.T, *floats.T)

    def flows(self, row: int) -> list[Flow]:
        """Those of an open row, with their results, for a coroutine to go on with."""
        return list(self._open.get(row, {}).values())

    def adopt(self, row: int, flow: Flow) -> None:
        """Let the row go on with a coroutine's flow."""
        flow.drawn = None
        self._open[row][flow.vantage, flow.prefix, flow.key] = flow

    def close(self, rows: ArrayLike) -> None:
        """Forget their flows. Results that are under way still come."""
        for row in np.atleast_1d(rows).tolist():
            self._open.pop(row, None)

    def _footprints(self, count: int, expected: ArrayLike, chance: ArrayLike) -> list[Footprint]:
        tables = [np.reshape(it, (-1, 1)) if np.ndim(it) < 2 else it for it in (expected, chance)]
        ids, chances, _ = np.broadcast_arrays(*tables, np.empty((count, 1)))
        is_given = chances != 0
        names = self._prober.addresses.of(ids[is_given].tolist())
        pairs = tuple(zip(names, chances[is_given].tolist(), strict=True))
        ends = is_given.sum(axis=1).cumsum().tolist()
        return [pairs[start:end] for start, end in pairwise([0, *ends])]

    def _collect(self, asked: tuple[int, ...], future: Future[Result | None]) -> None:
        it, responder = future.value or _UNSENT, NONE
        if it.responder:
            is_target = it.responder == it.target
            responder = TARGET if is_target else self._prober.addresses.id(it.responder)
        reply = it.outcome, responder, it.code, it.quoted_hop_limit, it.reply_hop_limit, it.id
        self._integers += asked + reply
        self._floats += it.rtt_ms, it.time, it.wait_s
        self.wake()
