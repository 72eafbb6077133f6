"""A live trace as the API's answer: where it aims, what it met, and how that differs from a map."""

from collections.abc import Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hopfleet.api import answers
from hopfleet.api.comparison import compare
from hopfleet.core import addresses
from hopfleet.core.arrays import NONE, Array, octets
from hopfleet.core.findings import Ending
from hopfleet.core.job import Prefix
from hopfleet.core.prefix_table import keys_of
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome, Result
from hopfleet.evidence import ends
from hopfleet.evidence.delay import LEAST_MS, LEAST_PART
from hopfleet.maps.answers import DetailedHop, DetailedRoute
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.inference.widening import widen
from hopfleet.maps.reader import Map
from hopfleet.maps.times import quickest
from hopfleet.shard.live import is_assumed

LOOK = (
    2  # silent hops that end a trace provisionally, besides as many as its mapped path has in a row
)


class Aim(NamedTuple):
    target: addresses.Address
    look: int = LOOK
    route: DetailedRoute | None = None
    flow: int = 0

    @property
    def dark_ends(self) -> Sequence[str]:
        """The addresses past which the round, which looked far and long, met only silence."""
        route = self.route
        return route.hops[-1].addresses if route and route.hops and route.ending == "dark" else ()


def aim(map_: Map | None, vantage: str, wanted: Prefix) -> Aim:
    """A prefix is traced at the address that rounds probe, or else at its address 1."""
    number = int.from_bytes(wanted.network) | (wanted.length < 128)
    if not map_ or vantage not in map_.vantage_ids:
        return Aim(number.to_bytes(16))
    if (ids := map_.longest(keys_of([wanted])))[0] == NONE:
        return Aim(number.to_bytes(16))
    route = detailed_route(map_, vantage, str(wanted))
    if route.prefix == str(wanted):
        probed = int.from_bytes(octets(map_.index.prefixes.address[ids]).tobytes())
        # Probes to one dead address go a few at a time, so each vantage takes its own.
        is_free = probed == number and route.ending == "dark" and wanted.length <= 112
        free = _free_hosts(map_, int(ids[0])) if is_free else 1
        number = probed + map_.vantage_id(vantage) % free
    if route.ending == "unreachable":  # asking ahead would draw more refusals, which may be scarce
        return Aim(number.to_bytes(16), 0, route)
    gaps = [len(list(run)) for is_gap, run in groupby(route.hops, _is_mute) if is_gap]
    return Aim(number.to_bytes(16), LOOK + max(gaps, default=0), route)


def _free_hosts(map_: Map, prefix: int) -> int:
    """How many addresses from 1 on are surely the prefix's own, and not blocked. Its flows kept
    to a block that is, and the highest that they went to shows its size."""
    replies = map_.index.replies
    start, stop = replies.key.searchsorted([prefix << 32, prefix + 1 << 32])
    return max(int(replies.flow_key[start:stop].max(initial=0) >> 16), 1)


def _is_mute(hop: DetailedHop) -> bool:
    return not hop.addresses


def live_trace(vantage: str, target: addresses.Address, results: list[Result]) -> answers.LiveTrace:
    sent = [r for r in results if r.outcome not in (Outcome.NOT_SENT, Outcome.LATE)]
    hops = [_live_hop(result) for result in sorted(sent, key=lambda result: result.hop_limit)]
    is_provisional = any(map(is_assumed, sent))
    read = ends.read(0, target, sent) if is_provisional else ends.read_finished(target, sent)
    end, _, basis, candidates = ends.verdict(read)
    return answers.LiveTrace(
        vantage,
        addresses.text(target),
        hops,
        ending=(Ending.LOOP if read.turn else end.ending).name.lower(),
        last_hop=addresses.text(end.last_hop) if end.last_hop else None,
        basis=basis.name.lower() if end.last_hop or read.turn else None,
        candidates=list(map(addresses.text, candidates)),
        loop=list(read.turn or ()),
        provisional=is_provisional,
    )


def _live_hop(result: Result) -> answers.LiveHop:
    outcome = result.outcome
    if result.responder == result.target and result.code == PORT_UNREACHABLE:
        outcome = Outcome.REACHED  # as a map has it
    return answers.LiveHop(
        result.hop_limit,
        addresses.text(result.responder) if result.responder else None,
        round(result.rtt_ms, 3) if result.responder else None,
        outcome.name.lower(),
        result.code,
        result.mpls_labels,
    )


def beside_map(
    map_: Map, trace: answers.LiveTrace, route: DetailedRoute | None
) -> answers.LiveTrace:
    """With its routers' names and ASes, and compared with the map's path if there is one."""
    met = sorted({hop.address for hop in trace.hops if hop.address})
    values = np.array(list(map(addresses.parse, met)), "S16")
    ids = map_.address_ids(values)
    known = {each.address: each for each in map_.interfaces(ids[ids != NONE])}
    origins = dict(zip(met, map_.announcements.of_values(values).tolist(), strict=True))
    for hop in trace.hops:
        if interface := known.get(hop.address or ""):
            hop.router, hop.name, hop.asn = interface.router, interface.name, interface.router_asn
            hop.label = interface.label
        hop.asn = hop.asn or origins.get(hop.address or "") or None
    if trace.vantage in map_.vantage_ids:
        times = dict(
            zip(met, quickest(map_.index, map_.vantage_id(trace.vantage), ids), strict=True)
        )
        for hop in trace.hops:
            hop.mapped_ms = times.get(hop.address or "") if hop.outcome == "time_exceeded" else None
        trace.slower = _slowing(trace.hops)
    if route is None:
        return trace
    probed = octets(map_.index.prefixes.address[[map_.prefix_id(route.prefix)]]).tobytes()
    _add_aliases(map_, route, ids[ids != NONE])
    is_probed = addresses.text(probed) == trace.target
    changes = compare(
        trace,
        route,
        is_probed,
        partial(_is_link, map_),
        _ends(map_, route),
        map_.manifest.cancelled,
    )
    return replace(trace, **map_.source, prefix=route.prefix, changes=changes)


def _slowing(hops: list[answers.LiveHop]) -> answers.Slowing | None:
    """A reply can only be late, so the quickest of the later hops tells."""
    timed = [
        (it.hop, it.rtt_ms - it.mapped_ms, it.mapped_ms)
        for it in hops
        if it.rtt_ms and it.mapped_ms
    ]
    if not timed or timed[-1][1] < max(LEAST_MS, LEAST_PART * timed[-1][2]):
        return None
    first = len(timed) - 1
    while first and timed[first - 1][1] > max(LEAST_MS, timed[first][1]) / 2:
        first -= 1
    least_ms = min(each[1] for each in timed[first:])
    return answers.Slowing(timed[first - 1][0] if first else 0, timed[first][0], round(least_ms, 1))


def _add_aliases(map_: Map, route: DetailedRoute, met: Array) -> None:
    """An address that is probably a mapped router's is no sign of another path."""
    if len(identity := map_.index.identities.identity):
        for at in route.hops:
            listed = np.array(list(map(map_.address_id, at.addresses)), np.int64)
            at.likely += map_.texts(met[np.isin(identity[met], identity[listed])])


def _ends(map_: Map, route: DetailedRoute) -> set[str]:
    """The routers at which its branches end, or flows that were balanced with its longest."""
    index, siblings = map_.index, map_.index.siblings
    last = [map_.address_id(each) for at in route.hops[-1:] for each in at.addresses]
    router = np.asarray(index.addresses.router)
    ids = siblings.b[np.isin(router[siblings.a], router[last]) & siblings.terminal[:]]
    passed = [map_.address_id(at.addresses[0]) for at in route.hops if at.addresses]
    ids = ids[~np.isin(router[ids], router[passed])]  # one flow goes on from these
    if len(index.arcs.key):
        pair = [map_.vantage_id(route.vantage)], [map_.prefix_id(route.prefix)]
        graphs = widen(index, *map(np.array, pair))
        ids = np.append(ids, graphs.address[graphs.is_end[graphs.far[graphs.edge]]])
    return {each.router for each in map_.interfaces(ids)}


def _is_link(map_: Map, near: answers.LiveHop, far: answers.LiveHop) -> bool:
    links, router = map_.index.links, map_.index.addresses.router
    before, after = (map_.address_id(hop.address or "") for hop in (near, far))
    rows = np.flatnonzero((links.far == after) & (links.gap == far.hop - near.hop - 1))
    return router[before] in router[links.near[rows]]
