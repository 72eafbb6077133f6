"""A map's index: sorted columns in Arrow files, which readers map into memory and never parse.

Addresses are named by their row in `Addresses`, prefixes and vantages by their position in the job.
"""

from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import MISSING, dataclass, field, fields
from functools import partial
from pathlib import Path
from typing import Any, get_type_hints

import msgspec
import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import NONE, Array, distinct, find, in_threads, to_arrow, to_numpy
from hopfleet.core.findings import Ending
from hopfleet.core.job import Job, Origins, Prefix, Router, Settings, Vantage
from hopfleet.core.probes import Outcome
from hopfleet.mapfile.checksums import CheckedColumn, MapFiles, MappedFile

INDEX = "index"
FLEET = "fleet.msgpack"

NO_ENDING = 255
DELAY_WITHIN_MS, DELAY_WITHIN = 2.0, 0.1  # a link's delay must be known to one of these
REPLIES_PER_TASK = 1 << 20
_METADATA_BYTES = 4096  # at most, at either end of a table's file; a column takes about 100

# Why a link is kept out of links.parquet, by its value in `Links.doubt`.
DOUBTS = (
    None,
    "per_packet",
    "shared_address",
    "same_router",
    "unconfirmed",
    "expired",
    "rate_limited",
)
PER_PACKET = DOUBTS.index("per_packet")
UNCONFIRMED = DOUBTS.index("unconfirmed")


def pair_key(high: Array, low: Array) -> Array:
    key: Array = high.astype(np.int64) << 32 | low
    return key


def approach_key(vantage: Array, hop: Array, far: Array) -> Array:
    return pair_key(vantage.astype(np.int64) << 8 | hop, far)


def reply_key(prefix: Array, vantage: Array | int, hop: Array | int, outcome: Array | int) -> Array:
    low = np.asarray(vantage, np.int64) << 16 | np.asarray(hop, np.int64) << 8 | outcome
    return pair_key(prefix, low)


def vantage_of(reply_key: Array) -> Array:
    return reply_key >> 16 & 0xFFFF


def hop_of(reply_key: Array) -> Array:
    return reply_key >> 8 & 0xFF


def high(key: Array) -> Array:
    return key >> 32


def low(key: Array) -> Array:
    return key & 0xFFFFFFFF


def partners(keys: Array, first: int) -> list[int]:
    """The low halves of the sorted pair keys whose high half is `first`."""
    start, stop = keys.searchsorted([first << 32, first + 1 << 32])
    found: list[int] = low(keys[start:stop]).tolist()
    return found


def joins(forward: Array, backward: Array, router: int, far: int) -> bool:
    """Whether the link exists, perhaps from an unconfirmed alias with a common successor.

    `forward` holds the links' sorted (router, far) keys, and `backward` their (far, router) keys.
    """
    after = set(partners(forward, router))
    return any(after.intersection(partners(forward, other)) for other in partners(backward, far))


def _no_rows() -> Array:
    return np.zeros(0, np.int64)  # wide enough for a key


class Fleet(msgspec.Struct):
    """The small parts of the round's job."""

    vantages: tuple[Vantage, ...]
    inventory: tuple[Router, ...]
    settings: Settings
    watched: tuple[tuple[int, int], ...] = ()
    origins: Origins = Origins()
    tables: tuple[str, ...] = ()  # those of the index's optional tables that the map has
    withdrawn: tuple[tuple[int, Prefix], ...] = ()
    labels: bytes = b""
    left_out: bytes = b""


@dataclass(frozen=True)
class Addresses:
    """Every address that answered, or that the inventory or a finding names."""

    address: Array
    seen: Array  # it answered as a router's interface
    router: Array  # the lowest of its confirmed aliases, itself included
    inventory: Array  # that router's position in the inventory
    replies: Array  # ICMPv6 errors that it sent


@dataclass(frozen=True)
class Prefixes:
    """One row for each target."""

    key: Array  # the network's 16 bytes, then the length
    order: Array  # sorts `key`
    address: Array  # the 16 bytes to probe
    asn: Array
    tree: Array  # that it is a member of
    base: Array  # of the tree that bears its id
    finished: Array  # that tree is
    ending: Array  # this and the rest are from `ends`
    code: Array
    vantage: Array
    hop: Array
    last_hop: Array

    def loops(self, rows: Array) -> Array:
        looping: Array = self.ending[rows] == Ending.LOOP
        return looping


@dataclass(frozen=True)
class Bases:
    """By prefix: what its last hop rests on, and the last hops of two readings, if two fit."""

    basis: Array = field(default_factory=_no_rows)  # NONE without any
    likelier: Array = field(default_factory=_no_rows)
    other: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Approaches:
    key: Array  # approach_key; repeats for each way there
    near: Array
    gap: Array
    previous: Array  # the row that leads to `near`
    witness: Array  # a prefix toward which the vantage got this reply


@dataclass(frozen=True)
class Onward:
    key: Array  # tree, near
    far: Array
    gap: Array
    next: Array  # the row that leads on from `far`


@dataclass(frozen=True)
class Crossings:
    key: Array  # tree, vantage
    hop: Array
    address: Array
    approach: Array  # the row that leads to `address`
    step: Array  # the onward row that leads on from it


@dataclass(frozen=True)
class StandIns:
    """Made-up addresses in the three tables above, for routers without one of their own."""

    address: Array = field(default_factory=_no_rows)  # in order
    shown: Array = field(default_factory=_no_rows)  # NONE for the probe's target

    def show(self, ids: Array) -> Array:
        rows = find(self.address, ids)
        return np.where(rows == NONE, ids, np.append(self.shown, np.int32(NONE))[rows])


@dataclass(frozen=True)
class Replies:
    """Routers' answers to probes of purpose MAP, in order of key."""

    key: Array  # reply_key
    address: Array
    rtt_ms: Array
    # Equal for a vantage's probes that must take one path. Empty in a map that does not say.
    flow: Array = field(default_factory=lambda: np.zeros(0, np.uint32))
    # The last 16 bits of the target, and the flow's number, to send it again. May be empty too.
    flow_key: Array = field(default_factory=lambda: np.zeros(0, np.uint32))

    def vantage(self, rows: Array) -> Array:
        return vantage_of(self.key[rows])

    def hop(self, rows: Array) -> Array:
        return hop_of(self.key[rows])

    def outcome(self, rows: Array) -> Array:
        return self.key[rows] & 0xFF

    def take(self, rows: Array | slice) -> "Replies":
        return Replies(*(each[rows] if len(each) else each for each in vars(self).values()))

    def lean(self) -> "Replies":
        """Without the memory for the columns that paths do not need. Those read as 0."""
        zeros = np.broadcast_to(np.uint8(0), len(self.key))
        return Replies(self.key, self.address, zeros, self.flow, zeros)

    def where(self, test: Callable[["Replies"], Array]) -> Array:
        """The rows that pass. Threads test a few at a time, since all would take gigabytes."""

        def among(rows: slice) -> Array:
            return np.flatnonzero(test(self.take(rows))) + int(rows.start)

        return np.concatenate(list(in_threads(among, self.ranges())))

    def sent_by(self, addresses: Array) -> Array:
        """Their rows."""
        is_wanted = np.append(np.bincount(addresses) > 0, False)
        return self.where(lambda some: is_wanted.take(some.address, mode="clip"))

    def keys_of(self, keys: Callable[["Replies"], Array]) -> Array:
        """Those that a function gives for any few of the rows, in order and each once."""
        found = in_threads(lambda rows: distinct(keys(self.take(rows))), self.ranges())
        return distinct(np.concatenate(list(found)))

    def ranges(self) -> list[slice]:
        """Of rows for one thread each. They part no prefix's."""
        key = self.key
        cuts = distinct(key.searchsorted(key[REPLIES_PER_TASK::REPLIES_PER_TASK] >> 32 << 32))
        return list(map(slice, [0, *cuts], [*cuts, len(key)]))

    def drop(self, rows: Array) -> "Replies":
        """The others, moved up in place of these sorted rows. It spoils the original."""
        if not len(rows):
            return self
        is_kept = np.ones(len(self.key), bool)
        is_kept[rows], count = False, 0
        for some in self.ranges():
            count = self.put(count, self.take(some).take(is_kept[some]))
        return self.take(slice(count))

    def put(self, start: int, others: "Replies") -> int:
        """Returns the row after them."""
        for name, values in vars(others).items():
            getattr(self, name)[start : start + len(values)] = values
        return start + len(others.key)

    def counts(self, addresses: int) -> Array:
        """By address."""
        parts = (self.address[rows] for rows in self.ranges())
        return np.asarray(sum(in_threads(partial(np.bincount, minlength=addresses), parts)))

    def views(self) -> Array:
        """The sorted keys (address, vantage that it answered)."""
        return self.keys_of(lambda some: pair_key(some.address, vantage_of(some.key)))


@dataclass(frozen=True)
class Misses:
    """Hops at which probes of purpose MAP drew nothing, too often for lost replies. In order.

    So did the hop of a router that forwards expired packets. If the next router answered all the
    probes instead, that hop has a second key, with TIME_EXCEEDED.
    """

    key: Array  # reply_key

    def went_unanswered(self, keys: Array) -> Array:
        """Whether each key with UNANSWERED is here, and no router answered in that hop's place."""
        instead = keys & ~0xFF | Outcome.TIME_EXCEEDED
        return np.asarray((find(self.key, keys) != NONE) & (find(self.key, instead) == NONE))


@dataclass(frozen=True)
class DeadEnds:
    """Hops at which a pair's probes drew nothing, and no router answered those flows further on,
    nor any other far beyond. They may be past the end of its path. In order, with the sample's."""

    key: Array = field(default_factory=_no_rows)  # reply_key


@dataclass(frozen=True)
class Overshoots:
    """Refusals of probes that had hops to spare, whose sender lies nearer. In order."""

    key: Array = field(default_factory=_no_rows)  # reply_key


@dataclass(frozen=True)
class UnsettledGaps:
    """Silences that trees took, and that were not met again after an outage's time. In order."""

    key: Array = field(default_factory=_no_rows)  # the address after it, its hops


@dataclass(frozen=True)
class Arrivals:
    """The pairs whose target itself answered a probe of purpose MAP. In order."""

    key: Array = field(default_factory=_no_rows)  # prefix, vantage


@dataclass(frozen=True)
class Refusals:
    """The kinds of Unreachable and Packet Too Big that each pair got, as they first came."""

    key: Array = field(default_factory=_no_rows)  # prefix, vantage; repeats
    address: Array = field(default_factory=_no_rows)  # NONE for the probe's target
    outcome: Array = field(default_factory=_no_rows)
    code: Array = field(default_factory=_no_rows)
    is_listed: Array = field(default_factory=_no_rows)  # the probe went to the listed address


@dataclass(frozen=True)
class Links:
    """In order of near, far and gap."""

    near: Array
    far: Array
    gap: Array
    doubt: Array

    def were_travelled(self) -> Array:
        """Whether a packet surely went from one end to the other, be they two routers or not."""
        travelled: Array = (self.doubt != PER_PACKET) & (self.doubt < UNCONFIRMED)
        return travelled

    def take(self, rows: Array) -> "Links":
        return Links(*(column[rows] for column in vars(self).values()))


@dataclass(frozen=True)
class Delays:
    """By row of `Links`: one way, and how far off that may be. Where that is infinite, only the
    sum along a path means anything."""

    ms: Array = field(default_factory=_no_rows)
    spread_ms: Array = field(default_factory=_no_rows)

    def known(self, rows: Array) -> dict[str, pa.Array]:
        """The columns that users get. They are null where the spread is too wide."""
        unmeasured = np.zeros(len(rows)), np.full(len(rows), np.inf)
        ms, spread = (self.ms[rows], self.spread_ms[rows]) if len(self.ms) else unmeasured
        is_vague = spread > np.maximum(DELAY_WITHIN_MS, DELAY_WITHIN * ms)
        columns = {"delay_ms": ms, "delay_spread_ms": spread}
        return {n: pa.array(c.astype(float).round(1), mask=is_vague) for n, c in columns.items()}


@dataclass(frozen=True)
class LinkViews:
    """Each link's delay as each vantage measured it. Its error is much the same in every round."""

    key: Array = field(default_factory=_no_rows)  # a row of `Links`, vantage
    ms: Array = field(default_factory=_no_rows)  # one way: the median of its flows
    range_ms: Array = field(default_factory=_no_rows)  # of those; NaN for a single one


@dataclass(frozen=True)
class Times:
    """The quickest round trip from each vantage to each address."""

    key: Array = field(default_factory=_no_rows)  # address, vantage
    ms: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Tails:
    """By prefix: how much later its target answers a flow than its last hop does."""

    ms: Array = field(default_factory=_no_rows)  # NaN unless both did
    answers: Array = field(default_factory=_no_rows)  # of the target, up to 255


@dataclass(frozen=True)
class Passages:
    """For each link, a flow that crossed it."""

    near: Array
    far: Array
    gap: Array
    vantage: Array
    prefix: Array
    hop: Array
    target: Array
    flow: Array


@dataclass(frozen=True)
class Siblings:
    """Each pair stands both ways round, in order of `a`."""

    a: Array
    b: Array
    terminal: Array


@dataclass(frozen=True)
class ReplySources:
    key: Array = field(default_factory=_no_rows)  # vantage, address
    face: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Merges:
    key: Array = field(default_factory=_no_rows)  # a per-packet balancer, an interface two hops on
    other: Array = field(default_factory=_no_rows)  # that another branch leads to


@dataclass(frozen=True)
class Shortcuts:
    """Pairs that packets on a shorter and a longer branch made up, and the router between them."""

    key: Array = field(default_factory=_no_rows)  # near, far
    between: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Aliases:
    address: Array
    signals: Array
    alias: Array


@dataclass(frozen=True)
class Entrances:
    """By address."""

    least_gap: Array = field(default_factory=_no_rows)  # of the links into it, proven or not; or 0


@dataclass(frozen=True)
class Nodes:
    """By address. This table and those up to `Taken` are from `building/branching`."""

    node: Array = field(default_factory=_no_rows)  # the lowest address that leads on alike
    has_faces: Array = field(default_factory=_no_rows)  # only `ReplySources` says whom it answers


@dataclass(frozen=True)
class Arcs:
    """The nodes that follow one another."""

    key: Array = field(default_factory=_no_rows)  # arc_key


@dataclass(frozen=True)
class Bundles:
    """The parallel links of each arc."""

    key: Array = field(default_factory=_no_rows)  # arc, far address


@dataclass(frozen=True)
class WaysIn:
    key: Array = field(default_factory=_no_rows)  # node, row of `Bundles` that leads to it


@dataclass(frozen=True)
class Steps:
    """The arcs that flows toward each tree took."""

    key: Array = field(default_factory=_no_rows)  # tree, node; repeats
    arc: Array = field(default_factory=_no_rows)  # NONE where flows end
    measured: Array = field(default_factory=_no_rows)  # or else the planner inferred it
    flows: Array = field(default_factory=_no_rows)  # that took it, up to 255; a map may not say


@dataclass(frozen=True)
class Outer:
    """The steps that flows toward a base took before its last network. Its tails take them too."""

    key: Array = field(default_factory=_no_rows)  # tree, node; repeats
    arc: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Forks:
    """Diamonds: what takes one arc on its way to a node takes the other too."""

    key: Array = field(default_factory=_no_rows)  # arc, node; repeats
    arc: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Leads:
    """The arcs by which any tree got from one node to another, a few hops on."""

    key: Array = field(default_factory=_no_rows)  # node, node; repeats
    arc: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Exits:
    """All the links by which flows left one node on their way to another, toward any tree. It is
    here only if so many did that they would have shown one more."""

    key: Array = field(default_factory=_no_rows)  # node, node; repeats
    link: Array = field(default_factory=_no_rows)  # row of `Bundles`, in order


@dataclass(frozen=True)
class Company:
    """The other arcs of its node that a link was in use with, or is not, where that may matter."""

    key: Array = field(default_factory=_no_rows)  # row of `Bundles`, then a bit for "with"; repeats
    arcs: Array = field(default_factory=_no_rows)  # a bit for each


@dataclass(frozen=True)
class Cuts:
    """Links that a crowded balancer may leave out on the way to the node after their far end.
    A map that has `Exits` leaves this table empty."""

    key: Array = field(default_factory=_no_rows)  # row of `Bundles`, node


@dataclass(frozen=True)
class Unused:
    """The links of a bundle that none of a tree's many flows along it took. One more tree, after
    the last prefix, has those that came or went in mid-round."""

    key: Array = field(default_factory=_no_rows)  # tree, row of `Bundles`


@dataclass(frozen=True)
class Wavering:
    """The addresses behind per-packet balancers, by the trees toward which they answered."""

    key: Array = field(default_factory=_no_rows)  # tree, address


@dataclass(frozen=True)
class Scatter:
    """How far those answered past the last nodes that every packet passed at one hop."""

    key: Array = field(default_factory=_no_rows)  # tree, node; repeats
    hops: Array = field(default_factory=_no_rows)
    address: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class Responders:
    """The addresses that answered toward each prefix. One prefix past the last stands for all."""

    key: Array = field(default_factory=_no_rows)  # prefix, address
    flows: Array = field(default_factory=_no_rows)  # that met it, from any vantage


@dataclass(frozen=True)
class Taken:
    """The links that replies toward each tree came by. Only the builder has this table."""

    key: Array = field(default_factory=_no_rows)  # tree, row of `Bundles`
    flows: Array = field(default_factory=_no_rows)  # how many did


@dataclass(frozen=True)
class Traces:
    """The measured paths of watched pairs, and those of pairs that are refused on their way.
    `Index.traces` has those that leave their tree."""

    key: Array = field(default_factory=_no_rows)  # reply_key, without an outcome
    cell: Array = field(default_factory=_no_rows)  # as from `walk`


@dataclass(frozen=True)
class Cutoffs:
    """Routers in mid-path that refuse a prefix, and so end the paths of some vantages to it."""

    key: Array = field(default_factory=_no_rows)  # prefix, address
    outcome: Array = field(default_factory=_no_rows)
    code: Array = field(default_factory=_no_rows)


@dataclass(frozen=True)
class WatchedEnds:
    """How each watched pair's own trace ended."""

    key: Array = field(default_factory=_no_rows)  # prefix, vantage
    ending: Array = field(default_factory=_no_rows)  # NO_ENDING if it does not tell
    code: Array = field(default_factory=_no_rows)
    length: Array = field(default_factory=_no_rows)  # 0 unless it took one way, and to its end
    last_hop: Array = field(default_factory=_no_rows)  # of such a one
    rtt_ms: Array = field(default_factory=_no_rows)
    is_shown: Array = field(default_factory=_no_rows)  # it is such a one, and in `Index.watched`
    basis: Array = field(default_factory=_no_rows)  # NONE without a last hop; a map may not say


@dataclass(frozen=True)
class TargetTimes:
    """By row of `WatchedEnds`."""

    ms: Array = field(default_factory=_no_rows)  # 0 unless the target answered


@dataclass(frozen=True)
class TargetSpreads:
    """The same rows."""

    ms: Array = field(default_factory=_no_rows)  # from `spread_ms`, or NONE


@dataclass(frozen=True)
class Identities:
    """By address: what the budget took it for at the round's end. Empty if it saved no hosts."""

    identity: Array = field(default_factory=_no_rows)
    host: Array = field(default_factory=_no_rows)  # of an identity; itself if it had none


@dataclass(frozen=True)
class Owners:
    """By address."""

    origin: Array = field(default_factory=_no_rows)  # that announces it, or 0
    asn: Array = field(default_factory=_no_rows)  # that operates its router, or 0
    on_paths: Array = field(default_factory=_no_rows)  # the second if it is sure, or else the first


@dataclass(frozen=True)
class Exchanges:
    address: Array = field(default_factory=_no_rows)  # those on announced LANs, in order


@dataclass(frozen=True, eq=False)
class Index:
    addresses: Addresses
    prefixes: Prefixes
    approaches: Approaches
    onward: Onward
    crossings: Crossings
    replies: Replies
    misses: Misses
    links: Links
    passages: Passages
    siblings: Siblings
    faces: ReplySources
    merges: Merges
    aliases: Aliases
    # A map may lack the tables from here on. An earlier release ignores a new table, but refuses
    # a new column.
    stand_ins: StandIns = field(default_factory=StandIns)
    shortcuts: Shortcuts = field(default_factory=Shortcuts)
    identities: Identities = field(default_factory=Identities)
    bases: Bases = field(default_factory=Bases)
    dead_ends: DeadEnds = field(default_factory=DeadEnds)
    overshoots: Overshoots = field(default_factory=Overshoots)
    unsettled_gaps: UnsettledGaps = field(default_factory=UnsettledGaps)
    arrivals: Arrivals = field(default_factory=Arrivals)
    refusals: Refusals = field(default_factory=Refusals)
    cutoffs: Cutoffs = field(default_factory=Cutoffs)
    entrances: Entrances = field(default_factory=Entrances)
    nodes: Nodes = field(default_factory=Nodes)
    arcs: Arcs = field(default_factory=Arcs)
    bundles: Bundles = field(default_factory=Bundles)
    ways_in: WaysIn = field(default_factory=WaysIn)
    steps: Steps = field(default_factory=Steps)
    forks: Forks = field(default_factory=Forks)
    leads: Leads = field(default_factory=Leads)
    outer: Outer = field(default_factory=Outer)
    exits: Exits = field(default_factory=Exits)
    company: Company = field(default_factory=Company)
    cuts: Cuts = field(default_factory=Cuts)
    unused: Unused = field(default_factory=Unused)
    wavering: Wavering = field(default_factory=Wavering)
    scatter: Scatter = field(default_factory=Scatter)
    responders: Responders = field(default_factory=Responders)
    traces: Traces = field(default_factory=Traces)
    watched: Traces = field(default_factory=Traces)  # those, and the flows that their trees have
    watched_ends: WatchedEnds = field(default_factory=WatchedEnds)
    delays: Delays = field(default_factory=Delays)
    target_times: TargetTimes = field(default_factory=TargetTimes)
    target_spreads: TargetSpreads = field(default_factory=TargetSpreads)
    exchanges: Exchanges = field(default_factory=Exchanges)
    times: Times = field(default_factory=Times)
    owners: Owners = field(default_factory=Owners)
    tails: Tails = field(default_factory=Tails)
    link_views: LinkViews = field(default_factory=LinkViews)


_OPTIONAL = tuple(part.name for part in fields(Index) if part.default_factory is not MISSING)


def write_fleet(map_dir: Path, job: Job) -> None:
    fleet = Fleet(
        job.vantages,
        job.inventory,
        job.settings,
        job.watched,
        job.origins,
        _OPTIONAL,
        job.withdrawn,
        job.labels,
        job.left_out,
    )
    (map_dir / INDEX).mkdir(exist_ok=True)
    (map_dir / INDEX / FLEET).write_bytes(msgspec.msgpack.encode(fleet))


def write_index(map_dir: Path, index: Index, pool: Executor, written: Index | None = None) -> None:
    """Only the tables that are not those of the index that was `written` before."""

    def write(table: str) -> None:
        columns = vars(getattr(index, table))
        batch = pa.record_batch({name: to_arrow(values) for name, values in columns.items()})
        (path := map_dir / INDEX / f"{table}.arrow").unlink(missing_ok=True)  # it may have links
        with pa.ipc.new_file(str(path), batch.schema) as writer:
            writer.write_batch(batch)

    fresh = [
        name for name, table in vars(index).items() if table is not getattr(written, name, None)
    ]
    list(pool.map(write, fresh))


def read_index(files: MapFiles, lazy: bool) -> tuple[Index, Fleet]:
    """What it returns stays readable after the directory is removed."""
    (file := files.open(f"{INDEX}/{FLEET}")).check()
    fleet = msgspec.msgpack.decode(file.content, type=Fleet)
    tables: dict[str, Any] = {
        name: table(**_columns(files.open(f"{INDEX}/{name}.arrow"), lazy))
        for name, table in get_type_hints(Index).items()
        if name in fleet.tables or name not in _OPTIONAL
    }
    return Index(**tables), fleet


def _columns(file: MappedFile, lazy: bool) -> dict[str, Array | CheckedColumn]:
    file.check(0, _METADATA_BYTES if lazy else None)  # the schema and the batch's layout
    file.check(len(file.content) - _METADATA_BYTES)  # the footer
    content = pa.py_buffer(file.content)
    batch = pa.ipc.open_file(content).get_batch(0)
    columns: dict[str, Array | CheckedColumn] = {}
    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        columns[name] = values = to_numpy(column)
        if lazy and len(values):
            data = column.buffers()[1]
            offset = data.address - content.address
            if values.dtype == bool:  # a copy, unpacked from bits
                file.check(offset, offset + data.size)
            else:
                columns[name] = CheckedColumn(values, file, offset)
    return columns
