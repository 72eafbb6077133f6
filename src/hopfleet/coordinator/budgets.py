"""Budgets as agents keep them for the fleet, so that a restore forgets no cut."""

from collections.abc import Iterable, Iterator

import msgspec

from hopfleet.coordinator.copies import RESTRAINTS
from hopfleet.coordinator.seals import Seals
from hopfleet.core.history import Budgets, Memory
from hopfleet.core.job import Job, Parts


def budgets_of(job: Job) -> Parts:
    """Agents keep the blocklist itself."""
    parts = job.standing.parts if job.standing else {}
    return {part: parts[part] for part in sorted(parts.keys() & RESTRAINTS - {"blocklist"})}


def handed_back(memories: Iterable[Memory], seals: Seals, fleet: set[int]) -> Iterator[Budgets]:
    for body in filter(None, (seals.opened(each.budgets) for each in memories)):
        if fleet & {*(budgets := msgspec.msgpack.decode(body, type=Budgets)).fleet}:
            yield budgets


def lost_cuts(recalled: Parts, job: Job) -> list[str]:
    """What may be stricter than the job. Of the inventory, only a digest is known."""
    cuts = []
    for part, now in budgets_of(job).items():
        if (then := recalled.get(part, now)) == now:
            continue
        if not (isinstance(then, int | float) and isinstance(now, int | float)):
            cuts.append(f"another {part} file")
        elif then < now:
            cuts.append(f"{part} = {msgspec.json.encode(then).decode()}")
    return cuts
