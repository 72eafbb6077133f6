"""A router that drops shows in the status, the metrics and the page."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from hopfleet.client import Client
from hopfleet.coordinator.rounds import render
from hopfleet.core.reports import RouterLoad
from hopfleet.core.status import FleetStatus
from tests.api.conftest import Fleet
from tests.api.test_server import fetch
from tests.maps.test_loads import dropping
from tests.support.maps import ip


@pytest.fixture
def fleet(tmp_path):
    map_ = dropping().build(tmp_path)
    fleet = Fleet([map_.directory], 1)
    running, fleet.is_idle = fleet.status, False

    async def status():
        if fleet.is_idle:
            return FleetStatus(time=1.7e9, version=1, map_loads=map_.manifest.loads)
        found = await running()
        idle = RouterLoad(ip(5), "edge", 1, 100.0, 300, 0.0, 0, False, 30.0, missed=200)
        return replace(found, round=replace(found.round, hottest=found.round.hottest * 12 + [idle]))

    fleet.status = status
    return fleet


def test_the_status_and_the_metrics_have_both_counts(url, fleet):
    def lines():
        return [" ".join(line.split()) for line in render.status(Client(url).status())]

    assert any("edge 1 500 300" in line and "drops replies" in line for line in lines())
    metrics = fetch(url, "/metrics").body.decode().splitlines()
    for name, value in ("asked", 500), ("answered", 300), ("dropping", 1):
        assert f'hopfleet_router_{name}{{router="edge"}} {value}.0' in metrics
    for name, value in ("asked", 62), ("answered", 2), ("dropping", 1), ("overrun", 0):
        assert f'hopfleet_map_router_{name}{{router="core"}} {value}.0' in metrics
    fleet.is_idle = True
    assert "core 62 2 60 of 100 drops replies" in lines()
    assert Client(url).loads(match="core").routers == list(Client(url).manifest().loads[:1])


def test_the_page_shows_them_in_a_round_and_after_it(page, url, fleet):
    page.goto(url)
    expect(page.locator("#hottest tr").nth(1)).to_contain_text("edge drops replies0 / 10060%")
    expect(page.locator("#summary")).to_contain_text("routers dropped replies")
    expect(page.locator("#loads tr").nth(1).locator("td")).to_have_text(
        ["core drops replies", "62", "2", "60 / 100"]
    )
    fleet.is_idle = True
    expect(page.locator("#hottest tr").nth(1)).to_contain_text("core drops replies60 / 1003.2%")
    expect(page.locator("#hottest tr:has(.swatch.s0)")).to_contain_text("42 / 100100%")
