"""The page says what the commands say, and no more than it knows."""

import shutil
from urllib.parse import urlsplit

from playwright.sync_api import expect

from hopfleet.api.backend import SavedMaps
from hopfleet.core.findings import Ending
from hopfleet.maps import words
from hopfleet.maps.queries.drains import usage
from tests.support.events import change
from tests.support.maps import Sketch, ip, prefix


def test_a_link_that_went_out_of_use_is_not_just_called_down(page, serve, tmp_path):
    for version, moved in (1, 6), (2, 7):
        (sketch := Sketch(1, vantages=1)).route(0, 0, [1, 2, moved, 8, 9])
        sketch.build(tmp_path / str(version), version)
    page.goto(serve(SavedMaps([tmp_path / "1", tmp_path / "2"])))
    expect(page.locator("#changes td .chip").first).to_contain_text("down, or routed round")
    expect(page.locator("#overview .legend")).to_contain_text("has a link down, or routed round")


def test_every_basis_has_the_commands_words(page, url):
    def answer(route):
        route.fulfill(json=route.fetch().json() | {"basis": "disputed"})

    page.route("**/path?*", answer)
    page.goto(url)
    expect(page.locator("#path")).to_contain_text(f"basis: disputed ({words.BASES['disputed']})")
    page.unroute_all(behavior="ignoreErrors")


def test_a_history_says_whose_ending_it_shows(page, url):
    page.goto(f"{url}/#vantage=v1&target={prefix(0)}&path.history=open")
    expect(page.locator(".history li").first).to_contain_text(words.BORROWED)


def test_a_list_recovers_from_an_outage_in_which_nothing_monitors(page, serve, fleet, url):
    page.goto(f"{url}/#contents.tab=5")
    expect(page.locator("#monitoring .chip")).to_be_visible()
    expect(page.locator("#contents td")).to_have_count(3)
    serve.stop()
    page.locator("#contents").get_by_label("Filter").fill("db8:2:")
    expect(page.locator("#contents")).to_contain_text("The server is not there.")
    expect(page.locator("#trouble")).to_be_visible()
    expect(page.locator("#monitoring")).to_be_empty()
    serve(fleet, urlsplit(url).netloc)
    expect(page.locator("#contents td")).to_have_text([prefix(1)])


def test_the_events_filter_follows_a_pasted_link_and_back(page, url, fleet):
    fleet.report(change(1, near=ip(1), far=ip(2)), change(2, near=ip(2), far=ip(7)))
    page.goto(url)
    rows = page.locator("#event-list tr:has(td)")
    expect(rows).to_have_count(2)
    page.goto(f"{url}/#events.match={ip(7)}")
    expect(rows).to_have_count(1)
    page.go_back()
    expect(rows).to_have_count(2)


def test_an_unfinished_target_is_found_by_its_reason_or_an_address(page, serve, tmp_path):
    (sketch := Sketch(3, vantages=1)).route(0, 0, [1, 2, 9])
    sketch.add("ends", 1, Ending.BLOCKED, 0)
    url = serve(SavedMaps([sketch.build(tmp_path).directory]))
    for text in "Blocked", "2001:db8:2::beef":
        page.goto(f"{url}/#contents.tab=2&contents.match={text}")
        expect(page.locator("#contents").get_by_label("Filter")).to_have_value(text)
        expect(page.locator("#contents td a")).to_have_text([prefix(1)])


def test_a_number_that_is_no_as_gets_plain_words(page, url):
    page.goto(f"{url}/#as=9999999999")
    expect(page.locator("#as")).to_have_text("9999999999 is not a plain 32-bit AS number.")


def test_a_sampled_drain_of_a_partial_map_says_both(page, url, monkeypatch):
    monkeypatch.setattr(usage, "MAX_PATHS", 0)
    page.goto(f"{url}/#router={ip(2)}")
    page.get_by_text("What draining it would touch").click()
    partial = f"{words.PARTIAL}: 1 of 3 targets is unfinished"
    for said in "cannot tell of 3 paths with unknown hops", partial, "From a sample":
        expect(page.locator("#router")).to_contain_text(said)


def test_a_map_that_is_pruned_while_it_is_open_is_put_away(page, serve, maps, tmp_path):
    backend = SavedMaps([shutil.copytree(maps[0], tmp_path / "1"), maps[1]])
    page.goto(f"{serve(backend)}/#map=1")
    expect(page.locator("#path")).to_contain_text(ip(1))
    shutil.rmtree(backend._maps.pop(1)[1])
    expect(page.locator("#no-map")).to_contain_text("Map 1 is not kept here")
    expect(page.locator("#path")).to_be_empty()


def test_a_router_has_the_events_at_its_other_addresses(page, serve, fleet, tmp_path):
    (sketch := Sketch(2, vantages=1, inventory={"h": [200, 220]})).route(0, 0, [100, 200, 900])
    sketch.route(0, 1, [100, 300, 210, 800])
    sketch.add("identities", 210, 200)
    sketch.add("hosts", 200, 200)
    backend = SavedMaps([sketch.build(tmp_path).directory])
    backend.events = fleet.events
    fleet.report(*(change(n, near=ip(300), far=ip(n)) for n in (210, 220, 800)))
    page.goto(f"{serve(backend)}/#router=h")
    expect(page.locator("#router-events")).to_contain_text("2 events have touched this router")
