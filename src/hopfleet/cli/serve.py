"""Commands on either side of the HTTP API."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopfleet.cli.fleet import ConfigFile, Credentials
from hopfleet.cli.maps import AsJson, show
from hopfleet.cli.operate import State
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.api.answers import LiveTrace

app = typer.Typer()


@app.command()
def serve(
    maps: Annotated[
        list[Path],
        typer.Option("--map", metavar="DIR", help="A saved map. Repeat it to compare rounds."),
    ],
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Beyond loopback, it needs --credentials.")
    ] = "127.0.0.1:8080",
    credentials: Credentials = None,
) -> None:
    """Show saved maps on a web page and through the HTTP API."""
    import asyncio

    from hopfleet.api.backend import SavedMaps
    from hopfleet.api.server import serving

    async def run() -> None:
        async with serving(SavedMaps(maps), listen, credentials) as url:
            print(f"Serving {url} until Ctrl-C.", flush=True)
            await asyncio.Event().wait()

    asyncio.run(run())


@app.command()
def trace(
    target: Annotated[str, typer.Argument(help="An IPv6 address.")],
    vantage: Annotated[str, typer.Option(help="The agent that sends the probes.")],
    config: ConfigFile = None,
    state: State = None,
    api: Annotated[
        list[str] | None, typer.Option(metavar="URL", help="A replica's API. Repeat it for each.")
    ] = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """Trace a path now, under the running fleet's leases. The result enters no map."""
    from hopfleet.client import Client

    if not (api and credentials):
        urls, directory = _find_api(config, state)
        api, credentials = api or urls, credentials or directory
    if not api:
        raise InputError("a live trace goes through the HTTP API, and this fleet serves none")
    show([Client(api, credentials).trace(vantage, target)], as_json, _render_trace)


def _find_api(config: Path | None, state: Path | None) -> tuple[list[str], Path]:
    """The API's URLs, and the credentials."""
    from hopfleet.api.access import api_url
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet.one_round import CREDENTIALS, running_processes

    if state:
        if not (running := running_processes(state)):
            raise InputError(f"no `hopfleet map` is running on {state}")
        urls = [api_url(each.listen) for each in running if each.role == "api" and each.listen]
        return urls, state / CREDENTIALS
    if config:
        fleet = read_config(config)
        return [api_url(r.api, r.address) for r in fleet.replicas if r.api], fleet.credentials
    raise InputError("name the fleet with --config, --state, or --api and --credentials")


def _render_trace(trace: "LiveTrace") -> Iterator[str]:
    from hopfleet.maps.render import table

    yield f"{trace.vantage} to {trace.target}"
    yield from table(
        (
            f"{hop.hop:2}",
            hop.address or "*",
            None if hop.rtt_ms is None else f"{hop.rtt_ms:6.1f} ms",
            " ".join(f"MPLS {label}" for label in hop.mpls_labels),
            {
                "time exceeded": None,
                "unanswered": None,
                "unreachable": f"unreachable, code {hop.code}",
            }.get(hop.outcome, hop.outcome),
        )
        for hop in trace.hops
    )
