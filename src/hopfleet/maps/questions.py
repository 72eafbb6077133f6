"""Questions that one table, or a few paths, answer."""

import numpy as np

from hopfleet.core import addresses
from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import (
    Neighbourhood,
    Route,
    Unfinished,
    UnfinishedTarget,
    UnseenRouter,
    Watched,
    WatchedPath,
)
from hopfleet.maps.arrays import NONE, find
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.labels import ending_word, is_traced, tracing_vantage
from hopfleet.maps.listing import matching_names, matching_prefixes
from hopfleet.maps.paths import replies_of, routes
from hopfleet.maps.reader import Map


def neighbourhood(map_: Map, name_or_address: str) -> Neighbourhood:
    """A router's interfaces and links. One link stands for all from one router to one interface."""
    router = map_.router_id(name_or_address)
    table, links = map_.index.addresses, map_.index.links
    own = table.router == router
    (itself,) = map_.interfaces(np.array([router]))
    last_hops = map_.index.prefixes.last_hop[is_traced(map_.index.prefixes.ending)]
    return Neighbourhood(
        itself.router,
        itself.name,
        interfaces=map_.interfaces(np.flatnonzero(own & table.seen)),
        replies=int(table.replies[own].sum()),
        last_hop_of=int(own[last_hops[last_hops != NONE]].sum()),
        incoming=map_.links(map_.physical_links(own[links.far])),
        outgoing=map_.links(map_.physical_links(own[links.near])),
    )


def unfinished(
    map_: Map, reason: str | None = None, limit: int = 100, offset: int = 0, match: str = ""
) -> Unfinished:
    """`reasons` counts every unfinished target; `count` and `targets` only those asked for."""
    prefixes = map_.index.prefixes
    words = {
        ending: ending_word(ending, map_.manifest.cancelled)
        for ending in [*Ending, ix.NO_ENDING]
        if ending >= Ending.NO_REPLY
    }
    known = {*words.values(), ending_word(ix.NO_ENDING, not map_.manifest.cancelled)}
    if reason is not None and reason not in known:
        raise InputError(f"{reason!r} is not a reason; these are: {', '.join(sorted(known))}")
    counts = np.bincount(prefixes.ending, minlength=ix.NO_ENDING + 1)
    wanted = [ending for ending, word in words.items() if reason in (None, word)]
    rows = np.flatnonzero(np.isin(prefixes.ending, wanted) & matching_prefixes(map_, match))
    shown = rows[offset : offset + limit]
    columns = prefixes.ending[shown], prefixes.last_hop[shown], tracing_vantage(prefixes)[shown]
    return Unfinished(
        count=len(rows),
        reasons={word: int(counts[ending]) for ending, word in words.items() if counts[ending]},
        targets=[
            UnfinishedTarget(
                prefix,
                words[ending],
                last_hop=None if last_hop == NONE else map_.texts(np.array([last_hop]))[0],
                vantage=None if vantage == NONE else map_.vantages[vantage].name,
            )
            for prefix, ending, last_hop, vantage in zip(
                map_.prefix_texts(shown), *(column.tolist() for column in columns), strict=True
            )
        ],
    )


def unseen(map_: Map) -> list[UnseenRouter]:
    """The inventory's routers that answered from no interface, listed or found to be an alias."""
    table = map_.index.addresses
    answered = np.zeros(len(table.router), bool)
    answered[table.router[table.seen & (table.inventory != NONE)]] = True
    return [
        UnseenRouter(router.name, list(map(addresses.text, router.addresses)))
        for router in map_.inventory
        if not answered[table.router[map_.address_ids(np.array(router.addresses, "S16"))]].any()
    ]


def watched(map_: Map, limit: int = 100, offset: int = 0, match: str = "") -> Watched:
    """The watch list's paths, and whether the round measured all of each."""
    vantages, prefixes = np.array(map_.watched, np.int64).reshape(-1, 2).T
    named = matching_names([vantage.name for vantage in map_.vantages], match)
    chosen = named[vantages] | matching_prefixes(map_, match)[prefixes]
    vantages, prefixes = vantages[chosen], prefixes[chosen]
    found = list(routes(map_, vantages, prefixes))
    pairs = zip(vantages.tolist(), prefixes.tolist(), found, strict=True)
    unmeasured = [_unmeasured(map_, *pair) for pair in pairs]
    sure = is_traced(map_.index.prefixes.ending[prefixes])
    sure &= np.array([not hops for hops in unmeasured], bool)
    shown = np.argsort(sure, kind="stable")[offset : offset + limit]
    paths = [_watched(map_, found[n], unmeasured[n]) for n in shown]
    return Watched(len(found), int((~sure).sum()), paths)


def _unmeasured(map_: Map, vantage: int, prefix: int, route: Route) -> list[int]:
    """The hops at which the pair's own probes met neither a router nor a silence.

    Evidence cannot tell: it speaks of all branches, and of the longest, where one flow was traced.
    """
    index, router = map_.index, map_.index.addresses.router
    _, rows = replies_of(index.replies, np.array([vantage]), np.array([prefix]))
    heard, senders = index.replies.hop(rows), index.replies.address[rows]
    last_hop = index.prefixes.last_hop[prefix]
    is_last = np.isin(map_.texts(senders), route.hops[-1].addresses if route.hops else ())
    if last_hop != NONE:
        is_last |= router[senders] == router[last_hop]
    hops = np.arange(1, len(route.hops) + 1)[: heard[is_last].min(initial=len(route.hops))]
    silences = ix.reply_key(np.array([prefix]), vantage, hops, Outcome.UNANSWERED)
    # A silence after the pair's last reply may be an outage's, or a filter's.
    is_met = (find(index.misses.key, silences) != NONE) & (hops < heard.max(initial=0))
    unknown = [hop.hop for hop in route.hops[: len(hops)] if hop.evidence == "unknown"]
    return sorted({*np.setdiff1d(hops[~is_met], heard).tolist(), *unknown})


def _watched(map_: Map, route: Route, unmeasured: list[int]) -> WatchedPath:
    detailed = detailed_route(map_, route.vantage, route.prefix)
    last = next((hop for hop in reversed(detailed.hops) if hop.interfaces), None)
    is_anothers = detailed.stops_short and detailed.status == "traced"
    is_anothers &= detailed.ending != "unreachable"
    return WatchedPath(
        route.vantage,
        route.prefix,
        detailed.status,
        "inconclusive" if is_anothers else detailed.ending,
        hops=len(route.hops),
        unmeasured=unmeasured,
        last_hop=last.interfaces[0] if last else None,
        rtt_ms=last.rtt_ms if last else None,
    )
