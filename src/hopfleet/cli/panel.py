"""`hopfleet panel`: every kind of emulated network side by side, in one table."""

import os
import sys
from typing import Annotated, get_args

import typer

from hopfleet.cli.options import AsJson
from hopfleet.cli.scenario import Changes, ProfileName, Rounds, Size, profile_of

app = typer.Typer()


@app.command(context_settings={"allow_extra_args": True})
def panel(
    context: typer.Context,
    size: Size = "small",
    profiles: Annotated[
        list[str] | None, typer.Option("--profile", metavar="NAME", help="By default all.")
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="The first.")] = 1,
    seeds: Annotated[int, typer.Option(min=1, max=10_000, help="How many for each profile.")] = 1,
    changes: Changes = None,
    rounds: Rounds = 1,
    real: Annotated[bool, typer.Option(help="Run real processes in real time.")] = False,
    jobs: Annotated[
        int | None, typer.Option(min=1, help="Runs at once. One for each core, or 1 with --real.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Run and audit rounds on each profile. Exits 1 if a gate fails.

    Options after `--` go to `simulate` or, with --real, to `demo`.
    """
    import msgspec

    from hopfleet.lab.panel import LEAST_HELD, intervals_held, render, run_panel

    names = profiles or get_args(ProfileName)
    for name in names:  # refuse bad options before the first run
        profile_of(size, name, changes)
    options = [f"--size={size}", *(f"--set={change}" for change in changes or ()), *context.args]
    command = ["demo" if real else "simulate", *options]
    jobs = jobs or (1 if real else len(os.sched_getaffinity(0)))
    entries = []
    for entry in run_panel(command, names, range(seed, seed + seeds), rounds, jobs):
        entries.append(entry)
        if as_json:
            print(msgspec.json.encode(entry).decode(), flush=True)
        elif sys.stderr.isatty():
            print(f"{len(entries)} of {len(names) * seeds * rounds}", end="\r", file=sys.stderr)
    if not as_json:
        print(f"Size {size}, in {'real' if real else 'virtual'} time.", *render(entries), sep="\n")
    held = intervals_held(entries)
    is_dishonest = held.whole >= 10 and held.share < LEAST_HELD
    raise typer.Exit(1 if is_dishonest or any(entry.failures for entry in entries) else 0)
