"""Maps that traced nothing, in a deployed fleet."""

import json
from contextlib import ExitStack

from hopfleet.lab.emulator.drawing import Drawing
from tests.fleet.conftest import Site
from tests.fleet.test_mishaps import flawed
from tests.fleet.test_ways_out import short_round
from tests.support.deployment import Deployment


def test_the_fleet_serves_an_empty_map_above_its_latest(site):
    fleet = flawed(site, "a", "builders_die_or_hang")
    short_round(fleet)
    (site.directory / "trigger").touch()
    fleet.round("start")
    fleet.round("cancel")
    fleet.until(lambda status: "cannot be built" in (status.problem or ""))
    fleet.round("cancel")
    fleet.until(lambda status: status.round is None)
    assert fleet.client.versions() == [1, 2]
    assert fleet.client.manifest(2).is_empty
    assert fleet.client.manifest().version == 1


def test_rounds_that_are_cancelled_at_once_cost_neither_a_map_nor_what_it_taught(tmp_path):
    with ExitStack() as stack:
        site = Site(tmp_path, stack, Drawing().sites("core edge#", targets=2).network())
        fleet = Deployment(site, "a", "embedded", every_hours=0)
        fleet.round("reload")
        fleet.round("start", "--wait")
        fleet.round("pause")
        for _ in range(3):
            short_round(fleet)
        assert fleet.client.manifest().version == 4
        site.eventually(lambda: fleet.client.versions() in ([1, 4], [3, 4]))
        assert fleet.client.versions() == [1, 4]
        assert json.loads(fleet.round("start", "--dry-run", "--json"))["version"] == 1
        listing = "status", "--identities", "--json", "--config=fleet.toml"
        fleet.round("start")
        fleet.until(lambda status: status.round.targets)
        assert json.loads(site.run(*listing))  # before any probe, the keeper knows the routers
