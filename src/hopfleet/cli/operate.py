"""Commands against a running fleet."""

import socket
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.cli.options import AsJson, ConfigFile, Coordinators, Credentials, SavedStateDir, show
from hopfleet.cli.sources import Apis, Source, find_client, find_fleet
from hopfleet.core.errors import InputError
from hopfleet.core.orders import Command, Order, focus_of

if TYPE_CHECKING:
    from hopfleet.coordinator.operator import Operator


app = typer.Typer()

State = Annotated[
    Path | None, typer.Option(metavar="DIR", help="The --state of a running `hopfleet map`.")
]


def find_operator(
    config: Path | None, state: Path | None, addresses: list[str] | None, credentials: Path | None
) -> "Operator":
    from hopfleet.coordinator.operator import Operator

    if not (addresses and credentials):
        fleet = find_fleet(config, state, "--coordinator")
        addresses, credentials = addresses or fleet.coordinators, credentials or fleet.credentials
    return Operator(addresses, credentials)


def whoami() -> str:
    """Operators share a certificate, so the log has only their word for this."""
    import psutil

    return f"{psutil.Process().username()}@{socket.gethostname()} with operator.pem"


@app.command()
def status(
    config: ConfigFile = None,
    state: State = None,
    coordinator: Coordinators = None,
    api: Apis = None,
    credentials: Credentials = None,
    identities: Annotated[
        bool, typer.Option("--identities", help="List every router identity, and its age.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Show a running fleet's round, agents, replicas and routers.

    With --api, or with credentials that are only a reader's, it asks the HTTP API.
    """
    from hopfleet.client import Client
    from hopfleet.coordinator import calls
    from hopfleet.coordinator.rounds import render
    from hopfleet.net import operator_file

    if not (api or coordinator or identities):
        found = find_fleet(config, state, "--coordinator")
        credentials = credentials or found.credentials
        api = None if operator_file(credentials).exists() else found.apis
    if api:
        if identities:
            raise InputError("--identities needs an operator's credentials, and not --api")
        if not credentials and (config or state):
            credentials = find_fleet(config, state, "--api").credentials
        return show([Client(api, credentials).status()], as_json, render.status)
    fleet = find_operator(config, state, coordinator, credentials)
    if identities:
        loads = fleet.ask(calls.IDENTITIES, None)
        show([loads], as_json, lambda _: render.routers(loads, time.time()))
    else:
        show([fleet.ask(calls.FLEET_STATUS, None)], as_json, render.status)


@app.command("round")
def round_(
    action: Annotated[Literal["start", "pause", "resume", "cancel", "reload"], typer.Argument()],
    config: ConfigFile = None,
    state: State = None,
    coordinator: Coordinators = None,
    api: Apis = None,
    credentials: Credentials = None,
    wait: Annotated[
        bool, typer.Option("--wait", help="Return once the round's map is published.")
    ] = False,
    dry_run: Annotated[
        bool,
        typer.Option("--dry-run", help="Only estimate a round, or show what a reload changes."),
    ] = False,
    replica: Annotated[
        str | None,
        typer.Option(
            "--from", metavar="NAME", help="With reload: take this replica's files as they are."
        ),
    ] = None,
    origin: Annotated[
        list[str] | None,
        typer.Option(metavar="AS", help="With start: make a side map of this origin's targets."),
    ] = None,
    vantage: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="With start: make a side map from this vantage."),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Start, pause, resume or cancel a round, or reload its files.

    A cancelled round publishes what it has saved. A reload takes the files of the replica where
    they were edited. Budgets and the blocklist apply within 4 s, new vantages once the shards have
    restarted, and targets from the next round. Only a reload lifts a block or raises a budget,
    and it says so. With --api it needs no certificate, but a HOPFLEET_TOKEN that may operate.

    --origin and --vantage may be repeated. A side map is for `diff`, and never becomes the latest.
    """
    from hopfleet.control.role_lease import TERM_S
    from hopfleet.coordinator import calls
    from hopfleet.coordinator.rounds import render
    from hopfleet.fleet.one_round import has_made
    from hopfleet.inputs.fields import parse_asn

    try:
        side = focus_of(action, map(parse_asn, origin or ()), vantage or ())
    except ValueError as error:
        raise InputError(f"--origin: {error}") from None
    if side and dry_run:
        raise InputError("--dry-run estimates only a whole round")
    if dry_run and action not in ("start", "reload"):
        raise InputError("--dry-run goes with `round start` and `round reload`")
    if replica and action != "reload":
        raise InputError("--from goes with `round reload`")
    if dry_run and action == "reload":
        if api:
            preview = find_client(config, state, api, credentials).preview_reload(replica)
        else:
            order = Order(Command.RELOAD, whoami(), replica)
            preview = find_operator(config, state, coordinator, credentials).ask(
                calls.PREVIEW, order
            )
        return show([preview], as_json, render.preview)
    if api and (dry_run or wait):
        raise InputError("--dry-run and --wait need an operator's credentials, and not --api")
    if api:
        from hopfleet.client import Client

        client = Client(api, credentials)
        if side:
            obeyed = client.start_side_map(side.origins, side.vantages)
        else:
            obeyed = client.command(action, replica)
    else:
        fleet = find_operator(config, state, coordinator, credentials)
        if dry_run:
            return show([fleet.ask(calls.FORECAST, None)], as_json, render.forecast)
        obeyed = fleet.ask(calls.COMMAND, Order(Command(action), whoami(), replica, side))
    number, source = obeyed.round, obeyed.source
    said = {
        "start": f"Round {number} has started{f', for a side map of {side}' if side else ''}.",
        "pause": f"Paused. The last probe leaves within {TERM_S:g} seconds.",
        "resume": "Resumed.",
        "cancel": f"Round {number} is cancelled, and will publish what it has saved.",
        "reload": f"Reloaded the files on {source}. "
        f"Budgets and the blocklist apply within {TERM_S:g} seconds."
        if source
        else "Nothing to reload: no replica's files have been edited.",
    }[action]
    if wait:
        fleet.wait_for_map(number, lambda: state is not None and has_made(state, number))
        said += f" Map {number} is published."
    answer = {"action": action, "round": number, "published": wait, "source": source, "side": side}
    show([answer | {"notes": obeyed.notes}], as_json, lambda _: [said, *obeyed.notes])


@app.command()
def fetch(
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new directory for the map.")],
    version: Annotated[
        int | None, typer.Argument(min=1, help="The map's number.", show_default="the latest")
    ] = None,
    config: ConfigFile = None,
    state: SavedStateDir = None,
    api: Apis = None,
    credentials: Credentials = None,
) -> None:
    """Copy one of a fleet's kept maps: from its API, or from its state directory."""
    import shutil

    from hopfleet.core.staging import new_directory
    from hopfleet.mapfile.contents import check_files, map_files
    from hopfleet.mapfile.manifest import read_manifest

    source = Source(None, None if api else state, config, api, credentials, version)
    if not (state or config or api):
        raise InputError("name the fleet with --config, --state, or --api and --credentials")
    if source.client:
        version = source.client.download(out, version)
    else:
        with new_directory(out) as copy:
            for name, path in map_files(source.directory).items():
                (copy / name).parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(path, copy / name)
            check_files(copy)
            version = read_manifest(copy).version
    print(f"Map {version} is in {out}.")
