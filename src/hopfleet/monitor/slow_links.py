"""The links at which round trips have changed. One pair tells of each, for all that cross it."""

from collections.abc import Callable

from msgspec.structs import replace

from hopfleet.core.events import Event
from hopfleet.monitor.courses import Course
from hopfleet.monitor.impact import Impact

LAG_S = 300.0  # after a link's event has ended, in which other pairs may only now notice that


class SlowLinks:
    def __init__(self, impact: Impact) -> None:
        self._impact = impact
        # By far address: the last event, and whether its pair still crosses the link.
        self._told: dict[str, tuple[Event, Callable[[str], bool]]] = {}

    def take(self, event: Event, crosses: Callable[[str], bool]) -> None:
        self._told = {far: it for far, it in self._told.items() if it[0].subject != event.subject}
        self._told |= {each.far: (event, crosses) for each in event.links}

    def is_told(self, far: str, subject: str, now: float) -> bool:
        """By another pair's event."""
        if far not in self._told:
            return False
        event, crosses = self._told[far]
        is_current = bool(event.state) or now < event.confirmed + LAG_S
        return event.subject != subject and is_current and crosses(far)

    def placed(self, event: Event, course: Course, near: int, far: int) -> Event:
        """At the link between these hops."""
        link = course.link(near, far)
        touched = self._impact.between(course.ids[near], course.ids[far], course.flow_hop)
        return replace(event, near=link.near, far=link.far, links=(link,), **touched._asdict())
