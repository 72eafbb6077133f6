"""Commands against a running fleet."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.cli.options import AsJson, ConfigFile, Coordinators, Credentials, SavedStateDir, show
from hopfleet.cli.sources import Apis, Source, find_fleet
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.coordinator.operator import Operator

TRACES_AT_ONCE = 8

app = typer.Typer()

State = Annotated[
    Path | None, typer.Option(metavar="DIR", help="The --state of a running `hopfleet map`.")
]


def _operator(
    config: Path | None, state: Path | None, addresses: list[str] | None, credentials: Path | None
) -> "Operator":
    from hopfleet.coordinator.operator import Operator

    if not (addresses and credentials):
        fleet = find_fleet(config, state, "--coordinator")
        addresses, credentials = addresses or fleet.coordinators, credentials or fleet.credentials
    return Operator(addresses, credentials)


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
    from hopfleet.coordinator import calls, render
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
    fleet = _operator(config, state, coordinator, credentials)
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
    credentials: Credentials = None,
    wait: Annotated[
        bool, typer.Option("--wait", help="Return once the round's map is published.")
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="With start: only estimate, from the last map.")
    ] = False,
    replica: Annotated[
        str | None,
        typer.Option(
            "--from", metavar="NAME", help="With reload: take this replica's files as they are."
        ),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Start, pause, resume or cancel a round, or reload its files.

    A cancelled round publishes what it has saved. A reload takes the files of the replica where
    they were edited. Budgets and the blocklist apply at once, new vantages once the shards have
    restarted, and targets from the next round. Only a reload lifts a block or raises a budget,
    and it says so.
    """
    from hopfleet.control.tenure import TERM_S
    from hopfleet.coordinator import calls, render
    from hopfleet.fleet.one_round import has_made

    if dry_run and action != "start":
        raise InputError("--dry-run goes with `round start`")
    if replica and action != "reload":
        raise InputError("--from goes with `round reload`")
    fleet = _operator(config, state, coordinator, credentials)
    if dry_run:
        return show([fleet.ask(calls.FORECAST, None)], as_json, render.forecast)
    if replica:
        obeyed = fleet.ask(calls.RELOAD_FROM, replica)
    else:
        obeyed = fleet.ask(calls.COMMAND, calls.Command(action))
    number, source = obeyed.round, obeyed.source
    said = {
        "start": f"Round {number} has started.",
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
    answer = {"action": action, "round": number, "published": wait, "source": source}
    show([answer | {"notes": obeyed.notes}], as_json, lambda _: [said, *obeyed.notes])


@app.command()
def trace(
    target: Annotated[str, typer.Argument(help="An IPv6 address.")],
    vantage: Annotated[
        list[str], typer.Option(metavar="NAME", help="An agent to trace from. Repeat it for each.")
    ],
    config: ConfigFile = None,
    state: State = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """Trace a path now, under the running fleet's leases. The result enters no map."""
    from hopfleet.api.render import live_trace
    from hopfleet.client import Client

    if not (api and credentials):
        fleet = find_fleet(config, state, "--api")
        api, credentials = api or fleet.apis, credentials or fleet.credentials
    if not api:
        raise InputError("a live trace goes through the HTTP API, and this fleet serves none")
    with ThreadPoolExecutor(TRACES_AT_ONCE) as pool:
        asked = [pool.submit(Client(api, credentials).trace, name, target) for name in vantage]
        for answer in asked:
            show([] if answer.exception() else [answer.result()], as_json, live_trace)
    for answer in asked:  # one that failed has not held back the others
        answer.result()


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
    from hopfleet.maps.contents import check_files, map_files
    from hopfleet.maps.manifest import read_manifest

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
