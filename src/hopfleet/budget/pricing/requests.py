"""A probe that a planner has asked for."""

from hopfleet.core.addresses import Address
from hopfleet.core.bookings import NAMELESS, Chances, Streams
from hopfleet.core.findings import NO_PREFIX
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.probing import Flow

_TIME_EXCEEDED = Outcome.TIME_EXCEEDED  # an enum is slow to ask
_ERRORS = frozenset(
    {Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG, Outcome.LATE, Outcome.COPY}
)


class Request(Future[Result | None]):
    __slots__ = (
        "claim",
        "flags",
        "flow",
        "footprint",
        "held_at",
        "hop_limit",
        "is_twin",
        "lane",
        "missed_at",
        "slot",
        "step",
        "streams",
        "trusted_way",
        "wait_s",
    )
    flow: Flow
    hop_limit: int
    wait_s: float
    step: str
    flags: int
    streams: Streams
    footprint: Chances
    claim: int  # its latest
    trusted_way: bytes  # empty, unless that claim rests on a guess that had yet to fail there
    slot: float
    lane: bytes  # see `discovery`; empty until it has taken turns there
    held_at: float  # when it began to wait there
    missed_at: float | None  # that on the calendar's clock, once its silence has been told
    is_twin: bool  # its flow had been asked at that hop before

    def __init__(self) -> None:
        self.done, self.waiter, self.lane = False, None, b""


def toward(flow: Flow) -> int:
    """Its prefix, or a live trace's target."""
    return int.from_bytes(flow.target) if flow.prefix == NO_PREFIX else flow.prefix


def expired_from(flow: Flow, hop: int) -> bool:
    """Whether it has drawn a Time Exceeded at that hop or a later one."""
    results = flow.results
    for at in results:  # noqa: SIM110, as a generator takes three times as long
        if at >= hop and results[at].outcome is _TIME_EXCEEDED:
            return True
    return False


def named_chance(footprint: Chances, but: Address | None = None) -> float:
    """That any router which it names answers."""
    named = 0.0
    for address, chance in footprint:
        if address and address != but:
            named += chance
    return named


def is_late_refusal(late: Result) -> bool:
    """A LATE result does not say its kind, but no Time Exceeded has a code or hops to spare."""
    return late.quoted_hop_limit > 1 or late.code != 0


def spender(result: Result, is_to_router: bool) -> Address | None:
    """The router that spent an error. An Unreachable from the target itself is a host's, unless
    that is known as a router's address."""
    if result.outcome not in _ERRORS:
        return None
    if result.responder != result.target or is_to_router:
        return result.responder
    return NAMELESS if result.outcome is _TIME_EXCEEDED else None
