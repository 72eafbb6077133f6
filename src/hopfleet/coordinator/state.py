"""The fleet's record in the control store, and a round's life cycle.

    PROBING --every shard is done, or cancel--> SEALED --the map is on a majority--> PUBLISHED

A round's number is its map's version. An empty map, which is all that a round in an outage has,
does not take the place of the latest. The record is only a summary for those who follow it:
whatever must last is in the result store, and `recovery` takes it from there.
"""

import zlib
from collections.abc import Mapping
from contextlib import suppress
from enum import StrEnum
from itertools import islice
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hopfleet.control.role_lease import ERA_KEY, holders
from hopfleet.control.store import ControlStore
from hopfleet.core.history import History, Kept
from hopfleet.core.job import Schedule, Settings
from hopfleet.mapfile.manifest import Manifest, latest_of
from hopfleet.net import Unavailable
from hopfleet.store import Descent, Pause

STATE_KEY = "state/1"  # with the version of the format
TALLIES_KEY = "tallies/1"  # apart, since every shard keeps reading the state
LEADER = "leader"
KEEPER = "keeper"
# A large round's keeper takes many seconds to start. So there are two, each with a role of its own,
# and one holds the role KEEPER too while the other stands by.
KEEPERS, PAIRED_FROM = ("keeper-0", "keeper-1"), 5  # shards
# Between rounds, one shard without targets serves live traces. It has a round number of its
# own, so that agents never hand it a real round's results, or its results to a real round.
# Another takes over once the map is built, to go by that.
STANDBY = 1 << 30
MOST_SKEW_S = 10.0  # between two replicas' wall clocks
NAMED_VANTAGES = 3  # of those that a map lacks; all of them would not fit the control store

HELD = (
    "the fleet has been restored, and sends no probe and accepts no named token until you have "
    "checked its blocklist, budgets and `hopfleet access list`, and run `hopfleet confirm`"
)

_CHECK = b'{"check":"'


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
    counters: dict[str, int] = {}
    passes: int = 1


class Round(msgspec.Struct, frozen=True):
    number: int
    phase: Phase
    started: float  # Unix time
    shards: int = 1
    cancelled: bool = False
    tallies: dict[int, Tally] = {}  # by shard; they stand in for one that is slow or being replaced
    lost: bool = False  # it has no map, or no replica has a sound copy of that
    crashed: tuple[str, ...] = ()  # the replicas whose builders crashed on it
    is_failing: bool = False  # the last builder failed, and not for its disk
    unbuilt: str | None = None  # why it gets no whole map
    is_owed: bool = False  # a restore ended one unfinished, so the next begins at once in its place
    side: str = ""  # what it maps, if that is a side map

    @classmethod
    def of(cls, number: int, settings: Settings) -> "Round":
        """As it begins."""
        side = str(settings.side or "")
        return cls(number, Phase.PROBING, settings.started, settings.shards, side=side)


class Duty(NamedTuple):
    """What a keeper and its shards are started for."""

    round: int
    shards: int

    @property
    def standby(self) -> bool:
        return self.round >= STANDBY

    @property
    def roles(self) -> list[str]:
        first, *others = KEEPERS if self.shards >= PAIRED_FROM else [KEEPER]
        return [first, *map(shard_role, range(self.shards)), *others]


class State(msgspec.Struct, frozen=True):
    era: bytes | None = None  # of the control store when the leader wrote this
    incarnations: dict[int, int] = {}  # of the replicas, as the leader last knew them
    round: Round | None = None  # the latest
    manifest: Manifest | None = None  # of the latest map, abridged
    empty: int = 0  # the last round, if it traced nothing and so left `manifest` as it was
    held_back: str = ""  # or what it lacked of that map
    side: int = 0  # the last side map
    counted_from: float = 0.0  # by the schedule, while the latest round is a side round
    revision: int = 0  # changes when shards have to read the job again
    paused: bool = False
    pause: Pause = Pause()  # the last order that `paused` has followed
    stuck: str | None = None  # why the round is getting nowhere
    unchecked: bool = False  # most replicas have restarted: no probe until the files have been read
    held: bool = False  # the fleet was restored, and the operator has yet to confirm it
    unread: tuple[str, ...] = ()  # replicas that were away when the files were read
    editions: tuple[int, ...] | None = None  # of the inputs, if the fleet keeps them
    forgotten: tuple[int, ...] = ()  # those that only agents know: the disks have gone back
    kept: tuple[Kept, ...] = ()  # blocks that only agents know
    used: int = 0  # a restore may have taken away any round up to this
    event: int = 0  # the highest id that has been saved, as far as leaders and agents know
    descent: Descent = Descent()  # of its leader's generation, if a restore began that
    problem: str | None = None  # why the last round that was due did not start
    schedule: Schedule | None = None  # from the inputs in force; it overrules the replica's own
    stands_by: bool = False  # for live traces, even before the first round
    is_reloaded: bool = False  # since the last round began

    @property
    def version(self) -> int:
        return self.manifest.version if self.manifest else 0

    @property
    def latest_round(self) -> int:
        return self.round.number if self.round else 0

    @property
    def next_round(self) -> int:
        return max(self.latest_round, self.used) + 1

    @property
    def history(self) -> History | None:
        return None if self.editions is None else History(self.editions, self.revision)

    @property
    def last_published(self) -> int:
        """Higher than `version` while the last round's map is empty."""
        return self.latest_round - (self.phase is not Phase.PUBLISHED)

    @property
    def last_whole(self) -> int:
        """The last map that is no side map, even if it is empty."""
        return self.empty or self.version

    @property
    def last_start(self) -> float:
        """A side round shifts no other."""
        return self.round.started if self.round and not self.round.side else self.counted_from

    @property
    def outage(self) -> str | None:
        if self.round and self.round.unbuilt:
            return f"round {self.round.number} gets no whole map: {self.round.unbuilt}"
        if not self.empty:
            return None
        stays = f"so map {self.version} stays the latest"
        if self.held_back:
            return (
                f"round {self.empty} lacks {self.held_back}, {stays}: mend that and start a round, "
                "or take what is gone out of the inputs and run `hopfleet round reload`"
            )
        return f"round {self.empty} traced nothing, {stays}"

    @property
    def failure(self) -> str | None:
        """Why the latest round ended without a map, for all that its builders could do."""
        round = self.round
        return self.outage if round and round.lost and round.unbuilt and not round.side else None

    def has_made(self, version: int) -> bool:
        """Whether that map or a later one is there, and no round is running. A side round's is
        neither."""
        if self.round and self.round.side:
            return self.phase is Phase.PUBLISHED and self.last_whole >= version
        done = self.phase is Phase.PUBLISHED and self.latest_round >= version
        return done and not (self.round and self.round.lost)

    @property
    def phase(self) -> Phase:
        return self.round.phase if self.round else Phase.PUBLISHED

    @property
    def duty(self) -> Duty | None:
        if self.held:
            return None
        if self.round is None:
            return Duty(STANDBY, 1) if self.stands_by else None
        if self.phase is Phase.SEALED:
            return Duty(2 * STANDBY + self.round.number, 1)
        if self.phase is Phase.PUBLISHED:
            return Duty(STANDBY + self.round.number, 1)
        return Duty(self.round.number, self.round.shards)

    def is_from_before(self, incarnations: Mapping[int, int], replicas: int) -> bool:
        """Whether most replicas have restarted since a leader vouched for it. All disks may then
        have been put back to an earlier time, with the control store's, and none could tell."""
        renewed = sum(self.incarnations.get(each) != now for each, now in incarnations.items())
        return 2 * renewed > replicas

    def next_start(self, schedule: Schedule) -> float | None:
        """A late round defers the next one, and missed rounds are not made up."""
        if self.round and self.round.is_owed:
            return 0.0
        if not schedule.every_s:
            return None
        return schedule.after(self.last_start) if self.round else 0.0

    def begun(self, round: Round) -> "State":
        return replace(self, round=round, counted_from=self.last_start if round.side else 0.0)

    def sealed(self, *, cancelled: bool = False) -> "State":
        assert self.phase is Phase.PROBING
        return replace(self.with_round(phase=Phase.SEALED, cancelled=cancelled), stuck=None)

    def as_of(self, now: float) -> "State":
        """A start in the future came from a clock that was wrong, and would hold up the next."""
        is_wrong = self.round and self.round.started > now + MOST_SKEW_S
        return self.with_round(started=now) if is_wrong else self

    def with_round(self, **changes: object) -> "State":
        assert self.round
        return replace(self, round=replace(self.round, **changes))

    def published(self, manifest: Manifest) -> "State":
        side = str(manifest.side or "")
        round = Round(manifest.version, Phase.PUBLISHED, manifest.started, side=side)
        state = replace(self.begun(round), stuck=None)
        if side:
            return replace(state, side=round.number)
        if self.manifest and latest_of([manifest, self.manifest]) is not manifest:
            return replace(state, empty=round.number, held_back=manifest.held_back or "")
        named = dict(islice(manifest.missing.vantages.items(), NAMED_VANTAGES))
        abridged = replace(manifest, missing=replace(manifest.missing, vantages=named))
        return replace(state, manifest=abridged, empty=0)

    def without(self, number: int, unbuilt: str | None = None) -> "State":
        """That round has no map. Its number is used up, and the next one is due at once, unless
        it was the builder that failed: that is likely to happen again."""
        started = self.round.started if self.round and unbuilt else 0.0
        side = self.round.side if self.round and self.round.number == number else ""
        round = Round(number, Phase.PUBLISHED, started, lost=True, unbuilt=unbuilt, side=side)
        return replace(self, round=round, stuck=None)


class Seat(msgspec.Struct, frozen=True):
    """Where a role's holder is."""

    replica: str  # or worker
    address: str
    round: int = 0
    run: str = ""  # tells its process from others that have had the address

    def is_of(self, duty: Duty) -> bool:
        return self.round == duty.round


def shard_role(index: int) -> str:
    return f"shard-{index}"


def twin_of(role: str) -> str:
    """The role, if any, that is of no use on the same machine."""
    return KEEPERS[1 - KEEPERS.index(role)] if role in KEEPERS else ""


def succession(duty: Duty, role: str, seats: Mapping[str, Seat], replicas: list[str]) -> list[str]:
    """The order in which replicas try for a vacant role.

    Its last host may have failed with all its roles. Those are dealt out to the replicas with
    the fewest, so that the next failure does not take most shards.
    """
    hosts = {r: seat.replica for r, seat in seats.items() if seat.is_of(duty)}
    failed = hosts.get(role)
    weights = dict.fromkeys(duty.roles[1:], 2) | {duty.roles[0]: 1}
    load = {host: sum(w for r, w in weights.items() if hosts.get(r) == host) for host in replicas}
    orders: dict[str, list[str]] = {}
    for orphan in (r for r in weights if hosts.get(r) == failed):
        first = duty.roles.index(orphan) % len(replicas)
        turns = replicas[first:] + replicas[:first]
        taken = orders[twin][0] if (twin := twin_of(orphan)) in orders else hosts.get(twin)
        orders[orphan] = sorted(turns, key=lambda host: (host == failed, host == taken, load[host]))
        load[orders[orphan][0]] += weights[orphan]
    return orders[role]


async def read_record(control: ControlStore) -> tuple[dict[str, bytes | None], bytes | None]:
    """The stored state and the store's era, in one snapshot."""
    records = await control.get_all((STATE_KEY, TALLIES_KEY, ERA_KEY))
    return {key: records.get(key) for key in (STATE_KEY, TALLIES_KEY)}, records.get(ERA_KEY)


def as_record(state: State) -> dict[str, bytes | None]:
    orders = state.with_round(tallies={}) if state.round else state
    return {STATE_KEY: encode_state(orders), TALLIES_KEY: encode_state(State(round=state.round))}


def state_in(record: Mapping[str, bytes | None]) -> State | None:
    state, counted = decode_state(record[STATE_KEY]), decode_state(record[TALLIES_KEY])
    if state and counted and counted.round and counted.latest_round == state.latest_round:
        return state.with_round(tallies=counted.round.tallies)
    return state


def encode_state(state: State) -> bytes:
    """JSON whose first member is a checksum of the rest."""
    rest = msgspec.json.encode(state)[1:]
    return _CHECK + b'%08x",' % zlib.crc32(rest) + rest


def decode_state(record: bytes | None) -> State | None:
    """None if it is absent or damaged."""
    if record and record.startswith(_CHECK):
        check, _, rest = record.removeprefix(_CHECK).partition(b'",')
        if check != b"%08x" % zlib.crc32(rest):
            return None
    with suppress(ValueError):
        return msgspec.json.decode(record or b"", type=State)
    return None


async def read_state(control: ControlStore) -> State:
    """Linearizable. A record from an earlier era may be an old copy, so it does not count."""
    record, era = await read_record(control)
    if (state := state_in(record)) is None or state.era != era:
        raise Unavailable("no leader has taken office yet")
    return state


async def read_seats(control: ControlStore) -> dict[str, Seat]:
    """By role. Some holders may be dead."""
    return {
        role: msgspec.json.decode(holder.payload, type=Seat)
        for role, holder in (await holders(control)).items()
        if holder.payload  # an etcd member that rejoins holds a role too, but has no seat
    }
