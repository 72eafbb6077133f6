"""What a round is asked to do."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field, fields, replace
from typing import TYPE_CHECKING, Literal, TypeAlias

import msgspec

from hopfleet.core.addresses import Address, text

if TYPE_CHECKING:  # agents import this module, and stay small without numpy
    import numpy as np
    from numpy.typing import NDArray

NAMED = 3  # of a side map's origins, or vantages, in its description


class Budget(msgspec.Struct, frozen=True):
    """A router's limit on ICMPv6 errors: `rate` in any second, from a bucket of `burst`."""

    rate: float = 100.0
    burst: int = 10


class Vantage(msgspec.Struct, frozen=True):
    name: str
    address: Address
    gateway: str | None = None  # the tunnel's host:port; None means raw sockets


class Prefix(msgspec.Struct, frozen=True):
    network: Address
    length: int

    def __str__(self) -> str:
        return f"{text(self.network)}/{self.length}"


class Router(msgspec.Struct, frozen=True, omit_defaults=True):
    """A router of the operator's inventory."""

    name: str
    addresses: tuple[Address, ...]
    budget: Budget
    toward: tuple[Prefix, ...] = ()  # if given, only paths to these cross it
    after: tuple[Address, ...] = ()  # if given too, one of these is the hop before it
    per_source: bool = False  # its budget applies to each vantage apart


class Edition(msgspec.Struct, frozen=True):
    """Names one blocklist. Agents lift the blocks only of those that it `replaces`."""

    id: int = 0  # random, in a deployed fleet
    replaces: tuple[int, ...] = ()


class Focus(msgspec.Struct, frozen=True):
    """What a side map has. Either part is everything if it is empty."""

    origins: tuple[int, ...] = ()  # of its targets
    vantages: tuple[str, ...] = ()

    def __str__(self) -> str:
        origins, vantages = _some([f"AS{each}" for each in self.origins]), _some(self.vantages)
        return f"{origins or 'all targets'} from {vantages or 'all vantages'}"


def _some(names: Sequence[str]) -> str:
    return ", ".join(names[:NAMED]) + f" and {len(names) - NAMED:,} more" * (len(names) > NAMED)


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    budget: Budget = Budget()  # of routers outside the inventory
    share: float = 0.5  # of each budget, the most that the fleet may use
    protocol: Literal["udp", "icmp", "tcp"] = "udp"
    packet_too_big: bool = True  # alias probing may lower routers' path MTU toward the vantages
    monitor: bool = False  # the last map's links are asked again all the time, for events
    own_asn: int = 0  # of the operator, who has the inventory's routers; 0 when not given
    shards: int = 1
    is_elastic: bool = False  # a round gets as many shards as the fleet's machines have room for
    seed: int = 0
    started: float = 0.0  # Unix time at which the round began
    side: Focus | None = None  # of a round whose map never becomes the latest


class Origins(msgspec.Struct, frozen=True):
    """A routing table, which says whose each router's address is."""

    keys: bytes = b""  # of its prefixes, in order, as in `prefix_table`
    asns: bytes = b""  # 32 bits each, big-endian; 0 when unknown


class Schedule(msgspec.Struct, frozen=True, omit_defaults=True):
    every_s: float  # between the starts of rounds; 0 for only on request
    keep_maps: int
    keep_hops: int | None = None  # how many of those keep their hop results, if not all
    at: str | None = None  # HH:MM in UTC, from which they count, in place of the last one's start

    def after(self, started: float) -> float:
        """When the round after one that began then is due."""
        if self.at is None:
            return started + self.every_s
        hours, minutes = map(int, self.at.split(":"))
        return started + self.every_s - (started - 3600 * hours - 60 * minutes) % self.every_s


Value: TypeAlias = str | int | float | bool | None  # a setting, or the digest of a file
Parts: TypeAlias = dict[str, Value]


class Copy(msgspec.Struct, frozen=True):
    """One replica's settings, and its input files if it has them."""

    parts: Parts
    stamps: dict[str, int]  # when each part was written, by that replica's clock
    tenancy: int  # differs once the replica has been replaced or restored; 0 when unknown
    age_s: float = 0.0  # of the newest part
    is_open: bool = False  # some process may still write to one of its files


class Past(msgspec.Struct, frozen=True, array_like=True):
    """A value that was once in force."""

    part: str
    value: Value
    may_be_stricter: bool = False  # its part has since been changed by an edit that lifted anything


class Standing(msgspec.Struct, frozen=True):
    """What makes a job the inputs of the following rounds too, until the files are edited."""

    fingerprint: str  # of the files that it was read from
    schedule: Schedule
    copies: dict[str, str] = {}  # fingerprints, which earlier releases stored in place of `seen`
    whole: str | None = None  # names the staged job, if its round could take only a part of it
    parts: Parts = {}
    seen: dict[str, Copy] = {}  # by replica, as last looked at
    past: list[Past] = []
    rules: int = 0  # the `inputs.RULES` by which the files were read


@dataclass(frozen=True)
class Targets:
    """Distinct prefixes in address order. A prefix's row number is its id within a round."""

    network: NDArray[np.uint8]  # (n, 16)
    length: NDArray[np.uint8]
    address: NDArray[np.uint8]  # (n, 16), the one to probe
    # Low bits of `address` that a flow may vary and stay in this prefix, outside more specific
    # and blocked ones. At most 16.
    free_bits: NDArray[np.uint8]
    asn: NDArray[np.uint32]  # 0 when unknown

    def __len__(self) -> int:
        return len(self.length)


@dataclass(frozen=True)
class Job:
    """One round's inputs. A vantage's position is its id within the round."""

    targets: Targets
    vantages: tuple[Vantage, ...]
    inventory: tuple[Router, ...] = ()
    blocklist: tuple[Prefix, ...] = ()
    settings: Settings = field(default_factory=Settings)
    watched: tuple[tuple[int, int], ...] = ()  # (vantage id, prefix id), to be traced in full
    origins: Origins = field(default_factory=Origins)
    standing: Standing | None = None
    departed: tuple[int, ...] = ()  # the vantages that the inputs no longer name
    withdrawn: tuple[tuple[int, Prefix], ...] = ()  # watched from that vantage, but in no target
    blocklist_edition: Edition = field(default_factory=Edition)
    labels: bytes = b""  # as `core.labels` packs them
    left_out: bytes = b""  # keys of the targets within a side round's that it does not map

    def without_targets(self) -> Job:
        """For one shard that only serves others' needs, such as live traces."""
        none = Targets(*(getattr(self.targets, each.name)[:0].copy() for each in fields(Targets)))
        settings = msgspec.structs.replace(self.settings, shards=1)
        return replace(self, targets=none, settings=settings, watched=())

    def as_mapped(self) -> Job:
        """Without the vantages that have no part in a side map, which are the last."""
        if not (self.settings.side and (count := len(self.settings.side.vantages))):
            return self
        return replace(
            self,
            vantages=self.vantages[:count],
            departed=tuple(each for each in self.departed if each < count),
            watched=tuple(each for each in self.watched if each[0] < count),
            withdrawn=tuple(each for each in self.withdrawn if each[0] < count),
        )

    @property
    def schedule(self) -> Schedule | None:
        return self.standing.schedule if self.standing else None
