"""Rounds on several profiles and seeds side by side, each run a process of its own."""

import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import msgspec

from hopfleet.coordinator.processes import die_with_parent
from hopfleet.lab.audit import Score
from hopfleet.lab.audit.score import Claim, Ratio, tenths
from hopfleet.maps.render import table

LEAST_HELD = 0.9  # of ten or more rounds' intervals


class _Report(msgspec.Struct):
    """What `simulate` and `demo` both print for a round."""

    score: Score
    failures: list[str]


class Entry(msgspec.Struct):
    profile: str
    seed: int
    round: int
    score: Score | None  # None when the run broke off
    failures: list[str]


def run_panel(
    command: Sequence[str], profiles: Sequence[str], seeds: Sequence[int], rounds: int, jobs: int
) -> Iterator[Entry]:
    """`command` is `simulate` or `demo`, with any further options."""

    def run(profile: str, seed: int) -> list[Entry]:
        own = f"--profile={profile}", f"--seed={seed}", f"--rounds={rounds}", "--json"
        done = subprocess.run(
            [sys.executable, "-m", "hopfleet", command[0], *own, *command[1:]],
            capture_output=True,
            text=True,
            preexec_fn=die_with_parent,
        )
        reports = [msgspec.json.decode(line, type=_Report) for line in done.stdout.splitlines()]
        entries = [Entry(profile, seed, n, r.score, r.failures) for n, r in enumerate(reports, 1)]
        if len(entries) < rounds:
            why = done.stderr.strip().rpartition("\n")[2] or f"status {done.returncode}"
            entries.append(Entry(profile, seed, len(entries) + 1, None, [why]))
        return entries

    pool = ThreadPoolExecutor(jobs)
    try:
        for entries in pool.map(lambda each: run(*each), product(profiles, seeds)):
            yield from entries
    finally:
        pool.shutdown(cancel_futures=True)


def _percent(ratio: Ratio) -> str:
    return f"{100 * ratio.share:.2f}"


def _claimed(claim: Claim) -> str:
    return "-" if claim.low is None else "yes" if claim.holds else "NO"


_COLUMNS: dict[str, Callable[[Score], object]] = {
    "seconds": lambda s: f"{s.round_s:,.0f}",
    "floors": lambda s: f"{s.round_s / s.floor_s:,.1f}",
    "probes": lambda s: f"{s.load.probes:,}",
    "hot load": lambda s: f"{s.load.hot_load:,}",
    "core": lambda s: f"{s.pacing.core_replies:,}",
    "replies/prefix": lambda s: tenths(s.pacing.replies_per_prefix),
    "slots/prefix": lambda s: tenths(s.pacing.slots_per_prefix),
    "slots/reply": lambda s: tenths(s.pacing.slots_per_reply),
    "backlog/s": lambda s: tenths(s.pacing.backlog_replies_per_s),
    "limits": lambda s: s.pacing.limits,
    "overruns": lambda s: s.load.overruns,
    "listed": lambda s: s.load.overruns_listed,
    "tight drops": lambda s: _percent(s.load.tight_drops) if s.load.tight_drops.whole else "-",
    "last hops": lambda s: _percent(s.targets.last_hops),
    "links": lambda s: _percent(s.links.recall),
    "false": lambda s: s.links.false,
    "silent": lambda s: s.false_silent_hops,
    "paths": lambda s: _percent(s.paths.accuracy),
    "changed": lambda s: _percent(s.paths.changed) if s.paths.changed.whole else "-",
    "branches": lambda s: _percent(s.paths.branch_recall),
    "held": lambda s: _percent(s.paths.traceroutes_held),
    "honest": lambda s: "/".join(map(_claimed, msgspec.structs.astuple(s.honesty))),
}


def render(entries: Sequence[Entry]) -> Iterator[str]:
    rows: list[Sequence[object]] = [("profile", "seed", "round", *_COLUMNS, "gates missed")]
    for entry in entries:
        figures = [figure(entry.score) if entry.score else "" for figure in _COLUMNS.values()]
        rows.append((entry.profile, entry.seed, entry.round, *figures, ", ".join(entry.failures)))
    yield from table(rows, indent="")
    yield f"intervals that hold: {intervals_held(entries)}"


def intervals_held(entries: Sequence[Entry]) -> Ratio:
    """Of the worse kind, links or paths. Each is a 95% interval, so one round proves nothing."""
    honesties = [msgspec.structs.astuple(entry.score.honesty) for entry in entries if entry.score]
    given = [[c.holds for c in kind if c.low is not None] for kind in zip(*honesties, strict=True)]
    held = (Ratio.of(sum(holds), len(holds)) for holds in given)
    return min(held, key=lambda ratio: ratio.share, default=Ratio.of(0, 0))
