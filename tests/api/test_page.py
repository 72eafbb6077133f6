"""The web page in Chromium."""

from playwright.sync_api import expect

from hopfleet.api.backend import SavedMaps
from hopfleet.core.status import FleetStatus, RoundStatus
from tests.support.maps import Sketch, ip, prefix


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
    expect(page.locator("#trouble")).to_contain_text("Not up to date: no quorum")


def test_exploring_saved_maps(page, serve, maps):
    page.goto(serve(SavedMaps(maps)))
    evidence = page.locator("#path .evidence")
    expect(evidence).to_have_text(["measured", "measured", "silent", "measured", "measured"])
    expect(page.locator("#path li").nth(2).locator(".node")).to_have_count(2)
    expect(page.locator("#path")).to_contain_text('<b>"core')
    expect(page.locator("#fleet")).to_be_hidden()

    page.get_by_label("Vantage", exact=True).fill("v1")
    page.keyboard.press("Enter")
    expect(evidence.first).to_have_text("inferred")
    expect(evidence.nth(2)).to_have_text("silent, inferred")

    page.locator("#path .who").get_by_text(ip(2)).click()
    expect(page.get_by_label("Router", exact=True)).to_have_value(ip(2))
    expect(page.locator("#router .centre")).to_have_text('<b>"core')
    expect(page.locator("#router .neighbours")).to_contain_text(ip(7))
    page.get_by_text("What draining it would touch").click()
    page.get_by_role("tab", name="2 prefixes", exact=True).click()
    expect(page.locator("#router .paged:visible")).to_contain_text(prefix(1))

    page.get_by_role("tab", name="links gone").click()
    expect(page.locator("#changes table")).to_contain_text(ip(6))
    expect(page.locator("#contents table")).to_contain_text(prefix(2))
    page.get_by_label("Map").select_option("1")
    expect(page.locator("#router .neighbours")).to_contain_text(ip(6))

    page.get_by_label("Router", exact=True).fill("spare")  # in the inventory, and never seen
    page.keyboard.press("Enter")
    expect(page.locator("#router .centre")).to_have_text("spare")

    page.get_by_label("Target").fill("<img src=x>")
    page.keyboard.press("Enter")
    expect(page.locator("#path .error")).to_contain_text("'<img src=x>' is not an IPv6")


def test_a_fleet_that_ends_says_so_and_how_to_see_its_map(page, serve, fleet):
    async def publishing():
        return FleetStatus(time=2, round=RoundStatus(number=1, phase="publishing", started=1))

    fleet.published, fleet.status = 0, publishing
    page.goto(serve(fleet))
    expect(page.locator("#round")).to_contain_text("the map is being built")
    expect(page.locator("#round")).not_to_contain_text("0 of 0")
    serve.stop()
    expect(page.locator("#trouble")).to_contain_text("The fleet has stopped")
    expect(page.locator("#trouble")).to_contain_text("hopfleet serve")
    expect(page.locator("#fleet")).to_be_hidden()


def test_figures_are_called_stale_while_the_api_hangs(page, url):
    page.goto(url)
    expect(page.locator("#round")).to_contain_text("Round 3")
    page.route("**/v1/**", lambda request: None)  # neither answered nor refused
    expect(page.locator("#trouble")).to_contain_text("does not answer. The figures below are from")
    expect(page.locator("#fleet")).to_have_class("stale")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#trouble")).to_be_hidden()


def test_a_copied_link_keeps_its_map_while_the_tab_follows_the_latest(page, url, fleet):
    fleet.published = 1
    page.goto(f"{url}/#vantage=v0&target={prefix(1)}")
    expect(page.locator("#path")).to_contain_text(ip(6))
    link = page.url
    fleet.published = 2
    expect(page.locator("#path")).to_contain_text(ip(7))
    (other := page.context.new_page()).goto(link)
    expect(other.locator("#path")).to_contain_text(ip(6))
    other.goto(link.replace("map=1", "map=9"))
    expect(other.locator("#no-map")).to_contain_text("Map 9 is not kept")
    expect(other.locator("#map")).to_be_hidden()


def test_a_router_opens_in_a_new_tab_with_the_rest_of_the_view(page, url):
    page.goto(f"{url}/#map=1&vantage=v0&target={prefix(1)}")
    with page.context.expect_page() as opened:
        page.locator("#path .who").get_by_text(ip(8)).click(modifiers=["Control"])
    expect(opened.value.locator("#router .centre")).to_have_text(ip(8))
    expect(opened.value.locator("#path")).to_contain_text(ip(6))


def test_a_paths_history_a_links_drain_and_filtered_changes(page, url):
    page.goto(f"{url}/#vantage=v0&target={prefix(1)}&router={ip(7)}")
    page.get_by_text("When did it change?").click()
    expect(page.locator(".history .chip")).to_have_text(["rerouted", "earliest"])
    expect(page.locator(".history")).to_contain_text(f"by {ip(6)}, and now by {ip(7)}")

    page.get_by_text("Interfaces and links").click()
    page.get_by_role("tab", name="links in").click()
    page.get_by_role("link", name="drain").click()
    expect(page.locator("#router")).to_contain_text(f"draining its link to {ip(7)}")
    page.get_by_role("tab", name="prefixes, no way round").click()
    expect(page.locator("#router .paged:visible")).to_contain_text(prefix(1))

    expect(page.get_by_role("tab", name="paths rerouted")).to_contain_text("1")
    page.get_by_label("Changes toward").fill(prefix(0))
    page.keyboard.press("Enter")
    expect(page.get_by_role("tab", name="paths rerouted")).to_contain_text("0")


def test_long_lists_are_paged_and_filtered(page, serve, tmp_path):
    for version in 1, 2:
        sketch = Sketch(130)
        for number in range(60):
            sketch.route(0, number, [1, 100 * version + number])
        sketch.build(tmp_path / str(version), version)
    page.goto(serve(SavedMaps([tmp_path / "1", tmp_path / "2"])))
    for panel, total in (page.locator("#changes"), 60), (page.locator("#contents"), 70):
        expect(panel.locator(".pager")).to_contain_text(f"50 of {total}")
        panel.get_by_role("button", name="Next").click()
        expect(panel.locator(".pager")).to_contain_text(f"{total} of {total}")
        expect(panel.locator("td:first-child")).to_have_count(total - 50)
    panel.get_by_role("tab", name="targets in all").click()
    expect(panel.locator(".pager")).to_contain_text("50 of 130")
    panel.get_by_label("Filter").fill("db8:81:")
    expect(panel.locator("td")).to_have_text([prefix(128)])


def test_a_long_name_can_be_read_whole(page, serve, tmp_path):
    name = "core1.ams_" * 19
    sketch = Sketch(inventory={name: [2], name.upper(): [3]})
    sketch.route(0, 0, [1, 2, 3])
    sketch.build(tmp_path)
    page.goto(serve(SavedMaps([tmp_path])))
    expect(page.get_by_text(name, exact=True)).to_have_count(4)
    expect(page.locator("#router .neighbours")).to_contain_text(name.upper())
    too_wide = "all => all.filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.outerHTML)"
    assert page.locator("html, section, .who, .who div, .even").evaluate_all(too_wide) == []
