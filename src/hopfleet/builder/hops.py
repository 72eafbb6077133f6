"""The round's results: each one once in hops.parquet, and the routers' replies in the index."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hopfleet.builder.compact import AddressBook
from hopfleet.builder.displacements import changed_answers
from hopfleet.builder.selection import Selection
from hopfleet.builder.verifier import Turns, refuted_replies, unproved
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    distinct,
    find,
    hashed,
    in_threads,
    run_starts,
    search,
    spans,
    to_numpy,
)
from hopfleet.core.findings import NO_PREFIX, RECHECK, Findings, Purpose
from hopfleet.core.probes import PORT_UNREACHABLE, Method, Outcome
from hopfleet.core.pruning import HOPS
from hopfleet.evidence import outages, rules
from hopfleet.evidence.hops import Outdated, answers_of, flow_hashes, flow_keys
from hopfleet.evidence.sightings import (
    NO_HOP,
    Answers,
    Habits,
    Sightings,
    merge,
    proved,
    sight,
)
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import Labels, words
from hopfleet.mapfile.spelling import address_column

# Where replies are being lost, fewer unanswered probes among answers are no sign of a silence.
LEAST_MISSES, LEAST_MISSED_SHARE = 2, 0.1
LOSSY_SHARE = 2e-4  # of probes, that went unanswered where their own flow was answered
FAR_BEYOND = 8  # hops; no two flows of one pair are taken to differ so much in length

PARTS_AT_ONCE = 20  # each takes about 200 MB while it is written

_ERRORS = (Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)


@dataclass(frozen=True)
class Tally:
    """What the results say besides the file."""

    probes: Array  # by vantage
    answers: Array  # by vantage
    seen: Array  # by address: it answered as a router
    errors: Array  # by address
    replies: ix.Replies
    misses: ix.Misses
    dead_ends: ix.DeadEnds
    overshoots: ix.Overshoots
    arrivals: ix.Arrivals
    sightings: Sightings
    proofs: Array  # the keys of the pairs that were `proved`, at any time
    habits: Habits  # by address: how often; of `wavering_from`, the union
    changes: Array  # from `changed_answers`
    sample: pa.Table  # the results of purpose SAMPLE


@dataclass(frozen=True)
class _Part:
    routers: Array
    asked: Array  # that answered alias probes to themselves, as a host does too
    hosts: Array  # that said Port Unreachable for a target
    errors: Array
    replies: ix.Replies
    expired: Array  # for each reply
    misses: Array
    dead_ends: Array
    overshoots: Array
    arrivals: Array
    sightings: Sightings
    proofs: Array
    habits: Habits
    changes: Array
    sample: pa.Table


def _restore_quotes(hops: pa.Table, lowering: pa.Table) -> pa.Table:
    """The results with each quoted hop limit as it reached the router."""
    for code in lowering["code"].unique():
        addresses = lowering.filter(pc.equal(lowering["code"], code))["address"]
        refused = pc.and_(
            pc.equal(hops["outcome"], Outcome.UNREACHABLE.value), pc.equal(hops["code"], code)
        )
        lowered = pc.and_(refused, pc.is_in(hops["responder"], addresses.combine_chunks()))
        quoted = pc.add(hops["quoted_hop_limit"], lowered.cast(pa.uint8()))
        place = hops.schema.get_field_index("quoted_hop_limit")
        hops = hops.set_column(place, "quoted_hop_limit", quoted)
    return hops


def _recognise_hosts(hops: pa.Table, expiring: pa.Table) -> pa.Table:
    """The results with a host's own Time Exceeded as a sign that it was reached."""
    if not len(expiring):
        return hops
    is_own = pc.equal(hops["responder"], hops["target"]).fill_null(False)
    is_own = pc.and_(is_own, pc.is_in(hops["prefix"], expiring["prefix"].combine_chunks()))
    is_own = pc.and_(is_own, pc.equal(hops["outcome"], Outcome.TIME_EXCEEDED.value))
    outcome = pc.if_else(is_own, pa.scalar(Outcome.REACHED.value, pa.uint8()), hops["outcome"])
    return hops.set_column(hops.schema.get_field_index("outcome"), "outcome", outcome)


def write_hops(
    map_dir: Path,
    selection: Selection,
    book: AddressBook,
    labels: Labels,
    found: Findings,
    listeners: Sequence[Callable[[pa.Table], None]],
    turns: Turns,
) -> Tally:
    """The `listeners` get the results of each part first."""
    folder = map_dir / HOPS
    folder.mkdir(exist_ok=True)
    outdated = Outdated(found, len(labels.prefixes))

    def write(n: int) -> _Part:
        hops = _recognise_hosts(selection.read(selection.parts[n]), found["expiring"])
        hops = _restore_quotes(hops, found["lowering"])
        for hear in listeners:
            hear(hops)
        return _write_part(folder / f"part-{n:05}.parquet", hops, book, labels, outdated, turns)

    parts = in_threads(write, range(len(selection.parts)), threads=PARTS_AT_ONCE)
    return _add_up(selection, parts, book)


def _add_up(selection: Selection, parts: Iterable[_Part], book: AddressBook) -> Tally:
    seen, asked, hosts = np.zeros((3, len(book)), bool)
    errors = np.bincount(book.ids(selection.late), minlength=len(book))
    habits = Habits(*np.zeros((len(Habits._fields), len(book)), np.int64))
    # Only the rows that get filled take memory.
    types = np.int64, np.int32, np.float32, np.uint32, np.uint32
    replies, count = ix.Replies(*(np.empty(selection.answers.sum(), each) for each in types)), 0
    expired, misses, dead_ends, overshoots = [], [], [], []
    sightings, proofs, arrivals, changes, sample = [], [], [], [], []
    for part in parts:
        seen[part.routers] = asked[part.asked] = hosts[part.hosts] = True
        np.add.at(errors, part.errors, 1)
        habits.add(part.habits)
        sightings.append(part.sightings)
        proofs.append(part.proofs)
        expired.append(count + np.flatnonzero(part.expired))
        count = replies.put(count, part.replies)
        misses.append(part.misses)
        dead_ends.append(part.dead_ends)
        overshoots.append(part.overshoots)
        arrivals.append(part.arrivals)
        changes.append(part.changes)
        sample.append(part.sample)
    replies = replies.take(slice(count))
    missed = np.concatenate(misses)
    # Whoever answers in place of a router that forwards expired packets is not at that hop.
    early = np.concatenate(expired)
    if len(early := early[habits.quoting[replies.address[early]] > 0]):
        skipped = replies.key[early] & ~0xFF | Outcome.UNANSWERED
        skipped = skipped[find(np.sort(missed), skipped) == NONE]
        instead = skipped & ~0xFF | Outcome.TIME_EXCEEDED
        missed = distinct(np.concatenate([missed, skipped, instead]))
        replies = replies.drop(early)
    return Tally(
        probes=selection.probes,
        answers=selection.answers,
        seen=seen | asked & ~hosts,
        errors=errors.astype(np.uint32),
        replies=replies,
        misses=ix.Misses(missed),
        dead_ends=ix.DeadEnds(np.concatenate(dead_ends)),
        overshoots=ix.Overshoots(np.concatenate(overshoots)),
        arrivals=ix.Arrivals(distinct(np.concatenate(arrivals))),
        sightings=merge(sightings),
        proofs=distinct(np.concatenate(proofs)),
        habits=habits,
        changes=np.concatenate(changes),
        sample=pa.concat_tables(sample).combine_chunks(),
    )


def find_witnesses(replies: ix.Replies, approaches: ix.Approaches) -> None:
    """Fill in `approaches.witness`."""

    def bear_out(some: slice) -> tuple[Array, Array]:
        key, address = replies.key[some], replies.address[some]
        rows = find(approaches.key, ix.approach_key(ix.vantage_of(key), ix.hop_of(key), address))
        return rows[rows != NONE], ix.high(key[rows != NONE])

    for rows, prefixes in in_threads(bear_out, replies.ranges()):
        approaches.witness[rows] = prefixes


def _misses(keys: Array, flows: Array, answered: Array) -> Array:
    """Of reply keys in order, one for each hop at which a vantage met a silence. One after a
    flow's last answer does not count: that flow may have ended, while others go on."""
    place = flows >> np.uint64(8) << np.uint64(8) | ix.hop_of(keys).astype(np.uint64)
    heard = np.append(np.sort(place[answered]), ~np.uint64(0))
    unheard = place[~answered]
    after = search(heard, unheard)
    before, later = (heard[rows] ^ unheard < 1 << 8 for rows in (after - 1, after))
    kept = answered.copy()
    kept[~answered] = later | ~before
    keys, flows, answered = keys[kept], flows[kept] >> np.uint64(32), answered[kept]

    starts = run_starts(keys >> 8)
    probes = np.diff(starts, append=len(keys))
    missed = probes - np.add.reduceat(answered, starts, dtype=np.int64)
    is_mixed = (missed > 0) & (missed < probes)
    mixed, rows = spans(starts[is_mixed], starts[is_mixed] + probes[is_mixed])
    tries = ix.pair_key(mixed, flows[rows].astype(np.uint32))
    lost = np.intersect1d(tries[answered[rows]], tries[~answered[rows]])
    is_lossy = len(lost) > LOSSY_SHARE * len(keys)
    are_few = missed < np.maximum(LEAST_MISSES, LEAST_MISSED_SHARE * probes)
    is_met = (missed > 0) & ~(is_lossy & is_mixed & are_few)
    silent: Array = keys[starts[is_met]] & ~0xFF | Outcome.UNANSWERED
    return silent


def _dead_ends(keys: Array, flows: Array) -> Array:
    """Of reply keys in order. Only Time Exceeded shows that a path goes on: a late Unreachable may
    have been the answer to the nearer probe too."""
    place = flows >> np.uint64(8) << np.uint64(8) | ix.hop_of(keys).astype(np.uint64)
    is_expired = keys & 0xFF == Outcome.TIME_EXCEEDED
    passed = np.append(np.sort(place[is_expired]), ~np.uint64(0))
    unheard = np.flatnonzero(keys & 0xFF == Outcome.UNANSWERED)
    goes_on = passed[search(passed, place[unheard] + np.uint64(1))] ^ place[unheard] < 1 << 8
    # A takeover breaks flows off. The pair's others then show that its path goes on.
    expired = np.append(keys[is_expired], -1)
    far = expired[search(expired[:-1], keys[unheard] + (FAR_BEYOND << 8) & ~0xFF)]
    goes_on |= far >> 16 == keys[unheard] >> 16
    starts = run_starts(keys[unheard])
    dead: Array = keys[unheard[starts[np.add.reduceat(goes_on, starts) == 0]]]
    return dead


def _moved_repeats(hops: pa.Table, heard: Answers, is_old: Array) -> Array:
    """The rows of proofs that were taken up again later, on flows that then met only new routers.
    Their tree may have been finished long before that change, so they bear on no path."""
    rows = np.flatnonzero(to_numpy(pc.equal(hops["step"], "prove").fill_null(False)) & ~is_old)
    probe, time = hashed(heard.flow[rows], heard.hop[rows]), to_numpy(hops["time"].fill_null(0))
    order = np.lexsort((time[rows], heard.responder[rows] == NONE, probe))
    rows, starts = rows[order], run_starts(probe[order])
    counts, responder = np.diff(starts, append=len(rows)), heard.responder[rows]
    began = np.minimum.reduceat(time[rows], starts).repeat(counts)
    is_late = outages.has_lasted(began, time[rows])
    is_heard, is_same = (
        np.logical_or.reduceat(is_late & each, starts)
        for each in (responder != NONE, responder == responder[starts].repeat(counts))
    )
    late, moved = rows[is_late], rows[starts[is_heard & ~is_same]]
    return np.compress(among(heard.flow[late], heard.flow[moved]), late)


def _write_part(
    path: Path,
    part: pa.Table,
    book: AddressBook,
    labels: Labels,
    outdated: Outdated,
    turns: Turns,
) -> _Part:
    table, keys = part.combine_chunks(), ("prefix", "vantage", "hop_limit", "outcome")
    key = ix.reply_key(*(to_numpy(table[name]) for name in keys))
    # A reply from before a route change still vouches for a last hop, but places no router.
    is_old = outdated.covers(table)
    is_void = is_old | refuted_replies(table)
    key[is_void & (key & 0xFF == Outcome.TIME_EXCEEDED)] += Outcome.LATE - Outcome.TIME_EXCEEDED
    order = key.view(np.uint64).argsort()  # unsigned, so that NO_PREFIX sorts last
    key, table, is_old = key[order], table.take(order), is_old[order]
    prefix, vantage, _, outcome = (to_numpy(table[name]) for name in keys)
    responders, targets = (
        table[name].combine_chunks().dictionary_encode() for name in ("responder", "target")
    )
    known = book.ids(responders.dictionary)
    responder = to_numpy(pa.array(known).take(responders.indices).fill_null(NONE))
    prefixes = pa.array(prefix, mask=prefix == NO_PREFIX).dictionary_encode()
    purpose, rtt_ms = to_numpy(table["purpose"]), to_numpy(table["rtt_ms"])
    answered = responder != NONE
    elsewhere = to_numpy(pc.not_equal(table["responder"], table["target"]).fill_null(False))
    refused = (outcome == Outcome.UNREACHABLE) & (to_numpy(table["code"]) == PORT_UNREACHABLE)
    shown = np.where(refused & ~elsewhere, np.uint8(Outcome.REACHED), outcome)
    # Parquet stores text as dictionaries, and is spared finding them. Readers get plain strings.
    coded = pa.DictionaryArray.from_arrays
    columns = {
        "vantage": coded(vantage, labels.vantages),
        "target": coded(targets.indices, address_column(to_numpy(targets.dictionary))),
        "flow": table["flow"].cast(pa.int32()),
        "hop_limit": table["hop_limit"].cast(pa.int32()),
        "responder": coded(responders.indices, book.text.take(known)),
        "rtt_ms": pa.array(rtt_ms.astype(np.float64).round(3), mask=~answered),
        "prefix": coded(prefixes.indices, labels.prefixes.take(prefixes.dictionary)),
        "purpose": coded(purpose, words(Purpose)),
        "method": coded(to_numpy(table["method"]), words(Method)),
        "outcome": coded(shown, words(Outcome)),
        "code": table["code"].cast(pa.int32()),
        "mpls_labels": table["mpls_labels"],
        "time": table["time"],
        "wait_s": pc.round(table["wait_s"].cast(pa.float64()), 3),
        "step": table["step"],
    }
    pq.write_table(
        pa.table(columns),
        path,
        compression="zstd",
        use_dictionary=[name for name in columns if name not in ("rtt_ms", "time")],
        store_schema=False,
    )

    error = answered & np.isin(outcome, _ERRORS)
    # A target's own Unreachable comes from a host, unless the target is a router's interface.
    routed = error & (elsewhere | (outcome == Outcome.TIME_EXCEEDED) | (purpose == Purpose.ALIAS))
    flows = flow_hashes(table)
    heard = answers_of(table, responder, flows)
    mapping = (purpose == Purpose.MAP) & (prefix != NO_PREFIX)
    mapping[_moved_repeats(table, heard, is_old)] = False
    proving = np.flatnonzero(purpose != Purpose.SAMPLE)
    evidence = heard.take(proving)
    circled, misplaced = turns.replies(evidence, prefix[proving], is_old[proving])
    turned, mapping[proving[misplaced]] = unproved(evidence, circled), False
    mapped = routed & mapping
    current = ~is_old & (prefix != NO_PREFIX)
    mapping &= current
    # Beside later ones, outdated results would pass for a balancer's or a limit's.
    counts = (purpose != Purpose.SAMPLE) & ~is_old
    sightings, habits = sight(heard.take(counts))
    proofs = [proved(sightings)]
    if len(old := np.flatnonzero(is_old & (purpose != Purpose.SAMPLE))):
        across = among(heard.flow, heard.flow[old]) & (purpose != Purpose.SAMPLE)
        earlier = merge([sight(heard.take(rows))[0] for rows in (old, across)])
        proofs.append(proved(earlier))
        # The doubts that an outage has raised outlast a repair, and so must the answers to them.
        sure = earlier.weight >= rules.SUSPECT_WEIGHT
        blank = Sightings(*(np.zeros_like(column[sure]) for column in earlier))
        kept = blank._replace(key=earlier.key[sure], weight=earlier.weight[sure])
        sightings = merge([sightings, kept])
    is_alias = purpose == Purpose.ALIAS
    arrived = mapping & (shown == Outcome.REACHED)
    sample = table.filter(purpose == Purpose.SAMPLE)
    return _Part(
        routers=responder[routed & elsewhere & (is_alias | ~refused)],
        asked=responder[routed & is_alias],
        hosts=responder[routed & refused & ~is_alias],
        errors=responder[error],
        replies=ix.Replies(
            key[mapped],
            responder[mapped],
            rtt_ms[mapped],
            (flows[mapped] >> 32).astype(np.uint32),
            flow_keys(table)[mapped],
        ),
        expired=heard.expired[mapped],
        misses=_misses(key[mapping], heard.flow[mapping], answered[mapping]),
        dead_ends=_dead_ends(key[current], heard.flow[current]),
        overshoots=distinct(key[mapped & (heard.responder == NO_HOP)]),
        arrivals=distinct(ix.pair_key(prefix[arrived], vantage[arrived])),
        sightings=sightings,
        proofs=np.compress(~among(known := np.concatenate(proofs), turned), known),
        habits=habits,
        changes=changed_answers(table, heard),
        sample=sample.filter(pc.invert(pc.is_in(sample["step"], pa.array([RECHECK])))),
    )
