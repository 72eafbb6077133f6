"""The page hides no open failure, and shows nothing as known that is not."""

import time

from playwright.sync_api import expect

from hopfleet.api.backend import SavedMaps
from hopfleet.core.events import Kind, Link
from hopfleet.core.findings import Ending
from hopfleet.evidence.ends import Basis
from hopfleet.maps import words
from tests.maps.test_changed_pairs import built, traced
from tests.maps.test_delays import timed
from tests.maps.test_thin_evidence import shifted
from tests.support.events import change
from tests.support.maps import Sketch, ip, prefix


def test_an_open_failure_keeps_its_lane(page, url, fleet):
    now = time.time()
    fleet.report(change("core", at=now - 90, near=ip(1), far=ip(2)))
    for state in "moved", "":
        fleet.report(*(change(n, state, now - 9, kind=Kind.REROUTED, asn=n) for n in range(1, 13)))
    page.goto(url)
    expect(page.locator("#timeline .subject").first).to_have_text(f"link down {ip(1)} → {ip(2)}")
    expect(page.locator("#timeline .lasted.bad")).to_have_count(1)
    expect(page.locator("#timeline")).to_contain_text("1 failure, 0 other changes. 5 more subjects")
    fleet.report(*(change(f"link {n}", at=now, near=ip(n), far=ip(2)) for n in range(20, 40)))
    expect(page.locator("#timeline .lasted.bad")).to_have_count(21)


def test_a_paths_warning_stays_while_the_server_is_frozen(page, url, fleet):
    fleet.report(change(1, near=ip(2), far=ip(7)))
    page.goto(f"{url}/#vantage=v0&target={prefix(1)}")
    warning = page.locator("#path-events")
    expect(warning).to_contain_text("1 event has touched this path")
    held = []
    page.route("**/v1/**", lambda route: held.append(route))
    page.get_by_label("Router", exact=True).fill(ip(1))
    with page.expect_request("**/path?*"):
        page.keyboard.press("Enter")
    assert "1 event has touched this path" in warning.inner_text()
    page.wait_for_timeout(100)
    for route in held:
        route.abort()
    expect(warning).to_contain_text("cannot tell just now whether more have")
    expect(warning).to_contain_text("1 event has touched this path")
    page.unroute_all(behavior="ignoreErrors")


def test_a_link_of_unknown_delay_is_not_drawn_like_a_quick_one(page, serve, tmp_path):
    map_ = timed(Sketch(1), 0, {10: 2, 20: 6, 30: 166, 40: 170}).build(tmp_path)
    page.goto(serve(SavedMaps([map_.directory])))
    expect(page.locator("#overview .legend")).to_contain_text("unknown delay")
    page.wait_for_function("() => document.querySelector('.graph')._cyreg?.cy.edges().length")
    drawn = page.evaluate(
        "() => document.querySelector('.graph')._cyreg.cy.edges()"
        ".map((edge) => [edge.data('source'), edge.style('line-style')])"
    )
    assert dict(drawn) == {ip(10): "solid", ip(20): "solid", ip(30): "dotted"}


def test_hops_that_were_only_not_probed_are_not_gone(page, serve, tmp_path):
    (new := Sketch(1, vantages=1)).probe(0, 0, [1, 2, 5])
    old = traced([1, 2, 3, 8, 9]).build(tmp_path / "1")
    maps = [old.directory, new.build(tmp_path / "2", 2, cancelled=True).directory]
    page.goto(f"{serve(SavedMaps(maps))}/#map=2&path.history=open")
    missed = page.locator(".history .note", has_text="Not seen this time")
    expect(missed).to_contain_text(f"{ip(8)} {ip(9)}")
    gone = page.locator(".history .note", has_text="No longer through").all_inner_texts()
    assert ip(9) not in "".join(gone)


def test_a_changes_row_has_two_addresses(page, serve, tmp_path):
    maps = [each.directory for each in built(tmp_path, *shifted())]
    page.goto(serve(SavedMaps(maps)))
    page.get_by_role("tab", name="paths rerouted").click()
    expect(page.locator("#changes td").nth(1)).to_have_text(ip(20) + ip(70))


def test_a_doubted_end_says_why(page, serve, tmp_path):
    (sketch := Sketch(2, vantages=1)).route(0, 0, [1, 2, 3], time=1.7e9)
    sketch.add("outdated", 0, 5)
    sketch.add("ends", 1, Ending.INCONCLUSIVE, 0, 0, 0, None, Basis.AMBIGUOUS, 5, 6)
    page.goto(serve(SavedMaps([sketch.build(tmp_path).directory])))
    expect(page.locator("#path")).to_contain_text(f"unfinished: {words.ENDINGS['unstable']}")
    expect(page.locator("#contents td")).to_have_text(
        [
            prefix(0),
            "unstable",
            f"perhaps {ip(3)}",
            prefix(1),
            "ambiguous",
            f"perhaps {ip(5)} or {ip(6)}",
        ]
    )
    expect(page.locator("#contents")).to_contain_text(words.ENDINGS["ambiguous"])


def test_a_dead_router_and_an_unused_link_are_told_apart(page, url, fleet):
    now, links = time.time(), (Link(ip(1), ip(2)), Link(ip(2), ip(7)))
    place = {"near": ip(1), "far": ip(2), "links": links, "alternatives": (Link(ip(7), ip(8)),)}
    fleet.report(
        change("router", at=now, kind=Kind.ROUTER_DOWN, router='<b>"core', **place),
        change("link", "unused", now, kind=Kind.LINK_UNUSED, near=ip(4), far=ip(5)),
    )
    page.goto(f"{url}/#event=1&router={ip(7)}")
    lanes = page.locator("#timeline .subject")
    expect(lanes.nth(0).locator(".chip.bad")).to_have_text("router down")
    expect(lanes.nth(0)).to_contain_text('<b>"core')
    expect(lanes.nth(1).locator(".chip.warn")).to_have_text("link unused")
    expect(page.locator("#event")).to_contain_text(f"{ip(2)} → {ip(7)}Or else")
    expect(page.locator("#router-events")).to_contain_text("1 event has touched this router")


def test_vantages_that_cannot_be_watched_are_named(page, url):
    def answer(route):
        changes = {"monitoring": True, "unwatched": {"v1": "late"}}
        route.fulfill(json=route.fetch().json() | changes)

    page.route("**/v1/events?*", answer)
    page.goto(url)
    expect(page.locator("#monitoring .warn")).to_have_attribute("title", "v1 (late)")
    page.unroute_all(behavior="ignoreErrors")
