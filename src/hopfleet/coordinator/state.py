"""The fleet's record in the control store, and a round's life cycle.

    PROBING --every shard is done, or cancel--> SEALED --the map is on a majority--> PUBLISHED

Every round publishes a map, so a round's number is its map's version. An empty map, which is
all that a round in an outage has, does not take the place of the latest.
"""

from collections.abc import Mapping
from enum import StrEnum
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hopfleet.control.store import ControlStore
from hopfleet.control.tenure import ERA_KEY, holders
from hopfleet.core.job import Schedule
from hopfleet.maps.manifest import Manifest
from hopfleet.net import Unavailable

STATE_KEY = "state/1"  # with the version of the format
LEADER = "leader"
KEEPER = "keeper"
# Between rounds, one shard without targets serves live traces. It has a round number of its
# own, so that agents never hand it a real round's results, or its results to a real round.
STANDBY = 1 << 30


class Phase(StrEnum):
    PROBING = "probing"
    SEALED = "sealed"
    PUBLISHED = "published"


class Tally(msgspec.Struct, frozen=True, array_like=True):
    """The most that a shard is known to have done."""

    targets: int = 0
    targets_done: int = 0
    probes: int = 0
    progress: float = 0.0


class Round(msgspec.Struct, frozen=True):
    number: int
    phase: Phase
    started: float  # Unix time
    shards: int = 1
    cancelled: bool = False
    tallies: dict[int, Tally] = {}  # by shard; they stand in for one that is slow or being replaced
    lost: bool = False  # no replica has a sound copy of its job or its map


class Duty(NamedTuple):
    """What a set of workers is started for."""

    round: int
    shards: int

    @property
    def standby(self) -> bool:
        return self.round >= STANDBY

    @property
    def roles(self) -> list[str]:
        return [KEEPER, *map(shard_role, range(self.shards))]


class State(msgspec.Struct, frozen=True):
    era: bytes | None = None  # of the control store when the leader wrote this
    round: Round | None = None  # the latest
    manifest: Manifest | None = None  # of the latest map
    empty: int = 0  # the last round, if it traced nothing and so left `manifest` as it was
    oldest: int = 1  # the first version that is still kept
    revision: int = 0  # changes when workers have to read the job again
    paused: bool = False
    problem: str | None = None  # why the last round that was due did not start
    schedule: Schedule | None = None  # from the inputs in force; it overrules the replica's own

    @property
    def version(self) -> int:
        return self.manifest.version if self.manifest else 0

    @property
    def latest_round(self) -> int:
        return self.round.number if self.round else 0

    @property
    def last_published(self) -> int:
        """Higher than `version` while the last round's map is empty."""
        return self.latest_round - (self.phase is not Phase.PUBLISHED)

    @property
    def outage(self) -> str | None:
        if not self.empty:
            return None
        return f"round {self.empty} traced nothing, so map {self.version} stays the latest"

    def has_made(self, version: int) -> bool:
        """Whether that map or a later one is there, and no round is running."""
        done = self.phase is Phase.PUBLISHED and self.latest_round >= version
        return done and not (self.round and self.round.lost)

    @property
    def phase(self) -> Phase:
        return self.round.phase if self.round else Phase.PUBLISHED

    @property
    def duty(self) -> Duty | None:
        if self.round is None or self.phase is Phase.SEALED:
            return None
        if self.phase is Phase.PUBLISHED:
            return Duty(STANDBY + self.round.number, 1)
        return Duty(self.round.number, self.round.shards)

    def next_start(self, every_s: float) -> float | None:
        """A late round defers the next one, and missed rounds are not made up."""
        if not every_s:
            return None
        return self.round.started + every_s if self.round else 0.0

    def sealed(self, *, cancelled: bool = False) -> "State":
        assert self.round and self.phase is Phase.PROBING
        return replace(self, round=replace(self.round, phase=Phase.SEALED, cancelled=cancelled))

    def published(self, manifest: Manifest, keep_maps: int) -> "State":
        round = Round(manifest.version, Phase.PUBLISHED, manifest.started)
        if manifest.is_empty and self.manifest and not self.manifest.is_empty:
            return replace(self, round=round, empty=round.number)
        return replace(
            self,
            round=round,
            manifest=manifest,
            empty=0,
            oldest=max(self.oldest, manifest.version - keep_maps + 1),
        )


class Seat(msgspec.Struct, frozen=True):
    """Where a role's holder is."""

    replica: str
    address: str
    round: int = 0


def shard_role(index: int) -> str:
    return f"shard-{index}"


def succession(duty: Duty, role: str, seats: Mapping[str, Seat], replicas: list[str]) -> list[str]:
    """The order in which replicas try for a vacant role.

    Its last host may have failed with all its workers. Those are dealt out to the replicas with
    the fewest, so that the next failure does not take most shards.
    """
    hosts = {r: seat.replica for r, seat in seats.items() if seat.round == duty.round}
    failed = hosts.get(role)
    weights = dict.fromkeys(duty.roles[1:], 2) | {KEEPER: 1}
    load = {host: sum(w for r, w in weights.items() if hosts.get(r) == host) for host in replicas}
    orders = {}
    for orphan in (r for r in weights if hosts.get(r) == failed):
        first = duty.roles.index(orphan) % len(replicas)
        turns = replicas[first:] + replicas[:first]
        orders[orphan] = sorted(turns, key=lambda host: (host == failed, load[host]))
        load[orders[orphan][0]] += weights[orphan]
    return orders[role]


async def read_record(control: ControlStore) -> tuple[bytes | None, bytes | None]:
    """The stored state and the store's era, in one snapshot."""
    records = await control.get_all("")
    return records.get(STATE_KEY), records.get(ERA_KEY)


async def read_state(control: ControlStore) -> State:
    """Linearizable. A record from an earlier era may be an old copy, so it does not count."""
    record, era = await read_record(control)
    if record is None or (state := msgspec.json.decode(record, type=State)).era != era:
        raise Unavailable("no leader has taken office yet")
    return state


async def read_seats(control: ControlStore) -> dict[str, Seat]:
    """By role. Some holders may be dead."""
    return {
        role: msgspec.json.decode(holder.payload, type=Seat)
        for role, holder in (await holders(control)).items()
        if holder.payload  # an etcd member that rejoins holds a role too, but has no seat
    }
