"""`hopfleet map --stay`, from a failed link to its event."""

import json
import signal
import subprocess

import pytest

from hopfleet.client import Client
from hopfleet.events.log import Query
from hopfleet.lab.drill import run_drill
from hopfleet.net import free_addresses
from tests.fleet.test_map import MAP
from tests.support.events import receiving


@pytest.mark.longest
def test_a_fleet_that_stays_reports_a_failed_link_and_its_return(site):
    (api,) = free_addresses(1)
    with receiving() as receiver:
        options = "--stay", f"--api={api}", f"--webhook={receiver.url}"
        fleet = site.start(*MAP, *options, stdout=subprocess.PIPE)
        assert fleet.stdout.readline().startswith("Map 1 is in out")
        drill = run_drill(site.network, site.emulator, api, print)
        assert not drill.failures() and Client(api).event_page(Query()).monitoring
        ids = [each.id for each in drill.events]
        site.eventually(lambda: [each["id"] for each in receiver.events][: len(ids)] == ids)
    assert "Of 2: " in site.run("trace", "--event=1", "--limit=2", "--state=state")

    fleet.send_signal(signal.SIGTERM)
    assert fleet.wait() == 0
    pair = drill.events[0].example
    path = site.run("path", "--state=state", f"--vantage={pair.vantage}", pair.prefix, "--json")
    assert json.loads(path)["events"][0]["kind"] == "link_down"


def test_a_webhook_needs_a_url_and_a_fleet_that_stays(site):
    assert "goes with --stay" in site.run(*MAP, "--webhook=x", status=2)
    assert "not an http or https URL" in site.run(*MAP, "--stay", "--webhook=x", status=2)
