"""One checker for each promise. Without evidence a checker fails: none passes by default."""

import csv
import hashlib
import ipaddress
import json
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

import duckdb
import msgspec
import pyarrow as pa
import pyarrow.json
import pyarrow.parquet as pq

from hopfleet.core.addresses import parse
from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.faults.excuses import Excuses
from hopfleet.lab.faults.readers import Reading, was_downloaded

MAX_EXAMPLES = 5

# Why a target may stay unfinished however much time there is. Overload can cause all the others,
# so `unstable` and `ambiguous` need a cause in the network.
LASTING_REASONS = {"hop_limit", "blocked"}

_RECEIPT = pa.schema(
    {
        "vantage": pa.string(),
        "target": pa.string(),
        "flow": pa.int64(),
        "hop_limit": pa.int64(),
        "responder": pa.string(),
        "rtt_ms": pa.float64(),
    }
)

_LAST_REPLIES = """
    SELECT vantage, responder, list(DISTINCT target) FROM hops
    SEMI JOIN (SELECT vantage, last_hop AS responder FROM ends) USING (vantage, responder)
    GROUP BY ALL
"""

Finding: TypeAlias = tuple[int, list[str]]  # how many cases were checked, and the breaches


@dataclass(frozen=True)
class Evidence:
    """Of one round, however many times the fleet was started for it."""

    targets: Path  # CSV with a `prefix` column
    receipts: Path
    map: Path
    counters: Counters
    readings: Sequence[Reading]  # these may begin in earlier rounds
    earlier_maps: Sequence[Path] = ()
    network: Network | None = None  # without it, no target may be unstable or ambiguous


class Verdict(msgspec.Struct, frozen=True):
    promise: str
    checked: int
    unit: str
    breaches: int
    examples: list[str]

    @property
    def kept(self) -> bool:
        return self.checked > 0 and not self.breaches

    def __str__(self) -> str:
        outcome = "kept" if self.kept else f"BROKEN {self.breaches:,} times"
        if not (self.checked or self.breaches):
            outcome = "NOT SHOWN"
        summary = f"{self.promise}: {outcome} ({self.checked:,} {self.unit})"
        return "\n    ".join([summary, *self.examples])


def saved_results_are_published(evidence: Evidence) -> Finding:
    """Every hop result that an agent was told is saved is in the map, as many times."""
    options = pyarrow.json.ParseOptions(_RECEIPT, unexpected_field_behavior="ignore")
    tables = [_RECEIPT.empty_table()]
    for path in sorted(evidence.receipts.glob("*.jsonl")):
        content = path.read_bytes()
        if whole_lines := content[: content.rfind(b"\n") + 1]:  # a kill can cut the last short
            tables.append(pyarrow.json.read_json(pa.py_buffer(whole_lines), parse_options=options))
    receipts = pa.concat_tables(tables)
    with _hops(evidence.map) as database:
        database.register("receipts", receipts)
        columns = ", ".join(_RECEIPT.names)
        lost = database.sql(
            f"SELECT {columns} FROM receipts EXCEPT ALL SELECT {columns} FROM hops"
            " WHERE vantage IN (SELECT vantage FROM receipts)"  # spares memory on a large map
        ).fetchall()
    return len(receipts), [f"saved, but not in the map: {row}" for row in lost]


def budgets_hold(evidence: Evidence) -> Finding:
    """No router, known or not, was asked for more than its rate or its bucket allows."""
    counters = evidence.counters
    if counters.void:
        return 0, ["the emulator fell behind or lost packets, so its counters prove nothing"]
    return len(counters.tallies), [
        f"router {tally['router']}: {tally['peak']} requests in a second, {tally['drops']} dropped"
        for tally in counters.overruns
    ]


def targets_are_accounted_for(evidence: Evidence) -> Finding:
    """Each target is listed once: traced to a last hop that answered, or with a reason why not."""
    with evidence.targets.open(newline="") as file:
        wanted = {str(ipaddress.IPv6Network(row["prefix"])) for row in csv.DictReader(file)}
    rows = _destinations(evidence.map)
    listed = Counter(row["prefix"] for row in rows)
    drew: dict[tuple[str, str], list[int]] = {}  # by vantage and responder, the targets in order
    with _hops(evidence.map) as database:
        database.read_parquet(str(evidence.map / "destinations.parquet")).create_view("ends")
        for vantage, responder, targets in database.sql(_LAST_REPLIES).fetchall():
            drew[vantage, responder] = sorted(int.from_bytes(parse(each)) for each in targets)
    breaches = [f"{prefix} is not listed" for prefix in sorted(wanted - listed.keys())]
    for row in rows:
        prefix, status, last_hop = row["prefix"], row["status"], row["last_hop"]
        if listed[prefix] > 1 or prefix not in wanted:
            breaches.append(f"{prefix} is repeated, or is no target")
        elif status == "traced":
            if not _any_within(drew.get((row["vantage"], last_hop), []), prefix):
                breaches.append(f"{prefix} is traced to {last_hop}, which never answered for it")
        elif status != "unfinished" or not row["reason"]:
            breaches.append(f"{prefix} is {status}, with no reason")
    return len(wanted), breaches


def maps_are_whole_and_in_order(evidence: Evidence) -> Finding:
    """A version always means one map, and no request gets an older one than was served before."""
    maps = {_manifest(each)["version"]: each for each in (*evidence.earlier_maps, evidence.map)}
    breaches = list(_steps_back(evidence.readings))
    if list(maps) != sorted(maps) or len(maps) <= len(evidence.earlier_maps):
        breaches.append(f"the rounds' maps do not have rising numbers: {list(maps)}")

    known: dict[tuple[int, str], object] = {}
    for reading in evidence.readings:
        if reading.manifest is None:
            continue
        for name, served in {"manifest.json": reading.manifest, **reading.files}.items():
            key = reading.version, name
            if key not in known:
                directory = maps.get(reading.version)
                known[key] = _content(directory, name) if directory else served
            if served != known[key]:
                breaches.append(f"map {reading.version} was served with another {name}")
        if reading.version > max(maps):
            breaches.append(f"map {reading.version} was served, but never delivered")
    is_shown = was_downloaded(_manifest(evidence.map)["version"], evidence.readings)
    return len(evidence.readings) if is_shown else 0, breaches


def overload_only_delays(evidence: Evidence) -> Finding:
    """Work that had to wait for a budget was neither forced through nor given up."""
    _, overruns = budgets_hold(evidence)
    rows = _destinations(evidence.map)
    rows = [k for k in rows if k["status"] != "traced" and k["reason"] not in LASTING_REASONS]
    if rows and evidence.network:
        excuses = Excuses(evidence.network, evidence.counters)
        rows = [k for k in rows if not excuses.holds(k["prefix"], k["reason"], k["candidates"])]
    given_up = [f"{row['prefix']} was given up: {row['reason']}" for row in rows]
    return int(evidence.counters.tallies["requests"].max(initial=0)), overruns + given_up


CHECKERS: dict[str, tuple[Callable[[Evidence], Finding], str]] = {
    "saved results are published": (saved_results_are_published, "receipts"),
    "budgets hold": (budgets_hold, "routers"),
    "targets are accounted for": (targets_are_accounted_for, "targets"),
    "maps are whole and in order": (maps_are_whole_and_in_order, "readings"),
    "overload only delays": (overload_only_delays, "requests at the hottest router"),
}


def check(evidence: Evidence) -> list[Verdict]:
    verdicts = []
    for promise, (checker, unit) in CHECKERS.items():
        checked, breaches = checker(evidence)
        verdicts.append(Verdict(promise, checked, unit, len(breaches), breaches[:MAX_EXAMPLES]))
    return verdicts


def _any_within(ascending: list[int], prefix: str) -> bool:
    network = ipaddress.IPv6Network(prefix)
    return bisect_left(ascending, int(network[0])) < bisect_right(ascending, int(network[-1]))


def _steps_back(readings: Sequence[Reading]) -> Iterable[str]:
    """Requests that overlap in time may be answered in either order."""
    answered = sorted(readings, key=lambda reading: reading.answered, reverse=True)
    newest = 0
    for reading in sorted(readings, key=lambda reading: reading.asked):
        while answered and answered[-1].answered < reading.asked:
            newest = max(newest, answered.pop().version)
        if reading.version < newest:
            served = f"map {reading.version}" if reading.version else "no map"
            yield f"{served} was served after map {newest}"


def _hops(map_dir: Path) -> duckdb.DuckDBPyConnection:
    path = map_dir / "hops.parquet"
    database = duckdb.connect()
    database.read_parquet(str(path / "*.parquet" if path.is_dir() else path)).create_view("hops")
    return database


def _destinations(map_dir: Path) -> list[dict[str, Any]]:
    columns = ["prefix", "status", "reason", "last_hop", "vantage", "candidates"]
    return list(pq.read_table(map_dir / "destinations.parquet", columns=columns).to_pylist())


def _manifest(map_dir: Path) -> dict[str, Any]:
    return dict(json.loads((map_dir / "manifest.json").read_bytes()))


def _content(map_dir: Path, name: str) -> object:
    if name == "manifest.json":
        return _manifest(map_dir)
    return hashlib.sha256((map_dir / name).read_bytes()).hexdigest()
