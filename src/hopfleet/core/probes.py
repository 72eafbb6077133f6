"""Probes, their results, and the exchange in which an agent trades one for the other."""

import zlib
from collections.abc import Sequence
from enum import IntEnum
from statistics import median

import msgspec

from hopfleet.core.addresses import Address

MAX_HOP_LIMIT = 64
MAX_FLOW = 0xFFFF
ADDRESS_UNREACHABLE = 3  # the code with which a router says that no host has an address
PORT_UNREACHABLE = 4  # the code with which a host answers a UDP probe
LONG_LOOK = 9  # unanswered hops past a router, after which a trace ends
LATEST_REPLY_S = 40.0  # past its wait, that an agent still reports. Vendors ship up to 18 s
TIMINGS = 8  # probes, whose quickest reply gives a watched pair its round trip

# A probe leaves within this long after its slot, or not at all, by the agent's reading of the
# shard's clock. That is off by half the difference between the two directions' delays, and so by
# at most half of the doubt, which is about its shortest round trip.
SLOT_WIDTH_S = 0.04
MAX_DOUBT_S = 0.5  # an agent that knows the shard's clock no better than this gets no leases
MAX_BEAT_S = 2.0  # unless the shard rests
LATEST_SEND_S = SLOT_WIDTH_S + MAX_DOUBT_S / 2 + 0.02  # after a slot, drift included


def steady_flow(target: Address) -> int:
    """The flow that is the same in every round, and by which a watched pair is traced."""
    return zlib.crc32(target) & MAX_FLOW


def distance_of(hop_limit: int, quoted: int) -> int:
    """How far away a reply's sender is at most, by what was left of the hop limit."""
    return hop_limit - quoted + 1 if 0 < quoted <= hop_limit else hop_limit


def spread_ms(times: Sequence[float]) -> float | None:
    """From the least of these round trips to their median. None for so few that all may be late."""
    return median(times) - min(times) if 2 * len(times) > TIMINGS else None


class Method(IntEnum):
    UDP = 0
    ICMP = 1
    TCP = 2
    BIG_ECHO = 3  # 1,300 bytes, so that the Echo Reply is fragmented after a TOO_BIG
    TOO_BIG = 4  # a Packet Too Big that quotes such a reply; nothing answers it


HOP_METHODS = (Method.UDP, Method.ICMP, Method.TCP)


class Outcome(IntEnum):
    UNANSWERED = 0
    TIME_EXCEEDED = 1
    UNREACHABLE = 2  # `code` says why; the responder may be the target itself
    PACKET_TOO_BIG = 3
    REACHED = 4  # Echo Reply, SYN-ACK or RST
    NOT_SENT = 5  # the slot was missed, or the agent may have dropped the reply
    LATE = 6  # an error for a probe already reported UNANSWERED: it cost budget but is no hop
    UNSENDABLE = 7  # the agent's kernel keeps refusing it, with errno `code`; no retry, no silence
    COPY = 8  # a further error for a probe that has drawn one; `code` counts them


class Probe(msgspec.Struct, array_like=True, gc=False):
    """A lease to send one packet."""

    id: int  # unique within a round, below 2**63
    method: Method
    target: Address
    flow: int  # probes with equal vantage, method, target and flow take one path
    hop_limit: int
    slot: float  # when to send, on the shard's clock, which began at Unix time
    wait_s: float  # for the reply
    live: bool = False  # of a live trace: the result enters no map, and so gets no receipt


class Result(msgspec.Struct, array_like=True, gc=False):
    id: int
    method: Method
    target: Address
    flow: int
    hop_limit: int
    outcome: Outcome
    responder: Address | None = None
    rtt_ms: float = 0.0
    code: int = 0
    quoted_hop_limit: int = 0  # what was left of the probe's when the responder got it
    reply_hop_limit: int = 0
    fragment_id: int | None = None
    mpls_labels: tuple[int, ...] = ()
    live: bool = False
    time: float = 0.0  # its slot, in Unix seconds
    wait_s: float = 0.0  # that its probe allowed for a reply


class Repeat(msgspec.Struct, frozen=True):
    """A hop of a live trace, to be asked so many more times."""

    hop: int
    responder: Address | None  # that is expected
    times: int


class Ask(msgspec.Struct, array_like=True, gc=False):
    """Agent to shard, with results or once a beat. Losing or repeating one is harmless."""

    vantage: str
    round: int  # that the results belong to
    epoch: int  # of the last Grant; a shard with another only introduces itself
    session: int  # random; new when the agent starts, and after each introduction
    heard: int  # the serial of the last Grant
    clock: float  # the agent's monotonic clock
    first: int  # how many results this session sent before `results`
    results: list[Result]
    delay_s: float  # of recent Grants, so that slots are booked far enough ahead
    doubt_s: float  # about the shard's clock; beyond MAX_DOUBT_S, the shard answers at once
    return_s: float = 0.0  # that the last answered Ask took to reach the shard


class Grant(msgspec.Struct, array_like=True, gc=False):
    """Shard to agent, with probes or once a beat. A lost one only loses its slots."""

    round: int
    epoch: int  # of the shard's owner: a new one has another clock and lacks unsaved results
    session: int
    serial: int  # counts the session's Grants; 0 introduces an owner that does not know it
    asked_at: float  # the `clock` of the last Ask
    heard_at: float  # the shard's monotonic clock when that arrived
    clock: float  # and now
    hold_s: float  # between two Asks with results
    beat_s: float  # the longest that either side stays silent
    probes: list[Probe] = []
    saved: int = 0  # how many of the session's results a majority of replicas has fsynced
    resend_from: int | None = None  # if an Ask was lost, how many results have arrived
    spare_s: float = 0.0  # for which a relay may hold it, to gather the agent's other Grants
