"""How long a probe waits for its reply."""

from collections import defaultdict

from hopfleet.core.addresses import Address

FIRST_WAIT_S, LEAST_WAIT_S, MOST_WAIT_S = 1.0, 0.25, 3.0
TIMED_REPLIES = 200
FADE = 0.9
SLOW_S, SLOW_ROUTERS = 0.5, 3  # replies from so many show that the delay is not a router's
LAGGING_PART = 0.25  # of the vantages; if more are slow, it is the network


class Waits:
    """They follow the slowest recent replies. But a vantage that hears many routers late, while the
    others do not, is behind a queue of its own, and only its own probes wait longer."""

    def __init__(self, vantages: int) -> None:
        self.lagging: dict[int, float] = {}  # their slowest replies
        self._slowest_s, self._timed = [0.0] * vantages, 0
        self._shared_s = 0.0
        self._slow_routers: defaultdict[int, set[Address]] = defaultdict(set)

    def wait_s(self, vantage: int | None = None) -> float:
        slowest_s = self._shared_s
        if vantage in self.lagging:
            slowest_s = max(slowest_s, self.lagging[vantage])
        least_s = LEAST_WAIT_S if self._timed > TIMED_REPLIES else FIRST_WAIT_S
        wait_s = 1.5 * slowest_s + 0.05
        return least_s if wait_s < least_s else wait_s if wait_s < MOST_WAIT_S else MOST_WAIT_S

    def take(self, vantage: int, router: Address, rtt_s: float) -> None:
        self._timed += 1
        if is_slower := rtt_s > self._slowest_s[vantage]:
            self._slowest_s[vantage] = rtt_s
        if rtt_s < SLOW_S:
            if rtt_s > self._shared_s:
                self._shared_s = rtt_s
        elif len(routers := self._slow_routers[vantage]) < SLOW_ROUTERS or is_slower:
            routers.add(router)
            self._sort()

    def fade(self) -> None:
        self._slowest_s = [FADE * each for each in self._slowest_s]
        for vantage in [v for v in self._slow_routers if self._slowest_s[v] < SLOW_S]:
            del self._slow_routers[vantage]
        self._sort()

    def _sort(self) -> None:
        slowest_s = self._slowest_s
        slow = [v for v, routers in self._slow_routers.items() if len(routers) >= SLOW_ROUTERS]
        are_few = len(slow) <= LAGGING_PART * len(slowest_s)
        self.lagging = {vantage: slowest_s[vantage] for vantage in slow} if are_few else {}
        self._shared_s = max(
            (s for v, s in enumerate(slowest_s) if v not in self.lagging), default=0
        )
