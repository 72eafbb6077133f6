"""What a map's questions return. These are also the JSON of the CLI and the HTTP API."""

from typing import Literal, TypeAlias, TypedDict

import msgspec

from hopfleet.core.events import Event
from hopfleet.core.loads import Load

Evidence: TypeAlias = Literal["measured", "inferred", "silent", "unknown"]
# Of a path since the last whole one. It is `absent` from a map without its vantage or prefix, and
# `unknown` where a part of it is.
Change: TypeAlias = Literal["first", "same", "rerouted", "unconfirmed", "unknown", "absent"]
# How a pair differs between two maps: no old way is left; one is, but another went or came; it ends
# otherwise; its round trip differs; or the maps cannot tell whether it has changed.
Kind: TypeAlias = Literal["path", "branch", "ending", "latency", "unconfirmed"]
CauseKind: TypeAlias = Literal["link_down", "link_up", "router_down", "router_up"]
Scope: TypeAlias = Literal["other_trees", "tree", "prefix"]


class Source(TypedDict):
    """The fields by which an answer names its map."""

    map: int
    partial: bool  # its round was cancelled, or something is missing that another may have
    why_partial: str | None
    side: str | None  # all that it has, if it is a side map


class Support(msgspec.Struct, frozen=True, gc=False):
    """What the least supported address of an inferred hop rests on."""

    scope: Scope  # the nearest targets toward which it answered any vantage
    flows: int  # toward those, that met it


class Hop(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    hop: int
    addresses: tuple[str, ...]
    evidence: Evidence
    met: bool = False  # a silence that this vantage measured toward this prefix
    placed: bool = False  # any other silence whose distance this pair's own results show
    support: Support | None = None


class Route(msgspec.Struct, gc=False):
    """One line of `hopfleet path --pairs`."""

    vantage: str
    prefix: str
    hops: list[Hop]
    basis: str | None = None  # what the prefix's last hop rests on


class Interface(msgspec.Struct):
    address: str
    router: str  # its inventory name, or else its lowest address
    name: str | None  # in the inventory
    asn: int | None  # its origin in the round's routing table, or else among the targets
    router_asn: int | None = None  # the AS that operates its router, as inferred
    label: str | None = None  # the inventory's, with the interface's name


class Measurement(msgspec.Struct):
    """One reply of this round."""

    vantage: str
    prefix: str
    hop: int
    address: str
    rtt_ms: float


class Miss(msgspec.Struct):
    """A hop at which this round's probes drew nothing."""

    vantage: str
    prefix: str
    hop: int


class DetailedHop(msgspec.Struct):
    hop: int
    addresses: tuple[str, ...]
    evidence: Evidence
    met: bool  # as in Hop
    interfaces: list[Interface]  # one for each address
    rtt_ms: float | None  # from this vantage to the first address, toward any prefix
    likely: list[str]  # other branches of the balancer, seen toward other prefixes
    because: list[Measurement]  # only when an explanation is asked for
    unanswered: list[Miss]  # the same, for a silent hop
    placed: bool = False  # this and the next as in Hop
    support: Support | None = None
    delay_ms: float | None = None  # of the link that leads to the first address


class DetailedRoute(msgspec.Struct):
    vantage: str
    prefix: str
    asn: int | None
    status: Literal["traced", "unfinished"]
    ending: str
    code: int | None  # of the Destination Unreachable, when that is the ending
    like: str | None  # the prefix whose traces stand for this one
    hops: list[DetailedHop]
    borrowed: bool = False  # only another vantage saw the ending
    basis: str | None = None  # what the prefix's last hop rests on
    candidates: list[str] = []  # for it, where two readings fit
    slowest_hop: int | None = None  # the one whose link adds the most delay
    as_path: list[int] = []  # along the first address of each hop, and then the prefix's origin
    events: list[Event] = []  # that have touched it since its round began; no part of the map
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None
    events_unknown: bool = False  # no leader has answered, so `events` may lack some
    label: str | None = None  # the watch list's, or else the target's
    vantage_label: str | None = None


class Link(msgspec.Struct):
    near: Interface
    far: Interface
    gap: int
    doubt: str | None = None  # why it is not in links.parquet
    delay_ms: float | None = None  # one way, where that is known
    delay_spread_ms: float | None = None


class Neighbourhood(msgspec.Struct):
    router: str
    name: str | None
    interfaces: list[Interface]
    replies: int
    last_hop_of: int  # prefixes
    incoming: list[Link]
    outgoing: list[Link]
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None
    aliases: list[str] = []  # further addresses: listed and not seen, or unconfirmed


class Share(msgspec.Struct):
    name: str  # of a vantage or a prefix
    pairs: int
    label: str | None = None


class OriginShare(msgspec.Struct):
    asn: int | None  # null for all targets of no known origin
    pairs: int
    prefixes: int
    label: str | None = None  # that all its targets share


class Users(msgspec.Struct, kw_only=True):
    """Some (vantage, prefix) pairs."""

    pairs: int
    share: float  # of all pairs
    vantage_count: int
    prefix_count: int
    vantages: list[Share]  # busiest first
    prefixes: list[Share]
    origin_count: int = 0
    origins: list[OriginShare] = []  # those prefixes, by origin


class WayRound(msgspec.Struct):
    """What is known of a way round the subject, for the pairs that cross it."""

    seen: Users  # one of the pair's own flows took one
    inferred: Users  # only other pairs' flows show one
    not_looked_for: Users  # those of the sole pairs whose tree had too few flows there to show one


class Doubts(msgspec.Struct):
    """What the map cannot tell. Only `sole_undecided` has pairs of the answer's other counts."""

    unmet: list[str] = []  # the named routers that no trace met; any pair may cross those
    aliases: list[str] = []  # unconfirmed addresses that may be the named routers'
    pairs_by_alias: int = 0  # that cross if they are
    sole_by_alias: int = 0  # those of them with no other known branch
    pairs_unknown: int = 0  # further ones, a part of whose path is unknown
    pairs_unseen: int = 0  # further ones that may pass a named AS, though they show no router of it
    sole_undecided: int = 0  # the `sole` pairs that have a way round if those aliases are false
    untied: list[str] = []  # the named routers whose further addresses nothing would show


class Traffic(Users):
    """The pairs with a branch across a router or a link."""

    subject: str
    exact: bool  # else pairs are estimated from a sample, and the lists may lack some names
    sole: Users  # those of them with no other known branch
    way_round: WayRound
    reverse: int = 0  # those that cross a link only from its far end to its near one
    doubts: Doubts = msgspec.field(default_factory=Doubts)
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class Pair(msgspec.Struct):
    vantage: str
    prefix: str


class Drain(Traffic):
    """The same for several routers and links at once. A way round must avoid them all."""

    stranded: list[Pair] = []  # the sole pairs, by prefix


class BorderLink(msgspec.Struct):
    link: Link
    pairs: int


class Border(msgspec.Struct):
    """The links from one AS to another."""

    pairs: int  # with a branch across any
    link_count: int
    links: list[BorderLink]  # busiest first


class AsNeighbour(msgspec.Struct):
    asn: int | None  # null for routers of no known AS
    pairs: int  # in either direction
    exits: Border
    entrances: Border


class AutonomousSystem(msgspec.Struct):
    asn: int
    routers: int
    prefixes: int  # the targets that it originates
    pairs: int  # with a branch through it, or into it
    share: float  # of all pairs
    exact: bool  # else pairs are estimated from a sample
    neighbour_count: int
    neighbours: list[AsNeighbour]  # busiest first
    pairs_unknown: int = 0  # a part of whose path is unknown, so that any count may lack them
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class GraphNode(msgspec.Struct):
    name: str  # as `crossing` takes it
    asn: int | None
    pairs: int


class GraphEdge(msgspec.Struct):
    """All links between two nodes, in both directions."""

    a: str
    b: str
    pairs: int
    delay_ms: float | None  # the longest that is known
    untimed: int = 0  # links that have none


class Graph(msgspec.Struct):
    nodes: list[GraphNode]  # busiest first
    edges: list[GraphEdge]
    exact: bool  # else pairs are estimated from a sample


class Overview(msgspec.Struct):
    pairs: int  # in the map
    ases: Graph
    routers: Graph
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class UnfinishedTarget(msgspec.Struct):
    prefix: str
    reason: str
    last_hop: str | None
    vantage: str | None
    candidates: list[str] = []  # for its last hop, where two readings fit


class Unfinished(msgspec.Struct):
    count: int
    reasons: dict[str, int]
    targets: list[UnfinishedTarget]
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class Loads(msgspec.Struct):
    count: int  # of the routers asked for. The next four are of all
    asked: int
    answered: int
    dropping: int
    overrun: int
    routers: list[Load]  # those that drop or were overrun, and then the busiest
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class UnseenRouter(msgspec.Struct):
    name: str
    addresses: list[str]


class VantageWorth(msgspec.Struct):
    name: str
    links: int  # on its paths
    only: int  # of those, on no other vantage's
    examples: list[Link]
    label: str | None = None
    missing: str | None = None  # why the map lacks some of its paths


class VantageWorths(msgspec.Struct):
    links: int  # on any of the paths that were looked at
    vantages: list[VantageWorth]  # those with most of their own first
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class WatchedPath(msgspec.Struct):
    vantage: str
    prefix: str
    status: Literal["traced", "unfinished"]
    ending: str
    hops: int
    unmeasured: list[int]  # the hops for which the pair has no reply, and met no silence
    last_hop: Interface | None  # the last to answer this pair
    rtt_ms: float | None  # the quickest of those replies
    borrowed: bool = False  # only another vantage saw the ending
    basis: str | None = None  # what `last_hop` rests on, if the pair's own trace came to its end


class Watched(msgspec.Struct):
    count: int
    in_doubt: int  # paths that are unfinished or have an unmeasured hop; these are listed first
    paths: list[WatchedPath]
    map: int = 0
    partial: bool = False
    why_partial: str | None = None
    side: str | None = None


class LinkChanges(msgspec.Struct):
    count: int
    links: list[Link]


class Move(msgspec.Struct):
    prefix: str
    before: Interface
    after: Interface


class Contradiction(msgspec.Struct):
    """One probe that both rounds sent, and the two routers that answered it."""

    vantage: str
    prefix: str
    hop: int
    before: str
    after: str


class Reroute(msgspec.Struct):
    """Pairs whose paths now part after `at`, or at the vantage when it is null."""

    at: Interface | None
    before: Interface
    after: Interface
    pairs: int  # among those compared
    vantage: str  # an example
    prefix: str
    proof: Contradiction | None  # for the example
    gap_before: int = 0  # silent hops between `at` and `before`
    gap_after: int = 0
    ends: Literal["before", "after"] | None = None  # that path stops at `at`, and has it again


class Cause(msgspec.Struct):
    """A wire or a router that went out of use, or into it, and that other changes follow from."""

    kind: CauseKind
    links: list[Link]  # in each direction that was seen
    alternatives: list[Link]  # on just the same paths, so that packets cannot tell which it was
    moved: Users  # among the pairs compared


class EndingChange(msgspec.Struct):
    before: str
    after: str
    code_before: int | None  # of a Destination Unreachable
    code_after: int | None
    count: int
    prefixes: list[str]


class PairChanges(msgspec.Struct, omit_defaults=True, gc=False):
    """One line of `hopfleet diff --pairs`."""

    vantage: str
    prefix: str
    changes: list[Kind]
    rtt_ms_before: float | None = None  # only with `latency`
    rtt_ms_after: float | None = None


class Diff(msgspec.Struct):
    """Lists are cut to a limit; counts are not."""

    old: int
    new: int
    cause_count: int
    causes: list[Cause]  # the one that moved the most pairs first
    appeared: LinkChanges  # the old map looked there, and saw something else
    first_seen: LinkChanges  # the old map did not look
    gone: LinkChanges  # those of the causes
    bypassed: LinkChanges  # that only lost their traffic
    not_looked_at: LinkChanges
    ending_count: int  # prefixes that end otherwise
    endings: list[EndingChange]
    moved_count: int
    moved: list[Move]  # prefixes with another last router
    vantages_added: list[str]
    vantages_removed: list[str]
    targets_added: int
    targets_removed: int
    newly_unfinished: int
    newly_traced: int
    sampled: bool  # the pairs below are a random part of all
    pairs_compared: int
    pairs_unknown: int  # not compared, as a part of the path is unknown
    pairs_by_change: dict[Kind, int]
    changed: Users  # in any way that is confirmed
    changed_pairs: list[PairChanges]
    pairs_rerouted: int
    reroute_count: int
    reroutes: list[Reroute]
    pairs_unconfirmed: int  # their paths differ, but no measurements contradict each other
    unconfirmed_count: int
    unconfirmed: list[Reroute]
    partial: list[int] = []  # those of the two maps that are
    sides: dict[int, str] = {}  # those that are side maps, and all that each has
    why_partial: dict[int, str | None] = {}


class PathVersion(msgspec.Struct):
    version: int
    started: float  # the round, and so its measurements
    finished: float
    change: Change
    proof: Contradiction | None = None
    route: DetailedRoute | None = None
    measurements: list[Measurement] = []  # every reply to this vantage toward this prefix
    since: int | None = None  # the map that it is compared with
    changes: list[Kind] = []  # as in `diff`; `change` speaks of the hops alone
    lost: list[str] = []  # addresses that it is shown to pass no longer
    gained: list[str] = []
    rtt_ms_before: float | None = None  # only with `latency`
    rtt_ms_after: float | None = None
    partial: bool = False  # the map is
    only_before: list[str] = []  # further addresses of one map, which the other may have missed
    only_now: list[str] = []
    why_partial: str | None = None


class PathHistory(msgspec.Struct):
    vantage: str
    prefix: str
    versions: list[PathVersion]  # newest first
