"""Reading events page after page, from a fleet's API or its disks."""

import logging
import math
import time
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.events import Event
from hopfleet.events.log import Page, Query

WAIT_S = 5.0  # at the server, for the next event
PAUSE_S = 0.5  # after an answer without one

log = logging.getLogger(__name__)


def sequel(page: Page, last: Event) -> list[Event] | None:
    """What follows the last event seen, in a page that was asked to begin with it. None if the
    fleet has been put back to a backup since, and so gives out its ids again."""
    if page.oldest > last.id:
        return page.events
    return page.events[1:] if page.events[:1] == [last] else None


def read_events(
    ask: Callable[[Query, float], Page],
    query: Query,
    *,
    follow: bool = False,
    warn: Callable[[str], None] = log.warning,
) -> Iterator[Event]:
    """Each one once, in order. With `follow` it never ends, and outlasts the fleet's outages."""
    is_failing, last = False, None
    while True:
        try:
            page = ask(query, WAIT_S * follow)
            is_restored = last and sequel(ask(Query(last.id - 1, limit=1), 0), last) is None
        except HopfleetError as error:
            if not follow or isinstance(error, InputError):
                raise
            if not is_failing:
                warn(f"{error}; trying again")
            is_failing = True
            time.sleep(PAUSE_S)
            continue
        is_failing = False
        if last and is_restored:
            warn("the fleet was put back to a backup, and gives out its ids again")
            query = replace(query, after=0, since=math.nextafter(last.confirmed, math.inf))
            last = None
            continue
        if page.latest < query.after:
            warn(f"there is no event {query.after}, as after a restore: the last is {page.latest}")
            query = replace(query, after=page.latest)
        if page.events and 0 < query.after < page.oldest - 1:
            warn(f"events {query.after + 1} to {page.oldest - 1} are no longer kept")
        yield from page.events
        if page.events:
            last = page.events[-1]
            query = replace(query, after=last.id)
        elif follow:
            time.sleep(PAUSE_S)
        else:
            return
