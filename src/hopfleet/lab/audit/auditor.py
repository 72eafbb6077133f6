"""The whole audit, with the figures that need only a few lines: load and aliases."""

from collections import Counter
from collections.abc import Hashable, Iterable
from functools import reduce
from pathlib import Path

import numpy as np

from hopfleet.budget.shares import TERM_S
from hopfleet.core.errors import InputError
from hopfleet.lab.audit.links import audit_links
from hopfleet.lab.audit.paths import audit_paths
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Aliases, Examples, Load, Ratio, Score
from hopfleet.lab.audit.targets import audit_targets
from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.emulator.tables import Fragments, PortReply, Table
from hopfleet.lab.emulator.truth import Flows
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map

PAIRS = 10_000  # gives path accuracy to about half a point


def audit(
    network: Network,
    map_dir: Path,
    counters: Counters,
    previous: Path | None = None,
    *,
    inventory: bool = True,
    round_s: float | None = None,
    pairs: int = PAIRS,
) -> Score:
    """`network` is as the round found it. `previous` and `inventory` say what the fleet knew.

    Without `round_s`, the round's time is taken from the manifest.
    """
    reader, map_, examples = Map(map_dir), Published(map_dir, network), Examples()
    if not reader.vantage_ids.keys() <= map_.vantages.keys():
        raise InputError(f"{map_dir} was not made on this network: its vantages differ")
    states = [Flows(network)]
    if counters.failed_links:
        states.append(Flows(reduce(Network.without_link, counters.failed_links, network)))

    known = network.routers["inventory"] & inventory
    if previous:
        known[Published(previous, network).routers()] = True

    rng = np.random.default_rng(0)
    vantages = rng.integers(0, len(reader.vantages), pairs)
    prefixes = rng.integers(0, len(network.prefixes), pairs).tolist()
    drawn = [map_.vantages[reader.vantages[vantage].name] for vantage in vantages]
    paths = routes(reader, vantages, reader.prefix_ids([network.prefix_text(p) for p in prefixes]))
    return Score(
        round_s=reader.manifest.finished - reader.manifest.started if round_s is None else round_s,
        floor_s=network.floor_s,
        troubled=network.shape.loss > 0 or len(states) > 1,
        load=audit_load(network, counters, known, examples),
        targets=audit_targets(map_, states, examples),
        links=audit_links(map_, states, examples),
        paths=audit_paths(states, list(zip(drawn, prefixes, strict=True)), paths, examples),
        aliases=audit_aliases(map_, inventory, examples),
        examples=dict(examples),
    )


def audit_load(network: Network, counters: Counters, known: Table, examples: Examples) -> Load:
    """A router also becomes known once it has been answering for a lease term."""
    tallies, overruns = counters.tallies, counters.overruns
    start_s = tallies["first_request_s"].min(initial=np.inf)
    for router, requests, drops, peak, first_s, from_s, to_s in overruns.tolist():
        examples.add(
            "overruns",
            f"router {router} ({network.routers['interfaces'][router]} interfaces), first asked at "
            f"{first_s - start_s:.2f} s, overrun from {from_s - start_s:.2f} s to "
            f"{to_s - start_s:.2f} s: peak {peak}, {drops} of {requests} requests dropped",
        )
    familiar = overruns["last_overrun_s"] > overruns["first_request_s"] + TERM_S
    peaks = tallies["peak"] / network.routers["rate"][tallies["router"]]
    return Load(
        overruns=len(overruns),
        overruns_known=int((known[overruns["router"]] | familiar).sum()),
        drops=int(tallies["drops"].sum()),
        probes=counters.probes,
        hottest_requests=int(tallies["requests"].max(initial=0)),
        highest_peak=float(peaks.max(initial=0)),
        void=counters.void,
        lag_s=counters.lag_s,
        overflows=counters.overflows,
    )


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
