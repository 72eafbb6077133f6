"""Changes of the network, as the monitor confirms them and the fleet keeps them."""

from collections.abc import Collection, Mapping, Sequence
from enum import StrEnum
from typing import Protocol, TypeAlias

import msgspec

Hops: TypeAlias = tuple[str | None, ...]  # who answered at hop 1, 2, ...; None where nobody did

READING_S = 300.0  # after which a pair's last trace says nothing about the present


class Kind(StrEnum):
    LINK_DOWN = "link_down"
    LINK_UNUSED = "link_unused"
    LINK_UP = "link_up"
    ROUTER_DOWN = "router_down"
    ROUTER_UP = "router_up"
    REROUTED = "rerouted"
    UNREACHABLE = "unreachable"
    REACHABLE = "reachable"
    LATENCY = "latency"
    LOSS = "loss"


OF_LINKS = Kind.LINK_DOWN, Kind.LINK_UNUSED, Kind.LINK_UP, Kind.ROUTER_DOWN, Kind.ROUTER_UP
RETURNS = Kind.LINK_UP, Kind.ROUTER_UP


class Blindness(StrEnum):
    """Why the monitor cannot watch from a vantage whose agent runs."""

    LATE = "late"  # its probes are not sent in time
    MISSED = "missed"  # it missed the last round, and no earlier map that is kept has it
    NEW = "new"  # no round has had it


class Link(msgspec.Struct, frozen=True):
    """One direction, as in links.parquet."""

    near: str
    far: str


class Example(msgspec.Struct, frozen=True):
    """One flow that shows the change."""

    vantage: str
    prefix: str
    target: str
    before: Hops
    after: Hops
    flow: int = 0


class Witness(msgspec.Struct, frozen=True):
    """A probe whose answer has changed. It is sent again until the old one returns."""

    vantage: str
    target: str
    flow: int
    hop: int
    address: str  # that used to answer it
    now: str | None = None  # of a reroute: who answers it since
    ending: str | None = None  # of an outage: how its trace used to end
    prefix: str | None = None  # that its target stands for


class Event(msgspec.Struct, frozen=True, kw_only=True):
    """Addresses and prefixes are RFC 5952 text, and times are Unix seconds."""

    id: int = 0  # given when it is saved
    kind: Kind
    # An event is saved only if it `follows` its subject's last.
    subject: str  # such as "link A B", for both its failure and its return
    state: str  # such as "down"; empty once the subject is as it was, which closes the last event
    last_normal: float
    first_seen: float
    confirmed: float
    map: int = 0  # the version that it is a change from
    # The place: a link, or where the paths part or end, and whose prefixes lie beyond.
    near: str | None = None
    far: str | None = None
    asn: int | None = None
    prefix: str | None = None  # if it is about that one alone
    vantage: str | None = None  # the same
    # How many it touches.
    paths: int = 0
    vantages: int = 0
    prefixes: int = 0
    of_vantages: int = 0  # of an outage or a link: how many the fleet had
    example: Example | None = None
    witnesses: tuple[Witness, ...] = ()
    rtt_before_ms: float | None = None
    rtt_after_ms: float | None = None
    beside: tuple[str, ...] = ()  # of a link: those of the branches that shared its paths
    asns: tuple[int, ...] = ()  # of a link: the origins that it served, if few and all known
    flapping: bool = False  # its further changes are held back until it has settled
    may_be_idle: bool = False  # a link that has lost its flows to a better route would look so too
    router: str | None = None  # of a router: its listed name, or else an address
    links: tuple[Link, ...] = ()  # of a link: in both directions; of a router: all of them
    alternatives: tuple[Link, ...] = ()  # whose failure would give the same packets
    loss: float | None = None  # of a lossy link: the share of round trips across it that it drops
    routers: dict[str, str] = {}  # the listed names of the addresses that it mentions
    labels: dict[str, str] = {}  # of those addresses, and of its vantages, prefixes and origins
    planned: bool = False  # declared maintenance explains it
    overdue: bool = False  # it repeats a planned one, which has outlasted that

    @property
    def places(self) -> set[str]:
        """The addresses at which it may have happened."""
        ends = (end for it in self.links + self.alternatives for end in (it.near, it.far))
        return {*filter(None, (self.near, self.far, *ends))}

    @property
    def is_outage(self) -> bool:
        return self.kind in (Kind.LINK_DOWN, Kind.ROUTER_DOWN, Kind.UNREACHABLE)

    @property
    def is_at_link(self) -> bool:
        """Then it touches all that cross there, whichever pair has shown it."""
        return self.kind in OF_LINKS or bool(self.links)

    @property
    def outlasts_maps(self) -> bool:
        """A map makes a route or a delay usual, but no outage and no loss."""
        return self.is_outage or self.kind is Kind.LOSS

    @property
    def is_shared(self) -> bool:
        """It stands for all the origins that are cut off at one place."""
        return self.subject.startswith(("reach past ", "reach from "))

    def follows(self, last: "Event | None") -> bool:
        """Whether it changes a subject that has this last event. A state that holds for other
        probes than before is a change too, unless its event is shared."""
        if last is None:
            return bool(self.state)
        has_spread = self.kind in (Kind.UNREACHABLE, Kind.REROUTED) and (
            self.witnesses != last.witnesses or self.example != last.example
        )
        has_spread &= bool(self.state) and not self.is_shared
        return (self.state != last.state or has_spread) and self.confirmed >= last.confirmed


class Reading(msgspec.Struct, frozen=True):
    """The latest trace of a watched pair."""

    vantage: str
    prefix: str
    time: float
    reached: bool  # it got as far as the map says
    as_mapped: bool  # by the routers that the map has
    hops: Hops
    rtt_ms: float | None  # to the farthest responder
    loss: float = 0.0  # the share of its round trips that links with an open event drop
    mapped: Hops = ()  # the path that it has left
    planned: bool = False  # and declared maintenance explains that; set by the leader

    @property
    def pair(self) -> str:
        return f"{self.vantage} {self.prefix}"

    @property
    def is_astray(self) -> bool:
        return not (self.reached and self.as_mapped) or self.loss > 0


class Sink(Protocol):
    """Where a monitor's process hands in what it finds. Calls outlast failovers."""

    async def history(self, since: float) -> list[Event]:
        """What a monitor starts from, as in `EventLog.history`."""

    async def report(
        self,
        events: Sequence[Event],
        readings: Sequence[Reading] = (),
        retired: Collection[str] = (),
        unwatched: Mapping[str, Blindness] | None = None,
        unwatched_links: int = 0,
    ) -> None:
        """Return once a majority has the events, in this order. Repeats are harmless. The last
        three are all of the monitor's."""


class Monitoring(msgspec.Struct, kw_only=True):
    """What the metrics say about all this."""

    silent_s: float  # since a monitor last reported to this leader; infinite if none has
    totals: dict[Kind, int]  # of all events that were ever saved
    open: dict[Kind, int]  # as in `EventLog.standing`
    readings: list[Reading]
    backlog: int  # of the webhook
    dropped: int  # from that, untaken
    planned: int = 0  # open events that `open` leaves out for maintenance
    unwatched: dict[str, Blindness] = {}  # by vantage
    unwatched_links: int = 0
