"""`hopfleet demo`: the whole system on this machine, against emulated routers."""

import shlex
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopfleet.cli.options import AsJson, Control
from hopfleet.cli.progress import ProgressLine
from hopfleet.cli.scenario import (
    Asn,
    Changes,
    Inventory,
    Kind,
    Rough,
    Rounds,
    Saved,
    Size,
    network_of,
    profile_of,
    require_empty,
)

if TYPE_CHECKING:
    from hopfleet.lab.demo import Outcome

app = typer.Typer()


@app.command(context_settings={"allow_extra_args": True})
def demo(
    context: typer.Context,
    size: Size = "small",
    seed: Annotated[int, typer.Option(min=0, help="Of the network.")] = 1,
    kind: Kind = "plain",
    changes: Changes = None,
    rough: Rough = False,
    saved: Saved = None,
    inventory: Inventory = True,
    asn: Asn = True,
    control: Control = "embedded",
    rounds: Rounds = 1,
    faults: Annotated[
        bool, typer.Option(help="Kill and freeze processes, wipe disks, and check the promises.")
    ] = False,
    fault_every: Annotated[float, typer.Option(min=0.1, help="Seconds between faults.")] = 10.0,
    fail_link: Annotated[
        bool,
        typer.Option("--fail-link", help="Then fail a core link, mend it, and show both events."),
    ] = False,
    keep: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Keep the inputs, logs and maps here.")
    ] = None,
    serve: Annotated[
        bool, typer.Option("--serve", help="Go on serving the maps on the same page, until Ctrl-C.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Map an emulated network, and audit the map.

    The fleet is real processes in real time. Exits 1 if a gate fails.
    Options after `--` go to `hopfleet map`.
    """
    from hopfleet.lab.demo import Scenario, run_demo

    require_empty(keep)
    network = network_of(profile_of(size, kind, changes, rough), seed, saved)
    shape = network.shape
    options = f"--control={control}", *context.args
    scenario = Scenario(
        network=network,
        seed=seed,
        rounds=rounds,
        inventory=inventory,
        asn=asn,
        address=bool(network.routers["filters"].any()),  # which may pass that address alone
        fault_every_s=fault_every if faults else None,
        serves=serve,
        fails_link=fail_link,
        options=options,
    )
    print(
        f"Emulating {len(network.routers):,} routers, with {shape.agents:,} agents "
        f"and {shape.prefixes:,} prefixes.",
        file=sys.stderr,
    )
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    passed, line, kept = True, ProgressLine(), list[str]()
    with ExitStack() as stack:
        directory = keep or Path(tempfile.mkdtemp(prefix="hopfleet-"))
        if not keep:
            stack.callback(_tidy, directory, kept)
        for outcome in run_demo(scenario, directory, line.show, line.say):
            line.erase()
            _report(outcome, as_json)
            passed &= not outcome.failures
            if not as_json:
                kept.append(outcome.map)
                print("", *_summary(outcome, kept), sep="\n", flush=True)
            if scenario.serves and outcome.version == rounds:
                with suppress(KeyboardInterrupt, SystemExit):
                    print(f"\nServing {outcome.page} until Ctrl-C.", file=sys.stderr)
                    while True:  # another thread may take the signal, and not end a longer wait
                        time.sleep(0.5)
    raise typer.Exit(0 if passed else 1)


def _tidy(directory: Path, maps: list[str]) -> None:
    """The maps that the user has been told of stay, with their networks and inputs."""
    shutil.rmtree(directory / "state" if maps else directory)


def _summary(outcome: "Outcome", maps: list[str]) -> list[str]:
    score, sample, maps = outcome.score, outcome.sample, list(map(shlex.quote, maps))
    listen = outcome.page.removeprefix("http://")  # so that a tab that is open goes on
    verdict = f"FAILED: {', '.join(outcome.failures)}" if outcome.failures else "passed every gate"
    return [
        f"Map {outcome.version} took {score.round_s:,.0f} s and {score.load.probes:,} probes, "
        f"and {verdict}.",
        f"It has {score.links.recall.share:.1%} of the links, and {score.paths.accuracy.share:.1%} "
        f"of its paths are right. Routers overrun: {score.load.overruns:,}.",
        "Try next:",
        f"  hopfleet path --map {maps[-1]} --vantage {sample.vantage} {sample.prefix}",
        *([f"  hopfleet diff {maps[-2]} {maps[-1]}"] if maps[1:] else []),
        f"  hopfleet serve --listen {listen} --map {' --map '.join(maps)}",
    ]


def _report(outcome: "Outcome", as_json: bool) -> None:
    import msgspec

    from hopfleet.maps import render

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
