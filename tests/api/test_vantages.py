"""Which vantages earn their place."""

from playwright.sync_api import expect

from hopfleet.api.backend import SavedMaps
from hopfleet.client import Client
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps import render


def test_a_link_is_a_vantages_own_if_no_other_path_has_it(tmp_path, serve, page):
    drawing = Drawing(vantages=3, access="gw#").link("gw0 x y core").link("gw1 up core")
    network = drawing.link("gw2 up").sites("core e#", 3, 2).network()
    url = serve(SavedMaps([simulate(network, network.job(), tmp_path).map_dir]))
    found = Client(url).vantages()
    told = [(it.name, it.only, it.links) for it in found.vantages]
    assert told[0] == ("v000", 3, 6) and {it[1:] for it in told[1:]} == {(1, 5)}
    assert [*render.vantages(found)][1].split()[:3] == ["v000", "3", "6"]
    page.goto(url)
    page.get_by_text("Which vantages earn their place?").click()
    expect(page.locator("#contents details tr").nth(1)).to_have_text("v00036")
