"""Declared work on routers and links, whose events page nobody."""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import msgspec
from msgspec.structs import replace

from hopfleet.core.events import Event, Kind

MAX_WINDOWS = 1000  # that have not ended
MAX_ADDRESSES = 20_000  # of one
LONGEST_S = 31 * 86400.0  # from now until its end
GRACE_S = 180.0  # after its end, for the monitor to see that all is back


class Place(msgspec.Struct, frozen=True):
    """A router's addresses; or a link's in one direction, with those of the router before it."""

    far: frozenset[str]
    near: frozenset[str] | None = None

    def has(self, near: str | None, far: str | None) -> bool:
        if self.near is None:
            return near in self.far or far in self.far
        return near in self.near and far in self.far


def crosses(places: Iterable[Place], hops: Sequence[str | None]) -> bool:
    steps = [*pairwise([None, *filter(None, hops)])]
    return any(place.has(*step) for place in places for step in steps)


class Window(msgspec.Struct, frozen=True, kw_only=True):
    """Times are Unix seconds."""

    id: int = 0  # given when it is saved
    routers: tuple[str, ...] = ()
    links: tuple[tuple[str, str], ...] = ()
    since: float = 0.0
    until: float = 0.0
    note: str = ""
    by: str = ""
    places: tuple[Place, ...] = ()  # as the latest map had them then; left out of answers

    @property
    def shown(self) -> "Window":
        return replace(self, places=())

    def holds(self, now: float) -> bool:
        return self.since <= min(now, self.until) and now < self.until + GRACE_S

    def covers(self, event: Event) -> bool:
        """A customer that is cut off is no part of the plan."""
        if event.router:
            return any(it.near is None and event.far in it.far for it in self.places)
        if event.is_at_link:
            links = ((it.near, it.far) for it in event.links + event.alternatives)
            ends = [(event.near, event.far), *links]
            return any(place.has(*each) for place in self.places for each in ends)
        if event.kind is not Kind.REROUTED or not event.example:
            return False
        return self.explains(event.example.before, event.example.after)

    def explains(self, before: Sequence[str | None], after: Sequence[str | None]) -> bool:
        """Whether a flow has left the work."""
        return any(crosses([it], before) and not crosses([it], after) for it in self.places)
