"""Status and forecasts, for a person at a terminal."""

from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta

from hopfleet.core.orders import Preview
from hopfleet.core.reports import RouterLoad
from hopfleet.core.status import FleetStatus, Forecast, ReplicaStatus, RoundStatus, WorkerStatus
from hopfleet.maps.render import load_lines, table

MAX_ROWS = 10
ROUGH_GROWTH = 3


def status(fleet: FleetStatus) -> Iterator[str]:
    missing = [agent.name for agent in fleet.agents if not agent.alive]
    agents = f"{len(fleet.agents) - len(missing)} of {len(fleet.agents)} alive"
    if missing:
        agents += f"; missing {_some(missing)}"
    if deaf := [agent.name for agent in fleet.agents if agent.deaf]:
        agents += f"; no replies reach {_some(deaf)}"
    if blind := [agent.name for agent in fleet.agents if agent.blind]:
        agents += f"; a filter blinds {_some(blind)}"
    releases = Counter(agent.release for agent in fleet.agents if agent.release)
    for n, (release, count) in enumerate(releases.most_common()):
        names = [agent.name for agent in fleet.agents if agent.release == release]
        agents += f"; release {release} on {_some(names) if n else count}"
    upcoming = _moment(fleet.next_round) if fleet.next_round else "on request"
    rows = [
        ("latest map", fleet.version or "none"),
        *([("last side map", fleet.side_version)] if fleet.side_version else []),
        *(_round(fleet.round) if fleet.round else [("round", "none running")]),
        ("next round", "not while paused" if fleet.paused else upcoming),
        *([("problem", fleet.problem)] if fleet.problem else []),
        ("agents", agents if fleet.agents else "no shard has reported"),
    ]
    yield from table(rows, indent="")
    if troubled := [(agent.name, agent.trouble) for agent in fleet.agents if agent.trouble]:
        yield f"\nagents in trouble: {len(troubled):,}"
        yield from table(troubled[:MAX_ROWS])
    yield "\nreplicas"
    yield from table(
        (r.name, r.state, r.release or "", _room(r), "leader" * r.leader, _shards(r.shards))
        for r in fleet.replicas
    )
    if fleet.workers:
        yield "\nworkers"
        yield from table(map(_worker, fleet.workers))
    if fleet.round and fleet.round.hottest:
        yield f"\nhottest routers; the fleet may use {fleet.share:.0%} of each budget"
        dropping = [load for load in fleet.round.hottest[MAX_ROWS:] if load.is_dropping]
        yield from routers(fleet.round.hottest[:MAX_ROWS] + dropping[:MAX_ROWS], fleet.time)
    elif fleet.map_loads:
        yield f"\nrouters in map {fleet.version}; `hopfleet loads` lists all"
        yield from load_lines(fleet.map_loads[:MAX_ROWS])


def routers(loads: Sequence[RouterLoad], now: float) -> Iterator[str]:
    header = "identity", "name", "interfaces", "asked", "replies", "a second", "slots a reply"
    rows = (
        (
            load.identity,
            load.name,
            load.interfaces,
            f"{load.asked:,}",
            f"{load.replies:,}",
            f"{load.replies_per_s:.0f} of {load.rate:g}",
            f"{load.slots_per_reply:.1f}",
            f"{load.waiting:,}",
            f"{load.backlog_replies_per_s:.0f} a second" if load.backlog_s else "",
            _moment(now - load.known_s),
            ", ".join(
                ["drops replies"] * load.is_dropping + ["tighter than configured"] * load.backed_off
            ),
        )
        for load in loads
    )
    return table([(*header, "waiting", "under backlog", "known since", ""), *rows])


def forecast(answer: Forecast) -> Iterator[str]:
    yield (
        f"Going by map {answer.version}, a round of {answer.targets:,} targets would take about "
        f"{_span(answer.round_s)} and {answer.probes:,} probes."
    )
    if not 1 / ROUGH_GROWTH < answer.growth < ROUGH_GROWTH:
        yield f"That is {answer.growth:.4g} times its targets, so this may be off severalfold."
    rows = (
        (
            each.router,
            f"{each.replies:,}",
            _span(each.needed_s),
            f"{each.load:.0%} of {each.rate:g}",
        )
        for each in answer.hottest
    )
    yield from table([("router", "replies", "needs", "mean load"), *rows])


def preview(answer: Preview) -> Iterator[str]:
    if answer.inputs or answer.settings:
        yield f"A reload would take the files on {answer.source}. Nothing has been changed."
    else:
        yield "A reload would change nothing."
    for it in answer.inputs:
        counts = {"added": it.added, "removed": it.removed, "changed": it.changed}
        told = ", ".join(f"{count:,} {word}" for word, count in counts.items() if count)
        yield f"{it.part}: {told}; {it.after:,} in place of {it.before:,}"
        yield from (f"  {each}" for each in it.examples)
    yield from (*answer.settings, *answer.notes)


def _round(round: RoundStatus) -> Iterator[tuple[str, str]]:
    yield "round", f"{round.number}, {round.phase}, since {_moment(round.started)}"
    if round.side:
        yield "", f"a side map of {round.side}"
    if round.remark:
        yield "", round.remark
    if round.targets:
        yield (
            "progress",
            f"{int(100 * round.progress)}%; "
            f"{round.targets_done:,} of {round.targets:,} targets have their last hop",
        )
        yield "probes", f"{round.probes:,}; {round.probes_per_s:,.0f} a second"
        yield "deferred", f"{round.waiting:,} probes wait for budget"
    if round.expected_end:
        yield "expected end", f"about {_moment(round.expected_end)}"
    if round.late_s:
        held = sorted((each for each in round.hottest if each.waiting), key=lambda r: -r.waiting)
        names = ", ".join(each.name or each.identity for each in held[:3])
        yield "late", f"by {_span(round.late_s)}" + (f", held up by {names}" if names else "")


def _worker(worker: WorkerStatus) -> tuple[str, ...]:
    roles = "keeper" * worker.keeper, "relay" * worker.relay, _shards(worker.shards)
    machine = worker.name, worker.state, worker.release or "", f"{worker.cores} cores"
    return *machine, ", ".join(filter(None, roles))


def _some(names: Sequence[str]) -> str:
    return ", ".join(names[:MAX_ROWS]) + ", ..." * (len(names) > MAX_ROWS)


def _room(replica: ReplicaStatus) -> str:
    return "" if replica.disk_free_bytes is None else f"{replica.disk_free_bytes / 1e9:.1f} GB free"


def _shards(numbers: Sequence[int]) -> str:
    return f"shards {', '.join(map(str, numbers))}" if numbers else ""


def _moment(time: float) -> str:
    return datetime.fromtimestamp(time).astimezone().strftime("%Y-%m-%d %H:%M:%S %Z")


def _span(seconds: float) -> str:
    return str(timedelta(seconds=round(seconds)))
