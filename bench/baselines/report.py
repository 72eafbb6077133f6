"""Tables and the plot, from the curves that `python -m bench.baselines --out DIR` leaves."""

import argparse
from collections import defaultdict
from pathlib import Path
from statistics import median

import msgspec
import numpy as np
from matplotlib.figure import Figure

from bench.baselines.rounds import ZEPH_CYCLES, Round

GOAL = 0.99
LABELS = {
    "hopfleet": "hopfleet",
    "doubletree": "Doubletree",
    "leased-doubletree": "Doubletree under leases",
    "diamond-miner": "Diamond-Miner",
    "ark": "Ark",
    "yarrp": "Yarrp",
    f"zeph-{ZEPH_CYCLES}": "Diamond-Miner with Zeph",
}


def label(result):
    return LABELS[result.tool] + ", warm" * result.warm


def spread(values, form):
    low, high = format(min(values), form), format(max(values), form)
    return low if low == high else f"{format(median(values), form)} ({low} to {high})"


def print_table(header, rows):
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(row), "|")
    print()


def print_ratios(results):
    """Each tool at the goal or at its best, against hopfleet at the same recall and seed."""
    ours = {(r.seed, r.warm): r for r in results if r.tool == "hopfleet"}
    figures = defaultdict(list)
    for result in results:
        if (own := ours.get((result.seed, result.warm))) is None:
            continue
        recall = min(GOAL, result.recall, own.recall)
        (probes, seconds), (own_probes, own_seconds) = result.cost(recall), own.cost(recall)
        ratios = probes / own_probes, seconds / own_seconds
        figures[label(result)].append((recall, probes / 1e6, seconds, *ratios))
    forms = ".1%", ".1f", ",.0f", ".1f", ".1f"
    print_table(
        ["tool", "seeds", "recall", "probes, M", "seconds", "probes / ours", "time / ours"],
        [
            [name, str(len(rows)), *map(spread, zip(*rows, strict=True), forms)]
            for name, rows in figures.items()
        ],
    )


def print_whole_rounds(results):
    print_table(
        ["tool", "seed", "rate", "recall", "probes", "seconds", "routers overrun", "replies lost"],
        [
            [
                *(label(r), str(r.seed), f"{r.rate:,}" if r.rate else "", f"{r.recall:.2%}"),
                *(f"{r.probes:,}", f"{r.round_s:,.0f}", f"{r.overruns:,}"),
                f"{r.drops / r.requests:.2%}" if r.drops else "0",
            ]
            for r in results
        ],
    )


def plot(results, path):
    figure = Figure(figsize=(11, 4.5), layout="constrained")
    by_probes, by_time = figure.subplots(1, 2, sharey=True)
    colours, named = dict(zip(LABELS, (f"C{n}" for n in (3, 0, 9, 2, 1, 4, 2)), strict=True)), set()
    for result in results:
        recall = np.arange(1, len(result.found_s) + 1) / result.visible
        style = {
            "color": colours[result.tool],
            "linestyle": "--" if result.warm else "-",
            "linewidth": 1.8 if result.tool == "hopfleet" else 1,
        }
        by_probes.plot(result.found_probes, recall, **style)
        by_time.plot(
            result.found_s, recall, label="_" * (label(result) in named) + label(result), **style
        )
        named.add(label(result))
    ticks = [0.5, 0.8, 0.9, 0.95, 0.98, GOAL, 0.995, 0.998]
    by_probes.set(xlabel="probes", xlim=(1e5, None), ylabel="link recall", yscale="logit")
    by_time.set(xlabel="round time, virtual seconds", xlim=(20, None), ylim=(ticks[0], ticks[-1]))
    by_probes.set_yticks(ticks, [f"{100 * tick:g}%" for tick in ticks])
    by_probes.set_yticks([], minor=True)
    for axes, ends in (by_probes, "probes"), (by_time, "round_s"):
        axes.set(xscale="log", xlim=(None, 1.2 * max(getattr(r, ends) for r in results)))
        axes.grid(alpha=0.3)
        axes.axhline(GOAL, color="grey", linewidth=0.8)
    figure.legend(loc="outside upper center", ncols=4, frameon=False)
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--plot", type=Path, metavar="FILE")
    arguments = parser.parse_args()
    paths = arguments.directory.glob("*.json")
    results = [msgspec.json.decode(path.read_bytes(), type=Round) for path in paths]
    results = [result for result in results if result.tool in LABELS]
    results.sort(key=lambda result: (result.warm, list(LABELS).index(result.tool), result.seed))
    safe = [result for result in results if not result.rate]
    print_ratios(safe)
    print_whole_rounds(results)
    if arguments.plot:
        plot(safe, arguments.plot)


if __name__ == "__main__":
    main()
