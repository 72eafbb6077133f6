"""How a live trace differs from a map's path. It is as mapped only where both tell."""

from collections.abc import Callable
from itertools import pairwise
from typing import TypeAlias

from hopfleet.api.answers import LiveHop, LiveTrace
from hopfleet.core.probes import ADDRESS_UNREACHABLE
from hopfleet.maps.answers import DetailedHop, DetailedRoute, Kind

IsLink: TypeAlias = Callable[[LiveHop, LiveHop], bool]  # in the map, on any path

# These hold for one address, and any other ending for its whole prefix.
_OF_A_HOST = {("reached", None), ("dark", None), ("unreachable", ADDRESS_UNREACHABLE)}


def compare(
    trace: LiveTrace,
    route: DetailedRoute,
    is_probed: bool,
    is_link: IsLink,
    ends: set[str],
    is_cancelled: bool,
) -> list[Kind]:
    """Also marks the hops that are off the mapped path. Rounds may have probed another address.
    `ends` are the routers at which the pair's branches end. A round that `is_cancelled` may not
    have looked for the branch that the trace takes."""
    is_there = _gets_to_end(trace, route, ends)
    expired = [hop for hop in trace.hops if hop.outcome == "time_exceeded"]
    first_turn = [hop for hop in expired if not trace.loop or hop.hop <= trace.loop[0]]
    if route.ending == "loop":  # a map has one turn, and not the way back into it
        expired = first_turn
    strangers = [hop for hop in expired if not _places(hop, route)]
    for hop in strangers:
        hop.unmapped = _is_told(route, hop.hop)
    found = _by_strangers(expired, route) or _by_distances(first_turn, route, is_link)
    if trace.ending == route.ending == "reached" and not is_there:
        found = found or _by_length(first_turn, trace, route)
    found = found or _by_interfaces(expired, route)
    if is_cancelled and "path" in found:
        found = ["unconfirmed"]
    if ending := _by_ending(trace, route, is_probed, is_there):
        is_open = trace.provisional or (is_cancelled and strangers and not is_there)
        found += ["unconfirmed"] if is_open else ending
    is_unseen = strangers or not is_there or _lacks_a_reply(expired, route, is_link)
    has_unknown = route.status != "traced" or any(at.evidence == "unknown" for at in route.hops)
    if has_unknown or not route.hops or (is_unseen and not found):
        found.append("unconfirmed")
    return list(dict.fromkeys(found))


def _is_told(route: DetailedRoute, hop: int) -> bool:
    """Whether the map says who is there, if anyone. A last unknown hop stands for all the rest."""
    return bool(route.hops[hop - 1].addresses) if hop <= len(route.hops) else _has_end(route)


def _has_end(route: DetailedRoute) -> bool:
    return route.status == "traced" and bool(route.hops) and route.hops[-1].evidence != "unknown"


def _by_strangers(expired: list[LiveHop], route: DetailedRoute) -> list[Kind]:
    """A map lacks some branches. So known routers that lead back, within a hop, are only that."""
    if not (strangers := [hop for hop in expired if hop.unmapped]):
        return []
    back = next((hop for hop in expired if hop.hop > strangers[-1].hop), None)
    rejoins = back and any(abs(place - back.hop) <= 1 for place in _places(back, route))
    ases = {each.router_asn for at in route.hops for each in at.interfaces}
    is_nearby = all(hop.router and hop.asn in ases for hop in strangers)
    return ["branch" if rejoins and is_nearby else "path"]


def _by_distances(expired: list[LiveHop], route: DetailedRoute, is_link: IsLink) -> list[Kind]:
    """Two mapped routers that are nearer or further apart now have lost or gained some between."""
    known = [(hop, places) for hop in expired if (places := _places(hop, route))]
    odd = [
        is_link(near, far)
        for (near, befores), (far, afters) in pairwise(known)
        if afters.isdisjoint(place + far.hop - near.hop for place in befores)
    ]
    odd += [False for first, places in known[:1] if first.hop not in places]
    return ["branch" if all(odd) else "path"] if odd else []


def _by_length(expired: list[LiveHop], trace: LiveTrace, route: DetailedRoute) -> list[Kind]:
    """The target answers sooner than the mapped routers before it could have been passed."""
    if not (known := [hop for hop in expired if _places(hop, route)]):
        return []
    silent = sum(hop.hop > known[-1].hop and not hop.address for hop in trace.hops)
    is_short = max(_places(known[-1], route)) + silent < len(route.hops)
    return ["path"] if is_short and _has_end(route) else []


def _by_interfaces(expired: list[LiveHop], route: DetailedRoute) -> list[Kind]:
    """A mapped router that answers from another address was entered by another link."""
    listed = {address for at in route.hops for address in at.addresses}
    is_other = any(hop.address not in listed and _places(hop, route) for hop in expired)
    return ["branch"] if is_other else []


def _lacks_a_reply(expired: list[LiveHop], route: DetailedRoute, is_link: IsLink) -> bool:
    """Whether it met a silence where the map has a router, and knows no silent branch. That router
    may have kept quiet, or a silent one may have taken its place."""
    told = [at.hop for at in route.hops if at.addresses]
    known = [hop for hop in expired if _places(hop, route)]
    return any(hop < first.hop for first in known[:1] for hop in told) or any(
        any(near.hop < hop < far.hop for hop in told) and not is_link(near, far)
        for near, far in pairwise(known)
    )


def _by_ending(
    trace: LiveTrace, route: DetailedRoute, is_probed: bool, is_there: bool
) -> list[Kind]:
    if trace.ending != "reached" and not is_there:
        return ["ending"]
    if not _has_end(route):
        return []
    codes = [hop.code for hop in trace.hops if hop.outcome == trace.ending == "unreachable"]
    now, mapped = (trace.ending, next(iter(codes), None)), (route.ending, route.code)
    if now == mapped or (trace.ending == route.ending and route.code is None):
        return []
    if not {now, mapped} <= _OF_A_HOST or not is_there:
        return ["ending"]
    if is_probed:
        return ["ending" if route.ending == "reached" or not route.borrowed else "unconfirmed"]
    return [] if "reached" in (trace.ending, route.ending) else ["unconfirmed"]


def _gets_to_end(trace: LiveTrace, route: DetailedRoute, ends: set[str]) -> bool:
    """To the furthest router that the map knows, or to the last of a shorter branch."""
    answering = [at for at in route.hops if at.addresses]
    routers = [hop.router for hop in trace.hops if hop.address and hop.address != trace.target]
    if not answering or ends.intersection(routers[-1:]):
        return True
    return any(_is_at(hop, answering[-1]) for hop in trace.hops)


def _places(hop: LiveHop, route: DetailedRoute) -> set[int]:
    """Behind branches of unequal length, a router has several."""
    return {at.hop for at in route.hops if _is_at(hop, at)}


def _is_at(hop: LiveHop, mapped: DetailedHop) -> bool:
    return hop.address in mapped.likely or any(hop.router == i.router for i in mapped.interfaces)
