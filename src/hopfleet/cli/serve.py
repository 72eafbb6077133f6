"""`hopfleet serve`."""

from functools import partial
from typing import Annotated

import typer

from hopfleet.cli.options import Credentials, MapDirs, SavedStateDir, require_one_source

app = typer.Typer()


@app.command()
def serve(
    maps: MapDirs = None,
    state: SavedStateDir = None,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Beyond loopback, it needs --credentials.")
    ] = "127.0.0.1:8080",
    credentials: Credentials = None,
) -> None:
    """Show saved maps on a web page and through the HTTP API."""
    import asyncio

    from hopfleet.api.backend import SavedMaps, SavedState
    from hopfleet.api.server import serving
    from hopfleet.coordinator.config import kept_events, kept_maps

    require_one_source(maps, state)
    backend = (
        SavedState(kept_maps(state), partial(kept_events, state))
        if state
        else SavedMaps(maps or ())
    )

    async def run() -> None:
        await backend.latest()  # checking it can take longer than a request for it may
        async with serving(backend, listen, credentials) as url:
            print(f"Serving {url} until Ctrl-C.", flush=True)
            await asyncio.Event().wait()

    asyncio.run(run())
