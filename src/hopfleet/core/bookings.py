"""The exchange in which a shard gets slots from the calendar. Its bulk is packed, for speed."""

import struct
import zlib
from typing import TypeAlias

import msgspec
import numpy as np

from hopfleet.core.addresses import Address

# A claim's flags. All but BEYOND and DEAR are also the booking loop's.
LIVE = 1  # it goes ahead of the round's work
ALIAS = 2  # it is sent to the first router of its footprint
BEYOND = 4  # it may pass the last router, which may refuse it
ECHO = 8  # it is an Echo Request to the first router of its footprint; with ALIAS, no error there
SEEKING = 16  # it looks for its prefix's last hop
DEAR = 32  # it may be refused by a router with a limit for Unreachables
DIVERTED = 64  # probes toward its origin have just flooded a router, as after a change of route
WARY = 128  # its trials go at the pace of the tightest listed router

NO_CLAIM, COPY = -1, -2  # the ids of an answer whose claim is forgotten, and of a further reply
ECHOED = -3  # and of an Echo Reply, which costs nothing. Its vantage is a landmark's number.

# After which a live trace asks no further hop: if it has had to take turns with others toward its
# target, and if not.
TRACE_TIMEOUT_S, LONE_TRACE_S = 105.0, 60.0
# A router that cannot reach a neighbour says so after 3 s (RFC 4861). Until then, silence does not
# show that a probe cost nothing.
LATE_S = 3.3
LONGEST_DELAY_S = 0.15  # one way; a probe that takes longer is booked as if it took this

Streams: TypeAlias = tuple[bytes | int, ...]  # the narrowest first; see `shard.responder_estimate`
# A chance below 0 is a precaution: it is booked like any other, but foresees nothing.
Chances: TypeAlias = tuple[tuple[Address | None, float], ...]

# id, vantage, hop limit, flags, rank,
# the time that it takes to tell its agent, and its delay to the router
Claim: TypeAlias = tuple[int, int, int, int, float, float, float, Streams, Chances]
PRESUMED = 2  # an Unreachable that is charged to a router which may not have sent it
# a claim's id, who spent an error on its probe, its vantage, whether that was an Unreachable,
# half its round trip, and of a Time Exceeded its own hop limit and a hash of its flow plus its hop
Answer: TypeAlias = tuple[int, Address | None, int, int, float, int, int]
ANSWER = np.dtype(  # the same, packed
    [
        *[("id", "i8"), ("responder", "V16"), ("delay_s", "f4"), ("vantage", "i2")],
        *[("is_answered", "?"), ("is_refused", "u1"), ("reply_hop_limit", "u1")],
        ("flow_hop", "u4"),
    ],
    align=True,
)
# who should have answered a probe, its slot, its vantage, whether with an Unreachable, and whether
# that is sure
Miss: TypeAlias = tuple[Address, float, int, bool, bool]

NAMELESS = bytes(16)  # all routers that answer from the probe's own target, which share a budget
SHADOW, SHADOWS = b"\xff" * 14, 1 << 15  # multicast, from which no reply comes
FIRST_TRIAL = SHADOW + SHADOWS.to_bytes(2)


def shadow(place: bytes, hops: int) -> Address:
    """A name for whoever may stand so many hops past a place, and is never heard."""
    return SHADOW + ((zlib.crc32(place) + hops) % SHADOWS).to_bytes(2)


def trial(way: bytes) -> Address:
    """A name for whoever may answer all the probes that go one way, whatever was foreseen."""
    return SHADOW + (SHADOWS + zlib.crc32(way) % SHADOWS).to_bytes(2)


class Booking(msgspec.Struct, array_like=True):
    """Shard to calendar. Repeat it until it is answered."""

    shard: int
    epoch: int
    calendar: int  # the epoch of the last Slots; a calendar with another only introduces itself
    serial: int  # 0 voids the shard's earlier claims
    lead_s: float  # from the making of Slots until the shard can pass them on
    queue_lead_s: float  # from any booking until its agent can send
    claims: bytes = b""  # from `budget._calendar.pack`
    answers: bytes = b""  # from `pack_answers` there
    misses: list[Miss] = []
    wavering: list[Address] = []  # for each sure one of those that lay behind a per-packet balancer


class Slots(msgspec.Struct, array_like=True):
    """Calendar to shard. Times are on the calendar's clock."""

    calendar: int
    clock: float
    known: bool  # otherwise the shard's claims are void, and it starts again from serial 0
    packed: bytes = b""

    @property
    def slots(self) -> list[tuple[int, float]]:
        """Claims' ids, and when to send."""
        return list(struct.iter_unpack("qd", self.packed))
