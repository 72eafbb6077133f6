"""Keeps etcd's leadership at a member that is near the others.

Every read and write goes by way of the leader, so one behind a slow link holds up all tenures.
etcd itself never minds, since the heartbeats keep coming.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

from hopfleet.control.daemon import Member
from hopfleet.control.etcd import WRITE_TIMEOUT_S, Gateway
from hopfleet.control.restart import majority
from hopfleet.net import Unavailable

CHECK_S = 1.0
SAMPLES = 4  # of a round trip. The least counts, so that a busy moment moves nothing
GAIN_S = 0.15  # that is worth a change of leader

log = logging.getLogger(__name__)


class Placing:
    def __init__(self, me: Member, members: Sequence[Member], gateway: Gateway) -> None:
        self._me, self._gateway = me, gateway
        self._trips = {each.name: deque[float](maxlen=SAMPLES) for each in members if each != me}
        self._theirs: dict[str, float | None] = {}

    def note(self, name: str, trip_s: float, remoteness_s: float | None) -> None:
        """Of a call to that member, and what it said of itself if it could lead."""
        self._trips[name].append(trip_s)
        self._theirs[name] = remoteness_s

    @property
    def remoteness_s(self) -> float | None:
        """The round trip within which this member has a majority."""
        others = [min(each) if len(each) == SAMPLES else math.inf for each in self._trips.values()]
        trip_s = sorted([0.0, *others])[majority(len(others) + 1) - 1]
        return trip_s if trip_s < math.inf else None

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(CHECK_S)
            known = [(far_s, name) for name, far_s in self._theirs.items() if far_s is not None]
            if known and min(known)[0] + GAIN_S < (self.remoteness_s or 0.0):
                with suppress(Unavailable):
                    await self._hand_over(min(known)[1])

    async def _hand_over(self, name: str) -> None:
        post, own = self._gateway.post, self._me.client
        status = await post(own, "maintenance/status", {}, WRITE_TIMEOUT_S)
        if status.get("leader") != status["header"]["member_id"]:
            return
        for seat in (await post(own, "cluster/member/list", {}, WRITE_TIMEOUT_S))["members"]:
            if seat.get("name") == name:
                log.warning("%s is far from the others, and lets %s lead etcd", self._me.name, name)
                target = {"targetID": seat["ID"]}
                await post(own, "maintenance/transfer-leadership", target, WRITE_TIMEOUT_S)
