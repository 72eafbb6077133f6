"""What a running fleet says of itself: the JSON of `hopfleet status` and of the HTTP API."""

import msgspec

from hopfleet.core.loads import Load
from hopfleet.core.reports import RouterLoad


class ReplicaStatus(msgspec.Struct, kw_only=True):
    name: str
    state: str  # "up", "catching up", "disk full", "disk failing" or "down"
    leader: bool = False
    shards: list[int] = []  # that it runs
    disk_free_bytes: int | None = None
    disk_bytes: int | None = None
    address: str = ""  # as for --coordinator
    release: str | None = None  # of hopfleet, if it is known


class WorkerStatus(msgspec.Struct, kw_only=True):
    name: str
    state: str  # "up", "slow", "unfit" or "down"
    keeper: bool = False
    shards: list[int] = []
    relay: bool = False
    cores: int = 0
    address: str = ""
    release: str | None = None


class AgentStatus(msgspec.Struct):
    name: str
    alive: bool
    deaf: bool = False  # it sends probes, and hears no replies
    blind: bool = False  # a router near it stops its probes, or hides what lies beyond
    release: str | None = None
    trouble: str | None = None  # all that is wrong with it, in words


class RoundStatus(msgspec.Struct, kw_only=True):
    number: int
    side: str | None = None  # what it maps, if that is a side map
    phase: str  # such as "probing", "paused" or "publishing"
    started: float  # Unix time, like the other moments
    expected_end: float | None = None
    late_s: float = 0.0  # how far it is expected to run into the next round's time
    progress: float = 0.0  # 0 to 1, which it reaches when probing is over
    remark: str | None = None  # why that has fallen back, or stands still
    targets: int = 0
    targets_done: int = 0
    probes: int = 0
    probes_per_s: float = 0.0
    waiting: int = 0  # probes deferred for want of budget
    counters: dict[str, int] = {}
    hottest: list[RouterLoad] = []  # summed over the shards, busiest first; then those that drop


class FleetStatus(msgspec.Struct, kw_only=True):
    time: float
    version: int | None = None  # of the latest map
    side_version: int | None = None  # of the last side map
    round: RoundStatus | None = None  # None between rounds
    next_round: float | None = None
    paused: bool = False
    problem: str | None = None  # what is stuck or broken, or that the last round traced nothing
    share: float = 1.0  # of each budget, the most that the fleet may use
    agents: list[AgentStatus] = []
    replicas: list[ReplicaStatus] = []
    workers: list[WorkerStatus] = []
    map_loads: tuple[Load, ...] = ()  # the latest map's routers that drop most, or were the busiest


class RouterForecast(msgspec.Struct, kw_only=True):
    router: str
    rate: float  # its budget
    replies: int
    needed_s: float  # to give them within the fleet's share
    load: float  # the mean part of its budget that the round would use


class Forecast(msgspec.Struct, kw_only=True):
    """The answer of a dry run."""

    version: int  # of the map that it rests on
    targets: int
    probes: int
    round_s: float
    hottest: list[RouterForecast]
    growth: float = 1.0  # in targets since that map; the further from 1, the rougher the estimate
