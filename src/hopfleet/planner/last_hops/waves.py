"""Probes that need not wait for one another."""

from collections.abc import Iterable, Iterator
from typing import TypeVar

from hopfleet.core.tasks import Tasks, Work
from hopfleet.planner.last_hops.asker import Unheard
from hopfleet.planner.probing import Unsent

T = TypeVar("T")


def doubling(total: int, first: int = 1) -> Iterator[range]:
    """The tries of a search that may end early, in waves that each double their number."""
    begun = 0
    while begun < total:
        yield range(begun, begun := min(max(2 * begun, first), total))


async def together(tasks: Tasks, works: Iterable[Work[T]]) -> list[T]:
    """Like `Tasks.gather`. Once all have ended, it raises what the first to fail did."""
    failures: list[type[Exception]] = []  # an instance would keep its frames in a cycle

    async def attempt(work: Work[T]) -> list[T]:
        try:
            return [await work]
        except (Unsent, Unheard) as error:
            failures.append(type(error))
            return []

    results = await tasks.gather(map(attempt, works))
    if failures:
        raise failures[0]
    return [result for [result] in results]
