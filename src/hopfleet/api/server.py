"""The HTTP server."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
from aiohttp import web

from hopfleet.api.backend import Backend
from hopfleet.net import join_address, split_address


@asynccontextmanager
async def serving(
    backend: Backend, listen: str, credentials: Path | None = None
) -> AsyncIterator[str]:
    """Serve on HOST:PORT while the block runs, and yield the URL."""

    async def latest(request: web.Request) -> web.Response:
        if (manifest := await backend.latest()) is None:
            raise web.HTTPNotFound
        return web.Response(body=msgspec.json.encode(manifest), content_type="application/json")

    app = web.Application()
    app.router.add_get("/v1/maps/latest", latest)
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    try:
        await web.TCPSite(runner, *split_address(listen)).start()
        yield f"http://{join_address(*runner.addresses[0][:2])}"
    finally:
        await runner.cleanup()
