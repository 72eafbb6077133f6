"""Keeps etcd's leadership at a member that is near the others, and whose disk is quick.

Every read and write goes by way of the leader, so a slow link or disk there holds up all role
leases. etcd itself never minds, since the heartbeats keep coming.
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
SAMPLES = 4  # of a time. The least counts, so that a busy moment moves nothing
GAIN_S = 0.15  # that is worth a change of leader

log = logging.getLogger(__name__)


class Placing:
    def __init__(self, me: Member, members: Sequence[Member], gateway: Gateway) -> None:
        self._me, self._gateway = me, gateway
        self._trips = {each.name: deque[float](maxlen=SAMPLES) for each in members if each != me}
        self._theirs: dict[str, float | None] = {}
        self._fsyncs_s = deque([0.0], maxlen=SAMPLES)

    def note(self, name: str, trip_s: float, remoteness_s: float | None) -> None:
        """Of a call to that member, and what it said of itself if it could lead."""
        self._trips[name].append(trip_s)
        self._theirs[name] = remoteness_s

    @property
    def remoteness_s(self) -> float | None:
        """The time in which this member has a write on its own disk, and at a majority."""
        others = [min(each) if len(each) == SAMPLES else math.inf for each in self._trips.values()]
        trip_s = sorted([0.0, *others])[majority(len(others) + 1) - 1]
        return trip_s + min(self._fsyncs_s) if trip_s < math.inf else None

    async def run(self) -> NoReturn:
        count, spent_s = 0.0, 0.0
        while True:
            await asyncio.sleep(CHECK_S)
            with suppress(Unavailable):
                now, now_s = await self._gateway.fsyncs(self._me.client)
                if now > count:
                    self._fsyncs_s.append((now_s - spent_s) / (now - count))
                count, spent_s = now, now_s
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
                log.warning("%s has a slow link or disk: %s is to lead etcd", self._me.name, name)
                target = {"targetID": seat["ID"]}
                await post(own, "maintenance/transfer-leadership", target, WRITE_TIMEOUT_S)
