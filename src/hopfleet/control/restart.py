"""Which etcd members may vote on the disks they have, when no quorum is running.

An acknowledged write is on a majority of disks, so while most disks are sound, the most advanced
of *all* the logs holds it. Only a bare majority that includes this log is started. A leader then
needs every one of their votes, and Raft gives none to a log that is behind the voter's own.
"""

from collections import Counter
from collections.abc import Mapping

import msgspec

from hopfleet.control.wal import UNREADABLE, LogEnd

_BOOTSTRAP_TERM = 1  # a log that ends in it has never followed a leader


class Disk(msgspec.Struct, frozen=True):
    """What a member holds while its etcd is stopped."""

    visit: str  # random, and new after every stop, so that a plan cannot be used twice
    log: LogEnd | None
    learner: bool = False  # it was not seen to be promoted
    crashed: bool = False  # etcd gave up on it, or on something else


class Plan(msgspec.Struct, frozen=True):
    visits: frozenset[str]  # of the disks to start
    new_cluster: bool


class NoSafeRestart(Exception):
    """Any restart could lose acknowledged writes."""


def majority(members: int) -> int:
    return members // 2 + 1


def plan_restart(disks: Mapping[str, Disk]) -> Plan:
    """`disks` has every member, by name. Equal input gives every member the same plan."""
    logs = {name: disk.log for name, disk in sorted(disks.items()) if disk.log}
    needed = majority(len(disks))
    clusters = Counter(log.cluster for log in logs.values() if log.cluster != UNREADABLE)
    cluster, copies = max(clusters.items(), key=lambda item: item[1], default=(0, 0))
    if copies < needed:
        if all(log.term == _BOOTSTRAP_TERM for log in logs.values()):
            return Plan(frozenset(disk.visit for disk in disks.values()), new_cluster=True)
        raise NoSafeRestart(f"only {copies} of {len(disks)} members still hold the cluster's data")
    logs = {name: log for name, log in logs.items() if log.cluster == cluster}
    ranked = sorted(logs, key=logs.__getitem__, reverse=True)
    ranked.sort(key=lambda name: (disks[name].learner, disks[name].crashed))
    furthest = max(ranked, key=logs.__getitem__)
    if disks[furthest].learner:
        raise NoSafeRestart(f"{furthest} has the most advanced log, but may have no vote")
    ranked.sort(key=lambda name: name != furthest)
    return Plan(frozenset(disks[name].visit for name in ranked[:needed]), new_cluster=False)
