"""`hopfleet serve`."""

from pathlib import Path
from typing import Annotated

import typer

from hopfleet.cli.options import Credentials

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
