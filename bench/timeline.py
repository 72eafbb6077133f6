"""Where a round's time goes, machine by machine and shard by shard.

    python -m bench.timeline DIR/timeline.jsonl ...

`bench.machines run` writes one such file on each machine. Give them all.
"""

import argparse
import asyncio
import json
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import psutil

from hopfleet.coordinator.config import API_SUFFIX, Config
from hopfleet.coordinator.processes import Process
from hopfleet.coordinator.rounds.status import ask_shards
from hopfleet.coordinator.view import View
from hopfleet.core.errors import HopfleetError
from hopfleet.core.status import FleetStatus

SAMPLE_S = 10.0
HOTTEST = 10


class Recorder:
    """A replica's recorder also asks each shard, which only replicas may do."""

    def __init__(self, path: Path, host: str, config: Config, replica: str | None) -> None:
        self._path, self._host, self._config, self._replica = path, host, config, replica
        self._due = 0.0

    def sample(self, processes: Iterable[Process], status: FleetStatus) -> None:
        if time.monotonic() < self._due:
            return
        self._due = time.monotonic() + SAMPLE_S
        line = {
            "time": time.time(),
            "host": self._host,
            "cpu": psutil.cpu_times()._asdict(),
            "sent": psutil.net_io_counters().bytes_sent,
            "processes": _usage(processes),
        }
        if self._replica and (round := status.round):
            line["round"] = msgspec.structs.replace(round, hottest=round.hottest[:HOTTEST])
            with suppress(HopfleetError):
                line["shards"] = asyncio.run(self._shards(self._replica))
        with self._path.open("ab") as file:
            file.write(msgspec.json.encode(line) + b"\n")

    async def _shards(self, replica: str) -> list[object]:
        view = View(self._config, replica + API_SUFFIX)
        try:
            await view.refresh()
            reports = await ask_shards(view)
        finally:
            await view.control.close()
        return [msgspec.structs.replace(each.shard, agents=[], hottest=[]) for each in reports]


def _usage(processes: Iterable[Process]) -> dict[str, list[float]]:
    """Seconds in user code, in the kernel, on disk and ready without a core; resident bytes."""
    usage: defaultdict[str, np.ndarray] = defaultdict(lambda: np.zeros(5))
    for each in processes:
        with suppress(OSError, psutil.Error):
            process = psutil.Process(each.pid)
            cpu, resident = process.cpu_times(), process.memory_info().rss
            ready_s = int(Path(f"/proc/{each.pid}/schedstat").read_text().split()[1]) / 1e9
            name = "agent" if each.role == "agent" else f"{each.role} {each.name}"
            usage[name] += cpu.user, cpu.system, cpu.iowait, ready_s, resident
    return {name: figures.round(2).tolist() for name, figures in usage.items()}


def _phases(rounds: list[dict], began: float) -> dict[str, dict[int, float]]:
    """When each shard had sent 99% of a step's probes, and when it was done."""
    series: defaultdict[int, list[tuple[float, dict]]] = defaultdict(list)
    for line in rounds:
        for shard in line.get("shards", ()):
            series[shard["shard"]].append((line["time"] - began, shard))
    phases: defaultdict[str, dict[int, float]] = defaultdict(dict)
    for number, seen in series.items():
        for name, total in seen[-1][1]["counters"].items():
            if name.startswith("probes_") and total:
                times = (t for t, s in seen if s["counters"].get(name, 0) >= 0.99 * total)
                phases[name.removeprefix("probes_")][number] = next(times)
        phases["all"][number] = next(
            t for t, s in seen if s["probes"] >= 0.99 * seen[-1][1]["probes"]
        )
        phases["traced"][number] = next((t for t, s in seen if s["progress"] >= 1), np.inf)
    return phases


def _gains(lines: list[dict]) -> dict[str, np.ndarray]:
    """Counters begin again when a process is replaced, so only rises count."""
    gains: defaultdict[str, np.ndarray] = defaultdict(lambda: np.zeros(5))
    for before, after in pairwise(lines):
        for name, figures in after["processes"].items():
            rise = np.subtract(figures, before["processes"].get(name, 0))
            gains[name][:4] += np.maximum(rise[:4], 0)
            gains[name][4] = max(gains[name][4], figures[4])
    return gains


def report(lines: list[dict]) -> None:
    rounds = [line for line in lines if line.get("round", {}).get("phase") == "probing"]
    began, last = rounds[0]["round"]["started"], rounds[-1]["round"]
    phases = _phases(rounds, began)
    probes = Counter({k.removeprefix("probes_"): n for k, n in last["counters"].items()})
    probes["all"] = last["probes"]
    print(f"{'step':20}{'probes, M':>10}{'half, min':>10}{'90%':>6}{'last':>6}  shard")
    for name, ends in sorted(phases.items(), key=lambda each: -probes[each[0]]):
        marks = np.quantile([*ends.values()], [0.5, 0.9, 1], method="inverted_cdf") / 60
        print(f"{name:20}{probes[name] / 1e6:10.2f}{marks[0]:10.1f}{marks[1]:6.1f}", end="")
        print(f"{marks[2]:6.1f}{max(ends, key=ends.__getitem__):7}")
    span_s = np.quantile([*phases["all"].values()], 0.9, method="inverted_cdf")
    print(f"\nper cent of each machine's cores, in the first {span_s / 60:.1f} min")
    usage: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(5))
    for host in sorted({line["host"] for line in lines}):
        own = [e for e in lines if e["host"] == host and began <= e["time"] <= began + span_s]
        cpu = {name: value - own[0]["cpu"][name] for name, value in own[-1]["cpu"].items()}
        shares = (f"{k} {100 * v / sum(cpu.values()):.1f}" for k, v in cpu.items() if v)
        print(host, *shares, f"sent {(own[-1]['sent'] - own[0]['sent']) / span_s / 1e6:.1f} MB/s")
        for name, figures in _gains(own).items():
            usage[name] += figures
    print(f"\n{'per cent of a core':40}{'user':>7}{'kernel':>7}{'disk':>7}{'ready':>7}{'GB':>7}")
    for name, figures in sorted(usage.items()):
        shares = (f"{100 * each / span_s:7.1f}" for each in figures[:4])
        print(f"{name:40}", *shares, f"{figures[4] / 1e9:7.1f}", sep="")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("files", nargs="+", type=Path)
    files = parser.parse_args().files
    lines = []
    for line in (line for file in files for line in file.read_bytes().splitlines()):
        with suppress(ValueError):  # its machine lost power
            lines.append(json.loads(line))
    report(lines)


if __name__ == "__main__":
    main()
