"""The layout of a network's arrays. `_forwarding.c` mirrors the records and constants it reads."""

from enum import IntEnum, IntFlag
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Table: TypeAlias = NDArray[Any]

NO_GOAL = 0xFFFF
FAR = 0xFFFF  # the distance to a goal that cannot be reached
REGIONS = 4
ALL_ROUTES = -1
PROVIDER_HOP = 2  # where a vantage's missing routes show


class Tier(IntEnum):
    CORE = 0
    TRANSIT = 1
    ORIGIN = 2


class Relation(IntEnum):
    """What a neighbour is to an AS, in order of preference."""

    CUSTOMER = 0
    PEER = 1
    PROVIDER = 2


class Ties(IntEnum):
    RANKED = 0
    HASHED = 1
    NEAREST = 2


class Hashed(IntFlag):
    """What a balancer hashes besides the destination address."""

    SOURCE = 1
    LABEL = 2
    PORTS = 4
    ICMP_HEADER = 8
    PACKET = 16


class Source(IntEnum):
    """The interface that a router's errors come from."""

    INGRESS = 0
    LOOPBACK = 1
    TO_DESTINATION = 2
    TO_SOURCE = 3


class Quirk(IntFlag):
    FORWARDS_EXPIRED = 1
    ZEROES_LABEL = 2
    ANONYMOUS = 4  # answers from an address that other routers use too
    SHORT_QUOTE = 8  # but long enough to hold the transport header
    USELESS_QUOTE = 16  # it ends before the probe's destination does
    BAD_EXTENSION = 32  # wrong RFC 4884 lengths
    DUPLICATES = 64
    SLOW = 128
    STRAYS = 256  # adds messages that answer no probe
    AS_DESTINATION = 512  # sends Time Exceeded from the probe's destination address
    LOWERS_FIRST = 1024  # as Linux does, before it seeks a neighbour or applies a `reject` rule
    HOSTS_EXPIRE = 2048  # those behind it say Time Exceeded to a hop limit of 1
    REFUSES_UNUSED = 4096  # at once, all addresses of a prefix but a target that answers or is dark
    # Its links' addresses are routed to the link's nearer end, and vanish while that is down.
    CONNECTED = 32768


class Filter(IntFlag):
    """What a router does to the packets that it forwards."""

    DROPS_PROBES = 1
    DROPS_TIME_EXCEEDED = 2  # on their way back from the routers behind it
    RESETS_HOP_LIMIT = 4  # to 64
    LISTED_ONLY = 8  # drops probes to any address of a prefix but the listed one
    REJECTS = 16  # sends an Unreachable for each probe that it drops
    GUARDS = 32  # drops packets to the addresses of the routers behind it
    BLINDS = DROPS_PROBES | DROPS_TIME_EXCEEDED | RESETS_HOP_LIMIT  # no trace sees past it


class Fragments(IntEnum):
    """Where a router's fragment ids come from."""

    NONE = 0
    SHARED_COUNTER = 1
    INTERFACE_COUNTER = 2
    RANDOM = 3


class PortReply(IntEnum):
    """The source of a router's Port Unreachable."""

    NONE = 0
    COMMON = 1
    PROBED = 2


class Fate(IntEnum):
    """What happens to a probe that gets past its prefix's last hop."""

    DARK = 0
    ANSWERS = 1
    UNREACHABLE = 2
    LOOP = 3
    LATE_UNREACHABLE = 4
    NO_ROUTE = 5  # an Unreachable even in place of the last hop's own Time Exceeded
    PACKET_TOO_BIG = 6
    ANSWERS_AS_SIBLING = 7  # a Port Unreachable from another address in the prefix
    ANSWERS_AS_STRANGER = 8  # or from one outside it


UNREACHABLES = Fate.UNREACHABLE, Fate.LATE_UNREACHABLE, Fate.NO_ROUTE


class Stop(IntEnum):
    """Why a packet went no further."""

    EXPIRED = 0
    DELIVERED = 1  # by the last hop of its prefix
    ARRIVED = 2  # at the router that has its address


def _record(**fields: str) -> np.dtype[np.void]:
    return np.dtype(list(fields.items()), align=True)


# An AS. Its routers are numbered in one run. A packet inside it heads for a *goal*: one of those
# routers or, numbered after them, a neighbouring AS. `distances` holds one row for each goal.
DOMAIN = _record(
    first_distance="i8",
    first_router="i4",
    routers="i4",
    row="i4",  # in `exits`; -1 when no probe ever leaves this AS
    asn="u4",
    tier="u1",
    ties="u1",
)
# Sorted by `domain`, and then in the order of its goals.
NEIGHBOUR = _record(domain="i4", other="i4", relation="u1")
# A router's edges lie in one run, those that leave its AS last. Its first interface is a loopback.
ROUTER = _record(
    domain="i4",
    first_edge="i4",
    first_exit="i4",
    end_edge="i4",
    first_interface="i4",
    interfaces="i4",
    salt="u4",
    quirks="u2",
    hashed="u1",
    source="u1",
    filters="u1",
    per_source="?",  # each vantage has a bucket of its own
    rate="f4",
    burst="i4",
    unreachable_rate="f4",  # a further limit on Unreachables, with a burst of 1; 0 for none
    late_s="f4",  # that its errors wait
    silent="?",
    echoes="?",
    fragments="u1",
    port_reply="u1",
    drained="?",
    mpls="?",
    inventory="?",
    window_s="f4",  # it has no bucket, but allows `rate` times this in each such window
    discovery_s="f4",  # after which it gives up on a neighbour; 0 for the usual 3 s
)
# One direction of a link. A vantage's edge has -1 for `near`, `egress`, `reverse` and `link`.
EDGE = _record(
    near="i4",
    far="i4",
    egress="i4",
    ingress="i4",
    reverse="i4",
    link="i4",
    delay_s="f4",
    cost="u2",  # the IGP weight or, on an edge that leaves the AS, its goal
    up="?",
    redundant="?",  # everything stays connected without all such links
)
# A routing class: prefixes that are announced alike. Class n holds the routers of AS n.
# `asn` is the origin that the fleet is told, or 0.
ROUTE = _record(domain="i4", salt="u4", engineered="?", asn="u4")
ANNOUNCEMENT = _record(route="i4", to="i4", prepends="u1")
# The prefix that covers this one lies `covered` rows before it; 0 for none.
PREFIX = _record(router="i4", route="i4", length="u1", fate="u1", code="u1", covered="u1")
VANTAGE = _record(
    edge="i4",
    region="i4",
    address="(16,)u1",
    lacking="f4",  # the share of routing classes that its second hop refuses
    policer="f4",  # replies that get in, a second; 0 for all
    down_s="f4",  # for which its uplink is dead, once in each period and first at the phase
    period_s="f4",
    phase_s="f4",
)
# By edge: the `Transient`, counted from 1, that a class's packets meet instead of taking it.
TROUBLE = _record(route="i4", transient="u1")
# A link that goes down so long after the first probe. Sorted by time.
FAILURE = _record(at_s="f8", link="i4")
