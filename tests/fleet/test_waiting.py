"""`round cancel --wait`, against a `hopfleet map` that stops as soon as it has its map."""

import subprocess

import psutil

from hopfleet.net import free_addresses
from tests.fleet.test_map import MAP, SLOW, probing


def test_a_map_is_found_though_the_fleet_has_stopped(site):
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, f"--api={api}")
    probing(site, api)
    blocks = [site.directory / f"state/coordinator-{n}/building" for n in range(3)]
    for block in blocks:
        block.touch()
    waiting = site.start("round", "cancel", "--wait", "--state=state", stdout=subprocess.PIPE)
    log = site.directory / "state" / "fleet.log"
    site.eventually(lambda: "asked to cancel" in log.read_text() and "again" in log.read_text())
    psutil.Process(waiting.pid).suspend()
    for block in blocks:
        block.unlink()
    fleet.wait()
    psutil.Process(waiting.pid).resume()
    assert "Map 1 is published" in waiting.communicate()[0]
