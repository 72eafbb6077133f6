"""The web page in Chromium."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from hopfleet.api.backend import SavedMaps
from tests.support.maps import ip, prefix

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="needs chromium")
expect.set_options(timeout=30_000)


@pytest.fixture
def page():
    """Not shared: while Playwright runs, its thread cannot start another event loop."""
    with sync_playwright() as playwright:
        arguments = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        page = playwright.chromium.launch(executable_path=CHROMIUM, args=arguments).new_page()
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request.url))
        yield page
    assert not errors
    assert all(url.startswith("http://127.0.0.1:") for url in requests)


def test_a_running_fleet(page, url, fleet):
    fleet.published = 0
    page.goto(url)
    expect(page.locator("#no-map")).to_be_visible()
    for text in "Round 3", "25%", "1 of 2 up", "Down: v1", "c2 down":
        expect(page.locator("#round")).to_contain_text(text)
    expect(page.locator("#hottest")).to_contain_text('<b>"core')
    expect(page.locator("#hottest")).to_contain_text("42 / 100")
    expect(page.locator("#chart .series")).to_have_count(1)

    fleet.published = 1
    expect(page.locator("#changes")).to_contain_text("no earlier map")
    fleet.published = 2
    expect(page.locator("#changes")).to_contain_text("Since map 1")
    fleet.failure = OSError("no quorum")
    expect(page.locator("#trouble")).to_have_text("Not up to date: no quorum")


def test_exploring_saved_maps(page, serve, maps):
    page.goto(serve(SavedMaps(maps)))
    evidence = page.locator("#path .evidence")
    expect(evidence).to_have_text(["measured", "measured", "silent", "measured", "measured"])
    expect(page.locator("#path li").nth(2).locator(".node")).to_have_count(2)
    expect(page.locator("#path")).to_contain_text('<b>"core')
    expect(page.locator("#fleet")).to_be_hidden()

    page.get_by_label("Vantage").fill("v1")
    page.keyboard.press("Enter")
    expect(evidence.first).to_have_text("inferred")

    page.locator("#path .who").get_by_text(ip(2)).click()
    expect(page.get_by_label("Router", exact=True)).to_have_value(ip(2))
    expect(page.locator("#router .centre")).to_have_text('<b>"core')
    expect(page.locator("#router .neighbours")).to_contain_text(ip(7))
    page.get_by_text("that cross it").click()
    expect(page.locator("#router .halves")).to_contain_text(prefix(1))

    page.get_by_role("tab", name="links gone").click()
    expect(page.locator("#changes table")).to_contain_text(ip(6))
    expect(page.locator("#gaps table")).to_contain_text(prefix(2))
    page.get_by_label("Map").select_option("1")
    expect(page.locator("#router .neighbours")).to_contain_text(ip(6))

    page.get_by_label("Router", exact=True).fill("spare")  # in the inventory, and never seen
    page.keyboard.press("Enter")
    expect(page.locator("#router .centre")).to_have_text("spare")

    page.get_by_label("Target").fill("<img src=x>")
    page.keyboard.press("Enter")
    expect(page.locator("#path .error")).to_contain_text("'<img src=x>' is not an IPv6")
