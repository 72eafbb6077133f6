"""How soon probing is back at 90% of its rate after a coordinator is killed or frozen at peak.

    python -m bench.failover [--size medium] [--tries 20] [--control etcd] [--shards 4]

A round's rate rises and falls by itself. So a first round without faults shows where its peak
lasts, by the number of probes sent, and the later rounds are struck only there. The victim hosts a
shard. A frozen one stays frozen, with its children, for 12 s. Rates are counted at the emulator.
"""

import argparse
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np

from bench.timed_fleet import take_times
from hopfleet.control.role_lease import TERM_S
from hopfleet.lab.demo import take_second_place
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.faults import Injector, injector
from hopfleet.lab.faults.injector import Kind

STEP_S = 0.25
BEFORE_S = 4.0  # over which the rate to regain is measured
WINDOW_S = 1.0
GOAL, GOAL_S = 0.9, 10.0
FROZEN_S, WATCHED_S, GIVE_UP_S = 12.0, 14, 30.0
PEAK = 0.75  # of the highest rate without faults
LEVEL = 0.05  # by which it may differ once a try's goal has passed
OVER = 0.7  # of the highest rate, below which that round is not watched any longer
SMOOTH_S = 10


class Round:
    """A running fleet, and the probes that it has sent by each time."""

    def __init__(self, emulator: Emulator, fleet: subprocess.Popen) -> None:
        self.fleet, self._emulator = fleet, emulator
        self.times, self.sent = [], []
        self.watch(0)

    def watch(self, seconds: float = STEP_S) -> None:
        time.sleep(seconds)
        self.sent.append(self._emulator.counters().probes)
        self.times.append(time.monotonic())

    def rate(self, until: float, window_s: float) -> float:
        first, last = np.interp([until - window_s, until], self.times, self.sent)
        return (last - first) / window_s


@contextmanager
def cold_round(emulator: Emulator, directory: Path, options: argparse.Namespace) -> Iterator[Round]:
    command = [
        *(sys.executable, "-m", "bench.timed_fleet", directory / "saves"),
        *("map", f"--control={options.control}"),
        *(f"--{name}={directory / name}.csv" for name in ("targets", "vantages", "routers")),
        *(f"--state={directory / 'state'}", f"--out={directory / 'map'}"),
        *([f"--shards={options.shards}"] if options.shards else []),
    ]
    shutil.rmtree(directory / "state", ignore_errors=True)
    emulator.reset()
    with subprocess.Popen(command, preexec_fn=take_second_place) as fleet, ExitStack() as stack:
        stack.callback(fleet.terminate)
        yield Round(emulator, fleet)
    counters = emulator.counters()
    void = "; VOID, for the emulator fell behind" * counters.void
    print(f"{counters.probes:,} probes, {len(counters.overruns)} routers overrun{void}", flush=True)


def find_peak(round: Round) -> tuple[float, int, int]:
    """The least rate that counts as the peak, and the probes sent from when to when it lasts."""
    rates = [0.0]
    while round.fleet.poll() is None and rates[-1] >= OVER * max(rates):
        round.watch()
        rates.append(round.rate(round.times[-1], SMOOTH_S))
    print("without faults, every 5 s:", *(f"{rate:.0f}" for rate in rates[:: int(5 / STEP_S)]))
    least = PEAK * max(rates)
    level = [
        sent
        for at, sent in zip(round.times, round.sent, strict=True)
        if (rate := round.rate(at, BEFORE_S)) >= least
        and abs(round.rate(at + GOAL_S + 2, BEFORE_S) / rate - 1) <= LEVEL
    ]
    if len(level) * STEP_S < WINDOW_S:  # a later round would seldom be caught in it
        sys.exit("this round has no peak that lasts; take a larger network")
    return least, level[0], level[-1]


def one_try(round: Round, striker: Injector, kind: Kind, rate: float) -> float:
    shards = sorted(each.name for each in striker.listing() if each.role == "shard")
    victim = shards[len(striker.faults) % len(shards)].partition(".")[0]
    roles = [each.name for each in striker.listing() if each.name.startswith(f"{victim}.")]
    back_s = np.inf
    with ThreadPoolExecutor(1) as pool:
        began = time.monotonic()
        pool.submit(striker.strike, kind, [victim])
        while (age_s := round.times[-1] - began) < (GIVE_UP_S if back_s == np.inf else WATCHED_S):
            # Before a term is over no successor probes, however well the others fill in.
            if age_s >= TERM_S + WINDOW_S and round.rate(began + age_s, WINDOW_S) >= GOAL * rate:
                back_s = min(back_s, age_s)
            round.watch()
    shares = (round.rate(began + second + 1, 1) / rate for second in range(int(age_s)))
    lost = " ".join(name.partition(".")[2] for name in roles if "keeper" in name or "shard" in name)
    print(f"{kind} ({lost}) at {rate:,.0f} probes/s: back in {back_s:.1f} s")
    print("   % in each second:", *(f"{100 * share:.0f}" for share in shares), flush=True)
    return back_s


def report_saves(directory: Path, when: str) -> None:
    median, high, most = np.quantile(take_times(directory / "saves"), [0.5, 0.99, 1])
    print(f"saved {when}: median {median:.2f} s, 99th percentile {high:.2f} s, most {most:.2f} s")


def main(directory: Path, options: argparse.Namespace) -> None:
    injector.PAUSE_S = FROZEN_S, FROZEN_S
    network = generate(SIZES[options.size].changed(options.set), options.seed)
    network.save(directory / "network")
    (directory / "saves").mkdir()
    times: list[float] = []
    with Emulator(directory / "network", hosts=2) as emulator:
        network.write_inputs(directory, emulator.gateways)
        with cold_round(emulator, directory, options) as round:
            least, first, last = find_peak(round)
        print(f"the peak: over {least:,.0f} probes/s, from probe {first:,} to {last:,}")
        report_saves(directory, "without faults")
        while len(times) < options.tries:
            with cold_round(emulator, directory, options) as round:
                striker = Injector(directory / "state", round.fleet.pid, options.seed)
                while len(times) < options.tries and round.sent[-1] <= last:
                    if round.fleet.poll() is not None:
                        sys.exit("the fleet ended before its peak did")
                    rate = round.rate(round.times[-1], BEFORE_S)
                    if round.sent[-1] >= first and rate >= least:
                        kind = (Kind.KILL, Kind.PAUSE_TREE)[len(times) % 2]
                        times.append(one_try(round, striker, kind, rate))
                    round.watch()
    report_saves(directory, "with faults")
    met = sum(each <= GOAL_S for each in times)
    print(f"median {statistics.median(times):.1f} s, slowest {max(times):.1f} s")
    print(f"within {GOAL_S:.0f} s: {met} of {len(times)}")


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
