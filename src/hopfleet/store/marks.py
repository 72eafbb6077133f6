"""Names for what is stored, and the small facts that replicas promise to remember."""

import time
from typing import Annotated, NamedTuple, Self, TypeAlias

import msgspec
from msgspec.structs import replace

from hopfleet.core.access import Entry, latest_entries
from hopfleet.core.history import last_editions
from hopfleet.store.errors import Fenced, Sealed

JOB = "job"
MAP = "map"  # numbered by version, like a draft; every other kind is numbered by round
DRAFT = "draft"  # the files of a map that were finished first. No promise rests on one
EVENTS = "events"  # numbered as the links of a `chain`

# Both become parts of file names.
Kind: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^(job|map|draft|events|shard\d{1,4})\Z")]
Digest: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}\Z")]


class Log(NamedTuple):
    """One shard's batches in one round, a round's jobs, or the choice of one version's map."""

    kind: Kind
    number: int

    @classmethod
    def of_shard(cls, round: int, shard: int) -> Self:
        return cls(f"shard{shard}", round)

    @property
    def shard(self) -> int | None:
        return None if self.kind in (JOB, MAP, EVENTS) else int(self.kind.removeprefix("shard"))


class Term(NamedTuple):
    """One writer's turn at a log. `tiebreak` orders two who were given the same epoch."""

    epoch: int
    tiebreak: int


class Segment(NamedTuple):
    """What one writer added to a log."""

    log: Log
    term: Term

    @property
    def name(self) -> str:
        return ".".join(map(str, (*self.log, *self.term)))

    @classmethod
    def parse(cls, name: str) -> Self:
        parts = name.split(".")
        return msgspec.convert((parts[:2], parts[2:]), cls, strict=False)


class Bundle(NamedTuple):
    """An immutable directory, a job, a map or a draft, named after its content."""

    kind: Kind
    number: int
    digest: Digest

    @property
    def name(self) -> str:
        return ".".join(map(str, self))

    @classmethod
    def parse(cls, name: str) -> Self:
        return msgspec.convert(name.split("."), cls, strict=False)


class Pause(NamedTuple):
    """The operator's last pause or resume. A later one is greater."""

    epoch: int = 0  # of the leader that took it
    turn: int = 0
    on: bool = False
    run: str = ""  # a pause of one `hopfleet map` does not hold the next


class Descent(msgspec.Struct, frozen=True):
    """A generation's place among those of its fleet. They make a tree, since any backup may be
    restored at any time, and the fleet is the one that was founded last."""

    names: tuple[int, ...] = ()  # none until it is founded
    ancestors: tuple[int, ...] = ()  # their names; none unless a restore began it
    founded: int = 0

    @property
    def line(self) -> set[int]:
        """Those of any two generations of one fleet meet."""
        return {*self.names, *self.ancestors}

    def is_ended_by(self, other: "Descent") -> bool:
        if not (self.names and other.ancestors) or {*self.names} & {*other.names}:
            return False
        is_later = not other.names or other.founded > self.founded
        return bool(self.line & other.line if is_later else {*self.names} & other.line)


class Marks(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Facts that only advance, so that copies can be merged in any order, any number of times."""

    round: int = 0  # the highest that has begun
    sealed: int = 0  # the highest round that takes no more batches
    published: int = 0  # the highest round that has its map
    cancelled: int = 0  # the highest round that the operator sealed
    unbuilt: int = 0  # the highest round that no replica could make a map of; pruning spares it
    used: int = 0  # a restore may have taken away any version up to this
    pause: Pause = Pause()
    editions: tuple[int, ...] = ()  # of the inputs
    epoch: int = 0  # the highest of any writer
    first_round: int = 0  # earlier ones are pruned
    first_version: int = 0
    first_events: int = 0
    first_with_hops: int = 0  # earlier versions lose their hop results
    dropped: frozenset[int] = frozenset()  # later versions that are pruned too
    fences: dict[Log, Term] = {}  # writers of earlier terms are refused
    maps: dict[int, Digest] = {}  # the published ones, by version
    access: dict[str, Entry] = {}  # named tokens and revoked agents, by their keys
    leaked: frozenset[str] = frozenset()  # the digests that any replica's revoked.txt has listed
    incarnations: dict[int, int] = {}  # by replica; it takes a new one whenever it catches up
    removed: frozenset[tuple[int, int]] = frozenset()  # those of them whose replicas were removed
    # A fleet's *generation* lasts from its founding or a restore until the next restore.
    names: frozenset[int] = frozenset()  # drawn for the generation by its first replicas
    is_named: bool = False  # a majority has had them, so any two such sets of a generation meet
    former: frozenset[int] = frozenset()  # the names in the backup that it was restored from
    backups: frozenset[int] = frozenset()  # that backup's checksum
    elders: frozenset[int] = frozenset()  # the names of the generations before the backup's
    founded: int = 0  # Unix time in ns at which a restore began it, but after any that it knew
    gone_back: int = 0  # the same for when most disks were found to have been put back
    # The later of the two, once the operator has said that the fleet may go on.
    confirmed: int = msgspec.field(default=0, name="reminded")
    addresses: frozenset[str] = frozenset()  # "NAME ADDRESS" of its replicas, in any generation
    members: frozenset[str] = frozenset()  # the same in this one
    # These two belong to a call, and are not kept.
    meant_for: frozenset[int] = frozenset()  # the names that the caller knows, if any
    sender: int = 0  # the caller's place among the replicas, if it is one

    def __or__(self, other: "Marks") -> "Marks":
        first_version = max(self.first_version, other.first_version)
        merged = Marks(
            round=max(self.round, other.round),
            sealed=max(self.sealed, other.sealed),
            published=max(self.published, other.published),
            cancelled=max(self.cancelled, other.cancelled),
            unbuilt=max(self.unbuilt, other.unbuilt),
            used=max(self.used, other.used),
            pause=max(self.pause, other.pause),
            editions=last_editions(self.editions + other.editions),
            epoch=max(self.epoch, other.epoch),
            first_round=max(self.first_round, other.first_round),
            first_version=first_version,
            first_events=max(self.first_events, other.first_events),
            first_with_hops=max(self.first_with_hops, other.first_with_hops),
            dropped=frozenset(n for n in self.dropped | other.dropped if n >= first_version),
            access=latest_entries(self.access, other.access),
            leaked=self.leaked | other.leaked,
            removed=self.removed | other.removed,
            names=self.names | other.names,
            is_named=self.is_named or other.is_named,
            former=self.former | other.former,
            backups=self.backups | other.backups,
            elders=self.elders | other.elders,
            founded=max(self.founded, other.founded),
            gone_back=max(self.gone_back, other.gone_back),
            confirmed=max(self.confirmed, other.confirmed),
            addresses=self.addresses | other.addresses,
            members=self.members | other.members,
        )
        for marks in self, other:
            for log, term in marks.fences.items():
                if merged.keeps(log):
                    merged.fences[log] = max(term, merged.fences.get(log, term))
            for version, digest in marks.maps.items():
                if merged.keeps(Log(MAP, version)):
                    merged.maps[version] = digest
            for replica, number in marks.incarnations.items():
                merged.incarnations[replica] = max(number, merged.incarnations.get(replica, 0))
        return merged

    @property
    def generation(self) -> "Marks":
        return Marks(
            names=self.names,
            is_named=self.is_named,
            former=self.former,
            backups=self.backups,
            elders=self.elders,
            founded=self.founded,
        )

    @property
    def is_restored(self) -> bool:
        """And has yet to join a generation, or to found one."""
        return bool(self.backups) and not self.is_named

    @property
    def restored_at(self) -> int:
        return max(self.founded, self.gone_back)

    @property
    def is_held(self) -> bool:
        """It may have forgotten a block, a cut or a revocation, and only the operator can say."""
        return self.confirmed < self.restored_at

    def next_restore(self) -> int:
        """A time for one, which no earlier confirmation covers even if the clock is behind."""
        return max(time.time_ns(), self.restored_at + 1, self.confirmed + 1)

    @property
    def descent(self) -> Descent:
        ancestors = (self.former | self.elders) - self.names
        return Descent(tuple(sorted(self.names)), tuple(sorted(ancestors)), self.founded)

    def restored(self, checksum: int) -> "Marks":
        return replace(
            self,
            names=frozenset(),
            is_named=False,
            former=self.names,
            backups=frozenset({checksum}),
            elders=self.elders | self.former,
            incarnations={},  # or one that `grow` adds might seem to have voted before
            removed=frozenset(),
            members=frozenset(),
        )

    @property
    def legacy(self) -> "Marks":
        """What a restore keeps of the data that it replaces."""
        used = max([self.used, *self.maps])
        kept = Marks(used=used, founded=self.founded, addresses=self.addresses)
        return replace(kept, access=self.access, leaked=self.leaked)

    def addresses_of(self, replica: str) -> set[str]:
        pairs = (each.rpartition(" ") for each in self.addresses)
        return {address for name, _, address in pairs if name == replica}

    def is_other_than(self, names: frozenset[int]) -> bool:
        """Whether those are known to be another generation's."""
        return self.is_named and bool(names) and self.names.isdisjoint(names)

    def is_meant(self, names: frozenset[int]) -> bool:
        """By a caller who knows those. A restored disk is not, until it has joined them."""
        is_open = not (names and (self.is_named or self.is_restored))
        return is_open or not self.names.isdisjoint(names)

    def contradicts(self, other: "Marks") -> bool:
        """Whether these are the marks of two generations. One version never has two contents."""
        if self._excludes(other) or other._excludes(self):
            return True
        return any(other.maps.get(version, ours) != ours for version, ours in self.maps.items())

    def _excludes(self, other: "Marks") -> bool:
        if other.is_named:
            return self.is_other_than(other.names)
        if not other.former or self.backups & other.backups:
            return False
        if self.is_named:  # a backup that was restored on a minority is only an old disk
            return self.is_other_than(other.names or other.former)
        return bool(self.former) and self.former.isdisjoint(other.former)

    def keeps(self, item: Log | Bundle) -> bool:
        if item.kind == DRAFT:
            return item.number > max(self.maps, default=0)
        if item.kind == EVENTS:
            return item.number >= self.first_events
        if item.kind != MAP:
            return item.number >= self.first_round or 0 < item.number == self.unbuilt
        if isinstance(item, Bundle) and self.maps.get(item.number, item.digest) != item.digest:
            return False  # another builder's map was chosen
        return item.number >= self.first_version and item.number not in self.dropped

    def check_writer(self, segment: Segment) -> None:
        """Raise Fenced unless the segment's writer may still be acknowledged."""
        log, term = segment
        if not self.keeps(log) or (log.shard is not None and log.number <= self.sealed):
            raise Sealed(f"{log.kind} {log.number} takes no more writes")
        if (fence := self.fences.get(log, term)) > term:
            raise Fenced(f"{log.kind} {log.number} was taken over under epoch {fence.epoch}")
