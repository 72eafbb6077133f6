"""Which of an address block's identities may go fast.

A hub can stay in a few busy pieces, each of which has earned a whole share. No evidence rules that
out, for even its counter may seem to be two. But its addresses, or those that it leads to, have a
block in common. So there, one unlisted identity at a time goes beyond `routers.LEAST_TRUST`.
"""

import math
from collections.abc import Iterable

from hopfleet.budget.routers import Router, Routers

TURN_S = 0.5
LEAST_QUEUED = 0.01  # a sum of chances is seldom exactly 0


class Turns:
    def __init__(self, routers: Routers) -> None:
        self._routers = routers
        self._holders: list[Router] = []
        self._end = -math.inf

    def renew(self, queues: Iterable[object], now: float) -> None:
        """Those for which most probes wait go first. The pieces of one host share a turn."""
        if now < self._end:
            return
        self._end = now + TURN_S
        waiting = (each for each in queues if isinstance(each, Router) and each.needs_turn)
        eager, self._holders = dict.fromkeys([*self._holders, *waiting]), []
        owners: dict[bytes, Router] = {}
        for router in sorted(eager, key=lambda each: -each.waiting):
            blocks, whole = self._routers.blocks_of(router), router.whole
            is_free = all(owners.get(block, whole) is whole for block in blocks)
            has_turn = is_free and (router.waiting > 0 or router.queued > LEAST_QUEUED)
            if has_turn:
                owners |= dict.fromkeys(blocks, whole)
                self._holders.append(router)
            if has_turn != router.has_turn:
                router.has_turn = has_turn
                self._routers.review(router)
