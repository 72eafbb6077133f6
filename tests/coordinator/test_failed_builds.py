"""A round settles for its hop results only if room would not help."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from hopfleet.coordinator.calls import Health
from hopfleet.coordinator.processes import Crashed, Died
from hopfleet.coordinator.rounds import leader
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.errors import HopfleetError


@pytest.mark.parametrize(
    ("error", "health", "settles"),
    [
        (Died("killed"), "up", True),
        (HopfleetError("No space left on device"), "up", False),
        (Crashed("Bus error"), "disk full", False),
    ],
)
def test_a_cancel_gives_up_no_map_for_a_full_disk(monkeypatch, error, health, settles):
    async def change(edit):
        own._state = edit(own._state)

    own = SimpleNamespace(
        _state=State(round=Round(1, Phase.SEALED, 0.0)),
        _view=SimpleNamespace(replica="a"),
        _config=SimpleNamespace(names="a", replicas=[SimpleNamespace(name="a")]),
        _change=change,
    )
    monkeypatch.setattr(leader, "ask_replicas", lambda _: asyncio.sleep(0, [Health(health)]))
    with suppress(HopfleetError):
        asyncio.run(leader.Leader._note_failed_build(own, error))
    with suppress(HopfleetError):
        own._state = leader._cancelled(own._state)
    assert bool(own._state.round.unbuilt) == settles
