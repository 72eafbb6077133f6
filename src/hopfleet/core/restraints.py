"""What one job allows that another forbids."""

from collections.abc import Iterator

from hopfleet.core import addresses
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.job import Budget, Job

EXAMPLES = 3  # of each kind


def lifted(old: Job, new: Job) -> list[str]:
    """Each way in which `new` may send what `old` may not, to follow "it" or "would"."""
    before, after = old.settings, new.settings
    lifts = []
    if opened := Blocklist(new.blocklist).lacks(Blocklist(old.blocklist)):
        lifts.append(
            f"unblock {_some([f'{addresses.text(p.network)}/{p.length}' for p in opened])}"
        )
    if exceeds(after.budget, before.budget):
        lifts.append(f"raise the default budget to {_text(after.budget)}")
    if raised := list(dict.fromkeys(_raised_routers(old, new))):
        lifts.append(f"raise the budget of {_some(raised)}")
    if after.share > before.share:
        lifts.append(f"raise share to {after.share:g}")
    if after.packet_too_big and not before.packet_too_big:
        lifts.append("turn packet_too_big on")
    if after.monitor and not before.monitor:
        lifts.append("turn monitor on")
    return lifts


def _raised_routers(old: Job, new: Job) -> Iterator[str]:
    """An interface that leaves its router gains a budget of its own."""
    owners = {address: router for router in new.inventory for address in router.addresses}
    for router in old.inventory:
        heirs = [owners.pop(address, None) for address in router.addresses]
        is_split = len(heirs) > 1 and any(not heir or heir is not heirs[0] for heir in heirs)
        is_multiplied = bool(heirs[0] and heirs[0].per_source) and not router.per_source
        if is_split or is_multiplied or exceeds((heirs[0] or new.settings).budget, router.budget):
            yield router.name
    for router in owners.values():
        if exceeds(router.budget, old.settings.budget):
            yield router.name


def exceeds(budget: Budget, other: Budget) -> bool:
    return budget.rate > other.rate or budget.burst > other.burst


def _text(budget: Budget) -> str:
    return f"rate {budget.rate:g}, burst {budget.burst}"


def _some(names: list[str]) -> str:
    more = len(names) - EXAMPLES
    return ", ".join(names[:EXAMPLES]) + (f" and {more:,} more" if more > 0 else "")
