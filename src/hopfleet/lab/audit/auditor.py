"""The whole audit, with the figures that need only a few lines: honesty and aliases."""

import os
from collections import Counter
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.core.probes import Method
from hopfleet.core.reports import RouterLoad
from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.links import audit_links
from hopfleet.lab.audit.load import audit_load
from hopfleet.lab.audit.pacing import audit_pacing
from hopfleet.lab.audit.paths import audit_paths, changed_pairs
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Aliases, Claim, Examples, Honesty, Links, Ratio, Score, Targets
from hopfleet.lab.audit.targets import audit_targets
from hopfleet.lab.audit.workers import Pair, Subject, working
from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.emulator.tables import Fragments, PortReply
from hopfleet.lab.emulator.truth import Flows
from hopfleet.maps.answers import Route
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map

PAIRS = 40_000  # all of a small map
LARGE = 500_000  # prefixes, from which it pays to start processes
MAX_WORKERS = 8  # at full size each holds nearly 4 GB, the mapped index included


def audit(
    network: Network,
    map_dir: Path,
    counters: Counters,
    previous: Path | None = None,
    *,
    before: Network | None = None,
    inventory: bool = True,
    round_s: float | None = None,
    pairs: int = PAIRS,
    loads: Sequence[RouterLoad] = (),
) -> Score:
    """`network` is as the round found it. `previous` and `inventory` say what the fleet knew.

    `before` is the network of the previous map, which tells the pairs that have changed since.
    Without `round_s`, the round's time is taken from the manifest. `loads` are the keeper's.
    """
    reader, examples = Map(map_dir), Examples()
    map_, history, paths_of = subject = _open(network, map_dir, counters, reader)

    listed = network.routers["inventory"] & inventory
    known = listed.copy()
    if previous:
        known[Published(previous, network).routers()] = True

    # Only a vantage that was down, and that the map says it lacks, is excused.
    missed = (map_.vantages[name] for name in reader.manifest.missing.vantages)
    absent = {vantage for vantage in missed if history.was_away_at_the_end(vantage)}
    vantages = [map_.vantages[each.name] for each in reader.vantages]
    vantages = [vantage for vantage in vantages if vantage not in absent]
    drawn = _draw(vantages, len(network.prefixes), pairs)
    load = audit_load(network, counters, listed, known, previous is None, examples)
    cores = len(os.sched_getaffinity(0))
    count = min(cores, MAX_WORKERS) if len(network.prefixes) >= LARGE else 1
    reopen = partial(_open, replace(network), map_dir, counters)  # without its cached forwarder
    with working(subject, reopen, count) as workers:
        await_targets = workers.start(_targets, Method[reader.settings.protocol.upper()])
        await_links, of_paths = workers.start(_links, absent), Examples()
        changed = changed_pairs(Flows(before), history.first, drawn) if before else set()
        paths = audit_paths(map_, history, drawn, changed, paths_of, of_paths, workers)
        (targets, of_targets), (links, of_links) = await_targets(), await_links()
    for each in of_targets, of_links, of_paths:
        examples.extend(each)
    return Score(
        round_s=reader.manifest.finished - reader.manifest.started if round_s is None else round_s,
        floor_s=network.floor_s,
        real_graphs=network.real_graphs,
        load=load,
        pacing=audit_pacing(map_, counters, loads, examples),
        targets=targets,
        links=links,
        paths=paths,
        aliases=audit_aliases(map_, inventory, examples),
        honesty=Honesty(
            _claim(map_, "link_coverage", links.recall),
            _claim(map_, "path_accuracy", paths.accuracy),
        ),
        examples=dict(examples),
        wild_gates=network.shape.wild_gates,
        first_round=previous is None,
        absent_vantages=len(absent),
    )


def _open(
    network: Network, map_dir: Path, counters: Counters, opened: Map | None = None
) -> Subject:
    reader, map_ = opened or Map(map_dir), Published(map_dir, network)
    if not reader.vantage_ids.keys() <= map_.vantages.keys():
        raise InputError(f"{map_dir} was not made on this network: its vantages differ")

    def paths_of(wanted: Sequence[Pair]) -> Iterable[Route]:
        if not wanted:
            return ()
        vantages = [reader.vantage_ids[network.vantage_name(vantage)] for vantage, _ in wanted]
        prefixes = reader.prefix_ids([network.prefix_text(prefix) for _, prefix in wanted])
        return routes(reader, np.array(vantages), prefixes)

    return Subject(map_, History(network, counters, reader.manifest.started), paths_of)


def _targets(subject: Subject, method: Method) -> tuple[Targets, Examples]:
    examples = Examples()
    return audit_targets(subject.map_, subject.history, method, examples), examples


def _links(subject: Subject, absent: set[int]) -> tuple[Links, Examples]:
    examples = Examples()
    return audit_links(subject.map_, subject.history, examples, absent), examples


def _draw(vantages: list[int], prefixes: int, most: int) -> list[Pair]:
    """Every pair, or else so many random ones."""
    if len(vantages) * prefixes <= most:
        return list(product(vantages, range(prefixes)))
    rng = np.random.default_rng(0)
    chosen = rng.choice(vantages, most).tolist()
    return list(zip(chosen, rng.integers(0, prefixes, most).tolist(), strict=True))


def _claim(map_: Published, name: str, truth: Ratio) -> Claim:
    if not (interval := (map_.manifest.get("estimate") or {}).get(name)):
        return Claim(None, None, holds=False)
    low, high = interval["low"], interval["high"]
    return Claim(low, high, holds=low <= truth.share <= high)


def audit_aliases(map_: Published, inventory: bool, examples: Examples) -> Aliases:
    """Recall is over the addresses that the map lists."""
    routers = map_.network.routers
    signal = (routers["fragments"] == Fragments.SHARED_COUNTER) | (routers["inventory"] & inventory)
    signal |= routers["port_reply"] == PortReply.COMMON
    listed = [
        (name, router if (router := map_.router(address)) >= 0 else address)
        for address, name in map_.rows("SELECT DISTINCT address, router FROM interfaces")
        if name is not None
    ]
    signalling = [(name, true) for name, true in listed if isinstance(true, int) and signal[true]]
    first: dict[str, int | str] = {}
    for name, true in dict.fromkeys(listed):
        if first.setdefault(name, true) != true:
            examples.add("false aliases", f"{name} joins routers {first[name]} and {true}")
    return Aliases(
        precision=Ratio.of(_pairs(listed), _pairs(name for name, _ in listed)),
        recall=Ratio.of(_pairs(listed), _pairs(true for _, true in listed)),
        recall_with_signal=Ratio.of(_pairs(signalling), _pairs(true for _, true in signalling)),
    )


def _pairs(labels: Iterable[Hashable]) -> int:
    """How many pairs of items bear equal labels."""
    return sum(count * (count - 1) // 2 for count in Counter(labels).values())
