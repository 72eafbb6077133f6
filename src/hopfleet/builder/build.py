"""Turn a sealed round's findings into a map directory."""

import ctypes
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryFile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.builder import compact, spines
from hopfleet.builder.branching.learning import with_branches
from hopfleet.builder.branching.merges import find_merges
from hopfleet.builder.common_sources import CommonSources
from hopfleet.builder.compact import AddressBook
from hopfleet.builder.contradictions import Contradictions
from hopfleet.builder.costs import Costs
from hopfleet.builder.cutoffs import Refused
from hopfleet.builder.delays import LateSenders, with_delays
from hopfleet.builder.displacements import newcomers, redealt, unbalanced, without_displaced
from hopfleet.builder.ends import verified_ends, verify_trees
from hopfleet.builder.estimate import estimate
from hopfleet.builder.fragment_ids import without_refuted_ties
from hopfleet.builder.hops import Tally, find_witnesses, write_hops
from hopfleet.builder.links import judge, lasted_gaps, noted_links, unsettled_gaps
from hopfleet.builder.loads import Requests, learned, write_loads
from hopfleet.builder.omissions import (
    find_missing,
    withdraw_abandoned,
    withdraw_lifted_blocks,
)
from hopfleet.builder.own_results import OwnResults
from hopfleet.builder.owners import find_owners
from hopfleet.builder.selection import Selection
from hopfleet.builder.shortfalls import withdraw_short_ends
from hopfleet.builder.spill import Spill
from hopfleet.builder.stops import Guards
from hopfleet.builder.tails import TargetAnswers
from hopfleet.builder.targets import withdraw_proxied_arrivals, withdraw_replies_past_targets
from hopfleet.builder.verifier import Turns, lossy_starts, verified_links
from hopfleet.builder.watching import with_traces
from hopfleet.core.arrays import NONE, Array, gather, strings
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.evidence.ends import Basis
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.checksums import write_checksums
from hopfleet.mapfile.course import course_of
from hopfleet.mapfile.inventory import with_listed_locals
from hopfleet.mapfile.labels import Labels, ending_word, is_traced, tracing_vantage, words
from hopfleet.mapfile.limits import write_limits
from hopfleet.mapfile.manifest import FORMAT, Manifest, Missing, new_id, write_manifest
from hopfleet.mapfile.spelling import prefix_column
from hopfleet.maps.origins import Announcements
from hopfleet.maps.times import find_times

MAX_THREADS = 16  # Arrow and numpy release the GIL
STEPS_ASIDE = 4  # that run beside the main thread's, and may wait for the pool
# Large tables that are read only through `AddressBook.columns`, in steps that use a single core.
NUMBERED_AHEAD = "heads", "joins", "onward", "approaches", "crossings", "links", "identities"

# Threads keep about 4 GB that they have freed. Handing it back costs 40% more CPU, so that is done
# only from this many results on. See journal/speed/streaming-builder.md.
THRIFTY_FROM = 150_000_000
_M_MMAP_THRESHOLD = -3  # as in malloc.h


def build(
    job: Job,
    batches: Iterable[Findings],
    out_dir: Path,
    version: int,
    started: float,
    finished: float,
    cancelled: bool = False,
    drafted: Callable[[], None] = lambda: None,
) -> Manifest:
    """Write the map into the empty or absent `out_dir`, the manifest last.

    Each shard's batches must come in the order in which they were saved. Some thread calls
    `drafted` once most files are written. None is being written during that call, and later ones
    replace them without altering them.
    """
    out_dir = out_dir.absolute()  # Arrow takes `a:b` for a URI
    out_dir.mkdir(parents=True, exist_ok=True)
    threads = min(MAX_THREADS, pa.cpu_count())
    with ThreadPoolExecutor(threads) as pool, ThreadPoolExecutor(STEPS_ASIDE) as aside:
        labelling = aside.submit(_labels, job)
        with TemporaryFile(dir=out_dir) as file:
            collection = compact.Collection()
            selection = Selection(collection.results(batches), job, Spill(file))
            if selection.probes.sum() >= THRIFTY_FROM:
                ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 1 << 20)
            found, labels = collection.take(), labelling.result()
            book = AddressBook(found, selection.responders, job, pool)
            numbered = aside.map(book.columns, [found.pop(name) for name in NUMBERED_AHEAD])
            own, sources = OwnResults(found, job, book), CommonSources(found["aliases"])
            late, targets = LateSenders(book), TargetAnswers(book)
            requests, others = Requests(book, job), selection.read(selection.others)
            sources.hear(others)
            requests.hear_others(others)
            (costs := Costs(book)).hear(others)
            contradictions, guards = Contradictions(found, job, book), Guards(book)
            hearers = own, sources, late, targets, requests, costs, contradictions, guards
            turns = Turns(found, book, contradictions.is_doubted)
            tally = write_hops(
                out_dir, selection, book, labels, found, [each.hear for each in hearers], turns
            )
        readings = found.pop("fragment_ids")
        found["aliases"] = without_refuted_ties(sources.corroborated(), readings, book)
        seconds, sent = selection.seconds
        del selection, sources, readings, others
        found.update(zip(NUMBERED_AHEAD, map(pa.table, numbered), strict=True))
        bare, identity = _index(job, found, tally, book, pool, aside)
        listed = with_listed_locals(bare.addresses, job.inventory)
        has_limit = learned(found["limits"], book, identity)
        loads = write_loads(out_dir, requests, listed, has_limit, book.text, job)
        noted = noted_links(found, book)
        for name in NUMBERED_AHEAD:
            del found[name]
        refused = Refused(bare, found["cutoffs"], book)
        bare = replace(bare, refusals=own.refusals(), cutoffs=refused.cutoffs)
        bare = withdraw_replies_past_targets(bare, own.past_targets())
        bare, shortfalls = withdraw_short_ends(spines.with_turn_offs(bare))
        withdraw_abandoned(bare.prefixes, found["abandoned"])
        if cancelled:
            withdraw_lifted_blocks(bare.prefixes, job)
        is_timed = bool(np.isfinite(seconds).any())  # or an earlier release's, with other proofs
        bare = verified_ends(
            bare, found, contradictions, guards, is_timed=is_timed, cancelled=cancelled
        )
        is_restless = is_timed and verify_trees(bare.prefixes, found)
        proofs = tally.proofs if is_timed else np.append(tally.proofs, noted)
        links = verified_links(bare.links, proofs)
        pa.default_memory_pool().release_unused()

        def write_draft(draft: ix.Index) -> dict[str, pa.Table]:
            ix.write_fleet(out_dir, job)
            draft = replace(with_delays(draft, late.heard), tails=targets.tails(draft))
            draft = replace(
                draft, times=find_times(draft.replies, draft.refusals, draft.overshoots.key)
            )
            ix.write_index(out_dir, draft, pool)
            write_limits(out_dir, found["limits"])
            tables = _write_tables(out_dir, draft, book, labels, cancelled)
            drafted()
            return tables

        def write_rest() -> int:
            drafting.result()
            announced.result()
            owners, exchanges = find_owners(index, announcements, job)
            whole = replace(index, links=links, owners=owners, exchanges=exchanges)
            ix.write_index(out_dir, whole, pool, written=replace(bare, links=links))
            _write_interfaces(out_dir, interfaces, index.addresses.seen, owners)
            return write_checksums(out_dir, pool)

        drafting = aside.submit(write_draft, replace(bare, links=links))
        bare = replace(bare, replies=bare.replies.lean())
        tally = replace(tally, replies=bare.replies)
        announcements = Announcements(bare, job.origins)
        announced = aside.submit(lambda: announcements.of_interfaces)
        interfaces = _interfaces(listed, book, job)
        index = with_branches(bare, identity, pool)
        displaced = book.ids(found["displaced"]["address"]), redealt(index, tally.changes)
        unshared = newcomers(index, found["outdated"]), unbalanced(index)
        index = without_displaced(index, np.concatenate([*displaced, *unshared]))
        if job.settings.protocol == "tcp":
            index = withdraw_proxied_arrivals(index)
        index = with_traces(refused.with_paths(index), own.traces())
        writing = aside.submit(write_rest)
        cut_off = shortfalls.cut_off(index, len(job.vantages))
        lacking = cut_off, refused.whole_trees(index.prefixes), found["forgone"]
        missing = find_missing(
            index, job.vantages, tally.probes, tally.answers, *lacking, cancelled
        )
        if is_restless:
            lost = {each.name: "lost_paths" for each in job.vantages} | missing.vantages
            missing = Missing(targets=missing.targets, vantages=lost)
        quality = estimate(
            replace(index, links=links), len(job.vantages), found, tally, missing, book, pool
        )
        tables, checksum = drafting.result(), writing.result()
    manifest = Manifest(
        format=FORMAT,
        version=version,
        id=new_id(),
        started=started,
        finished=finished,
        probes=int(tally.probes.sum()),
        partial=cancelled or missing.by_outage,
        cancelled=cancelled,
        vantages=len(job.vantages),
        targets=len(job.targets),
        traced=int(is_traced(index.prefixes.ending).sum()),
        links=len(tables["links"]),
        interfaces=len(interfaces),
        routers=len(interfaces["router"].unique()),
        estimate=quality,
        missing=missing,
        checksum=checksum,
        course=course_of(seconds, sent, started, finished),
        loads=loads,
        steps=costs.by_step(listed.router),
    ).judged()
    write_manifest(out_dir, manifest)
    return manifest


def _labels(job: Job) -> Labels:
    return Labels(
        vantages=pa.array([vantage.name for vantage in job.vantages], pa.string()),
        prefixes=prefix_column(strings(np.column_stack([job.targets.network, job.targets.length]))),
    )


def _index(
    job: Job, found: Findings, tally: Tally, book: AddressBook, pool: Executor, aside: Executor
) -> tuple[ix.Index, Array]:
    """The index without its branches, and each address's identity in the budget."""
    siblings = aside.submit(compact.siblings, found["siblings"], book)
    aliases = compact.aliases(found["aliases"], found["links"], book)
    router, inventory = compact.routers(job.inventory, aliases, book)
    prefixes, bases = compact.prefixes(job, found, book)
    stand_ins = spines.stand_ins(found["stand_ins"], book)
    identity = compact.identities(found["identities"], book)
    hosts = compact.identities(found["hosts"], book)
    links = judge(tally.sightings, tally.habits, found, book, router, prefixes)
    merges = pool.submit(find_merges, links, tally.replies)
    unsettled = unsettled_gaps(found, book)
    silences = spines.Silences(links, stand_ins, tally.sightings, unsettled.key)
    begun = pool.submit(spines.beginnings, found, prefixes, silences, book)
    onward = pool.submit(spines.onward, found["onward"], prefixes, silences, book)
    crossings = pool.submit(spines.crossings, begun, onward)
    passages = compact.passages(found["passages"], links, book)
    approaches = begun.result().approaches
    lossy = lossy_starts(approaches, tally.replies, tally.habits)
    lasted = np.setdiff1d(lasted_gaps(found, book), lossy)
    spines.mend_first_hops(approaches, tally.replies, links, identity, lasted)
    find_witnesses(tally.replies, approaches)
    seen = tally.seen.copy()
    seen[links.near] = seen[links.far] = True
    index = ix.Index(
        addresses=ix.Addresses(book.address, seen, router, inventory, tally.errors),
        prefixes=prefixes,
        bases=bases,
        approaches=approaches,
        onward=onward.result(),
        crossings=crossings.result(),
        replies=tally.replies,
        misses=tally.misses,
        dead_ends=tally.dead_ends,
        overshoots=tally.overshoots,
        unsettled_gaps=silences.unsettled,
        arrivals=tally.arrivals,
        links=links,
        passages=passages,
        siblings=siblings.result(),
        faces=ix.ReplySources(),
        merges=merges.result(),
        aliases=aliases,
        stand_ins=stand_ins,
        identities=ix.Identities(identity, hosts) if len(found["hosts"]) else ix.Identities(),
    )
    return index, identity


def _write_tables(
    out_dir: Path, index: ix.Index, book: AddressBook, labels: Labels, cancelled: bool
) -> dict[str, pa.Table]:
    tables = {
        "destinations": _destinations(index, book, labels, cancelled),
        **_links(index.links, index.delays, book),
    }
    for name, table in tables.items():
        pq.write_table(table, out_dir / f"{name}.parquet", compression="zstd")
    return tables


def _destinations(index: ix.Index, book: AddressBook, labels: Labels, cancelled: bool) -> pa.Table:
    prefixes, bases = index.prefixes, index.bases
    traced = is_traced(prefixes.ending)
    endings = np.array([*Ending, ix.NO_ENDING])
    names = pa.array([ending_word(ending, cancelled) for ending in endings.tolist()])
    word = endings.searchsorted(prefixes.ending)
    answered = prefixes.last_hop != NONE
    candidates = np.column_stack([bases.likelier, bases.other])
    offsets = np.append(0, (candidates != NONE).sum(axis=1).cumsum())
    return pa.table(
        {
            "prefix": labels.prefixes,
            "status": pa.array(["unfinished", "traced"]).take(traced.astype(np.int8)),
            "reason": gather(names, np.where(traced, NONE, word)),
            "last_hop": gather(book.text, prefixes.last_hop),
            "vantage": gather(labels.vantages, tracing_vantage(prefixes)),
            "hop": pa.array(prefixes.hop, pa.int32(), mask=~answered),
            "ending": names.take(word),
            "code": pa.array(prefixes.code, pa.int32(), mask=prefixes.ending != Ending.UNREACHABLE),
            "asn": pa.array(prefixes.asn, pa.int64(), mask=prefixes.asn == 0),
            "basis": gather(words(Basis), bases.basis),
            "candidates": pa.ListArray.from_arrays(
                offsets, book.text.take(candidates[candidates != NONE])
            ),
        }
    )


def _interfaces(addresses: ix.Addresses, book: AddressBook, job: Job) -> pa.Table:
    seen = np.flatnonzero(addresses.seen)
    names = pa.array([router.name for router in job.inventory], pa.string())
    place = addresses.inventory[seen]
    router = np.where(place == NONE, len(names) + addresses.router[seen], place)
    return pa.table(
        {
            "address": book.text.take(seen),
            "router": pa.concat_arrays([names, book.text]).take(router),
            "replies": addresses.replies[seen].astype(np.int64),
        }
    )


def _write_interfaces(out_dir: Path, table: pa.Table, seen: Array, owners: ix.Owners) -> None:
    for name, column in ("asn", owners.origin), ("router_asn", owners.asn):
        table = table.append_column(name, pa.array(column[seen], pa.int64(), column[seen] == 0))
    pq.write_table(table, out_dir / "interfaces.parquet", compression="zstd")


def _links(links: ix.Links, delays: ix.Delays, book: AddressBook) -> dict[str, pa.Table]:
    table = pa.table(
        {
            "near": book.text.take(links.near),
            "far": book.text.take(links.far),
            "gap": links.gap.astype(np.int32),
            "why": pa.array(ix.DOUBTS).take(links.doubt),
        }
    )
    proved = table.filter(links.doubt == 0).drop_columns("why")
    for name, column in delays.known(np.flatnonzero(links.doubt == 0)).items():
        proved = proved.append_column(name, column)
    return {
        "links": proved,
        "doubtful_links": table.filter(links.doubt != 0),
    }
