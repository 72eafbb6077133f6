"""How soon probing is back at 90% of its rate after a coordinator is killed or frozen.

    python -m bench.failover [--size medium] [--tries 20] [--control etcd] [--shards 4]

The victim hosts a shard, and a frozen one stays frozen, with its children, for 12 s. Rates are
counted at the emulator. Rounds follow one another until there have been enough tries.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.faults import Injector, injector
from hopfleet.lab.faults.injector import Kind

STEP_S = 0.5
BEFORE_S = 4.0
WINDOW_S = 1.0
FROZEN_S = 12.0
GIVE_UP_S = 30.0
PEAK = 0.5  # of the highest rate so far; a slower phase is no test


def one_try(emulator: Emulator, striker: Injector, kind: Kind, rate: float) -> float | None:
    shards = sorted(each.name for each in striker.listing() if each.role == "shard")
    if not shards:
        return None
    victim = shards[len(striker.faults) % len(shards)].partition(".")[0]
    with ThreadPoolExecutor(1) as pool:
        pool.submit(striker.strike, kind, [victim])
        began = time.monotonic()
        time.sleep(WINDOW_S)  # slots that were leased already
        samples = [(time.monotonic(), emulator.counters().probes)]
        while samples[-1][0] - began < GIVE_UP_S:
            time.sleep(STEP_S)
            samples.append((time.monotonic(), emulator.counters().probes))
            (start, low), *_, (end, high) = samples[-1 - round(WINDOW_S / STEP_S) :]
            if high - low >= 0.9 * rate * max(end - start, WINDOW_S):
                break
    shares = (f"{(b - a) / (t - s) / rate:.0%}" for (s, a), (t, b) in pairwise(samples[::2]))
    print("each second:", *shares)
    return samples[-1][0] - began


def main(directory: Path, options: argparse.Namespace) -> None:
    injector.PAUSE_S = FROZEN_S, FROZEN_S
    network = generate(SIZES[options.size].changed(options.set), options.seed)
    network.save(directory / "network")
    command = [
        *(sys.executable, "-m", "hopfleet", "map", f"--control={options.control}"),
        *(f"--{name}={directory / name}.csv" for name in ("targets", "vantages", "routers")),
        *(f"--state={directory / 'state'}", f"--out={directory / 'map'}"),
        *([f"--shards={options.shards}"] if options.shards else []),
    ]
    times: list[float] = []
    highest = 0.0
    with Emulator(directory / "network", hosts=2) as emulator:
        network.write_inputs(directory, emulator.gateways)
        while len(times) < options.tries:
            with subprocess.Popen(command) as fleet, ExitStack() as stack:
                stack.callback(fleet.terminate)
                striker = Injector(directory / "state", fleet.pid, options.seed)
                while len(times) < options.tries and fleet.poll() is None:
                    before, began = emulator.counters().probes, time.monotonic()
                    time.sleep(BEFORE_S)
                    rate = (emulator.counters().probes - before) / (time.monotonic() - began)
                    steady, highest = PEAK * highest < rate < 1.2 * highest, max(highest, rate)
                    kind = (Kind.KILL, Kind.PAUSE_TREE)[len(times) % 2]
                    if steady and (back_s := one_try(emulator, striker, kind, rate)):
                        times.append(back_s)
                        print(f"{kind}: {rate:,.0f} probes/s, back in {back_s:.1f} s", flush=True)
        print(f"median {statistics.median(times):.1f} s, slowest {max(times):.1f} s")
        print(f"{len(emulator.counters().overruns)} routers overrun")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="medium")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--shards", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tries", type=int, default=20)
    parser.add_argument("--control", default="embedded")
    with tempfile.TemporaryDirectory() as directory:
        main(Path(directory), parser.parse_args())
