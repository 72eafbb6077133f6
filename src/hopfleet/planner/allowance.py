"""What optional steps may spend.

A round owes each prefix's end, one reference path for each routing class, and its links with their
proofs. Whatever else it asks makes the map surer, and must not make the round much longer. A
router's load is its replies over its rate, so an allowance counts replies, however late they come.
"""

import math
from collections import Counter

from hopfleet.core.addresses import Address
from hopfleet.core.findings import LimitKind
from hopfleet.planner.probing import Prober

# Of the hottest router's load: from which on a router gets no optional probe, and that one step of
# one block may add to any router's.
SHARE, STEP_SHARE = 0.5, 0.1
# The least that those come to. A round's round trips and timeouts take longer anyway.
LEAST_LOAD_S, LEAST_STEP_LOAD_S = 90.0, 30.0
LEAST_SEARCH_LOAD_S = 180.0  # for steps that find links, of which a small map can spare few

# For each step of a block. The second lets a small block have all its prefixes checked closely.
PREFIX_PROBES, BLOCK_PROBES = 4, 512
# Below this many replies a second a round's time follows its probes, wherever they land. So they
# fall with the square of the rate, down to so many for each prefix.
USUAL_RATE, FEWEST_PROBES = 50.0, 2

# What a step that asks every prefix plans for one router: so many seconds of its replies, or a
# reply for one prefix in so many. The census takes far longer than that at the largest last hop.
PLANNED_S, PLANNED_PREFIXES = 2.0, 32
# Heats: up to which a busy router gets such probes, for a hub lies on every block's trees; and
# those that are known to put paths right.
COOL, NEARLY_HOTTEST = 0.15, 0.9


def can_give(prober: Prober, router: Address) -> bool:
    """Whether a router may be asked a probe that is known to put paths right."""
    return prober.heat(router) <= NEARLY_HOTTEST or prober.load_s(router) <= LEAST_LOAD_S


class Room:
    """Which routers optional steps must leave alone, by the hottest router's load."""

    def __init__(self, prober: Prober) -> None:
        self._prober = prober

    def heat(self, router: Address) -> float:
        return self._prober.heat(router)

    def has_room(self, router: Address, least_s: float = LEAST_LOAD_S) -> bool:
        """Whether it may be asked an optional probe."""
        return self._prober.load_s(router) <= least_s or self.heat(router) <= SHARE


class Allowance:
    """One block's. Each step has its own, so that none can leave a later one without.

    `rate` is the replies a second that the fleet takes from a usual router.
    """

    def __init__(
        self,
        prober: Prober,
        prefixes: int,
        rate: float = math.inf,
        credit: Room | None = None,
    ) -> None:
        self._prober, self._prefixes, self._rate = prober, prefixes, rate
        self._credit = credit or Room(prober)
        self._sent: Counter[str] = Counter()
        self._drawn: dict[tuple[str, Address], int] = {}
        probes = (BLOCK_PROBES + PREFIX_PROBES * prefixes) * min(rate / USUAL_RATE, 1) ** 2
        self.probes = max(int(probes), FEWEST_PROBES * prefixes)
        self.thrift = self.probes / (BLOCK_PROBES + PREFIX_PROBES * prefixes)  # 1 at the usual rate
        self.each = self.probes // max(prefixes, 1)  # for a step that treats all prefixes alike

    def allows(self, step: str, router: Address, *, is_last_hop: bool = False) -> bool:
        """Whether a step may begin a test that this router would answer. A last hop gives a reply
        for each prefix anyway, so it has a part of that to spare even if it is the hottest."""
        prober, drawn = self._prober, self._drawn.get((step, router), 0)
        # A test has one vantage, so it would queue where required probes can be dealt out.
        if prober.learned_rate(router, LimitKind.SOURCE) and prober.load_s(router) > LEAST_LOAD_S:
            return False
        if not (self._credit.has_room(router) or (is_last_hop and drawn < self._prefixes)):
            return False
        hottest_s = prober.load_s(router) / heat if (heat := prober.heat(router)) else 0.0
        rate = min(prober.learned_rate(router) or math.inf, self._rate)
        return drawn < max(STEP_SHARE * hottest_s, LEAST_STEP_LOAD_S) * rate

    def replies_each(self, router: Address) -> float:
        """What a step may plan to draw from a router, for each prefix."""
        if self._credit.heat(router) > COOL and self._prober.load_s(router) > LEAST_LOAD_S:
            return 0.0
        rate = min(self._prober.learned_rate(router) or math.inf, self._rate, USUAL_RATE)
        return rate * max(PLANNED_S / self._prefixes, 1 / PLANNED_PREFIXES / USUAL_RATE)

    def charge(self, step: str, router: Address) -> None:
        """Count a reply. A test that has begun is finished, so it may draw many."""
        self._drawn[step, router] = self._drawn.get((step, router), 0) + 1

    def take(self, step: str, *routers: Address, probes: int = 1) -> bool:
        """Whether a step has so many probes left, and these routers room. They count as sent."""
        if self._sent[step] + probes > self.probes:
            return False
        if not all(map(self._credit.has_room, routers)):
            return False
        self._sent[step] += probes
        return True
