"""A live trace as the API's answer: where it aims, what it met, and how that differs from a map."""

from itertools import groupby
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hopfleet.api import answers
from hopfleet.core import addresses
from hopfleet.core.findings import Ending
from hopfleet.core.job import Prefix
from hopfleet.core.prefix_table import keys_of
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome, Result
from hopfleet.maps.answers import DetailedHop, DetailedRoute, Kind
from hopfleet.maps.arrays import NONE, octets
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map
from hopfleet.shard.live import is_assumed
from hopfleet.topology import ends

LOOK = (
    2  # silent hops that end a trace provisionally, besides as many as its mapped path has in a row
)


class Aim(NamedTuple):
    target: addresses.Address
    look: int = LOOK
    route: DetailedRoute | None = None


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
        number = probed + is_free * map_.vantage_id(vantage)
    if route.ending == "unreachable":  # asking ahead would draw more refusals, which may be scarce
        return Aim(number.to_bytes(16), 0, route)
    gaps = [len(list(run)) for is_gap, run in groupby(route.hops, _is_mute) if is_gap]
    return Aim(number.to_bytes(16), LOOK + max(gaps, default=0), route)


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
        hop.asn = hop.asn or origins.get(hop.address or "") or None
    if route is None:
        return trace
    probed = octets(map_.index.prefixes.address[[map_.prefix_id(route.prefix)]]).tobytes()
    changes = _path_changes(trace, route)
    if route.status != "traced" or not route.hops or route.hops[-1].evidence == "unknown":
        changes.append("unconfirmed")
    elif _ends_otherwise(trace, route, addresses.text(probed) == trace.target):
        changes.append("ending")
    return replace(trace, map=map_.manifest.version, prefix=route.prefix, changes=changes)


def _path_changes(trace: answers.LiveTrace, route: DetailedRoute) -> list[Kind]:
    """Also marks the hops that are off the mapped path.

    A map lacks some branches. So known routers that lead back, within a hop, are only that.
    """
    expired = [hop for hop in trace.hops if hop.outcome == "time_exceeded"]
    if route.ending == trace.ending == "loop":  # a map has one turn, and not the way back into it
        expired = [hop for hop in expired if hop.hop <= trace.loop[0]]
    unknown = {each.hop for each in route.hops if each.evidence == "unknown"}
    for hop in expired:
        hop.unmapped = hop.hop not in unknown and not any(_is_at(hop, at) for at in route.hops)
    if not (strangers := [hop for hop in expired if hop.unmapped]):
        return []
    back = next((hop for hop in expired if hop.hop > strangers[-1].hop), None)
    rejoins = back and any(_is_at(back, at) for at in route.hops if abs(at.hop - back.hop) <= 1)
    ases = {each.router_asn for at in route.hops for each in at.interfaces}
    is_nearby = all(hop.router and hop.asn in ases for hop in strangers)
    return ["branch" if rejoins and is_nearby else "path"]


def _ends_otherwise(trace: answers.LiveTrace, route: DetailedRoute, is_probed: bool) -> bool:
    """Whether a host answers holds for its own address alone."""
    if "loop" in (trace.ending, route.ending):
        return trace.ending != route.ending
    if trace.ending == route.ending == "reached":
        return False
    if (
        is_probed
        and trace.ending != route.ending
        and (route.ending == "reached" or not route.borrowed)
    ):
        return True
    return not any(_is_at(hop, route.hops[-1]) for hop in trace.hops)


def _is_at(hop: answers.LiveHop, mapped: DetailedHop) -> bool:
    return hop.address in mapped.likely or any(hop.router == i.router for i in mapped.interfaces)
