"""Questions that one table, or a few paths, answer."""

from typing import NamedTuple

import numpy as np

from hopfleet.core import addresses
from hopfleet.core.arrays import NONE, Array, distinct, find, first_rows
from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import ending_word, is_traced, tracing_vantage
from hopfleet.maps.answers import (
    Neighbourhood,
    Route,
    Unfinished,
    UnfinishedTarget,
    UnseenRouter,
    Watched,
    WatchedPath,
)
from hopfleet.maps.bases import basis_words, candidates_of
from hopfleet.maps.endings import ending_of, is_own_unkept, may_share_ending
from hopfleet.maps.inference.walk import END, spines
from hopfleet.maps.paths import replies_of, routes
from hopfleet.maps.queries.listing import matching_names, matching_prefixes
from hopfleet.maps.reader import Map


def neighbourhood(map_: Map, name_or_address: str) -> Neighbourhood:
    """A router's interfaces and links. One link stands for all from one router to one interface."""
    router = map_.router_id(name_or_address)
    table, links = map_.index.addresses, map_.index.links
    own = table.router == router
    may_be_own = map_.possible_routers == map_.possible_routers[router]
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
        aliases=map_.texts(np.flatnonzero(may_be_own & ~(own & table.seen))),
        **map_.source,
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
    if reason and reason not in known:
        raise InputError(f"{reason!r} is not a reason; these are: {', '.join(sorted(known))}")
    counts = np.bincount(prefixes.ending, minlength=ix.NO_ENDING + 1)
    wanted = [ending for ending, word in words.items() if reason in (None, "", word)]
    rows = np.flatnonzero(np.isin(prefixes.ending, wanted) & matching_prefixes(map_, match))
    shown = rows[offset : offset + limit]
    columns = (
        shown,
        prefixes.ending[shown],
        prefixes.last_hop[shown],
        tracing_vantage(prefixes)[shown],
    )
    return Unfinished(
        count=len(rows),
        reasons={word: int(counts[ending]) for ending, word in words.items() if counts[ending]},
        targets=[
            UnfinishedTarget(
                prefix,
                words[ending],
                last_hop=None if last_hop == NONE else map_.texts(np.array([last_hop]))[0],
                vantage=None if vantage == NONE else map_.vantages[vantage].name,
                candidates=map_.texts(candidates_of(map_.index.bases, row)),
            )
            for prefix, row, ending, last_hop, vantage in zip(
                map_.prefix_texts(shown), *(column.tolist() for column in columns), strict=True
            )
        ],
        **map_.source,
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
    own = [_own_trace(map_, *pair) for pair in pairs]
    traced = is_traced(map_.index.prefixes.ending[prefixes])
    sure = is_traced(np.array([each.ending for each in own], np.int64))
    sure &= np.array([not each.unmeasured for each in own], bool)
    gone = [
        WatchedPath(
            map_.vantages[n].name, str(prefix), "unfinished", "withdrawn", 0, [], None, None
        )
        for n, prefix in map_.withdrawn
        if named[n] or match.lower() in str(prefix)
    ]
    first, end = (max(row - len(gone), 0) for row in (offset, offset + limit))
    shown = np.argsort(sure, kind="stable")[first:end]
    paths = [_watched(map_, found[n], own[n], traced[n]) for n in shown]
    in_doubt = len(gone) + int((~sure).sum())
    return Watched(
        len(gone) + len(found), in_doubt, gone[offset : offset + limit] + paths, **map_.source
    )


class _OwnTrace(NamedTuple):
    hops: int
    unmeasured: list[int]  # at which its probes met neither a router nor a silence
    last: Array  # the last router's address, if any answered
    times: Array  # of its replies
    ending: int
    borrowed: bool = False
    basis: str | None = None


def _own_trace(map_: Map, vantage: int, prefix: int, route: Route) -> _OwnTrace:
    index, hops = map_.index, route.hops
    ending, _, is_borrowed = ending_of(index, vantage, prefix, hops)
    own, ends = _pieced_together(map_, vantage, prefix, route, ending), index.watched_ends
    row = find(ends.key, ix.pair_key(np.array([prefix]), np.array([vantage])))
    if row[0] != NONE and (length := int(ends.length[row[0]])):
        unmeasured = [hop for hop in own.unmeasured if hop <= length]
        if ends.is_shown[row[0]]:
            unmeasured = [hop.hop for hop in hops if hop.evidence == "unknown"]
        own = _OwnTrace(length, unmeasured, ends.last_hop[row], ends.rtt_ms[row], ending)
        own = own._replace(basis=basis_words(ends.basis, row)[0])
    if not is_borrowed:
        return own
    stops_short = bool(hops) and hops[-1].evidence == "unknown" and len(hops) in own.unmeasured
    if not stops_short and is_own_unkept(map_, vantage, prefix, hops):
        return own
    if stops_short or not may_share_ending(index, prefix):
        return own._replace(ending=Ending.INCONCLUSIVE)
    return own._replace(borrowed=True)


def _pieced_together(map_: Map, vantage: int, prefix: int, route: Route, ending: int) -> _OwnTrace:
    """From all the pair's replies, where no one flow is known to its end. The route cannot tell: it
    speaks of all branches, and of the longest."""
    index, replies = map_.index, map_.index.replies
    _, rows = replies_of(replies, np.array([vantage]), np.array([prefix]))
    rows = rows[replies.outcome(rows) != Outcome.LATE]  # from before a route change
    heard, length = replies.hop(rows), len(route.hops)
    last, has_ended = _last_replies(map_, rows, vantage, prefix, route)
    hops = np.arange(1, min(length, int(replies.hop(last)[0]) if has_ended else length) + 1)
    # Further on, the route may be unknown only because a longer branch leads to the same routers.
    # It then lists none of the replies from there.
    passed, ahead = (
        {address for hop in part for address in hop.addresses}
        for part in (route.hops[: len(hops)], route.hops[len(hops) :])
    )
    goes_on = not (ahead - passed).isdisjoint(map_.texts(replies.address[rows[heard > len(hops)]]))
    unknown = [
        h.hop for h in route.hops[: None if goes_on else len(hops)] if h.evidence == "unknown"
    ]
    silences = ix.reply_key(np.array([prefix]), vantage, hops, Outcome.UNANSWERED)
    # A silence after the pair's last reply may be an outage's, or a filter's.
    is_met = (find(index.misses.key, silences) != NONE) & (hops < heard.max(initial=0))
    unmeasured = sorted({*np.setdiff1d(hops[~is_met], heard).tolist(), *unknown})
    length = max([len(hops), *unknown])
    return _OwnTrace(length, unmeasured, replies.address[last[:1]], replies.rtt_ms[last], ending)


def _last_replies(
    map_: Map, rows: Array, vantage: int, prefix: int, route: Route
) -> tuple[Array, bool]:
    """Of a pair's replies, those from its last hop or else its furthest router, and whether the
    route ends there. The first gives its distance, by the flow that was answered most widely."""
    index, replies = map_.index, map_.index.replies
    if not len(rows):
        return rows, False
    breadth = np.zeros(len(rows), int)
    if len(replies.flow):
        flows = np.unique(replies.flow[rows], return_inverse=True)[1]
        breadth = np.bincount(ix.high(distinct(ix.pair_key(flows, replies.hop(rows)))))[flows]
    is_late = replies.outcome(rows) != Outcome.TIME_EXCEEDED  # it may have been sent past its end
    rows = rows[np.lexsort((replies.hop(rows), -breadth, is_late))]
    senders, last_hop = replies.address[rows], index.prefixes.last_hop[prefix]
    cells, is_traced = spines(index, np.array([vantage]), np.array([prefix]))
    trace = cells[is_traced]  # may end at an unconfirmed alias of the last hop
    is_last = np.isin(senders, trace[trace != END][-1:])
    for group in index.addresses.router, index.nodes.node:
        if last_hop != NONE and len(group):
            is_last |= group[senders] == group[last_hop]
    firsts = first_rows(senders)
    sender = senders[
        is_last.argmax() if is_last.any() else firsts[replies.hop(rows[firsts]).argmax()]
    ]
    is_listed = bool(route.hops) and map_.texts(np.array([sender]))[0] in route.hops[-1].addresses
    return rows[senders == sender], bool(is_last.any()) or is_listed


def _watched(map_: Map, route: Route, own: _OwnTrace, is_finished: bool) -> WatchedPath:
    return WatchedPath(
        route.vantage,
        route.prefix,
        "traced" if is_finished else "unfinished",
        ending_word(own.ending, map_.manifest.cancelled),
        own.hops,
        own.unmeasured,
        last_hop=next(iter(map_.interfaces(own.last)), None),
        rtt_ms=round(float(own.times.min()), 3) if len(own.last) else None,
        borrowed=own.borrowed,
        basis=own.basis,
    )
