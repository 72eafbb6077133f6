"""The API's own JSON. The answers to questions about a map are in `maps.answers`."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from hopfleet.inputs.fields import MAX_ASN
from hopfleet.maps.answers import Kind

HEALTH = "/healthz"
VERSION_HEADER, ID_HEADER = "Map-Version", "Map-Id"  # on every answer that comes from a map

STUDY_TIMEOUT_S = 1800.0  # for a question that goes through all paths of a large map
# In one request or answer.
MAX_ROWS = 10_000  # of a list
MAX_PATHS, MAX_COMPARED, MAX_STRANDED = 20_000, 250_000, 1_000_000
MAX_TRACED = 10_000  # pairs, by one command
TRACES_AT_ONCE = 32  # half of what a fleet runs
MAX_CHECKED = 200  # flows, to confirm a drain
MAX_COUNT = 300  # probes to each hop of a live trace
COUNT_TIMEOUT_S = 3.0 * MAX_COUNT


class Problem(msgspec.Struct):
    error: str


class Versions(msgspec.Struct):
    versions: list[int]  # oldest first


class File(msgspec.Struct):
    name: str
    bytes: int


class Files(msgspec.Struct):
    version: int
    files: list[File]


class Names(msgspec.Struct):
    """What can be asked about, as far as it matches."""

    vantages: list[str]
    routers: list[str]  # of the inventory
    prefixes: list[str]  # one page of the targets
    prefix_count: int


class PathsRequest(msgspec.Struct, forbid_unknown_fields=True):
    pairs: Annotated[list[tuple[str, str]], Meta(max_length=MAX_PATHS)]  # vantage and prefix


class ChangesRequest(msgspec.Struct, forbid_unknown_fields=True):
    pairs: Annotated[list[tuple[str, str]], Meta(max_length=MAX_COMPARED)]


class DrainRequest(msgspec.Struct, forbid_unknown_fields=True):
    routers: tuple[str, ...] = ()
    links: tuple[tuple[str, str], ...] = ()  # near and far


class MaintenanceRequest(DrainRequest, kw_only=True):
    until: float  # Unix seconds
    since: float = 0.0  # by default now
    note: str = ""


class DrainCheckRequest(DrainRequest):
    limit: Annotated[int, Meta(ge=1, le=MAX_CHECKED)] = 20  # flows


class CommandRequest(msgspec.Struct, forbid_unknown_fields=True):
    action: Literal["start", "pause", "resume", "cancel", "reload"]
    source: str | None = None  # for a reload: take this replica's files as they are
    # For a start. With either, the round makes a side map of only these.
    origins: tuple[Annotated[int, Meta(ge=1, le=MAX_ASN)], ...] = ()
    vantages: tuple[str, ...] = ()


class TraceRequest(msgspec.Struct, forbid_unknown_fields=True):
    vantage: str
    target: str  # an address or a prefix
    thorough: bool = False  # wait until an end in silence is certain
    count: Annotated[int, Meta(ge=0, le=MAX_COUNT)] = 0  # probes to each hop, one a second


class LiveHop(msgspec.Struct):
    hop: int
    address: str | None
    rtt_ms: float | None
    outcome: str
    code: int
    mpls_labels: tuple[int, ...]
    router: str | None = None  # if the map knows it: its inventory name, or its lowest address
    name: str | None = None  # in the inventory
    asn: int | None = None
    unmapped: bool = False  # its router is not on the map's path
    label: str | None = None  # in the inventory
    mapped_ms: float | None = None  # the least from this vantage to that address in the map
    # Only with a count. `rtt_ms` is then the least.
    sent: int | None = None
    received: int | None = None
    forward_loss: float | None = None  # the share that is missing at the later hops too
    median_ms: float | None = None
    worst_ms: float | None = None


class LossyLink(msgspec.Struct):
    """Between two hops of a live trace."""

    near: int
    far: int
    loss: float  # the share of the round trips across it
    alternatives: list[int]  # other hops before which it may begin


class Slowing(msgspec.Struct):
    """Every timed hop from `far` on takes longer than in the map, and `near` does not."""

    near: int  # 0 for the vantage
    far: int
    ms: float  # the least by which those do


class LiveTrace(msgspec.Struct):
    vantage: str
    target: str
    hops: list[LiveHop]  # one for each probe sent, so a retried hop appears again
    ending: str | None = None  # as in a map
    last_hop: str | None = None
    basis: str | None = None  # what that rests on
    candidates: list[str] = []  # for it, where two readings fit
    loop: list[int] = []  # the hops of its first turn
    provisional: bool = False  # a late reply, or a router further on, may yet change the end
    map: int | None = None  # the one that it is compared with, if that has the pair
    prefix: str | None = None  # the target there
    changes: list[Kind] = []  # since then
    partial: bool = False  # that map is
    why_partial: str | None = None
    side: str | None = None  # all that it has, if it is a side map
    lossy: list[LossyLink] = []  # only with a count
    slower: Slowing | None = None


class DrainCheck(msgspec.Struct):
    """Where flows go now that crossed some routers or links in a map. Each is in one list."""

    subject: str
    map: int
    flows: int
    crossing: list[LiveTrace] = []
    left: list[LiveTrace] = []
    silent: list[LiveTrace] = []  # nothing answers at the hop where it crossed
    failures: list[str] = []  # why it could not be traced

    @property
    def cut_off(self) -> list[LiveTrace]:
        return [each for each in self.left + self.silent if "ending" in each.changes]

    @property
    def is_drained(self) -> bool:
        return len(self.left) == self.flows and not self.cut_off


class LoadSeries(msgspec.Struct):
    identity: str
    name: str | None
    rate: float
    replies_per_s: list[float | None]  # null while it was not among the hottest
    asked: int = 0  # in the round, until it was last among them
    answered: int = 0


class History(msgspec.Struct):
    """Samples of the latest round. Every list is as long as `times`."""

    round: int | None
    times: list[float]
    probes_per_s: list[float]
    routers: list[LoadSeries]
