"""The remote calls that replicas and their workers answer, apart from the stores' own."""

from enum import StrEnum

import msgspec

from hopfleet.coordinator.state import Tally
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Booking, Slots
from hopfleet.core.job import Copy
from hopfleet.core.probes import Result
from hopfleet.core.reports import RouterLoad, ShardStatus
from hopfleet.core.status import FleetStatus, Forecast
from hopfleet.net import Method, Role
from hopfleet.shard.reports import Advice, Report

MAX_NEWS_BYTES = 256 << 20
MAX_LISTING_BYTES = 256 << 20

_STAFF = Role.COORDINATOR, Role.OPERATOR


class Command(StrEnum):
    START = "start"
    PAUSE = "pause"
    RESUME = "resume"
    CANCEL = "cancel"
    RELOAD = "reload"


class Trace(msgspec.Struct):
    vantage: str
    target: Address


class Obeyed(msgspec.Struct):
    round: int  # the latest
    source: str | None = None  # the replica whose files a reload has read, if any were edited
    notes: tuple[str, ...] = ()  # what that lifts, and which copies are out of date


class Health(msgspec.Struct):
    state: str  # as in `ReplicaStatus`
    disk_free_bytes: int | None = None
    disk_bytes: int | None = None
    trouble: str | None = None  # why it leaves its work to others, or a child of it keeps failing
    cut_from: list[str] = []  # replicas that are running, and that it cannot reach
    control: str | None = None


class Passed(msgspec.Struct, array_like=True):
    """A call that another replica makes for one who cannot reach the address."""

    address: str
    method: str
    request: msgspec.Raw
    timeout_s: float


class Shown(msgspec.Struct):
    """The counts that a status is about to give."""

    round: int
    tallies: dict[int, Tally]


class RoundBooking(msgspec.Struct, array_like=True):
    round: int
    booking: Booking


class Consultation(msgspec.Struct):
    round: int
    report: Report


class WorkerStatus(msgspec.Struct):
    shard: ShardStatus
    vantages: list[str]
    share: float


# Replicas. Only the leader takes a command.
COMMAND = Method("replica.command", Command, Obeyed, callers=_STAFF)
RELOAD_FROM = Method("replica.reload_from", str, Obeyed, callers=_STAFF)
FLEET_STATUS = Method("replica.status", type(None), FleetStatus, callers=_STAFF)
FORECAST = Method("replica.forecast", type(None), Forecast, callers=_STAFF)
IDENTITIES = Method(
    "replica.identities", type(None), list[RouterLoad], callers=_STAFF, max_bytes=MAX_LISTING_BYTES
)
LEADS = Method("replica.leads", type(None), bool, callers=_STAFF)
HEALTH = Method("replica.health", type(None), Health)
SHOWN = Method("replica.shown", Shown, type(None))
CONTROL = Method("replica.control", type(None), str)  # which kind of control store it follows
REACHES = Method("replica.reaches", str, bool, callers=_STAFF)  # an address
PASS_ON = Method("replica.pass_on", Passed, msgspec.Raw, callers=_STAFF, max_bytes=MAX_NEWS_BYTES)
COPY = Method("replica.copy", type(None), Copy)
STAGE = Method("replica.stage", int, str)
TAKE_INPUTS = Method("replica.take_inputs", type(None), bool)  # whether workers are due

# All that a replica passes on for an operator, since it does so with its own certificate.
FOR_OPERATORS = COMMAND, RELOAD_FROM, FLEET_STATUS, FORECAST, IDENTITIES, LEADS

# Workers. The number is the round that the caller means.
BOOK = Method("keeper.book", RoundBooking, Slots, max_bytes=MAX_NEWS_BYTES)
CONSULT = Method("keeper.consult", Consultation, Advice, max_bytes=MAX_NEWS_BYTES)
DONE = Method("shard.done", int, bool)
SHARD_STATUS = Method("shard.status", int, WorkerStatus)
SHARD_IDENTITIES = Method("shard.identities", int, list[RouterLoad], max_bytes=MAX_LISTING_BYTES)
TRACE = Method("shard.trace", Trace, list[Result])
