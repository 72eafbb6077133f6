"""Which machine should run each role.

A role wants a core. It goes where it would run fastest; then to a worker before the replicas, which
have the stores to keep; then to the emptiest.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple, TypeAlias

from hopfleet.coordinator.state import KEEPER, twin_of

REPLICAS = ""  # as one host: `succession` deals its roles out among them
WORTHWHILE = 1.5  # times as fast
EARLY = 0.5  # of a shard's work. Later, what a move undoes is not worth an evener load


Rank: TypeAlias = tuple[float, bool, float]


class Host(NamedTuple):
    name: str
    room: float  # in cores
    speed: float = 1.0  # below 1 if something other than the fleet holds its processes up


def _weight(role: str) -> int:
    return 2 if role.startswith(KEEPER) else 1  # with its helper


def _loads(hosted: Mapping[str, str]) -> Counter[str]:
    return Counter(host for role, host in hosted.items() for _ in range(_weight(role)))


def _rank(host: Host, load: int) -> Rank:
    """The less, the better. The first is by how much its roles are slowed down."""
    return max(1.0, load / host.room) / host.speed, host.name == REPLICAS, load / host.room


def _choices(
    role: str, hosted: Mapping[str, str], hosts: Sequence[Host]
) -> list[tuple[bool, Rank, str]]:
    loads, shunned = _loads(hosted), hosted.get(twin_of(role)) or None
    return sorted(
        (h.name == shunned, _rank(h, loads[h.name] + _weight(role)), h.name) for h in hosts
    )


def preferences(
    vacant: Sequence[str], hosted: Mapping[str, str], hosts: Sequence[Host]
) -> dict[str, list[str]]:
    """For each vacant role, the hosts to try. `hosted` says where the other roles are."""
    hosted, orders = dict(hosted), {}
    for role in sorted(vacant, key=_weight, reverse=True):
        orders[role] = [name for *_, name in _choices(role, hosted, hosts)]
        hosted[role] = orders[role][0]
    return orders


def misplaced(
    hosted: Mapping[str, str], hosts: Sequence[Host], progress: Mapping[str, float]
) -> list[str]:
    """Of the roles in `progress`, those that would gain by starting again. The worst come first."""
    loads, by_name, found = _loads(hosted), {host.name: host for host in hosts}, []
    for role, done in progress.items():
        if done >= 1 or (here := by_name.get(hosted.get(role, "?"))) is None:
            continue
        now = _rank(here, loads[here.name])
        shunned = here.name, hosted.get(twin_of(role)) or None
        others = (_rank(h, loads[h.name] + _weight(role)) for h in hosts if h.name not in shunned)
        best = min(others, default=now)
        if WORTHWHILE * best[0] <= now[0] or (best < now and done < EARLY):
            found.append((now, -done, role))
    return [role for *_, role in sorted(found, reverse=True)]
