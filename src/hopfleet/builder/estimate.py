"""The map's estimate of its own quality. journal/maps/self-estimate.md has the reasons."""

import math
from concurrent.futures import Executor
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa

from hopfleet.builder.compact import AddressBook
from hopfleet.builder.hops import Tally
from hopfleet.builder.trials import Claims, Probes, claims_of
from hopfleet.core.arrays import NONE, Array, distinct, find, to_numpy
from hopfleet.core.findings import Ending, Findings
from hopfleet.evidence import rules
from hopfleet.evidence.hops import Outdated, answers_of, flow_hashes
from hopfleet.evidence.sightings import Answers, link_of, sight
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import is_traced
from hopfleet.mapfile.manifest import Estimate, Interval, Missing
from hopfleet.maps.inference.walk import WIDTH, is_complete
from hopfleet.maps.paths import infer

WALKS, PAIRS_PER_WALK = 4, 1_250  # to find the share of paths without an unknown hop
Z_95 = 1.96
REROUTED = 0.5  # of the refuted paths, at most, are right for a route that changed after the sample

# An address that so few flows met was found by luck, and stands for others that were not found:
# for up to twice as many in the rounds that were audited.
FEW_FLOWS, MOST_UNFOUND_PER_LUCKY = 3, 2.5
# A search leaves a chance of 3% that a router has one more branch, which hides about three links.
UNFOUND_PER_FORK = 0.09


def wilson(hits: float, trials: int) -> Interval:
    """Wilson's score interval, which unlike the normal one holds near 0 and 100%."""
    share, spread = hits / trials, Z_95**2 / trials
    centre = (share + spread / 2) / (1 + spread)
    half = math.sqrt(spread * (share * (1 - share) + spread / 4)) / (1 + spread)
    return Interval(share, centre - half, centre + half)


def estimate(
    index: ix.Index,
    vantage_count: int,
    found: Findings,
    tally: Tally,
    missing: Missing,
    book: AddressBook,
    pool: Executor,
) -> Estimate | None:
    """None if the round traced no pair of its sample."""
    full_traces, outdated = found["full_traces"], Outdated(found, len(index.prefixes.key))
    pairs = distinct(_pair_keys(full_traces)[~to_numpy(full_traces["watched"])])
    if not len(pairs):
        return None
    pair = find(pairs, _pair_keys(tally.sample))
    counts = (pair != NONE) & ~outdated.covers(tally.sample)
    sample, pair = tally.sample.filter(counts), pair[counts]
    counts = ~_filtered(sample, pair, index.prefixes)
    sample, pair = sample.filter(counts), pair[counts]
    responder = book.ids(sample["responder"])
    flow = flow_hashes(sample)
    answers = answers_of(sample, responder, flow)

    vantages, prefixes = ix.low(pairs), ix.high(pairs)
    # The sample must not spare the paths that it judges their wrong silences.
    paths = infer(replace(index, dead_ends=ix.DeadEnds()), vantages, prefixes)
    is_hop = _are_hops(sample)
    # Some routers answer from the probe's target, which differs from flow to flow.
    own = find(book.address, index.prefixes.address[prefixes])[pair]
    responder = np.where(is_hop & (answers.responder < NONE), own, responder)
    probes = Probes(pair * WIDTH + answers.hop - 1, flow, responder, is_hop & ~answers.expired)
    claims = claims_of(index, vantages, prefixes, paths, probes)

    reached = _mapped_share(index.prefixes)
    reached *= 1 - sum(why != "lost_paths" for why in missing.vantages.values()) / vantage_count
    return Estimate(
        pairs=len(pairs),
        path_accuracy=_path_accuracy(
            _whole_paths(index, vantage_count, pool), claims, is_complete(paths.cells)
        ),
        link_coverage=_link_coverage(index, tally.habits.met, answers, pair, reached),
    )


def _filtered(sample: pa.Table, pair: Array, prefixes: ix.Prefixes) -> Array:
    """The probes to a prefix's other addresses that a filter has stopped, and not its target's."""
    hop = to_numpy(sample["hop_limit"])
    is_own = to_numpy(sample["target"]) == prefixes.address[to_numpy(sample["prefix"])]
    is_hop = _are_hops(sample)
    others, own = np.zeros((2, pair.max(initial=0) + 1), int)
    for furthest, rows in (others, is_hop & ~is_own), (own, is_hop & is_own):
        np.maximum.at(furthest, pair[rows], hop[rows])
    filtered: Array = ~is_own & (own > others)[pair] & (hop > others[pair])
    return filtered


def _are_hops(hops: pa.Table) -> Array:
    found: Array = rules.is_hop(
        *(to_numpy(hops[c]) for c in ("outcome", "code", "quoted_hop_limit"))
    )
    return found


def _mapped_share(prefixes: ix.Prefixes) -> float:
    """Of the targets. A cancel leaves the smallest origins out, and each has links of its own, so
    the share of those counts if it is less."""
    is_wanted, has_end = prefixes.ending != Ending.BLOCKED, is_traced(prefixes.ending)
    is_mapped = has_end & (prefixes.tree != NONE)
    is_left = (prefixes.ending == ix.NO_ENDING) | has_end & ~is_mapped
    left, origins = (len(distinct(prefixes.asn[each])) for each in (is_left, is_wanted))
    by_origin = 1 - left / origins if origins > 1 else 1
    return float(min(is_mapped.sum() / max(is_wanted.sum(), 1), by_origin))


def _pair_keys(table: pa.Table) -> Array:
    return ix.pair_key(to_numpy(table["prefix"]), to_numpy(table["vantage"]))


def _rounded(*shares: float) -> Interval:
    value, low, high = (round(min(max(float(share), 0), 1), 4) for share in shares)
    return Interval(min(max(value, low), high), low, high)


def _whole_paths(index: ix.Index, vantage_count: int, pool: Executor) -> Interval:
    """Only whole paths can be right, and how many are takes no probes to find out."""
    random, counts = np.random.default_rng(0), (vantage_count, len(index.prefixes.key))
    drawn = (random.integers(n, size=(WALKS, PAIRS_PER_WALK)) for n in counts)
    walks = pool.map(partial(infer, index), *drawn)
    return wilson(sum(is_complete(each.cells).sum() for each in walks), WALKS * PAIRS_PER_WALK)


def _path_accuracy(whole: Interval, claims: Claims, is_whole: Array) -> Interval:
    """The sample can refute only some claims, and now and then refutes a true one. The low end
    supposes that the others are wrong as often. The high end excuses all that chance and
    changing routes could."""
    if not (count := int(is_whole.sum())):
        return _rounded(whole.value, 0, whole.high)
    counted = is_whole[claims.path]
    tested = counted & (claims.unseen_odds < rules.MISSED_BRANCH)
    refuted = wilson(len(distinct(claims.path[tested & ~claims.seen])), count)
    # A wrong branch makes two false claims or more: where it leaves, and where it comes back.
    power = 1 - (1 - max(tested.sum(), 1) / counted.sum()) ** 2
    by_chance = claims.unseen_odds[tested].sum() / count
    return _rounded(
        whole.value * (1 - refuted.value),
        whole.low * (1 - refuted.high / power),
        whole.high * (1 - max(refuted.low - by_chance, 0) * (1 - REROUTED)),
    )


def _link_coverage(
    index: ix.Index, flows: Array, sample: Answers, pair: Array, reached: float
) -> Interval | None:
    """Random traces miss the same rare links as the map, so they cannot bound it alone. The low
    end is the lower of theirs and of the one that the map's own lucky finds suggest.

    `flows` counts those that met each address, and `reached` is the share of the pairs that
    no outage kept the round from.
    """
    links = index.links
    held = (links.gap == 0) & (links.doubt <= ix.PER_PACKET)
    if not (size := len(distinct(links.far[held]))):  # most interfaces end one link
        return None
    lucky = np.count_nonzero((flows > 0) & (flows <= FEW_FLOWS))
    unfound = MOST_UNFOUND_PER_LUCKY * (lucky + Z_95 * math.sqrt(lucky) + Z_95**2)
    # The planner follows most lucky finds up. What it never met leaves no sign but at its fork.
    ways = distinct(ix.pair_key(index.nodes.node[links.near[held]], links.far[held]))
    unfound += UNFOUND_PER_FORK * np.count_nonzero(np.bincount(ix.high(ways)) > 1)
    unproven = (links.gap == 0) & (links.doubt >= ix.UNCONFIRMED)
    unfound += len(np.setdiff1d(links.far[unproven], links.far[held]))
    low = size / (size + float(unfound))

    router, heard = index.addresses.router, sample.responder >= 0
    pairs_met = np.bincount(
        ix.low(distinct(ix.pair_key(pair[heard], sample.responder[heard]))), minlength=len(flows)
    )
    near, far, gap = link_of(sight(sample)[0].key)
    rare = (gap == 0) & (pairs_met[far] == 1)
    if crossed := distinct(ix.pair_key(router[near[rare]], far[rare])).tolist():
        ends = router[links.near[held]], links.far[held]
        forward, backward = distinct(ix.pair_key(*ends)), distinct(ix.pair_key(*ends[::-1]))
        hits = sum(ix.joins(forward, backward, *divmod(link, 1 << 32)) for link in crossed)
        low = min(low, wilson(hits, len(crossed)).low)
    unheard = np.count_nonzero(flows[distinct(far[gap == 0])] == 0)
    return _rounded(size / (size + lucky), low * reached, size / (size + unheard))
