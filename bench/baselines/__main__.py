"""Run hopfleet and other tools on the same networks, in virtual time.

    python -m bench.baselines hopfleet ark yarrp doubletree zeph --out DIR
    python -m bench.baselines ark yarrp doubletree diamond-miner --usual-rate --out DIR
    python -m bench.baselines doubletree:first_hop=6 doubletree:first_hop=10 --seeds 1 --goal 0.96
    python -m bench.baselines.report DIR --plot journal/testing/comparison.png

Options after a tool's name replace its tuned ones.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from bench.baselines import rounds
from hopfleet.lab.emulator import SIZES, generate

PROBES_PER_PREFIX = 300  # after which a tool is stopped short of its goal


def usual_rate(name, network):
    """Probes a second from the whole fleet."""
    return 100_000 if name in ("yarrp", "diamond-miner") else 100 * len(network.vantages)


def play(arguments, tool, seed):
    name, _, settings = tool.partition(":")
    pairs = (setting.split("=") for setting in settings.split(",") if setting)
    options = {key: json.loads(value) for key, value in pairs}
    network = generate(SIZES[arguments.size], seed)
    limits = {"goal": arguments.goal, "most_probes": PROBES_PER_PREFIX * len(network.prefixes)}
    match name:
        case "hopfleet":
            results = rounds.hopfleet(network)
        case "leased-doubletree":
            results = rounds.leased_doubletree(network, options)
        case "zeph":
            results = rounds.zeph_cycles(network, options, **limits)
        case _:
            rate = usual_rate(name, network) if arguments.usual_rate else None
            results = rounds.at_one_rate(network, name, options, rate, **limits)
    for result in results:
        label = f"{result.tool} {settings} seed {seed} {'warm' if result.warm else 'cold'}"
        label += f" at {result.rate}" if result.rate else ""
        figures = f"{result.recall:.2%}, {result.probes:,} probes, {result.round_s:,.0f} s"
        print(f"{label}: {figures}, {result.overruns} routers overrun", flush=True)
        if arguments.out:
            arguments.out.mkdir(parents=True, exist_ok=True)
            path = arguments.out / f"{'-'.join(label.split())}.json"
            path.write_bytes(msgspec.json.encode(result))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("tools", nargs="+", metavar="TOOL[:OPTION=VALUE,...]")
    parser.add_argument("--size", choices=SIZES, default="medium")
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203])
    parser.add_argument("--goal", type=float, default=0.99, help="the recall at which to stop")
    parser.add_argument("--usual-rate", action="store_true")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--out", type=Path, metavar="DIR", help="for the curves")
    arguments = parser.parse_args()
    runs = [(tool, seed) for tool in arguments.tools for seed in arguments.seeds]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        list(pool.map(partial(play, arguments), *zip(*runs, strict=True)))


if __name__ == "__main__":
    main()
