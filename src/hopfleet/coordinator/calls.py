"""The remote calls that replicas, workers, shards and the keeper answer, apart from the stores'."""

from typing import Annotated, Any, cast

import msgspec

from hopfleet.budget.keeper.reports import Advice, Report
from hopfleet.control.role_lease import Vacancy
from hopfleet.coordinator.config import Replica
from hopfleet.coordinator.machines import Machine
from hopfleet.coordinator.state import Duty, Tally
from hopfleet.core.access import Entry
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Booking, Slots
from hopfleet.core.directory import Directory
from hopfleet.core.events import Blindness, Event, Reading
from hopfleet.core.history import Memory
from hopfleet.core.job import Copy
from hopfleet.core.maintenance import Window
from hopfleet.core.orders import Command, Obeyed, Order, Preview
from hopfleet.core.probes import Repeat, Result
from hopfleet.core.reports import RouterLoad, ShardStatus
from hopfleet.core.status import FleetStatus, Forecast
from hopfleet.net import PLANNERS, Method, Role

MAX_NEWS_BYTES = 256 << 20
MAX_LISTING_BYTES = 256 << 20
MAX_EVENTS_BYTES = 64 << 20

_STAFF = Role.COORDINATOR, Role.OPERATOR
_ROUTED = *PLANNERS, Role.OPERATOR


class Trace(msgspec.Struct):
    vantage: str
    target: Address
    look: int = 0  # silent hops that end it provisionally; 0 to wait for certainty
    repeats: tuple[Repeat, ...] = ()  # to send in its place
    flow: int = 0


class Health(msgspec.Struct):
    state: str  # as in `ReplicaStatus`
    disk_free_bytes: int | None = None
    disk_bytes: int | None = None
    trouble: str | None = None  # why it leaves its work to others, or a child of it keeps failing
    cut_from: list[str] = []  # replicas that are running, and that it cannot reach
    control: str | None = None
    release: str | None = None
    accepted: tuple[Replica, ...] = ()  # the longer list, until it has restarted in a growth


class Joining(msgspec.Struct):
    name: str
    address: str


class Briefing(msgspec.Struct):
    replica: str
    directory: Directory | None  # for the worker's relay, if this replica knows it
    pool: int | None = None  # of its `Machine`
    replicas: list[str] = []  # their addresses; the worker's file may list more or fewer
    names: tuple[str, ...] = ()  # theirs
    release: str = ""  # the replica's; unsaid before 0.6


class WorkerReport(msgspec.Struct, kw_only=True):
    name: str
    address: str
    release: str
    machine: Machine
    speed: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    trouble: str | None = None  # why it takes no work
    memories: set[Memory] = set()  # of the agents on its relay
    is_down: bool = False  # a replica says so of its last report
    run: int = 0  # tells its process from earlier ones

    @property
    def is_fit(self) -> bool:
        return not (self.is_down or self.trouble)


class Offer(msgspec.Struct):
    duty: Duty
    vacancy: Vacancy  # `free_at` counts from now
    is_retry: bool = False  # the role's last holder ran on this same worker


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


class ShardReport(msgspec.Struct):
    shard: ShardStatus
    vantages: list[str]
    share: float
    unwatched_s: float = 0.0  # since its monitor last reported, if it should have one
    unwatched: dict[str, Blindness] = {}  # as that last reported


class Office(msgspec.Struct, frozen=True):
    """The role lease of the shard that a monitor runs in."""

    round: int
    role: str
    epoch: int


class Observed(msgspec.Struct):
    events: list[Event]  # MAX_PAGE at most
    readings: list[Reading]
    office: Office | None = None
    retired: list[str] = []
    unwatched: dict[str, Blindness] = {}
    unwatched_links: int = 0


# Replicas. Only the leader takes a command.
COMMAND: Method[Command | Order, Obeyed] = Method(
    "replica.command", cast(type, Command | Order), Obeyed, callers=_STAFF
)
ACCESS: Method[Entry | None, list[Entry]] = Method(
    "replica.access", cast(type, Entry | None), list[Entry], callers=_STAFF
)
CONFIRM = Method("replica.confirm", Order, Obeyed, callers=_STAFF)  # a reload that ends a hold
MAINTAIN = Method("replica.maintain", Window, Window, callers=_STAFF)
FLEET_STATUS = Method("replica.status", type(None), FleetStatus, callers=_STAFF)
FORECAST = Method("replica.forecast", type(None), Forecast, callers=_STAFF)
PREVIEW = Method("replica.preview", Order, Preview, callers=_STAFF)  # of a reload
IDENTITIES = Method(
    "replica.identities", type(None), list[RouterLoad], callers=_STAFF, max_bytes=MAX_LISTING_BYTES
)
LEADS = Method("replica.leads", type(None), bool, callers=_STAFF)
HEALTH = Method("replica.health", type(None), Health)
SHOWN = Method("replica.shown", Shown, type(None))
CONTROL = Method("replica.control", type(None), str)  # which kind of control store it follows
REACHES = Method("replica.reaches", str, bool, callers=_ROUTED)  # an address
PASS_ON = Method("replica.pass_on", Passed, msgspec.Raw, callers=_ROUTED, max_bytes=MAX_NEWS_BYTES)
COPY = Method("replica.copy", type(None), Copy)
STAGE = Method("replica.stage", int, str)
TAKE_INPUTS = Method("replica.take_inputs", type(None), bool)  # whether a shard is due

CREW = Method("replica.crew", type(None), list[WorkerReport])
JOIN = Method("replica.join", Joining, bool, callers={Role.WORKER})  # whether it is reached

# The leader, for a monitor.
_MONITORS: dict[str, Any] = {"callers": PLANNERS, "max_bytes": MAX_EVENTS_BYTES}
REPORT = Method("events.report", Observed, type(None), **_MONITORS)
OPEN = Method("events.open", type(None), list[Event], **_MONITORS)
HISTORY = Method("events.history", float, list[Event], **_MONITORS)

# Workers.
BRIEF = Method("worker.brief", Briefing, WorkerReport)
OFFER = Method("worker.offer", Offer, type(None))

# All that a replica passes on for an operator, since it does so with its own certificate.
FOR_OPERATORS = (
    COMMAND,
    CONFIRM,
    MAINTAIN,
    ACCESS,
    FLEET_STATUS,
    FORECAST,
    PREVIEW,
    IDENTITIES,
    LEADS,
)

# Shards and the keeper. The number is the round that the caller means.
LEAVE = Method("role.leave", int, type(None))
IS_READY = Method("is_ready", int, bool)  # for that round. A role listens only once it is
BOOK = Method("keeper.book", RoundBooking, Slots, callers=PLANNERS, max_bytes=MAX_NEWS_BYTES)
CONSULT = Method("keeper.consult", Consultation, Advice, callers=PLANNERS, max_bytes=MAX_NEWS_BYTES)
DONE = Method("shard.done", int, bool)
SHARD_STATUS = Method("shard.status", int, ShardReport)
SHARD_IDENTITIES = Method(
    "shard.identities", int, list[RouterLoad], callers=PLANNERS, max_bytes=MAX_LISTING_BYTES
)
TRACE = Method("shard.trace", Trace, list[Result])

# All that a replica passes on for one.
FOR_WORKERS = BOOK, CONSULT, SHARD_IDENTITIES, REPORT, OPEN, HISTORY
