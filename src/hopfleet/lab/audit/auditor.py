"""The whole audit, with the figures that need only a few lines: honesty and aliases."""

from collections import Counter
from collections.abc import Hashable, Iterable, Sequence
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
from hopfleet.lab.audit.paths import Pair, audit_paths, changed_pairs
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Aliases, Claim, Examples, Honesty, Ratio, Score
from hopfleet.lab.audit.targets import audit_targets
from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.emulator.tables import Fragments, PortReply
from hopfleet.lab.emulator.truth import Flows
from hopfleet.maps.answers import Route
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map

PAIRS = 40_000  # all of a small map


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
    reader, map_, examples = Map(map_dir), Published(map_dir, network), Examples()
    if not reader.vantage_ids.keys() <= map_.vantages.keys():
        raise InputError(f"{map_dir} was not made on this network: its vantages differ")
    history = History(network, counters, reader.manifest.started)

    listed = network.routers["inventory"] & inventory
    known = listed.copy()
    if previous:
        known[Published(previous, network).routers()] = True

    def paths_of(wanted: Sequence[Pair]) -> Iterable[Route]:
        if not wanted:
            return ()
        vantages = [reader.vantage_ids[network.vantage_name(vantage)] for vantage, _ in wanted]
        prefixes = reader.prefix_ids([network.prefix_text(prefix) for _, prefix in wanted])
        return routes(reader, np.array(vantages), prefixes)

    # Only a vantage that was down, and that the map says it lacks, is excused.
    missed = (map_.vantages[name] for name in reader.manifest.missing.vantages)
    absent = {vantage for vantage in missed if history.was_away_at_the_end(vantage)}
    vantages = [map_.vantages[each.name] for each in reader.vantages]
    vantages = [vantage for vantage in vantages if vantage not in absent]
    drawn = _draw(vantages, len(network.prefixes), pairs)
    load = audit_load(network, counters, listed, known, previous is None, examples)
    targets = audit_targets(map_, history, Method[reader.settings.protocol.upper()], examples)
    links = audit_links(map_, history, examples, absent)
    changed = changed_pairs(Flows(before), history.first, drawn) if before else set()
    paths = audit_paths(map_, history, drawn, changed, paths_of, examples)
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
