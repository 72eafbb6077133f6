"""Inputs that have lost so much that they may be damaged, as is a BGP dump after a restart."""

from hopfleet.core.job import Job
from hopfleet.core.prefix_table import prefix_keys

MOST_SHRINKAGE = 0.1


def losses(old: Job, new: Job, idle: set[str]) -> list[str]:
    """What `new` lacks of `old`, if that is much, to follow "would" or "will". The `idle` vantages
    had no part in the last map."""
    found = []
    before, after = (prefix_keys(job.targets.network, job.targets.length) for job in (old, new))
    lost = int((after.searchsorted(before, "right") == after.searchsorted(before)).sum())
    routes = [len(job.origins.asns) // 4 for job in (old, new)]
    if _has_shrunk(len(before), len(after)) or _is_most(lost, len(before)):
        found.append(f"drop {lost:,} of {len(before):,} targets")
    elif _has_shrunk(*routes):
        found.append(f"shrink the routing table from {routes[0]:,} to {routes[1]:,} prefixes")
    names = {each.name for each in old.vantages} - idle
    if _is_most(len(gone := names - {each.name for each in new.vantages}), len(names)):
        found.append(f"drop {len(gone):,} of {len(names):,} vantages")
    return found


def _is_most(lost: int, of: int) -> bool:
    return lost > max(of / 2, 1)  # one that gives way to another is an edit


def _has_shrunk(before: int, after: int) -> bool:
    return after < before and before - after >= MOST_SHRINKAGE * before
