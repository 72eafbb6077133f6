"""How many probes a second the coordinators plan, lease and save when no budget holds them back.

    python -m bench.shards [--shards 1 4] [--agents 12]

Everything runs on this machine, so leave the agents and the emulator about two cores a shard.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil

from hopfleet.client import Client
from hopfleet.fleet.one_round import running_processes
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.net import free_addresses

RATE, BURST = 100_000, 10_000
PREFIXES_PER_SHARD = 200_000  # enough to keep one busy while it is measured
WARM_UP_S, MEASURE_S = 20.0, 20.0


def sample(api: str, state: Path) -> tuple[float, int, float, dict[str, int]]:
    round = Client(api).status().round
    shards = [psutil.Process(each.pid) for each in running_processes(state) if each.role == "shard"]
    cpu_s = sum(sum(shard.cpu_times()[:2]) for shard in shards)
    return time.monotonic(), round.probes, cpu_s, round.counters


def measure(directory: Path, shards: int, agents: int) -> None:
    changes = [f"agents={agents}", f"prefixes={PREFIXES_PER_SHARD * shards}"]
    network = generate(SIZES["medium"].changed([*changes, f"rate={RATE}", f"burst={BURST}"]), 1)
    network.save(directory / "network")
    (api,) = free_addresses(1)
    command = [
        *(sys.executable, "-m", "hopfleet", "map", f"--shards={shards}", f"--api={api}"),
        *(f"--{name}={directory / name}.csv" for name in ("targets", "vantages")),
        *(f"--{name}={directory / name}" for name in ("state", "out")),
        *(f"--rate={RATE}", f"--burst={BURST}"),
    ]
    with ExitStack() as stack:
        emulator = stack.enter_context(Emulator(directory / "network", hosts=shards))
        network.write_inputs(directory, emulator.gateways)
        stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        time.sleep(WARM_UP_S)
        first = sample(api, directory / "state")
        time.sleep(MEASURE_S)
        last = sample(api, directory / "state")
    took_s, probes, cpu_s = (after - before for before, after in zip(first[:3], last, strict=False))
    saves = {name: count for name, count in last[3].items() if name.startswith("saved_in")}
    print(
        f"{shards} shards: {probes / took_s:,.0f} probes/s, {cpu_s / probes * 1e6:.0f} us of a "
        f"shard each, {cpu_s / took_s / shards:.0%} busy; {saves}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--agents", type=int, default=12)
    options = parser.parse_args()
    for count in options.shards:
        with tempfile.TemporaryDirectory() as scratch:
            measure(Path(scratch), count, options.agents)
