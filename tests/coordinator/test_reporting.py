"""A monitor under a leader of the release before."""

import asyncio
from unittest import mock

from hopfleet.coordinator import calls
from hopfleet.coordinator.rounds import reporting
from hopfleet.net import Refused
from tests.support.events import change


def test_it_starts_from_the_open_events_if_the_leader_keeps_no_history(monkeypatch):
    async def answer(_view, method, _request):
        if method is not calls.OPEN:
            raise Refused("unknown method")
        return [change(1)]

    monkeypatch.setattr(reporting, "ask_leader", answer)
    sink = reporting.FleetSink(mock.Mock(addresses=[]), "a")
    assert asyncio.run(sink.history(0.0)) == [change(1)]
