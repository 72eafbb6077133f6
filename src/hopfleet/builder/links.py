"""Which of the pairs that flows have met are links, judged with the whole round in view.

A pair that a planner has noted as proven met the rule at that time. It stands unless a result
speaks against it, even if a neighbour became suspect too late for more repeats.
"""

from collections.abc import Callable

import numpy as np
import pyarrow as pa

from hopfleet.builder.compact import AddressBook, identities
from hopfleet.core.addresses import share_a_link
from hopfleet.core.arrays import NONE, Array, distinct, find, packed, spans, to_numpy
from hopfleet.core.findings import Findings
from hopfleet.evidence import rules
from hopfleet.evidence.links import Links
from hopfleet.evidence.sightings import Habits, Sightings, link_key, link_of, merge
from hopfleet.mapfile import index as ix


def judge(
    sightings: Sightings,
    habits: Habits,
    found: Findings,
    book: AddressBook,
    router: Array,
    prefixes: ix.Prefixes,
) -> ix.Links:
    """Every pair with its doubt. `habits` are totals by address."""
    # An address that names a router and follows itself is in a loop. Any other may be two routers'.
    near, far, _ = link_of(sightings.key)
    sightings = Sightings(*(each[(near != far) | ~book.is_identity[far]] for each in sightings))
    seen, noted, noted_doubt = _with_verdicts(sightings, found["links"], book)
    near, far, gap = link_of(seen.key)
    wavering, quoting = habits.wavering, habits.quoting
    named = book.is_identity[near] & book.is_identity[far]
    wavers = (wavering[near] > 0) | (wavering[far] > 0)
    # A vantage that has seen an end waver proves nothing there without a suspect's repeats.
    shaken = habits.wavering_from.view(np.uint64)
    is_shaky = (seen.vantages > 0) & (seen.vantages & ~(shaken[near] | shaken[far]) == 0)
    is_shaky &= gap == 0
    scrambled = seen.scrambled | noted_doubt | is_shaky
    # A router that never quotes more than 0 tells nothing by it.
    expired = seen.expired & ((quoting[far] > 0) | ~noted) & (seen.weight == 0)

    certain = seen.weight >= rules.weight_needed(suspect=True)
    certain |= noted & ~scrambled & ~expired
    likely = seen.weight >= rules.weight_needed(wavers)
    adjacent = named & (gap == 0)
    links: Links[int] = Links()
    known = adjacent & (certain | likely)
    for pair in zip(near[known].tolist(), far[known].tolist(), strict=True):
        links.add(*pair)

    def test(holds: Callable[..., bool], chosen: Array, *columns: Array) -> Array:
        result = np.zeros(len(near), bool)
        result[chosen] = list(map(holds, *(c[chosen].tolist() for c in (near, far, *columns))))
        return result

    shortcut = test(links.is_shortcut, likely & ~certain | (gap == 1))
    proven = certain | likely & ~shortcut
    # A planner's doubt outlasts the results that showed the wavering, if a repair outdates them.
    open_ = named & ~proven & ~expired & ~is_shaky & (noted | ~(wavers | noted_doubt))
    # Two hops that no planner took for a pair may have been asked long apart, and so are suspect.
    proven |= test(links.imply, open_ & adjacent, wavers | ~noted)
    # The planner does not prove a link again for another way into the same router.
    by_router = link_key(router[near], far, gap)
    proven |= open_ & ~wavers & np.isin(by_router, by_router[proven])
    # A link that only outdated flows met was true at its time, unless it closed a passing loop.
    identity = identities(found["identities"], book)
    in_loops = _in_lasting_loops(found, book, prefixes, identity)
    is_gone = proven & (seen.vantages == 0) & ~np.isin(seen.key, _keys(in_loops, book))
    if not len(found["outdated"]) + len(found["retraced"]):  # else some flows leave no passage
        is_gone &= np.isin(seen.key, _keys(found["passages"], book))

    def returns(near: int, far: int) -> bool:
        """Over the link that it came by. An egress address has its other end as sole successor."""
        ends = packed(book.address[[near, far]])
        return len(links.fars.get(near, ())) > 1 and share_a_link(*ends)

    proven &= ~(test(links.leads_back, is_gone) | test(returns, is_gone))

    # Where a router is known to answer in a gap, it may be the one that went unheard.
    least_gap = np.full(len(book), gap.max(initial=0))
    np.minimum.at(least_gap, far[named & proven], gap[named & proven])
    balanced = np.setdiff1d(near[seen.scrambled], far[seen.scrambled])
    is_lossy, has_limit = _limited(habits, balanced, found["limits"], book, identity)[:, near]
    # Lost replies keep a limited router's own links from being proven, so any sighting counts.
    sighted = named & (proven | ~expired)
    chosen = sighted & (is_lossy | has_limit)
    inner, outer = _routers_in_gaps(identity[near], far, gap, identity, sighted, chosen)
    # Behind a per-packet balancer any router seems to lose replies, and to lie anywhere.
    unsteady = np.zeros(len(book), np.uint64)
    np.bitwise_or.at(unsteady, identity, shaken)
    steady = ~unsteady[identity[near[outer]]]
    is_outvoted = (seen.vantages[inner] & steady == 0) & (seen.vantages[outer] & steady > 0)
    limited = np.zeros(len(near), bool)
    limited[outer[has_limit[inner] | ~is_outvoted]] = True
    # No proof asks a router without an identity again, so its limit would not show.
    before, after = np.zeros((2, len(book)), bool)
    before[identity[near[(gap == 0) & ~book.is_identity[far]]]] = True
    after[identity[far[(gap == 0) & ~book.is_identity[near]]]] = True
    before[identity[habits.before_target > 0]] = after[identity[habits.after_target > 0]] = True
    limited |= named & (gap == 1) & before[identity[near]] & after[identity[far]]
    _, outer = _routers_in_gaps(identity[near], far, gap, identity, ~expired, ~expired)
    limited[outer[~named[outer]]] = True
    silent = seen.silences >= rules.silences_needed(least_gap[far] < gap)
    silent |= noted & ~shortcut | np.isin(seen.key, lasted := lasted_gaps(found, book))
    stands = ~np.isin(seen.key, np.setdiff1d(_keys(found["gaps"], book), lasted))
    silent |= ~shortcut & np.isin(by_router, by_router[proven & silent & stands & ~limited])
    silent &= stands

    doubts = [
        ("per_packet", ~proven & (scrambled | wavers & named & ~expired)),
        ("expired", ~proven & expired),
        ("unconfirmed", ~proven & named | (gap > 0) & ~silent),
        ("rate_limited", limited),
        ("shared_address", ~named),
        ("same_router", router[near] == router[far]),
    ]
    doubt = np.select([rows for _, rows in doubts], [ix.DOUBTS.index(why) for why, _ in doubts], 0)
    return ix.Links(near, far, gap, doubt.astype(np.uint8))


def _in_lasting_loops(
    found: Findings, book: AddressBook, prefixes: ix.Prefixes, identity: Array
) -> pa.Table:
    """The passages toward prefixes that loop. One that was traced again may have met a passing
    loop too, so only those at its last hop count."""
    passages = found["passages"].filter(prefixes.loops(to_numpy(found["passages"]["prefix"])))
    prefix = to_numpy(passages["prefix"])
    counts = ~np.isin(prefix, to_numpy(found["outdated"]["prefix"]))
    for end in "near", "far":
        counts |= identity[book.ids(passages[end])] == identity[prefixes.last_hop[prefix]]
    return passages.filter(counts)


def _routers_in_gaps(
    near: Array, far: Array, gap: Array, identity: Array, known: Array, chosen: Array
) -> tuple[Array, Array]:
    """Each `chosen` pair, with each that ends alike and has its near router inside a gap. If that
    is the gap's first hop, the router must be `known` to follow the other pair's near one."""
    inner = np.flatnonzero(chosen)
    inner, outer = inner[far[inner].argsort()], np.flatnonzero(gap)
    owners, rows = spans(*(far[inner].searchsorted(far[outer] + n) for n in (0, 1)))
    inner, outer = inner[rows], outer[owners]
    follows = distinct(ix.pair_key(near, identity[far])[known & (gap == 0)])
    is_next = find(follows, ix.pair_key(near[outer], near[inner])) != NONE
    fits = gap[inner] + 1 - is_next < gap[outer]
    return inner[fits], outer[fits]


def _limited(
    habits: Habits, balanced: Array, limits: pa.Table, book: AddressBook, identity: Array
) -> Array:
    """By address, two rows: whether what may be its router loses replies, and has a learned limit.
    Of the `balanced` ones, after which flows begin to waver, a silent branch may have had those."""
    lost, asked_again = (
        np.bincount(identity, each, len(book)) for each in (habits.lost, habits.asked_again)
    )
    limited = np.stack([rules.is_limited(lost, asked_again), np.zeros(len(book), bool)])
    limited[0, identity[balanced]] = False
    learned = limits.filter(limits["rate"].is_valid())
    limited[1, identity[book.ids(learned["address"])]] = True
    return limited[:, identity]


def unsettled_gaps(found: Findings, book: AddressBook) -> ix.UnsettledGaps:
    taken, lasted = (
        ix.pair_key(*book.columns(table.select(["far", "gap"]).drop_null()).values())
        for table in (found["silences"], found["gaps"].filter(found["gaps"]["lasted"]))
    )
    return ix.UnsettledGaps(np.setdiff1d(taken, lasted))


def lasted_gaps(found: Findings, book: AddressBook) -> Array:
    return _keys(found["gaps"].filter(found["gaps"]["lasted"]), book)


def noted_links(found: Findings, book: AddressBook) -> Array:
    return _keys(found["links"].filter(~to_numpy(found["links"]["per_packet"])), book)


def _keys(table: pa.Table, book: AddressBook) -> Array:
    return link_key(*book.columns(table.select(["near", "far", "gap"])).values())


def _with_verdicts(
    sightings: Sightings, verdicts: pa.Table, book: AddressBook
) -> tuple[Sightings, Array, Array]:
    """Every pair that was seen or noted, and whether it was noted as proven, and as doubted."""
    near, far, gap, doubted = book.columns(verdicts).values()
    valid = (near != NONE) & (far != NONE) & (near != far)
    key, doubted = link_key(near, far, gap)[valid], doubted[valid]
    nothing = (np.zeros(len(key), column.dtype) for column in sightings[1:])
    seen = merge([sightings, Sightings(key, *nothing)])
    noted = np.zeros((2, len(seen.key)), bool)
    noted[doubted.astype(np.intp), seen.key.searchsorted(key)] = True
    return seen, noted[0], noted[1]
