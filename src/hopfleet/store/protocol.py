"""The calls that a replica answers."""

import hashlib
from typing import Annotated, TypeAlias

import msgspec

from hopfleet.core.pruning import PRUNED, without_hops
from hopfleet.net import PLANNERS, Method, Role
from hopfleet.store.marks import Bundle, Marks, Segment

MAX_RECORD_BYTES = 32 << 20  # compressed; a busy shard's batch is a thousandth of this
MAX_RECORDS = 1 << 22  # in a segment: ten a second for four days
CHUNK_BYTES = 2 << 20  # of a bundle's file, or of records fetched together
_MAX_MESSAGE_BYTES = MAX_RECORD_BYTES + 2 * CHUNK_BYTES

CALL_S = 3.0
TRANSFER_S = 10.0  # for a call that carries a record or a chunk
INSTALL_S = 60.0  # to check and sync a whole map

SequenceNumber: TypeAlias = Annotated[int, msgspec.Meta(ge=0, lt=MAX_RECORDS)]
# No part is empty or starts with a dot, so it cannot leave its bundle.
RelativePath: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^[^./][^/]*(/[^./][^/]*)*\Z")]
RemnantName: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{8}\Z")]


class Held(msgspec.Struct, array_like=True):
    """The records of a segment that a replica has: all before `end` but the `missing`."""

    end: int = 0
    missing: set[int] = set()

    def __contains__(self, sequence: int) -> bool:
        return sequence < self.end and sequence not in self.missing

    def add(self, sequence: int) -> None:
        self.missing.update(range(self.end, sequence))
        self.missing.discard(sequence)
        self.end = max(self.end, sequence + 1)

    def beyond(self, other: "Held") -> list[int]:
        """Those that `other` lacks."""
        lacking = [*sorted(other.missing), *range(other.end, self.end)]
        return [sequence for sequence in lacking if sequence in self]


class Vote(msgspec.Struct, kw_only=True):
    """The part of a reply that decides whether it counts toward a majority."""

    serving: bool  # it has caught up
    incarnations: dict[int, int]  # of all replicas, as far as this one knows
    replicas: list[str] = []  # their addresses. Majorities are counted by this list alone
    place: int = -1  # the voter's own in it. The caller fills it in for an earlier release


class Holdings(Vote):
    marks: Marks
    segments: dict[Segment, Held]
    bundles: set[Bundle]
    stopped_cleanly: bool  # never true, but 0.4.0 requires it
    is_original: bool = True  # not if its files are new or copied. A snapshot passes
    lost_ends: dict[Segment, int] = {}  # of the segments that it found shorter than it had synced


class Record(msgspec.Struct, array_like=True):
    segment: Segment
    sequence: SequenceNumber
    payload: bytes
    meant_for: frozenset[int] = frozenset()  # as in `Marks`


class Receipt(Vote):
    refusal: Marks | None = None  # the marks that fence the writer


class Wanted(msgspec.Struct, array_like=True):
    segment: Segment
    sequences: list[SequenceNumber]


class Index(msgspec.Struct, frozen=True, omit_defaults=True):
    """A bundle's contents. Its own checksum is the bundle's digest."""

    folders: list[RelativePath]
    files: dict[RelativePath, tuple[int, str]]  # size and SHA-256
    is_pruned: bool = False  # this copy of a map has no hop results; no part of the digest

    @property
    def held(self) -> dict[str, tuple[int, str]]:
        """The files of this copy."""
        if not self.is_pruned:
            return self.files
        kept = {name: self.files[name] for name in without_hops(self.files)}
        return kept | {PRUNED: (0, hashlib.sha256().hexdigest())}


class Place(msgspec.Struct, array_like=True):
    bundle: Bundle
    path: RelativePath
    offset: Annotated[int, msgspec.Meta(ge=0)]


class Remnant(msgspec.Struct, array_like=True):
    """A copy of a bundle that was set aside as damaged."""

    name: RemnantName
    index: Index | None  # None if that is lost too
    found: Index  # what it holds now


class Chunk(msgspec.Struct, array_like=True):
    place: Place
    data: bytes


class Offer(msgspec.Struct, array_like=True):
    bundle: Bundle
    index: Index


class Progress(Vote):
    unfinished: dict[RelativePath, int]  # the bytes that have arrived; empty once it is installed


_READERS = *PLANNERS, Role.OPERATOR  # who takes backups

# Fencing, sealing, publishing, pruning, listing and gossip are all this one call.
MERGE = Method("store.merge", Marks, Holdings, callers=_READERS, max_bytes=_MAX_MESSAGE_BYTES)
APPEND = Method("store.append", Record, Receipt, callers=PLANNERS, max_bytes=_MAX_MESSAGE_BYTES)
# A reader spreads a record that it found. No writer is acknowledged, so no fence applies.
SPREAD = Method("store.spread", Record, Receipt, callers=PLANNERS, max_bytes=_MAX_MESSAGE_BYTES)
# Answers with the payloads of the first few.
FETCH = Method("store.fetch", Wanted, list[bytes], callers=_READERS, max_bytes=_MAX_MESSAGE_BYTES)
READ_INDEX = Method("store.read_index", Bundle, Index, callers=_READERS)
READ_CHUNK = Method("store.read_chunk", Place, bytes, callers=_READERS)
# What the caller has read of a bundle was damaged. Decay leaves a file's times alone.
DOUBT = Method("store.doubt", Bundle, Index, callers=_READERS)
# A whole small file, checked by itself and not with the rest of its bundle.
READ_FILE = Method("store.read_file", Place, bytes, callers=PLANNERS, max_bytes=_MAX_MESSAGE_BYTES)
REMNANTS = Method("store.remnants", Bundle, list[Remnant], callers=_READERS)
READ_REMNANT = Method("store.read_remnant", tuple[RemnantName, Place], bytes, callers=_READERS)
WRITE_CHUNK = Method("store.write_chunk", Chunk, type(None))
INSTALL = Method("store.install", Offer, Progress)
