"""A status, a manifest and what monitoring has found, as Prometheus metrics."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from hopfleet.core.events import Blindness, Kind, Monitoring, Reading
from hopfleet.core.status import FleetStatus, RoundStatus
from hopfleet.mapfile.manifest import Manifest

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@dataclass
class Metrics:
    status: FleetStatus | None
    manifest: Manifest | None
    monitoring: Monitoring | None = None
    readings: Sequence[Reading] = ()

    def render(self) -> bytes:
        return generate_latest(self)

    def collect(self) -> Iterable[Metric]:
        if self.manifest:
            yield from _map(self.manifest)
        if self.monitoring:
            yield from _events(self.monitoring)
        if self.monitoring or self.readings:
            yield from _pairs(self.readings)
        if self.status:
            yield from _fleet(self.status)
            if self.status.round:
                yield from _round(self.status.round)
                yield from _routers(self.status.round)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"hopfleet_{name}", meaning, value)


def _family(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"hopfleet_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family


def _map(map_: Manifest) -> Iterator[Metric]:
    yield _gauge("map_version", "The latest map's number.", map_.version)
    yield _gauge("map_finished_timestamp_seconds", "When its round ended.", map_.finished)
    yield _gauge("map_duration_seconds", "How long its round took.", map_.finished - map_.started)
    yield _gauge("map_probes", "Probes that its round sent.", map_.probes)
    yield _gauge("map_links", "Links in it.", map_.links)
    yield _gauge("map_partial", "Whether it lacks what another round may have.", map_.partial)
    targets = {"traced": map_.traced, "unfinished": map_.targets - map_.traced}
    yield _family("map_targets", "Its targets.", "status", targets)
    if map_.estimate:
        accuracy = map_.estimate.path_accuracy.value
        yield _gauge("map_path_accuracy_ratio", "Its own estimate of right paths.", accuracy)
    for field, name, meaning in (
        ("asked", "asked", "Errors that its round asked of a router that was busy, or dropped."),
        ("answered", "answered", "Those that came back."),
        ("peak_per_s", "peak_per_second", "The most that it was asked in any second."),
        ("dropping", "dropping", "Whether it left a tenth unanswered."),
        ("overrun", "overrun", "Whether that peak exceeds its configured rate."),
    ):
        values = {load.router: getattr(load, field) for load in map_.loads}
        known = {router: value for router, value in values.items() if value is not None}
        yield _family(f"map_router_{name}", meaning, "router", known)


def _events(seen: Monitoring) -> Iterator[Metric]:
    totals = CounterMetricFamily("hopfleet_events", "Changes of the network.", labels=["kind"])
    for kind in Kind:
        totals.add_metric([kind], seen.totals.get(kind, 0))
    yield totals
    still_open = {str(kind): seen.open.get(kind, 0) for kind in Kind}
    yield _family(
        "open_events",
        "Outages that still hold, and other changes since the map.",
        "kind",
        still_open,
    )
    yield _gauge("planned_events", "Those that it leaves out for maintenance.", seen.planned)
    yield _gauge("monitor_silent_seconds", "Since the monitor last reported.", seen.silent_s)
    unwatched = {str(why): [*seen.unwatched.values()].count(why) for why in Blindness}
    yield _family("unwatched_vantages", "That run, but cannot monitor.", "why", unwatched)
    yield _gauge("unwatched_links", "Mapped, but with no flow to send.", seen.unwatched_links)
    yield _gauge("webhook_waiting_events", "Events that the webhook has yet to take.", seen.backlog)
    yield CounterMetricFamily("hopfleet_webhook_dropped_events", "From its queue.", seen.dropped)


def _pairs(readings: Sequence[Reading]) -> Iterator[Metric]:
    def family(name: str, meaning: str, value_of: Callable[[Reading], float | None]) -> Metric:
        made = GaugeMetricFamily(f"hopfleet_pair_{name}", meaning, labels=["vantage", "prefix"])
        for reading in readings:
            if (value := value_of(reading)) is not None:
                made.add_metric([reading.vantage, reading.prefix], value)
        return made

    yield family("reachable", "Whether a watched pair gets as far as mapped.", lambda r: r.reached)
    yield family("path_changed", "Whether it has left the mapped path.", lambda r: not r.as_mapped)
    yield family("planned", "Whether maintenance explains that.", lambda r: r.planned)
    yield family("hops", "The length of its path.", lambda r: len(r.hops))
    yield family("rtt_seconds", "To its farthest responder.", lambda r: r.rtt_ms and r.rtt_ms / 1e3)
    yield family("loss_ratio", "Of its round trips, at lossy links.", lambda r: r.loss)
    yield family("traced_timestamp_seconds", "When it was last traced.", lambda r: r.time)


def _fleet(status: FleetStatus) -> Iterator[Metric]:
    agents = {agent.name: agent.alive for agent in status.agents}
    replicas = {replica.name: replica.state == "up" for replica in status.replicas}
    yield _family("agent_up", "Whether the agent is asking for work.", "agent", agents)
    yield _family("replica_up", "Whether the replica is serving.", "replica", replicas)
    workers = {worker.name: worker.state in ("up", "slow") for worker in status.workers}
    yield _family("worker_up", "Whether the worker can take work.", "worker", workers)
    deaf = {agent.name: agent.deaf for agent in status.agents}
    yield _family("agent_deaf", "Whether its probes draw no replies at all.", "agent", deaf)
    for name, meaning in ("disk_free_bytes", "Room on its disk."), ("disk_bytes", "Its size."):
        sizes = {each.name: getattr(each, name) for each in status.replicas if each.disk_bytes}
        yield _family(f"replica_{name}", meaning, "replica", sizes)
    yield _gauge("budget_share_ratio", "The most of a budget that may be used.", status.share)
    yield _gauge("paused", "Whether probing is paused.", status.paused)
    yield _gauge(
        "round_refused",
        "Whether the status names a problem, such as a round that could not start.",
        bool(status.problem),
    )
    yield _gauge("round_running", "Whether a round is under way.", status.round is not None)


def _round(round_: RoundStatus) -> Iterator[Metric]:
    yield _gauge("round_number", "The running round.", round_.number)
    yield _family("round_phase", "1 for its phase.", "phase", {round_.phase: 1})
    yield _gauge("round_progress_ratio", "How much of its work is done.", round_.progress)
    yield _gauge("round_late_seconds", "Its expected overrun of the schedule.", round_.late_s)
    yield _gauge("round_waiting_probes", "Probes deferred for want of budget.", round_.waiting)
    # Each round has series of its own, so that no counter ever falls.
    number = str(round_.number)
    probes = CounterMetricFamily("hopfleet_round_probes", "Probes sent in it.", labels=["round"])
    probes.add_metric([number], round_.probes)
    events = CounterMetricFamily("hopfleet_round_events", "Its events.", labels=["round", "event"])
    for event, count in round_.counters.items():
        events.add_metric([number, event], count)
    yield from (probes, events)


def _routers(round_: RoundStatus) -> Iterator[Metric]:
    routers = {load.name or load.identity: load for load in reversed(round_.hottest)}
    for name, field, meaning in (
        ("router_replies_per_second", "replies_per_s", "A hot router's load."),
        ("router_budget_per_second", "rate", "Its budget."),
        ("router_waiting_probes", "waiting", "Probes deferred for it."),
        ("router_asked", "asked", "Errors that it has been asked for in this round."),
        ("router_answered", "replies", "Those that came back."),
        ("router_dropping", "is_dropping", "Whether it has left a tenth unanswered."),
        ("router_backed_off", "backed_off", "Whether it seems tighter than configured."),
    ):
        values = {router: getattr(load, field) for router, load in routers.items()}
        yield _family(name, meaning, "router", values)
