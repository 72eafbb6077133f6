"""Reading events page after page, from a fleet's API or its disks."""

import logging
import time
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.events import Event
from hopfleet.events.log import Page, Query

WAIT_S = 5.0  # at the server, for the next event
PAUSE_S = 0.5  # after an answer without one

log = logging.getLogger(__name__)


def read_events(
    ask: Callable[[Query, float], Page],
    query: Query,
    *,
    follow: bool = False,
    warn: Callable[[str], None] = log.warning,
) -> Iterator[Event]:
    """Each one once, in order. With `follow` it never ends, and outlasts the fleet's outages."""
    is_failing = False
    while True:
        try:
            page = ask(query, WAIT_S * follow)
        except HopfleetError as error:
            if not follow or isinstance(error, InputError):
                raise
            if not is_failing:
                warn(f"{error}; trying again")
            is_failing = True
            time.sleep(PAUSE_S)
            continue
        is_failing = False
        if page.events and 0 < query.after < page.oldest - 1:
            warn(f"events {query.after + 1} to {page.oldest - 1} are no longer kept")
        yield from page.events
        if page.events:
            query = replace(query, after=page.events[-1].id)
        elif follow:
            time.sleep(PAUSE_S)
        else:
            return
