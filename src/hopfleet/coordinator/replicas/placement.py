"""Which machine should run each role.

A keeper shuns the other keeper's machine. Otherwise a role goes where it would run fastest; then
where one machine's loss leaves other shards probing; then to a worker before the replicas, which
have the stores to keep; then to the emptiest. That last reason alone moves no role that runs.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hopfleet.coordinator.state import KEEPER, PAIRED_FROM, twin_of

REPLICAS = ""  # as one host: `succession` deals its roles out among them
WORTHWHILE = 1.5  # times as fast
EARLY = 0.5  # of a shard's work. Later, what a move undoes is not worth a lesser gain
MOST_ON_ONE = 0.75  # of a large round's shards, whose successors are slow to start


class Host(NamedTuple):
    name: str
    room: float  # in cores
    speed: float = 1.0  # below 1 if something other than the fleet holds its processes up
    machine: str = ""  # the same for hosts that fail together
    is_open: bool = True  # to further roles

    def fails_with(self, other: "Host | None") -> bool:
        """Replicas on several machines fail with nothing."""
        mine = self.machine or self.name
        return bool(mine and other and mine == (other.machine or other.name))


class _Rank(NamedTuple):
    """The less, the better."""

    slowdown: float
    is_crowded: bool
    is_replicas: bool
    fill: float


class _Choice(NamedTuple):
    is_twins_worker: bool
    is_twins_machine: bool
    rank: _Rank
    name: str


def _is_keeper(role: str) -> bool:
    return role.startswith(KEEPER)


def _weight(role: str) -> int:
    return 2 if _is_keeper(role) else 1  # with its helper


def _choices(role: str, hosted: Mapping[str, str | None], hosts: Sequence[Host]) -> list[_Choice]:
    """The best first. `hosted` has all of the round's roles."""
    by_name = {host.name: host for host in hosts}
    others = {r: by_name[at] for r, at in hosted.items() if r != role and at in by_name}
    loads = Counter(host for other, host in others.items() for _ in range(_weight(other)))
    shards = Counter(host for other, host in others.items() if not _is_keeper(other))
    count, twin = sum(not _is_keeper(each) for each in hosted), others.get(twin_of(role))
    is_spread = count >= PAIRED_FROM and not _is_keeper(role)

    def choice(host: Host) -> _Choice:
        fill = (loads[host] + _weight(role)) / host.room
        together = 1 + sum(n for other, n in shards.items() if host.fails_with(other))
        is_crowded = is_spread and together > MOST_ON_ONE * count
        rank = _Rank(max(1.0, fill) / host.speed, is_crowded, host.name == REPLICAS, fill)
        return _Choice(
            host == twin and not rank.is_replicas, host.fails_with(twin), rank, host.name
        )

    return sorted(choice(host) for host in hosts if host.is_open or host.name == hosted[role])


def preferences(
    vacant: Sequence[str], hosted: Mapping[str, str | None], hosts: Sequence[Host]
) -> dict[str, list[str]]:
    """For each vacant role, the hosts to try. `hosted` says where the other roles are."""
    planned = {**hosted, **dict.fromkeys(vacant)}
    orders = {}
    for role in sorted(vacant, key=_weight, reverse=True):
        orders[role] = [each.name for each in _choices(role, planned, hosts)]
        planned[role] = orders[role][0]
    return orders


def misplaced(
    hosted: Mapping[str, str], hosts: Sequence[Host], progress: Mapping[str, float]
) -> list[str]:
    """Of the roles in `progress`, those that would gain by starting again. The worst placed come
    first, and of those the furthest ahead, since the round waits for the last."""
    found = []
    for role, done in progress.items():
        if done >= 1 or role not in hosted:
            continue
        ranks = {each.name: each.rank for each in _choices(role, hosted, hosts)}
        best = next(iter(ranks.values()))
        now = ranks.get(hosted[role], best)
        gains = best._replace(fill=now.fill) < now
        if WORTHWHILE * best.slowdown <= now.slowdown or (gains and done < EARLY):
            found.append((now, done, role))
    return [role for *_, role in sorted(found, reverse=True)]
