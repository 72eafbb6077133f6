"""Whether one fleet grows over many rounds: memory, open files, processes and disk after each.

    python -m bench.leaks [--size small] [--seed 1] [--rounds 20]

It runs three replicas on etcd and keeps three maps. The network stays the same.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from hopfleet.lab.demo import take_second_place
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.cluster import Emulator

REPLICAS, PORTS = "abc", 80  # for each
SETTLE_S = 5  # for the round's workers to end, and old maps to go
HOPFLEET = sys.executable, "-m", "hopfleet"
CONFIG = "--config=fleet.toml"


def write_config(directory: Path, first_port: int) -> None:
    text = 'credentials = "credentials"\ndata = "data"\nevery_hours = 0\nkeep_maps = 3\n'
    text += '[job]\ntargets = "targets.csv"\nvantages = "vantages.csv"\nrouters = "routers.csv"\n'
    for index, name in enumerate(REPLICAS):
        text += f'[[replica]]\nname = "{name}"\nhost = "127.0.0.1"\n'
        text += f"port = {first_port + PORTS * index}\n"
    (directory / "fleet.toml").write_text(text)


def measure(started: dict[int, str], data: Path) -> str:
    held: Counter[str] = Counter()
    for pid, role in started.items():
        for each in (root := psutil.Process(pid)), *root.children(recursive=True):
            with suppress(psutil.Error):
                kind = "etcd" if each.name() == "etcd" else role
                held[f"{kind} MB"] += each.memory_info().rss / 1e6
                held["files"] += each.num_fds()
                held["processes"] += 1
    for file in data.rglob("*"):
        with suppress(OSError):
            kind = "etcd's disk MB" if ".control" in str(file) else "stores MB"
            held[kind] += file.stat().st_size / 1e6
    return "  ".join(f"{name} {value:.1f}" for name, value in sorted(held.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", default="small", choices=SIZES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--port", type=int, default=17_400, help="the first of the replicas'")
    options = parser.parse_args()
    network = generate(SIZES[options.size], options.seed)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network.save(directory / "network")
        emulator = stack.enter_context(Emulator(directory / "network"))
        network.write_inputs(directory, emulator.gateways)
        write_config(directory, options.port)

        def run(*arguments: str, check: bool = True) -> int:
            quiet = {"stdout": subprocess.DEVNULL, "stderr": None if check else subprocess.DEVNULL}
            return subprocess.run(
                [*HOPFLEET, *arguments], cwd=directory, check=check, **quiet
            ).returncode

        def start(role: str, name: str) -> tuple[int, str]:
            command = [*HOPFLEET, role, CONFIG, f"--name={name}"]
            process = subprocess.Popen(command, cwd=directory, preexec_fn=take_second_place)
            stack.enter_context(process)
            stack.callback(process.terminate)
            return process.pid, role

        run("credentials", "credentials", "--vantages=vantages.csv")
        started = [start("coordinator", name) for name in REPLICAS]
        started += [start("agent", vantage.name) for vantage in network.job().vantages]
        while run("round", "resume", CONFIG, check=False):  # until there is a leader
            time.sleep(1)
        for number in range(1, options.rounds + 1):
            began = time.monotonic()
            run("round", "start", "--wait", CONFIG)
            took_s = time.monotonic() - began
            time.sleep(SETTLE_S)
            held = measure(dict(started), directory / "data")
            print(f"round {number}  {took_s:.0f} s  {held}", flush=True)


if __name__ == "__main__":
    main()
