"""Answers about a round's outcome that are known to be wrong."""

import asyncio
from types import SimpleNamespace

from hopfleet.coordinator.backend import FleetBackend
from hopfleet.core.findings import Ending
from hopfleet.maps.questions import unfinished
from tests.support.known import known_issue
from tests.support.maps import Sketch


@known_issue("an unblocked target in a cancelled map")
def test_a_target_that_is_no_longer_blocked_is_cancelled(tmp_path):
    sketch = Sketch(1)  # whose job has no blocklist any more
    sketch.add("ends", 0, Ending.BLOCKED, 0, 0, 0, None)
    assert unfinished(sketch.build(tmp_path, cancelled=True)).reasons == {"cancelled": 1}


@known_issue("an outage's map is not in the fleet's API")
def test_the_fleet_lists_a_map_above_its_latest():
    async def latest():
        return 1

    async def kept(up_to):
        return [version for version in (1, 2) if version <= up_to]

    backend = object.__new__(FleetBackend)
    backend._view, backend._version = SimpleNamespace(store=SimpleNamespace(versions=kept)), latest
    assert asyncio.run(backend.versions()) == [1, 2]
