"""`hopfleet simulate`: rounds on an emulated network, in virtual time."""

import sys
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopfleet.cli.options import AsJson, Protocol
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
    from hopfleet.core.reports import ShardStatus
    from hopfleet.lab.simulator import Run

app = typer.Typer()


@app.command()
def simulate(
    size: Size = "small",
    seed: Annotated[int, typer.Option(min=0, help="Of the network and of the run.")] = 1,
    kind: Kind = "plain",
    changes: Changes = None,
    rough: Rough = False,
    saved: Saved = None,
    inventory: Inventory = True,
    asn: Asn = True,
    protocol: Protocol = "udp",
    shards: Annotated[int, typer.Option(min=1, max=64)] = 1,
    rounds: Rounds = 1,
    faults: Annotated[bool, typer.Option(help="Crash, pause and cut off processes.")] = False,
    limit: Annotated[
        float, typer.Option(min=1, help="Virtual seconds after which a round is cancelled.")
    ] = 6 * 3600,
    out: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Keep the maps, as DIR/1, DIR/2 and so on.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Run and audit rounds in virtual time, in one process. Exits 1 if a gate fails."""
    from hopfleet.core.job import Budget, Settings
    from hopfleet.lab import simulator
    from hopfleet.lab.emulator import evolve

    require_empty(out)
    network = network_of(profile_of(size, kind, changes, rough), seed, saved)
    shape = network.shape
    budget = Budget(shape.rate, shape.burst)
    settings = Settings(budget=budget, protocol=protocol, shards=shards, seed=seed)
    previous, before, passed = None, None, True
    with tempfile.TemporaryDirectory(prefix="hopfleet-") as scratch:
        for round in range(1, rounds + 1):
            network = evolve(network) if previous else network
            conditions = simulator.Conditions()
            if faults:
                conditions = simulator.random_conditions(seed + round, shape.agents, shards)
            run = simulator.simulate(
                network,
                network.job(inventory=inventory, asn=asn, settings=settings),
                (out or Path(scratch)) / str(round),
                previous,
                before=before,
                seed=seed,
                conditions=conditions,
                limit_s=limit,
                progress=_show_progress if sys.stderr.isatty() else None,
            )
            passed &= _report(run, as_json)
            previous, before = run.map_dir, network
    raise typer.Exit(0 if passed else 1)


def _show_progress(now_s: float, statuses: "list[ShardStatus]") -> None:
    done = sum(status.progress for status in statuses) / len(statuses)
    probes = sum(status.probes for status in statuses)
    print(f"{now_s:7.0f} s {done:5.0%} {probes:14,} probes", end="\r", file=sys.stderr)


def _report(run: "Run", as_json: bool) -> bool:
    import msgspec

    failures = run.failures()
    if as_json:
        summary = {"virtual_time": True, "cpu_s": run.cpu_s, "failovers": run.failovers}
        print(msgspec.json.encode(summary | {"score": run.score, "failures": failures}).decode())
    else:
        print(
            f"Round {run.manifest.version} took {run.round_s:.1f} s of virtual time "
            f"({run.cpu_s:.1f} s of CPU), with {run.failovers} failovers."
        )
        print(run.score.render())
        for failure in failures[len(run.score.failures()) :]:
            print(f"FAILED: {failure}")
    return not failures
