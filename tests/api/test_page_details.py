"""The page's figures say what they seem to, and it stays usable while it loads and redraws."""

import re

import pytest
from playwright.sync_api import expect

from hopfleet.api.backend import SavedMaps
from hopfleet.core.findings import Ending
from hopfleet.core.job import Focus
from hopfleet.mapfile.manifest import write_manifest
from tests.support.maps import Sketch, ip, prefix

LONG = list(range(100, 140))


@pytest.fixture(scope="module")
def rounds(tmp_path_factory):
    """Prefix 0, on a long path, is refused in the second. Prefix 1 leaves router 6, alias 5."""
    root = tmp_path_factory.mktemp("rounds")
    for version, ending, last in (1, Ending.DARK, 6), (2, Ending.UNREACHABLE, 8):
        sketch = Sketch(3, vantages=1)
        sketch.route(0, 0, LONG, ending)
        for flow in range(1, 5):
            sketch.probe(0, 0, [100, 200 + flow], flow=flow)
        sketch.route(0, 1, [1, last])
        sketch.route(0, 2, [1, 5])
        sketch.add("aliases", 5, 1, 6)
        sketch.build(root / str(version), version)
    return [root / "1", root / "2"]


@pytest.fixture
def opened(page, serve, rounds):
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(serve(SavedMaps(rounds)))
    expect(page.locator("#router .centre")).to_be_visible()
    expect(page.locator("#changes")).to_contain_text("Since map 1")
    return page


def test_another_ending_shows_in_the_history_and_the_changes(opened):
    opened.get_by_text("When did it change?").click()
    expect(opened.locator(".history .chip")).to_have_text(["another ending", "earliest"])
    expect(opened.locator(".history")).to_contain_text("unreachable (no route)")
    opened.get_by_role("tab", name="1 end otherwise").click()
    expect(opened.locator("#changes td")).to_have_text(
        [prefix(0), "dark", "unreachable (no route)"]
    )


def test_a_move_names_the_interface_that_the_old_path_had(opened):
    expect(opened.locator("#changes td .chip").first).to_have_text("link down, or routed round")
    opened.get_by_role("tab", name="prefixes moved").click()
    expect(opened.locator("#changes td")).to_have_text([prefix(1), ip(6), ip(8)])
    opened.locator("#changes").get_by_text(prefix(1)).click()
    opened.get_by_text("When did it change?").click()
    expect(opened.locator(".history")).to_contain_text(
        f"No longer through {ip(6)}Now through {ip(8)}"
    )


def test_a_time_stands_beside_its_address_also_on_a_phone(opened):
    hop = opened.locator("#path li").nth(2)
    for width in 1280, 360:
        opened.set_viewport_size({"width": width, "height": 800})
        time, address = (hop.locator(each).first.bounding_box() for each in (".time", ".who div"))
        assert address["y"] < time["y"] + time["height"] / 2 < address["y"] + address["height"]
        assert time["x"] + time["width"] < width


def test_a_click_shows_its_panel_and_back_returns_to_the_place(opened):
    last = opened.locator("#path .who").get_by_text(ip(LONG[-1]))
    last.click()
    expect(opened.locator("#router .centre")).to_have_text(ip(LONG[-1]))
    expect(opened.locator("#router .centre")).to_be_in_viewport()
    expect(last).not_to_be_in_viewport()
    opened.go_back()
    expect(last).to_be_in_viewport()


def test_one_form_leaves_another_alone(opened):
    opened.get_by_label("Changes toward").fill("2001:db8")
    opened.get_by_label("Router", exact=True).fill(ip(1))
    opened.keyboard.press("Enter")
    expect(opened.locator("#router .centre")).to_have_text(ip(1))
    assert opened.get_by_label("Changes toward").input_value() == "2001:db8"


def test_a_slow_path_is_given_up_for_the_next(opened):
    opened.route("**/path?*", lambda route: None)
    for number, event in (1, "request"), (2, "requestfailed"):
        opened.get_by_label("Target").fill(prefix(number))
        with opened.expect_event(event, lambda request: "/path?" in request.url):
            opened.keyboard.press("Enter")
    opened.unroute_all(behavior="ignoreErrors")


def test_the_accuracy_is_a_range_for_the_traced_targets(page, url):
    def with_an_estimate(route):
        accuracy = {"value": 0.1, "low": 0.03, "high": 0.1}
        changes = {"targets": 20, "traced": 2, "estimate": {"pairs": 2, "path_accuracy": accuracy}}
        route.fulfill(json=route.fetch().json() | changes)

    page.route("**/v1/maps/2?", with_an_estimate)
    page.goto(url)
    expect(page.locator("#summary")).to_contain_text(
        "30% to 100%of their paths right, by 2 sampled"
    )
    page.unroute_all(behavior="ignoreErrors")


def test_a_hot_routers_link_keeps_the_focus(page, url):
    page.goto(url)
    expect(page.locator("#router .centre")).to_be_visible()
    link = page.locator("#hottest a").element_handle()
    link.focus()
    link.wait_for_element_state("hidden")
    expect(page.locator("#hottest a")).to_be_focused()


def test_inferred_hops_and_ways_round_say_what_they_rest_on(page, url):
    page.goto(f"{url}/#vantage=v1&router={ip(2)}&router.drain=open")
    expect(page.locator("#path .evidence").nth(1)).to_have_attribute(
        "title", re.compile("1 flow to this prefix")
    )
    expect(page.locator("#router")).to_contain_text("0have a way round that they took")


def test_a_side_map_says_what_it_has_and_is_not_the_latest(page, serve, rounds, tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.route(0, 0, LONG, Ending.DARK)
    write_manifest(tmp_path, sketch.build(tmp_path, 3).manifest.as_side(Focus((64500,))))
    page.goto(serve(SavedMaps([*rounds, tmp_path])))
    expect(page.locator("#version option").first).to_have_text("Map 2, latest")
    page.locator("#version").select_option("3")
    expect(page.locator("#summary")).to_contain_text("side map, with only AS64500 from all")
    expect(page.locator("#changes")).to_contain_text("0 added, 0 removed")
    expect(page.locator("#changes")).to_contain_text("Map 3 is a side map of AS64500")
