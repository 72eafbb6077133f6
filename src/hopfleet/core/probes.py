"""Probes, their results, and the exchange in which an agent trades one for the other."""

from enum import IntEnum

import msgspec

from hopfleet.core.addresses import Address

MAX_HOP_LIMIT = 64
MAX_FLOW = 0xFFFF

# A probe leaves within this long after its slot, or not at all. It may be early by the agent's
# `doubt_s`, which is about its shortest round trip to the shard.
SLOT_WIDTH_S = 0.03


class Method(IntEnum):
    UDP = 0
    ICMP = 1
    TCP = 2
    BIG_ECHO = 3  # 1,300 bytes, so that the Echo Reply is fragmented after a TOO_BIG
    TOO_BIG = 4  # a Packet Too Big that quotes such a reply; nothing answers it


class Outcome(IntEnum):
    UNANSWERED = 0
    TIME_EXCEEDED = 1
    UNREACHABLE = 2  # `code` says why; the responder may be the target itself
    PACKET_TOO_BIG = 3
    REACHED = 4  # Echo Reply, SYN-ACK or RST
    NOT_SENT = 5  # the slot was missed, or the agent may have dropped the reply
    LATE = 6  # an error for a probe already reported UNANSWERED: it cost budget but is no hop


class Probe(msgspec.Struct, array_like=True, gc=False):
    """A lease to send one packet."""

    id: int  # unique within a round, below 2**63
    method: Method
    target: Address
    flow: int  # probes with equal vantage, method, target and flow take one path
    hop_limit: int
    slot: float  # when to send, on the shard's clock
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


class Ask(msgspec.Struct, array_like=True):
    """Agent to shard. Losing or repeating one is harmless."""

    vantage: str
    round: int  # that the results belong to
    epoch: int  # of the last Grant; a shard with another only introduces itself
    session: int  # random; new when the agent starts, and when the shard's epoch changes
    serial: int  # counts Asks
    heard: int  # the serial of the last Ask whose Grant arrived
    first: int  # how many results this session sent before `results`
    results: list[Result]
    saved: int  # how many of the session's results the agent knows to be saved
    round_trip_s: float  # of recent exchanges, so that slots are booked far enough ahead
    doubt_s: float  # how far the agent's reading of the shard's clock may run ahead


class Grant(msgspec.Struct, array_like=True):
    """Shard to agent. Each probe is handed out once, so a lost Grant only loses its slots."""

    round: int
    epoch: int  # of the shard's owner: a new one has another clock and lacks unsaved results
    clock: float  # the shard's monotonic clock when it answered
    probes: list[Probe]
    received: int  # how many of the session's results have arrived
    saved: int  # how many of them a majority of replicas has fsynced
    ask_again_s: float
