"""The page shows no data under a heading that it does not belong to, and a link holds the view."""

from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from hopfleet.api.backend import SavedMaps
from hopfleet.core.findings import Ending
from hopfleet.net.tokens import Scope, token_file
from tests.support.maps import Sketch, ip, prefix


def hang(route):
    """Neither answered nor refused."""


def fail(route):
    route.fulfill(status=503, json={"error": "no quorum"})


@pytest.mark.parametrize("trouble", [hang, fail])
def test_a_maps_data_goes_with_its_heading(page, url, trouble):
    page.goto(f"{url}/#target={prefix(1)}")
    expect(page.locator("#path")).to_contain_text(ip(7))
    page.route("**/v1/maps/1?*", trouble)
    page.get_by_label("Map").select_option("1")
    assert ip(7) not in page.locator("main").text_content()
    expect(page.locator("#summary")).to_be_empty()
    page.unroute_all(behavior="ignoreErrors")


def test_a_graph_may_be_put_away_before_it_is_drawn(page, url):
    page.goto(url)
    page.get_by_role("button", name="ASes").wait_for()
    page.locator("#overview .views").evaluate("v => [0, 1, 0].forEach(n => v.children[n].click())")
    expect(page.locator("#overview canvas").first).to_be_visible()
    page.get_by_label("Map").select_option("1")
    expect(page.locator("#changes")).to_contain_text("no earlier map")
    expect(page.locator("#overview canvas").first).to_be_visible()


def test_an_open_page_needs_no_more_files_from_its_server(page, url):
    held = []
    page.route("**/v1/maps/*/overview*", lambda route: held.append(route))
    page.goto(url)
    while not held:
        page.wait_for_timeout(50)
    page.route("**/*.js", lambda route: route.abort())
    held[0].continue_()
    expect(page.locator("#overview canvas").first).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")


def test_a_path_goes_when_another_is_asked_for(page, url):
    page.goto(url)
    expect(page.locator("#path")).to_contain_text(ip(1))
    page.route("**/path?*", hang)
    page.get_by_label("Vantage", exact=True).fill("v1")
    page.keyboard.press("Enter")
    expect(page.locator("#path")).to_have_text("Loading…")
    page.unroute_all(behavior="ignoreErrors")


def two_maps(tmp_path, versions):
    for name, (version, count, last) in zip("ab", versions, strict=True):
        sketch = Sketch(count)
        for number in range(count):
            sketch.route(0, number, [1, last, 9])
        sketch.build(tmp_path / name, version)
    return tmp_path / "a", tmp_path / "b"


def test_a_target_that_a_map_lacks_leaves_no_router_and_keeps_its_history(page, serve, tmp_path):
    url = serve(SavedMaps(two_maps(tmp_path, [(1, 3, 5), (2, 2, 6)])))
    page.goto(f"{url}/#map=1&target={prefix(2)}")
    expect(page.locator("#router .centre")).to_have_text(ip(5))
    page.get_by_label("Map").select_option("2")
    expect(page.locator("#path .error")).to_contain_text("no target of map 2")
    expect(page.locator("#router")).to_be_empty()
    page.get_by_text("When did it change?").click()
    expect(page.locator(".history .chip")).to_have_text(["not in this map", "earliest"])


def test_another_map_under_the_same_number_replaces_all(page, serve, tmp_path):
    first, second = two_maps(tmp_path, [(1, 3, 5), (1, 2, 6)])
    page.goto(url := serve(SavedMaps([first])))
    expect(page.locator("#path")).to_contain_text(ip(5))
    serve.stop()
    serve(SavedMaps([second]), urlsplit(url).netloc)
    expect(page.locator("#summary")).to_contain_text("of 2 targets")
    expect(page.locator("#router .centre")).to_have_text(ip(6))
    assert ip(5) not in page.locator("main").text_content()


@pytest.fixture
def lists(serve, tmp_path):
    sketch = Sketch(130)
    sketch.route(0, 0, [1, 2, 3])
    for number in range(1, 8):
        sketch.add("ends", number, Ending.BLOCKED, 0, 0, 0, None)
    sketch.build(tmp_path)
    return serve(SavedMaps([tmp_path]))


def test_a_slow_filter_cannot_be_paged_past_its_matches(page, lists):
    page.goto(lists)
    contents, held = page.locator("#contents"), []
    expect(contents.locator(".pager")).to_contain_text("50 of 129")
    page.route("**/unfinished?*", lambda route: held.append(route))
    for text in "db8", "db8:8", "db8:81", "db8:81:", "8:81:", ":81:", "b8:81:":
        contents.get_by_label("Filter").fill(text)
    expect(contents.get_by_role("button", name="Next")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")
    contents.get_by_label("Filter").fill("blocked")
    expect(contents.locator(".pager")).to_contain_text("7 of 7")


def test_a_link_holds_folds_tabs_and_pages(page, lists):
    page.goto(lists)
    page.get_by_role("tab", name="targets in all").click()
    page.locator("#contents").get_by_role("button", name="Next").click()
    page.get_by_text("When did it change?").click()
    page.get_by_text("What draining it would touch").click()
    page.get_by_role("tab", name="1 prefixes", exact=True).click()
    (other := page.context.new_page()).goto(page.url)
    expect(other.locator("#contents .pager")).to_contain_text("100 of 130")
    expect(other.locator(".history")).to_be_visible()
    expect(other.locator("#router .paged:visible")).to_contain_text(prefix(0))


def test_back_keeps_an_entrys_map_after_a_new_round(page, url, fleet):
    fleet.published = 1
    page.goto(f"{url}/#target={prefix(1)}")
    page.locator("#path .who").get_by_text(ip(8)).click()
    fleet.published = 2
    expect(page.locator("#path")).to_contain_text(ip(7))
    page.go_back()
    expect(page.locator("#path")).to_contain_text(ip(6))
    expect(page.get_by_label("Map")).to_have_value("1")


def test_it_works_over_https_with_the_token(page, serve, fleet, credentials):
    port = urlsplit(serve(fleet, "0.0.0.0:0")).port
    login = {"username": "", "password": token_file(credentials, Scope.TRACE).read_text().strip()}
    context = page.context.browser.new_context(ignore_https_errors=True, http_credentials=login)
    (secure := context.new_page()).goto(f"https://127.0.0.1:{port}/#target={prefix(1)}")
    expect(secure.locator("#path")).to_contain_text(ip(7))
    secure.get_by_label("Map").select_option("1")
    expect(secure.locator("#path")).to_contain_text(ip(6))


def test_a_map_that_was_overtaken_and_fails_leaves_no_data_under_its_heading(page, url, serve):
    page.goto(f"{url}/#target={prefix(1)}")
    expect(page.locator("#path")).to_contain_text(ip(7))
    held = []
    page.route("**/v1/maps/1?*", lambda route: held.append(route))
    for version in "12":
        page.get_by_label("Map").select_option(version)
    expect(page.locator("#path")).to_contain_text(ip(7))
    serve.stop()
    held.pop().abort()
    expect(page.locator("#trouble")).to_be_visible()
    page.get_by_label("Map").select_option("1")
    assert ip(7) not in page.locator("main").text_content()
    page.unroute_all(behavior="ignoreErrors")


def test_a_link_does_not_open_another_fleets_map_of_the_same_number(page, serve, tmp_path):
    first, second = (
        serve(SavedMaps([each])) for each in two_maps(tmp_path, [(1, 3, 5), (1, 2, 6)])
    )
    page.goto(first)
    expect(page.locator("#path")).to_contain_text(ip(5))
    page.goto(page.url.replace(first, second))
    expect(page.locator("#no-map")).to_contain_text("another map 1")
    page.get_by_label("Map").select_option("1")
    expect(page.locator("#path")).to_contain_text(ip(6))
