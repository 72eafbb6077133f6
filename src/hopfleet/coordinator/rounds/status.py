"""Sums the shards' reports into one account of the fleet."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Replica
from hopfleet.coordinator.replicas.crew import relays_among
from hopfleet.coordinator.rounds import pace
from hopfleet.coordinator.state import HELD, KEEPER, LEADER, STANDBY, Phase, Round, State, Tally
from hopfleet.coordinator.tallies import Tallies
from hopfleet.coordinator.view import ASK_TIMEOUT_S, REFRESH_S, View
from hopfleet.core.events import Blindness
from hopfleet.core.job import Schedule
from hopfleet.core.reports import RouterLoad, ShardStatus
from hopfleet.core.status import AgentStatus, FleetStatus, ReplicaStatus, RoundStatus, WorkerStatus
from hopfleet.net import Unavailable
from hopfleet.relay.calls import RELEASES
from hopfleet.store.server import ROOM_BYTES

MAX_HOTTEST = 50
STATUS_TIMEOUT_S = 2.0
RECORD_S = 3.0  # for the leader to note a map that the result store has
LISTING_TIMEOUT_S = 20.0
UNWATCHED_S = 90.0  # longer than a monitor takes to read a full-size map

_DOWN = calls.Health("down")


async def ask_shards(view: View) -> list[calls.ShardReport]:
    """The shards that answer in time. The view's tallies take note of them."""
    round = view.directory().round
    answers = await view.ask_shards(calls.SHARD_STATUS, STATUS_TIMEOUT_S)
    reports = [answer for answer in answers if answer]
    if round < STANDBY:
        view.tallies.note(round, [each.shard for each in reports])
    return reports


async def ask_replicas(view: View, replicas: Sequence[Replica] | None = None) -> list[calls.Health]:
    asked = view.config.replicas if replicas is None else replicas
    asking = (view.ask(each.address, calls.HEALTH, None) for each in asked)
    return [answer or _DOWN for answer in await asyncio.gather(*asking)]


async def _ask_all_replicas(view: View) -> tuple[tuple[Replica, ...], list[calls.Health]]:
    """With the newcomers of a growth, since one of them may lead."""
    listed, healths = view.config.replicas, await ask_replicas(view)
    newcomers = max((each.accepted for each in healths), key=len)[len(listed) :]
    return listed + newcomers, healths + await ask_replicas(view, newcomers)


async def _ask_crew(view: View) -> tuple[list[calls.WorkerReport], dict[str, str]]:
    """The workers that any replica knows, and the release of each agent that is on a relay."""
    replicas = view.config.addresses
    told, releases = await asyncio.gather(
        asyncio.gather(*(view.ask(each, calls.CREW, None) for each in replicas)),
        _ask_releases(view, replicas),
    )
    reports = sorted((each for some in told for each in some or ()), key=lambda r: not r.is_down)
    crew = [each for _, each in sorted({each.name: each for each in reports}.items())]
    return crew, releases | await _ask_releases(view, relays_among(crew))


async def _ask_releases(view: View, relays: Sequence[str]) -> dict[str, str]:
    told = await asyncio.gather(*(view.ask(each, RELEASES, None) for each in relays))
    return {name: release for each in told if each for name, release in each.items()}


def _workers(view: View, crew: Sequence[calls.WorkerReport]) -> Iterator[WorkerStatus]:
    keeper, seats, relays = view.seats.get(KEEPER), view.shards(), relays_among(crew)
    keeps = keeper.replica if keeper and view.duty and keeper.is_of(view.duty) else None
    for each in crew:
        state = "unfit" if each.trouble else "slow" if each.speed < 1 else "up"
        yield WorkerStatus(
            name=each.name,
            state="down" if each.is_down else state,
            keeper=each.name == keeps,
            shards=[n for n, seat in enumerate(seats) if seat and seat.replica == each.name],
            relay=each.address in relays,
            cores=each.machine.cores,
            address=each.address,
            release=each.release,
        )


async def _spread_counts(view: View, round: Round | None) -> None:
    """The record may be lost before the next leader has read the counts that are shown."""
    if round and round.phase is not Phase.PUBLISHED:
        shown = calls.Shown(round.number, round.tallies)
        await asyncio.gather(*(view.ask(at, calls.SHOWN, shown) for at in view.config.addresses))


async def _refresh(view: View) -> None:
    """It must name no older map than readers get, but still speak of a store without a majority."""
    version = 0
    with suppress(TimeoutError):
        version = (await asyncio.wait_for(view.store.highest(), ASK_TIMEOUT_S)).version
    await view.refresh()
    for _ in range(round(RECORD_S / REFRESH_S)):
        if view.state.last_published >= version:
            return
        await asyncio.sleep(REFRESH_S)
        await view.refresh()
    raise Unavailable("the fleet's record is old, and no leader has renewed it yet")


async def gather_status(view: View) -> FleetStatus:
    await _refresh(view)
    config, state, seats, leader = view.config, view.state, view.shards(), view.seats.get(LEADER)
    reports, (replicas, healths), (crew, releases), _ = await asyncio.gather(
        ask_shards(view),
        _ask_all_replicas(view),
        _ask_crew(view),
        _spread_counts(view, state.round),
    )
    shards = [each.shard for each in reports]
    alive = {name for shard in shards for name in shard.agents}
    deaf = {name for shard in shards for name in shard.deaf}
    blind = {name for shard in shards for name in shard.blind}
    told, marks = troubles(shards), _marks(shards)
    now, schedule = time.time(), state.schedule or config.schedule
    return FleetStatus(
        time=now,
        version=state.version or None,
        side_version=state.side or None,
        map_loads=state.manifest.loads if state.manifest else (),
        round=round_status(state, shards, view.tallies, now, schedule),
        next_round=state.next_start(schedule) or None,
        paused=state.paused,
        problem="; ".join(filter(None, [_problem(state, replicas, healths), awaiting(shards)]))
        or flapping(shards)
        or _unfit(crew)
        or _unwatched(state, reports)
        or _blinded(reports)
        or _first({name: why for name, why in told.items() if name not in alive}),
        share=reports[0].share if reports else config.job.share,
        agents=[
            AgentStatus(
                name,
                name in alive,
                name in deaf,
                name in blind,
                releases.get(name),
                told.get(name) or marks.get(name),
            )
            for each in reports[:1]
            for name in each.vantages
        ],
        replicas=[
            ReplicaStatus(
                name=replica.name,
                state=health.state,
                leader=bool(leader and leader.replica == replica.name),
                shards=[n for n, seat in enumerate(seats) if seat and seat.replica == replica.name],
                disk_free_bytes=health.disk_free_bytes,
                disk_bytes=health.disk_bytes,
                address=replica.address,
                release=health.release,
            )
            for replica, health in zip(replicas, healths, strict=True)
        ],
        workers=list(_workers(view, crew)),
    )


def _problem(
    state: State, replicas: Sequence[Replica], healths: Sequence[calls.Health]
) -> str | None:
    named = [(replica.name, health) for replica, health in zip(replicas, healths, strict=True)]
    troubles = [f"on {name}: {health.trouble}" for name, health in named if health.trouble]
    cuts = [f"{name} cannot reach {other}" for name, health in named for other in health.cut_from]
    if len({health.control for health in healths} - {None}) > 1:
        troubles.append("the replicas differ in `control`, and only a majority's counts")
    if state.held:
        kept = "".join(f". Agents remember a block of {each}" for each in state.kept)
        return HELD + kept
    if state.kept:
        troubles.append(
            f"agents keep a block of {', '.join(map(str, state.kept))} that the inputs have lost: "
            "block it again, or lift it with `hopfleet round reload --from NAME`"
        )
    stuck = None if state.round and state.round.unbuilt else state.stuck
    lesser = "; ".join(filter(None, [stuck or state.outage, *troubles, *cuts]))
    return state.problem or lack_of_room(replicas, healths) or lesser or None


def _unwatched(state: State, reports: Sequence[calls.ShardReport]) -> str | None:
    silent_s = max((each.unwatched_s for each in reports), default=0.0)
    if state.paused or silent_s < UNWATCHED_S:
        return None
    return f"nothing has monitored the network for {silent_s:.0f} s, so a failure raises no event"


def _blinded(reports: Sequence[calls.ShardReport]) -> str | None:
    """A new vantage is no problem, since the next round has it."""
    unwatched = {name: why for each in reports for name, why in each.unwatched.items()}
    for why, agents in {
        Blindness.LATE: "whose probes come too late",
        Blindness.MISSED: "that no kept map has",
    }.items():
        if names := sorted(name for name in unwatched if unwatched[name] is why):
            return f"nothing monitors the paths of agents {agents}: {_some(names)}"
    return None


def _some(names: Sequence[str]) -> str:
    return names[0] + f" and {len(names) - 1:,} more" * (len(names) > 1)


def _unfit(crew: Sequence[calls.WorkerReport]) -> str | None:
    troubled = (each for each in crew if each.trouble and not each.is_down)
    return "; ".join(f"on {each.name}: {each.trouble}" for each in troubled) or None


def flapping(shards: Sequence[ShardStatus]) -> str | None:
    if not (names := sorted({name for shard in shards for name in shard.flapping})):
        return None
    return f"agents keep restarting or losing touch within seconds: {_some(names)}"


def awaiting(shards: Sequence[ShardStatus]) -> str | None:
    if not (
        names := sorted({name for shard in shards if not shard.done for name in shard.awaited})
    ):
        return None
    return (
        f"most agents are away, so the round waits until half are back: {_some(names)}. To go on "
        "without them, take them out of the vantages file and run `hopfleet round reload`; "
        "`hopfleet round cancel` publishes what there is"
    )


def troubles(shards: Sequence[ShardStatus]) -> dict[str, str]:
    """By vantage. Shards measure each their own figures, so one speaks for all."""
    return {name: why for shard in reversed(shards) for name, why in shard.troubles.items()}


def _marks(shards: Sequence[ShardStatus]) -> dict[str, str]:
    marks: dict[str, str] = {}
    for shard in shards:
        marks |= dict.fromkeys(shard.blind, "a filter blinds it")
        marks |= dict.fromkeys(shard.deaf, "no replies reach it")
        marks |= dict.fromkeys(shard.flapping, "it keeps restarting or losing touch")
    return marks


def _first(troubles: Mapping[str, str]) -> str | None:
    return f"{_some(sorted(troubles))}: {troubles[min(troubles)]}" if troubles else None


def _remark(
    round: Round, tallies: Mapping[int, Tally], shards: Sequence[ShardStatus]
) -> str | None:
    if awaiting(shards):
        return "waiting for most of its agents"
    trouble = _first(troubles(shards))
    return pace.remark(round, tallies, shards) or (trouble and f"having trouble with {trouble}")


def is_cramped(health: calls.Health) -> bool:
    free = health.disk_free_bytes
    return health.state == "disk full" or (free is not None and free < ROOM_BYTES)


def lack_of_room(replicas: Sequence[Replica], healths: Sequence[calls.Health]) -> str | None:
    """Why no map can be published, if disks are what leaves the fleet without a majority."""
    full, sound = [], 0
    for replica, health in zip(replicas, healths, strict=True):
        if is_cramped(health):
            full.append(replica.name)
        else:
            sound += health.state == "up"
    if not full or 2 * sound > len(replicas):
        return None
    return f"the disk is full on {', '.join(full)}; rounds wait until there is room"


async def gather_identities(view: View) -> list[RouterLoad]:
    answers = await view.ask_shards(calls.SHARD_IDENTITIES, LISTING_TIMEOUT_S)
    if all(answer is None for answer in answers):
        raise Unavailable("no shard is running just now")
    return await asyncio.to_thread(summed, (load for each in answers for load in each or ()))


def round_status(
    state: State, shards: Sequence[ShardStatus], tallies: Tallies, now: float, schedule: Schedule
) -> RoundStatus | None:
    """`shards` are those that answered. The others count with what they had done before."""
    if (round := state.round) is None or round.phase is Phase.PUBLISHED:
        return None
    # Counters must not fall when this process restarts, so they are those that were recorded.
    by_shard = tallies.of(round)
    done, recorded = by_shard.values(), round.tallies.values()
    if round.phase is Phase.SEALED:
        phase, progress = "publishing", 1.0
    else:
        phase = "paused" if state.paused else "probing"
        progress = pace.progress(round, by_shard)
    last = None if round.side else state.manifest
    end = pace.expected_end(round, by_shard, last, now) if phase == "probing" else None
    due = state.next_start(schedule)
    return RoundStatus(
        number=round.number,
        side=round.side or None,
        phase=phase,
        started=round.started,
        expected_end=end,
        late_s=max(0.0, (end or now) - due) if due else 0.0,
        progress=progress,
        remark=_remark(round, by_shard, shards) if phase == "probing" else None,
        targets=sum(tally.targets for tally in done),
        targets_done=sum(tally.targets_done for tally in done),
        probes=sum(tally.probes for tally in recorded),
        probes_per_s=sum(shard.probes_per_s for shard in shards),
        waiting=sum(shard.waiting for shard in shards),
        counters=dict(sum((Counter(tally.counters) for tally in recorded), Counter[str]())),
        hottest=_shown(summed(load for shard in shards for load in shard.hottest)),
    )


def _shown(loads: list[RouterLoad]) -> list[RouterLoad]:
    """A router that drops may be idle just now."""
    return loads[:MAX_HOTTEST] + [load for load in loads[MAX_HOTTEST:] if load.is_dropping]


def summed(loads: Iterable[RouterLoad]) -> list[RouterLoad]:
    """One entry for each identity. Those most in demand come first."""
    totals: dict[str, RouterLoad] = {}
    for load in loads:
        if other := totals.get(load.identity):
            load = replace(
                load,
                replies=load.replies + other.replies,
                missed=load.missed + other.missed,
                replies_per_s=load.replies_per_s + other.replies_per_s,
                waiting=load.waiting + other.waiting,
                backed_off=load.backed_off or other.backed_off,
                known_s=max(load.known_s, other.known_s),
            )
        totals[load.identity] = load
    return sorted(totals.values(), key=lambda load: (-load.pressure, -load.replies))
