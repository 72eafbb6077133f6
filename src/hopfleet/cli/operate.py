"""Commands against a running fleet."""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.cli.fleet import ConfigFile, Coordinators, Credentials
from hopfleet.cli.maps import AsJson
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.coordinator.operator import Operator

app = typer.Typer()

State = Annotated[
    Path | None, typer.Option(metavar="DIR", help="The --state of a running `hopfleet map`.")
]


def _operator(
    config: Path | None, state: Path | None, addresses: list[str] | None, credentials: Path | None
) -> "Operator":
    from hopfleet.coordinator.operator import Operator

    if state:
        from hopfleet.fleet.one_round import CREDENTIALS, running_processes

        running = running_processes(state)
        addresses = [each.listen for each in running if each.role == "coordinator" and each.listen]
        if not addresses:
            raise InputError(f"no `hopfleet map` is running on {state}")
        return Operator(addresses, state / CREDENTIALS)
    if addresses and credentials:
        return Operator(addresses, credentials)
    if config:
        from hopfleet.coordinator.config import read_config

        fleet = read_config(config)
        return Operator(addresses or fleet.addresses, credentials or fleet.credentials)
    raise InputError("name the fleet with --config, --state, or --coordinator and --credentials")


def _show(answer: object, as_json: bool, lines: Iterable[str]) -> None:
    import msgspec

    print(*([msgspec.json.encode(answer).decode()] if as_json else lines), sep="\n")


@app.command()
def status(
    config: ConfigFile = None,
    state: State = None,
    coordinator: Coordinators = None,
    credentials: Credentials = None,
    identities: Annotated[
        bool, typer.Option("--identities", help="List every router identity, and its age.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Show the round's progress, how late it is, and which routers hold it up."""
    from hopfleet.coordinator import calls, render

    fleet = _operator(config, state, coordinator, credentials)
    if identities:
        loads = fleet.ask(calls.IDENTITIES, None)
        _show(loads, as_json, render.routers(loads, time.time()))
    else:
        status = fleet.ask(calls.FLEET_STATUS, None)
        _show(status, as_json, render.status(status))


@app.command("round")
def round_(
    action: Annotated[Literal["start", "pause", "resume", "cancel", "reload"], typer.Argument()],
    config: ConfigFile = None,
    state: State = None,
    coordinator: Coordinators = None,
    credentials: Credentials = None,
    wait: Annotated[
        bool, typer.Option("--wait", help="Return once the round's map is published.")
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="With start: only estimate, from the last map.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Start, pause, resume or cancel a round, or reload the job's files.

    A cancelled round publishes what it has saved. A reload applies budgets, the blocklist and new
    vantages to the running round, and targets to the next.
    """
    from hopfleet.control.tenure import TERM_S
    from hopfleet.coordinator import calls, render

    if dry_run and action != "start":
        raise InputError("--dry-run goes with `round start`")
    fleet = _operator(config, state, coordinator, credentials)
    if dry_run:
        forecast = fleet.ask(calls.FORECAST, None)
        return _show(forecast, as_json, render.forecast(forecast))
    number = fleet.ask(calls.COMMAND, calls.Command(action))
    said = {
        "start": f"Round {number} has started.",
        "pause": f"Paused. The last probe leaves within {TERM_S:g} seconds.",
        "resume": "Resumed.",
        "cancel": f"Round {number} is cancelled, and will publish what it has saved.",
        "reload": f"Reloaded. Budgets and the blocklist apply within {TERM_S:g} seconds.",
    }[action]
    if wait:
        fleet.wait_for_map(number)
        said += f" Map {number} is published."
    _show({"action": action, "round": number, "published": wait}, as_json, [said])
