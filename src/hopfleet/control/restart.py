"""Which etcd members may vote on the disks they have, when no quorum is running.

An acknowledged write is on a majority of disks, so while most disks are sound, the most advanced
of *all* the logs holds it. Only a bare majority that includes this log is started. A leader then
needs every one of their votes, and Raft gives none to a log that is behind the voter's own.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec

from hopfleet.control.wal import UNREADABLE, LogEnd

_BOOTSTRAP_TERM = 1  # a log that ends in it has never followed a leader


class Disk(msgspec.Struct, frozen=True):
    """What a member holds while its etcd is stopped."""

    visit: str  # random, and new after every stop, so that a plan cannot be used twice
    log: LogEnd | None
    learner: bool = False  # it may not record its own promotion
    crashed: bool = False  # etcd gave up on it, or on something else
    moved: bool = False  # its log has it at another address than it has now
    cut_from: frozenset[str] | None = None  # members that only others hear; None in old releases
    attempt: int = 0  # a plan needs all to be in the same, so each has given up any earlier one


class Plan(msgspec.Struct, frozen=True):
    visits: frozenset[str]  # of the members to start
    blank: frozenset[str]  # those of them that start with an empty directory
    new_cluster: bool = False
    after_move: bool = False
    irreplaceable: str | None = None  # the visit of one that has failed, and has no stand-in


class NoSafeRestart(Exception):
    """Any restart could lose acknowledged writes."""


def majority(members: int) -> int:
    return members // 2 + 1


def plan_restart(disks: Mapping[str, Disk]) -> Plan:
    """`disks` has every member, by name. Equal input gives every member the same plan."""

    def visits(names: Iterable[str]) -> frozenset[str]:
        return frozenset(disks[name].visit for name in names)

    if any(disk.moved for disk in disks.values()):
        # etcd takes a new address only with a quorum. The leader rebuilds all that it held.
        return Plan(visits(disks), blank=visits(disks), new_cluster=True, after_move=True)
    needed, logs = majority(len(disks)), _comparable_logs(disks)
    if len(logs) < needed:
        if all(disk.log is None or disk.log.term == _BOOTSTRAP_TERM for disk in disks.values()):
            return Plan(visits(disks), blank=visits(disks), new_cluster=True)
        raise NoSafeRestart(f"only {len(logs)} of {len(disks)} members hold the cluster's data")

    ranked = sorted(logs, key=lambda name: (logs[name], not disks[name].learner), reverse=True)
    ranked.sort(key=lambda name: disks[name].crashed)
    furthest = max(ranked, key=logs.__getitem__)
    ranked.remove(furthest)
    others, blank = ranked[: needed - 1], []

    # Where one of them may be unable to vote, a member that was passed over lends its vote. Its
    # own log may be too old to know the present members, and is dropped if it adds nothing.
    useless = _cut_from(furthest, disks) | {name for name in disks if disks[name].learner}
    unfit = [name for name in others if name in useless or disks[name].crashed]
    spares = sorted(disks.keys() - {furthest, *others} - useless)
    for name, spare in zip(unfit, spares, strict=False):
        if name not in useless and disks[spare].crashed and not has_earlier_release(disks):
            continue  # it is no better
        others[others.index(name)] = spare
        if spare not in logs or logs[spare] <= logs[name]:
            blank.append(spare)
    started = [furthest, *others]
    failed = (disks[n].visit for n in started if others and disks[n].crashed and n not in blank)
    return Plan(visits(started), blank=visits(blank), irreplaceable=next(failed, None))


def has_earlier_release(disks: Mapping[str, Disk]) -> bool:
    """It knows of no cuts or attempts, and must come to the same plan."""
    return any(disk.cut_from is None for disk in disks.values())


def _cut_from(one: str, disks: Mapping[str, Disk]) -> set[str]:
    if has_earlier_release(disks):
        return set()
    others = {name for name, disk in disks.items() if one in (disk.cut_from or ())}
    return others.union(disks[one].cut_from or ())


def _comparable_logs(disks: Mapping[str, Disk]) -> dict[str, LogEnd]:
    """Those of the cluster that most members belong to."""
    logs = {name: disk.log for name, disk in sorted(disks.items()) if disk.log}
    clusters = Counter(log.cluster for log in logs.values() if log.cluster != UNREADABLE)
    if not clusters:
        return {}
    [(cluster, _)] = clusters.most_common(1)
    # A learner that has received nothing yet has lost nothing: it gave its log up.
    given_up = {name: LogEnd(cluster, 0, 0) for name in sorted(disks) if disks[name].learner}
    return given_up | {name: log for name, log in logs.items() if log.cluster == cluster}
