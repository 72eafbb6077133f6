"""Which silences count as the replies of a router that is never heard.

Hosts that answer are a sample of the prefixes behind a router, or of an origin. If they lie right
behind a router that is heard, silence there is mostly that of other hosts, which is free.
"""

from collections import Counter

from hopfleet.budget.pricing.requests import Request
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence.trace import distance
from hopfleet.planner.probing import Flow

LEAST_SHARE = 0.4  # of silences, since all the hosts behind a hidden router may be dark
GOLDEN = 0.618034  # whose multiples spread evenly


class Shadows:
    """A place is a router's identity, or an origin."""

    def __init__(self) -> None:
        self._hosts: tuple[dict[Flow, int], dict[Flow, int]] = ({}, {})  # distances; newer, older
        self._heard: Counter[bytes] = Counter()  # hops just before a host, by place
        self._unheard: Counter[bytes] = Counter()

    def fade(self) -> None:
        self._hosts = ({}, self._hosts[0])

    def take_host(self, flow: Flow, result: Result) -> Result | None:
        """The reply of its last hop, if that has come."""
        last = flow.results.get(distance(result) - 1)
        if last is None:
            self._hosts[0][flow] = distance(result)
        return last if last and last.outcome is Outcome.TIME_EXCEEDED else None

    def is_before_host(self, flow: Flow, hop: int) -> bool:
        return (self._hosts[0].get(flow) or self._hosts[1].get(flow)) == hop + 1

    def take_last_hop(self, *places: bytes) -> None:
        self._heard.update(places)

    def is_spent(self, request: Request, *places: bytes) -> bool:
        """Whether to count a silent probe, by what is known of the first place."""
        hop, replies = request.hop_limit, request.flow.results.values()
        beyond = [each for each in replies if each.responder and distance(each) > hop]
        if any(each.responder == each.target and distance(each) == hop + 1 for each in beyond):
            self._unheard.update(places)
        share = 2 * (self._unheard[places[0]] + 1) / (self._heard[places[0]] + 1)
        return bool(beyond) or request.claim * GOLDEN % 1 < max(share, LEAST_SHARE)
