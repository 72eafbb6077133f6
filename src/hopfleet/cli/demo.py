"""`hopfleet demo`: the whole system on this machine, against emulated routers."""

import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.cli.scenario import (
    Asn,
    Changes,
    Inventory,
    JsonRounds,
    Rough,
    Rounds,
    Size,
    require_empty,
    shape_of,
)

if TYPE_CHECKING:
    from hopfleet.core.status import FleetStatus
    from hopfleet.lab.demo import Outcome

LOGGED_PROGRESS_S = 10.0  # between lines, when nobody is watching a terminal

app = typer.Typer()


@app.command(context_settings={"allow_extra_args": True})
def demo(
    context: typer.Context,
    size: Size = "small",
    seed: Annotated[int, typer.Option(min=0, help="Of the network.")] = 1,
    changes: Changes = None,
    rough: Rough = False,
    inventory: Inventory = True,
    asn: Asn = True,
    control: Annotated[Literal["embedded", "etcd"], typer.Option()] = "embedded",
    rounds: Rounds = 1,
    faults: Annotated[
        bool, typer.Option(help="Kill and freeze processes, wipe disks, and check the promises.")
    ] = False,
    fault_every: Annotated[float, typer.Option(min=0.1, help="Seconds between faults.")] = 10.0,
    keep: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Keep the inputs, logs and maps here.")
    ] = None,
    as_json: JsonRounds = False,
) -> None:
    """Map an emulated network with real processes, and audit the map. Exits 1 if a gate fails.

    Options after `--` go to `hopfleet map`.
    """
    from hopfleet.lab.demo import Scenario, run_demo

    require_empty(keep)
    shape = shape_of(size, rough, changes)
    options = f"--control={control}", *context.args
    scenario = Scenario(
        shape=shape,
        seed=seed,
        rounds=rounds,
        inventory=inventory,
        asn=asn,
        fault_every_s=fault_every if faults else None,
        options=options,
    )
    print(
        f"Emulating {shape.routers:,} routers, with {shape.agents:,} agents "
        f"and {shape.prefixes:,} prefixes.",
        file=sys.stderr,
    )
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    passed = True
    with ExitStack() as stack:
        directory = keep or Path(stack.enter_context(tempfile.TemporaryDirectory("", "hopfleet-")))
        for outcome in run_demo(scenario, directory, _ProgressLine().show):
            _report(outcome, as_json)
            passed &= not outcome.failures
    raise typer.Exit(0 if passed else 1)


class _ProgressLine:
    def __init__(self) -> None:
        self._page = ""
        self._due = 0.0

    def show(self, page: str, status: "FleetStatus") -> None:
        if page != self._page:
            self._page = page
            print(f"Watch the round at {page}", file=sys.stderr)
        terminal = sys.stderr.isatty()
        if (round := status.round) and round.targets and (terminal or status.time >= self._due):
            self._due = status.time + LOGGED_PROGRESS_S
            line = (
                f"{status.time - round.started:5.0f} s {round.progress:4.0%} "
                f"{round.probes:11,} probes {round.probes_per_s:7,.0f} a second"
            )
            print(line, end="\r" if terminal else "\n", file=sys.stderr)


def _report(outcome: "Outcome", as_json: bool) -> None:
    import msgspec

    from hopfleet.maps import render

    if sys.stderr.isatty():
        print(file=sys.stderr)
    if as_json:
        print(msgspec.json.encode(outcome).decode(), flush=True)
        return
    usage = outcome.usage
    costs = [(role, f"{s:,.1f}", f"{usage.peak_mb[role]:,.0f}") for role, s in usage.cpu_s.items()]
    total = "all", f"{sum(usage.cpu_s.values()):,.1f}", f"{usage.peak_total_mb:,.0f}"
    print(
        *render.detailed_route(outcome.sample, explain=False),
        "",
        *render.table([("role", "CPU seconds", "peak MB"), *costs, total], indent=""),
        f"\nAudit of map {outcome.version}",
        outcome.score.render(examples=3 if outcome.failures else 0),
        *(
            ["\nFaults", *outcome.faults, "\nPromises", *outcome.promises]
            if outcome.promises
            else []
        ),
        sep="\n",
        flush=True,
    )
