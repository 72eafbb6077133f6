"""The seam between the planner and its shard: flows, footprints, and what each side offers."""

import zlib
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from hopfleet.core.addresses import Address, shared
from hopfleet.core.arrays import NONE, Array
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import ADDRESS, NO_PREFIX, SCHEMAS, Findings, LimitKind, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Method, Result, steady_flow
from hopfleet.core.tasks import Future, Tasks

Row: TypeAlias = tuple[Any, ...]

# Who is expected to spend an error on a probe, and how likely. Any address of a router names it.
# None stands for nobody, as past the end of a path. What is left of 1 is not foreseen.
Footprint: TypeAlias = Sequence[tuple[Address | None, float]]


@dataclass(slots=True, eq=False)
class Flow:
    """Probes that take one path."""

    vantage: int
    method: Method
    target: Address
    number: int
    prefix: int = NO_PREFIX
    purpose: Purpose | None = Purpose.MAP  # None keeps the results out of the findings
    rank: int = 0  # the lowest goes first where probes queue
    results: dict[int, Result] = field(default_factory=dict)  # the latest, by hop limit
    drawn: int | None = None  # its number, if any other would do until its first probe
    recalled: bool = False  # its next probe's footprint is the last map's, and not this round's

    @property
    def key(self) -> int:
        """Its name among a pair's flows: the last 16 bits of its target, and its number."""
        return self.target[14] << 24 | self.target[15] << 16 | self.number

    def again(self) -> "Flow":
        """The same flow, without its results."""
        fields = self.vantage, self.method, self.target, self.number, self.prefix, self.purpose
        return Flow(*fields, self.rank, {}, self.drawn, self.recalled)


class AddressIds:
    """Numbers addresses from 0, in the order in which they come, for use in columns."""

    def __init__(self) -> None:
        self._ids: dict[Address, int] = {}
        self._addresses: list[Address] = []

    def __len__(self) -> int:
        return len(self._addresses)

    def __getitem__(self, id: int) -> Address:
        return self._addresses[id]

    def id(self, address: Address) -> int:
        if (id := self._ids.get(address)) is None:
            address = shared(address)
            id = self._ids[address] = len(self._addresses)
            self._addresses.append(address)
        return id

    def ids(self, addresses: Iterable[Address | None]) -> Array:
        return np.array([self.id(each) if each else NONE for each in addresses], np.int64)

    def of(self, ids: Iterable[int]) -> list[Address | None]:
        """The reverse of `ids`."""
        addresses = self._addresses
        return [addresses[id] if id >= 0 else None for id in ids]

    def rows(self, table: str, *columns: ArrayLike) -> Iterator[Row]:
        """Findings from columns, in which addresses are ids and NONE is null."""
        values = [each.tolist() for each in np.broadcast_arrays(*map(np.atleast_1d, columns))]
        for n, kind in enumerate(SCHEMAS[table].types):
            if kind == ADDRESS:
                values[n] = self.of(values[n])
        return zip(*values, strict=True)


class Unsent(Exception):
    """The target is blocked, or the vantage cannot send to it."""


class Prober(Protocol):
    """What a shard offers its planner."""

    @property
    def tasks(self) -> Tasks: ...

    @property
    def now(self) -> float:
        """Unix seconds, like `Result.time`. It never goes back, even across a takeover."""

    @property
    def addresses(self) -> AddressIds: ...

    @property
    def blocklist(self) -> Blocklist:
        """As it is now, after any reload."""

    @property
    def alive(self) -> Sequence[int]:
        """The vantages that have an agent, or whose agent is waited for while most are away."""

    @property
    def forgone(self) -> set[tuple[int, int]]:
        """Each (prefix, vantage) that was passed to `forgo`, until the planner takes it out."""

    def forgo(self, flow: Flow) -> None:
        """Put on record that a probe was given up, as its vantage is away or cut off."""

    def probe(
        self,
        flow: Flow,
        hop_limit: int,
        footprint: Footprint,
        like: Hashable,
        wait_s: float = 0.0,
    ) -> Future[Result | None]:
        """Send one probe when every router that may answer can afford it, and save its result,
        which also goes into `flow.results`. None means blocked, out of credit, or that the agent
        stays away. A loop must leave on it, or the round would not end.

        Probes with equal `like` tend to go astray together, so the budget learns from each where
        the next may. It is a tuple that starts with the planner's step, such as ("census", 7).
        `wait_s` asks to wait longer for the reply than round trips so far suggest.
        """

    def has_credit(self, prefix: int) -> bool:
        """Whether probes for its paths may still be sent. Those for its end have a reserve."""

    def sleep(self, seconds: float) -> Future[None]: ...

    def until(self, time: float) -> Future[None]: ...

    def load_s(self, address: Address) -> float:
        """The time that a router needs for all that the fleet has asked of it, queued probes
        included. Pooled over what may be one router."""

    def learned_rate(self, address: Address, kind: LimitKind | None = None) -> float | None:
        """Of a router that has turned out to be tighter than configured: its lowest, by default."""

    def intake(self, vantage: int) -> float | None:
        """The replies a second that get in there, if it has turned out to have a policer."""

    def heat(self, address: Address) -> float:
        """That, as a share of the hottest router's."""

    def flag(self, vantage: int, kind: str, why: str | None) -> None:
        """Tell the operator of a vantage's trouble, until None takes that `kind` of word back."""

    def note(self, table: str, *row: object) -> None:
        """Add a row to the next batch of findings."""

    def note_columns(self, table: str, *columns: ArrayLike) -> None:
        """Add the rows that `AddressIds.rows` makes of them."""

    def subscribe(self, reader: Callable[[Findings], None]) -> None:
        """Hand over each batch when it is taken, even an empty one."""


class Progress(NamedTuple):
    targets: int
    targets_done: int
    done: float  # of the whole work, from 0 to 1
    blind: Sequence[int] = ()  # vantages that are stopped on their own way
    passes: int = 1  # over its targets, this one included


class Plan(Protocol):
    """What a planner offers its shard."""

    async def run(self) -> None: ...

    async def catch_up(self) -> bool:
        """After `run`, serve the vantages that have come back. Whether others are still away."""

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        """Take rows that another shard has saved."""

    def identify(self, identities: Mapping[Address, Address]) -> None:
        """Take the keeper's changes to which addresses may be one router."""

    def progress(self) -> Progress: ...


class Flows:
    """Draws flows toward a round's targets."""

    def __init__(self, job: Job, random: Random) -> None:
        self.random = random
        self._method = Method[job.settings.protocol.upper()]
        self._addresses = np.ravel(job.targets.address).data  # views, of the whole round's
        self._free_bits = np.ravel(job.targets.free_bits).data

    def address(self, prefix: int) -> Address:
        return self._addresses[16 * prefix : 16 * prefix + 16].tobytes()

    def steady(self, vantage: int, prefix: int, rank: int) -> Flow:
        """The same flow in every round, so that maps can be compared."""
        flow = self.draw(vantage, prefix, rank, roam=False)
        flow.number, flow.drawn = steady_flow(flow.target), None
        return flow

    def lasting(self, vantage: int, prefix: int, rank: int, *, roam: bool) -> Flow:
        """Like `steady`, but each vantage has its own."""
        address = self.address(prefix)
        own, draw = int.from_bytes(address[14:]), zlib.crc32(address, vantage)
        return self.of_key(vantage, prefix, _key(own, self._free_bits[prefix] * roam, draw), rank)

    def draw(self, vantage: int, prefix: int, rank: int, *, roam: bool = True) -> Flow:
        """A new flow. To `roam` among the prefix's addresses also moves balancers that hash only
        the destination; otherwise it goes to the target's own address."""
        addresses, draw = self._addresses, self.random.getrandbits(32)
        own = addresses[16 * prefix + 14] << 8 | addresses[16 * prefix + 15]
        flow = self.of_key(vantage, prefix, _key(own, self._free_bits[prefix] * roam, draw), rank)
        flow.drawn = flow.number
        return flow

    def of_key(self, vantage: int, prefix: int, key: int, rank: int = 0) -> Flow:
        target = self.address(prefix)[:14] + (key >> 16).to_bytes(2)
        return Flow(vantage, self._method, target, key & 0xFFFF, prefix, Purpose.MAP, rank)

    def steady_keys(self, prefix: Array) -> Array:
        """The keys of `steady` flows."""
        numbers = [steady_flow(self.address(each)) for each in prefix.tolist()]
        return self.keys(prefix, np.array(numbers, np.int64), roam=False)

    def keys(self, prefix: Array, draws: Array | None = None, *, roam: bool = True) -> Array:
        """The keys of new flows, as `draw` makes them from 32 random bits each."""
        if draws is None:
            draws = np.frombuffer(self.random.randbytes(4 * len(prefix)), np.uint32)
        own = np.frombuffer(self._addresses, ">u2")[7::8][prefix].astype(np.int64)
        bits = np.frombuffer(self._free_bits, np.uint8)[prefix].astype(np.int64)
        keys: Array = _key(own, bits * roam, draws.astype(np.int64))
        return keys


def _key(own: Any, free_bits: Any, draw: Any) -> Any:
    """Of numbers or of columns. No flow goes to a prefix's first address."""
    roams = free_bits > 1
    mask = (1 << free_bits * roams) - 1
    host = draw >> 16 & mask
    return (own & ~mask | host | roams & (host == 0)) << 16 | draw & 0xFFFF
