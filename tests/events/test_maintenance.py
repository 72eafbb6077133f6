"""Which events maintenance explains, and that it hides none for good."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from hopfleet.core import maintenance
from hopfleet.core.errors import InputError
from hopfleet.core.events import Example, Kind, Link, Reading
from hopfleet.core.maintenance import GRACE_S, Place, Window
from hopfleet.events import webhook
from hopfleet.events.log import EventLog, LogEntry, Query
from tests.store.conftest import cluster  # noqa: F401
from tests.store.test_events import Leader
from tests.support.events import change
from tests.support.simulated_loop import simulate

ROUTER = Window(since=100, until=200, places=(Place(frozenset(["b1", "b2"])),))
LINK = Window(since=100, until=200, places=(Place(frozenset(["b1"]), frozenset(["a1", "a2"])),))


def moved(before, after):
    return {"kind": Kind.REROUTED, "example": Example("v", "p", "t", before, after)}


def log_with(window):
    (log := EventLog()).apply(LogEntry(maintenance=log.maintained(window, 0)))
    return log


def report(log, *events):
    log.apply(entry := log.entry_for(events))
    return [each.planned for each in entry.events]


@pytest.mark.parametrize(
    ("fields", "by_router", "by_link"),
    [
        ({"near": "a2", "far": "b1"}, True, True),
        ({"near": "x", "far": "b1"}, True, False),
        ({"near": "b2", "far": "c", "kind": Kind.LOSS, "links": (Link("b2", "c"),)}, True, False),
        ({"near": "x", "far": "a1"}, False, False),
        ({"near": "a1", "far": "b1", "router": "b", "kind": Kind.ROUTER_DOWN}, True, False),
        ({"near": "b1", "far": "c", "router": "c", "kind": Kind.ROUTER_DOWN}, False, False),
        ({"near": "a1", "far": "b1", "kind": Kind.UNREACHABLE}, False, False),
        (moved(("a1", "b1", "c"), ("a1", "x", "c")), True, True),
        (moved(("a1", "b1", "c"), ("a1", "b1", "x")), False, False),
        ({"near": "a1", "far": "b1", "at": 99}, False, False),
        ({"near": "a1", "far": "b1", "at": 210}, False, False),
    ],
)
def test_it_explains_only_what_happens_there_and_then(fields, by_router, by_link):
    event = change("s", **{"at": 150} | fields)
    assert report(log_with(ROUTER), event) + report(log_with(LINK), event) == [by_router, by_link]


def test_an_end_is_told_if_its_beginning_was():
    log, place = log_with(ROUTER), {"near": "a1", "far": "b1"}
    assert report(log, change(1, at=50, **place), change(2, at=150, **place)) == [False, True]
    assert all(log.is_excused(each, 160) for each in log.events)
    assert report(log, change(1, "", 160, **place), change(2, "", 230, **place)) == [False, True]


def test_an_outage_that_outlasts_it_is_told_once_more():
    log, down = log_with(ROUTER), change(1, at=150, near="a1", far="b1")
    report(log, down)
    assert not log.overdue(199 + GRACE_S)
    log.apply(LogEntry(log.overdue(200 + GRACE_S)))
    assert [(it.id, it.planned, it.overdue) for it in log.events][1:] == [(2, False, True)]
    assert not log.overdue(1e9) and not report(log, down) and len(log.history(0)) == 1
    assert report(log, change(1, "", 500)) == [False]


def test_it_outlasts_a_leader_and_keeps_webhook_and_alerts_quiet(cluster, monkeypatch):  # noqa: F811
    async def post(_, event):
        posted.append((event.subject, event.overdue))

    async def scenario():
        await (await cluster.start()).settle()
        first, now = await Leader(cluster, 1, "url").ready(), time.time()
        declared = await first.maintain(replace(ROUTER, since=now - 9, until=now + 1000))
        first.running.cancel()
        leader = await Leader(cluster, 2, "url").ready()
        assert leader.page(Query()).maintenance == [declared]
        reading = Reading("v", "p", now, True, False, ("a1", "x"), 1.0, mapped=("a1", "b1"))
        await leader.report([change(n, at=now, near="a1", far=n) for n in ("b1", "c")], [reading])
        seen = leader.monitoring(0)
        assert (seen.open, seen.planned, seen.readings[0].planned) == ({"link_down": 1}, 1, True)
        await leader.maintain(Window(id=declared.id))
        monkeypatch.setattr(maintenance, "GRACE_S", 0.0)
        await leader.report([])
        assert leader.monitoring(0).open == {"link_down": 2}
        with pytest.raises(InputError, match="has ended"):
            await leader.maintain(declared)
        await asyncio.sleep(5)

    posted = []
    monkeypatch.setattr(webhook.Webhook, "post", post)
    simulate(scenario())
    assert posted == [("c", False), ("b1", True)]
