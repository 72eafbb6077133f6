"""Events are scored against the emulator's changes."""

import pytest

from hopfleet.core.addresses import text
from hopfleet.core.events import Event, Kind
from hopfleet.lab.audit.events import score_events
from hopfleet.lab.emulator import changes
from hopfleet.lab.emulator.drawing import Drawing


@pytest.mark.parametrize(("failed", "mended", "is_false"), [(2, 0, 0), (1, 0, 1), (2, 1, 1)])
def test_a_router_is_down_only_if_all_its_links_are(failed, mended, is_false):
    drawing = Drawing().sites("core mid agg edge")
    network, [mid] = drawing.network(), drawing.routers("mid")
    links = network.edges["link"][network.edges["far"] == mid].tolist()
    log = [changes.Change(changes.Kind.LINK_DOWN, link, 1) for link in links[:failed]]
    log += [changes.Change(changes.Kind.LINK_UP, link, 2) for link in links[:mended]]
    times = {"last_normal": 3, "first_seen": 4, "confirmed": 5}
    place = {"router": "mid", "far": text(network.addresses_of(mid)[0])}
    event = Event(kind=Kind.ROUTER_DOWN, subject="router mid", state="down", **times, **place)
    score = score_events(network, log, [event])
    assert (len(score.false), len(score.named)) == (is_false, 1 - is_false)
