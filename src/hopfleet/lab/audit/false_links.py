"""Whether a published link is true: by interface, in its direction, and when it was seen."""

from collections import defaultdict
from typing import TypeAlias

from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.ways import Ways
from hopfleet.lab.emulator.tables import Source

Link: TypeAlias = tuple[str, str, int]  # near, far and gap
_Sighting: TypeAlias = tuple[int, int, float | None, float | None]  # a pair, from and until

# For each link, the flows that showed it most often. A refusal may have had hops to spare.
_SIGHTINGS = """
    WITH replies AS (
        SELECT vantage, target, method, flow, hop_limit, responder, count(*) AS times,
            outcome = 'time_exceeded' AS expired, min(time) AS since, max(time) AS until
        FROM hops WHERE responder IS NOT NULL GROUP BY ALL
    )
    SELECT near, far, gap, vantage, target, least(a.since, b.since), greatest(a.until, b.until)
    FROM replies a JOIN replies b USING (vantage, target, method, flow)
    JOIN (SELECT DISTINCT near, far, gap FROM links) ON near = a.responder AND far = b.responder
    WHERE b.hop_limit = a.hop_limit + gap + 1
        OR (NOT b.expired AND b.hop_limit > a.hop_limit + gap)
    QUALIFY row_number() OVER (
        PARTITION BY near, far, gap ORDER BY least(a.times, b.times) DESC, vantage, target, flow
    ) <= 20
"""


class LinkJudge:
    def __init__(self, map_: Published, history: History) -> None:
        self._map, self._history = map_, history
        network = map_.network
        edges = network.edges[history.ever_up() & (network.edges["near"] >= 0)]
        self._wires: dict[int, list[tuple[int, int]]] = defaultdict(list)
        for near, far, ingress in edges[["near", "far", "ingress"]].tolist():
            self._wires[near].append((far, ingress))
        self._sightings: dict[Link, list[_Sighting]] = {}
        for near, far, gap, vantage, target, since, until in map_.rows(_SIGHTINGS):
            sighting = map_.vantages[vantage], map_.prefix(target), since, until
            self._sightings.setdefault((near, far, gap), []).append(sighting)

    def was_seen(self, link: Link) -> bool:
        """Whether its ends answered one after the other on one flow."""
        return link in self._sightings

    def objection(self, link: Link) -> str:
        """Why it is false; empty if it is not."""
        if not self.is_wired(link):
            return f"no {link[2]} silent routers join them" if link[2] else "no link joins them"
        if self.was_seen(link) and not any(self._was_taken(link, s) for s in self._sightings[link]):
            return "no flow that showed it went that way then"
        return ""

    def is_wired(self, link: Link) -> bool:
        """Whether a packet from `near`'s router can draw an answer from `far` itself."""
        (near, far, gap), map_ = link, self._map
        wires = {wire for router in map_.senders(near) for wire in self._wires[router]}
        for _ in range(gap):
            wires = {wire for r, _ in wires if map_.network.mute[r] for wire in self._wires[r]}
        routers, interface = map_.senders(far), map_.interface(far)
        ingresses = {ingress for router, ingress in wires if router in routers}
        if interface < 0 or not ingresses:
            return bool(ingresses)
        router = map_.network.routers[map_.router(far)]
        if router["source"] == Source.INGRESS:
            return interface in ingresses
        return bool(router["source"] != Source.LOOPBACK or interface == router["first_interface"])

    def _was_taken(self, link: Link, sighting: _Sighting) -> bool:
        vantage, prefix, since, until = sighting
        if prefix < 0:  # toward a router's own address, of which the truth lists no flows
            return True
        states = self._history.states_during(vantage, prefix, since, until)
        return any(Ways(self._map, s.network, vantage, prefix).has_link(*link) for s in states)
