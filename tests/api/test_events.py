"""Events at the API, the command and the page."""

import json
import re
import subprocess
import sys
import threading
import time
from itertools import islice
from unittest.mock import AsyncMock
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from hopfleet.api import feed
from hopfleet.client import Client, NotFound, Unavailable
from hopfleet.core.errors import HopfleetError
from hopfleet.core.events import Example, Kind
from hopfleet.core.maintenance import Window
from hopfleet.events.log import EventLog, LogEntry, Query
from tests.support.events import change
from tests.support.maps import ip, prefix

NOW = time.time()
EXAMPLE = Example(
    "v0", prefix(1), ip(80), (ip(1), ip(2), ip(7), ip(8)), (ip(1), ip(2), None, ip(6))
)
DOWN = change("l", at=NOW - 600, near=ip(2), far=ip(7), paths=1200, example=EXAMPLE)
UP = change("l", "", at=NOW - 60, near=ip(2), far=ip(7))


@pytest.fixture
def fleet(fleet):
    fleet.report(DOWN)
    return fleet


def command(*arguments):
    return [sys.executable, "-m", "hopfleet", *arguments]


def run(*arguments):
    done = subprocess.run(command(*arguments), capture_output=True, text=True)
    return done.stdout or done.stderr


def test_the_list_has_the_agreed_names(url, fleet):
    fleet.report(UP)
    with urlopen(f"{url}/v1/events?after=1") as response:
        (event,) = json.load(response)["events"]
    wanted = {"id": 2, "kind": "link_up", "first_seen": NOW - 65, "confirmed": NOW - 60}
    assert event.items() >= (wanted | {"near": ip(2), "far": ip(7)}).items()
    assert Client(url).event(1).example == EXAMPLE
    with pytest.raises(NotFound):
        Client(url).event(3)


def test_events_are_filtered_at_the_api_and_the_command(url, fleet):
    fleet.report(change("m", near=ip(4), far=ip(5), routers={ip(4): "edge"}, map=2))
    client = Client(url)
    assert [each.id for each in client.events(router='<b>"core')] == [1]
    assert [each.id for each in client.events(prefix=prefix(0))] == [2]
    assert re.fullmatch(r" +2 .* link edge > .*\n", run("events", f"--api={url}", "--as=AS64500"))
    assert "no inventory router" in run("events", f"--api={url}", "--router=cor")


def test_a_reader_can_wait_for_the_next(url, fleet):
    threading.Timer(0.3, fleet.report, [UP]).start()
    assert [each.id for each in Client(url).event_page(Query(1), wait_s=15).events] == [2]


def test_the_command_lists_follows_and_shows_one(url, fleet):
    with subprocess.Popen(command("events", "-f", f"--api={url}"), stdout=subprocess.PIPE) as tail:
        try:
            assert f"link {ip(2)} > {ip(7)} is down (paths: 1,200)" in str(tail.stdout.readline())
            fleet.report(UP)
            assert b"is up again" in tail.stdout.readline()
        finally:
            tail.kill()
    age = f"{5 + (time.time() - NOW) / 60:.1f}m"  # a long suite imports this well before
    for since in age, "1", time.strftime("%Y-%m-%d %H:%M", time.gmtime(NOW - 300)):
        assert re.fullmatch(r" +2 .* link_up .*\n", run("events", f"--api={url}", "--since", since))
    assert re.search(rf"3 +{ip(7)} +\*", run("events", "1", f"--api={url}"))
    assert "nothing is monitoring" in run("events", f"--api={url}", "--since=2")
    assert "is not an age" in run("events", f"--api={url}", "--since=lately")


def test_a_path_names_only_the_events_that_touched_it_since_its_round(url, fleet):
    began = Client(url).manifest().started
    fleet.report(
        change("before the round", at=began - 1, near=ip(1), far=ip(2)),
        change("its origin", kind=Kind.UNREACHABLE, asn=64500),
        change("another origin", kind=Kind.REROUTED, asn=64501, near=ip(2)),
        change("another vantage", kind=Kind.LATENCY, prefix=prefix(0), vantage="v1"),
    )
    assert [each.subject for each in Client(url).path("v0", prefix(0)).events] == ["its origin"]
    assert "is down" in run("path", "--vantage=v0", prefix(1), f"--api={url}")


def test_a_link_that_the_map_lacks_touches_the_paths_of_its_way_round(url, fleet):
    example = Example("v1", prefix(2), ip(80), (), (ip(1), ip(2), ip(70), ip(8)))
    for state in "down", "":
        fleet.report(change("new", state, near=ip(2), far=ip(70), example=example))
    told = [
        [it.kind for it in Client(url).path("v0", prefix(n)).events if it.subject == "new"]
        for n in (0, 1)
    ]
    assert told == [[], ["link_up"]]


def test_paths_and_health_are_served_while_events_cannot_be(url, fleet):
    async def no_leader(_):
        raise HopfleetError("no leader")

    fleet.events = no_leader
    with pytest.raises(Unavailable):
        list(Client(url).events())
    assert Client(url).path("v0", prefix(1)).hops
    with urlopen(Request(f"{url}/healthz", headers={"Host": "a.example"})) as response:
        assert response.status == 200


def test_a_stream_ends_once_it_cannot_be_kept_current(url, fleet, monkeypatch):
    async def no_leader(_):
        raise HopfleetError("no leader")

    with urlopen(f"{url}/v1/events/stream") as stream:
        assert stream.readline() == b"id: 1\n"
        fleet.events = no_leader
        monkeypatch.setattr(feed, "STALE_S", 1.0)
        assert len(list(islice(stream, 9))) < 9
    with pytest.raises(HTTPError, match="503"):
        urlopen(f"{url}/v1/events/stream")


def test_a_stream_from_before_a_restore_starts_over(url):
    with urlopen(f"{url}/v1/events/stream?after=7") as stream:
        assert stream.readline() == b"id: 1\n"


def test_the_page_drops_the_events_of_another_fleet(url, fleet, page):
    page.goto(url)
    expect(page.locator("#timeline circle.bad")).to_have_count(1)
    other = EventLog()
    other.apply(LogEntry(other.news([change(n, at=NOW, kind=Kind.REROUTED) for n in range(2)])))
    fleet.log = other
    expect(page.locator("#timeline circle.warn")).to_have_count(2)
    expect(page.locator("#timeline circle.bad")).to_have_count(0)


def test_the_metrics_have_events_and_watched_pairs(url):
    with urlopen(f"{url}/metrics") as response:
        lines = response.read().decode().splitlines()
    pair = f'{{prefix="{prefix(0)}",vantage="v0"}}'
    assert 'hopfleet_events_total{kind="link_down"} 1.0' in lines
    assert f"hopfleet_pair_reachable{pair} 0.0" in lines
    assert f"hopfleet_pair_rtt_seconds{pair} 0.012" in lines


def test_a_lost_pair_stays_in_the_metrics_while_no_leader_answers(url, fleet, monkeypatch):
    def scraped():
        with urlopen(f"{url}/metrics") as response:
            return re.findall(r"^hopfleet_pair_reachable\S* (.*)", response.read().decode(), re.M)

    monkeypatch.setattr(fleet, "time", time.time() - 100)
    assert scraped() == ["0.0"]
    monkeypatch.setattr(fleet, "monitoring", AsyncMock(return_value=None))
    assert scraped() == ["0.0"]
    monkeypatch.setattr(feed, "READING_S", 10)
    assert scraped() == []


def test_the_page_shows_events_as_they_come(url, fleet, page):
    page.goto(f"{url}/#vantage=v0&target={prefix(1)}&router={ip(7)}")
    expect(page.locator("#timeline circle.bad")).to_have_count(1)
    expect(page.locator("#monitoring")).to_have_text("not monitoring")
    expect(page.locator("#path-events")).to_contain_text("1 event has touched this path")
    fleet.report(UP, change("<b>", kind=Kind.REROUTED, at=NOW, asn=64501, vantage="<b>x"))
    expect(page.locator("#timeline circle")).to_have_count(3)
    expect(page.locator("#event-list tr").nth(1)).to_contain_text("AS64501 from <b>x")
    expect(page.locator("#path-events")).to_contain_text("2 events have touched this path")
    expect(page.locator("#router-events")).to_contain_text("2 events have touched this router")

    page.locator("#timeline circle.bad").click()
    page.reload()
    expect(page.locator("#event")).to_contain_text("It touches 1,200 paths")
    expect(page.locator("#event td .bad").first).to_have_text(ip(7))
    page.fill("#path-form [name=target]", prefix(0))
    page.click("#path-form button")
    expect(page.locator("#path")).to_contain_text(ip(5))
    expect(page.locator("#path-events")).to_be_empty()


def test_the_page_shows_loss_names_and_maintenance_as_text(url, fleet, page):
    names = {"routers": {ip(2): "<i>a"}, "labels": {ip(6): "<b>CID 7"}}
    fleet.report(
        change("x", "lossy", NOW, kind=Kind.LOSS, near=ip(2), far=ip(6), loss=0.3, **names)
    )
    window = Window(id=1, routers=("<u>b",), since=NOW, until=NOW + 1e5)

    async def events(query):
        return replace(fleet.log.page(query), maintenance=[window])

    fleet.events = events
    page.goto(url)
    expect(page.locator("#event-list tr").nth(1)).to_contain_text(
        f"<i>a → {ip(6)} <b>CID 7 loses 30%"
    )
    expect(page.locator("#monitoring")).to_contain_text("maintenance of <u>b until")


def test_a_phone_has_the_search_first_and_whole_labels_on_the_timeline(url, page):
    page.set_viewport_size({"width": 360, "height": 640})
    page.goto(url)
    expect(page.locator("#timeline .subject")).to_contain_text(f"{ip(2)} → {ip(7)}")
    expect(page.locator("#path-form button")).to_be_in_viewport()
    too_wide = "all => all.filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.outerHTML)"
    assert page.locator("html, #top section, .subject").evaluate_all(too_wide) == []


def test_only_an_operator_declares_maintenance(url, fleet, credentials):
    fleet.maintain = AsyncMock(side_effect=lambda window: window)
    operator = Client(url, token=fleet.grant("ops", "operate"))
    declared = operator.declare(["a"], [("b", "c")], NOW, note="d")
    assert (declared.routers, declared.links, declared.until) == (("a",), (("b", "c"),), NOW)
    assert "ops" in declared.by and operator.end_maintenance(3).id == 3
    for order in lambda it: it.declare(["a"], [], NOW), lambda it: it.end_maintenance(3):
        with pytest.raises(HopfleetError, match="operate"):
            order(Client(url, credentials))
