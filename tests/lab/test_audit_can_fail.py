"""The whole fleet with its leases off, which only this test can arrange, fails the audit."""

import struct

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from hopfleet.budget.calendar import Calendar
from hopfleet.budget.pricing.misses import Misses
from hopfleet.planner.checks.gaps import Gaps
from hopfleet.planner.checks.rechecks import Rechecks
from hopfleet.planner.paths.tracing.proving import Proving
from tests.support.lab import tiny
from tests.support.scripted import Round

UNLEASED_S = 70  # a fleet that keeps overrunning routers keeps asking them again


class NoLeases(Calendar):
    """Lets every probe go at once."""

    def book(self, booking, now, authority_until):
        slots = super().book(replace(booking, claims=b"", answers=b""), now, authority_until)
        at_once = now + booking.queue_lead_s
        packed = [struct.pack("qd", id, at_once) for id in msgpack.decode(booking.claims)]
        return replace(slots, packed=b"".join(packed))


def turn_leases_off(monkeypatch):
    def pack_ids(claims):
        return msgpack.encode([id for id, *_ in claims])

    monkeypatch.setattr("hopfleet.budget.keeper.keeper.Calendar", NoLeases)
    monkeypatch.setattr("hopfleet.budget.pricing.booker.pack", pack_ids)


def test_without_leases_the_audit_finds_overruns(tmp_path, monkeypatch):
    network = tiny(1, agents=12, prefixes=400)
    Round(network, network.job(), tmp_path / "leased").check_promises()

    turn_leases_off(monkeypatch)
    score = Round(network, network.job(), tmp_path / "unleased", limit_s=UNLEASED_S).score
    assert "overruns" in score.failures()
    assert score.load.overruns_known > 0


def test_without_leases_the_audit_finds_false_silent_hops(tmp_path, monkeypatch):
    """Repeats and the map's doubts would expose the lost replies, so they are off here."""

    async def believe(*_):
        return True

    async def hear_nobody(*_):
        return []

    for repeats in "_stays_silent", "_outlasts_limit", "_ends_repeat":
        monkeypatch.setattr(Proving, repeats, believe)
    monkeypatch.setattr(Rechecks, "_start", lambda *_: None)
    monkeypatch.setattr(Gaps, "_ask_again", hear_nobody)
    monkeypatch.setattr(Misses, "_suspect", lambda *_: None)
    none = np.zeros((2, 0), int)
    monkeypatch.setattr("hopfleet.builder.links._routers_in_gaps", lambda *_: none)
    monkeypatch.setattr("hopfleet.builder.build.verified_links", lambda links, _: links)
    network = tiny(1, agents=12, prefixes=400)
    Round(network, network.job(), tmp_path / "leased").check_promises()

    turn_leases_off(monkeypatch)
    score = Round(network, network.job(), tmp_path / "unleased", limit_s=UNLEASED_S).score
    assert {"overruns", "false silent hops"} <= set(score.failures())
