"""The routes for events."""

import time
from contextlib import suppress
from operator import attrgetter
from typing import Annotated, TypeAlias

import msgspec
from aiohttp import web
from msgspec import Meta

from hopfleet.api.calls import Call, Routes
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.events import Event
from hopfleet.events import filtering
from hopfleet.events.log import MAX_PAGE, Page, Query
from hopfleet.inputs.fields import MAX_ASN

MAX_WAIT_S = 60.0
STREAM_S = 3600.0  # and then the reader connects again, with a token that is still good
KEEP_ALIVE_S = 5.0

After: TypeAlias = Annotated[int, Meta(gt=-(1 << 62), lt=1 << 62, description="Only higher ids.")]

ROUTES = Routes()
route = ROUTES.add


@route("/v1/events")
async def events(
    call: Call,
    after: After = 0,
    since: Annotated[float, Meta(ge=0, description="Only those confirmed since, Unix time.")] = 0,
    limit: Annotated[int, Meta(ge=0, le=MAX_PAGE)] = MAX_PAGE,
    wait: Annotated[float, Meta(ge=0, le=MAX_WAIT_S, description="Seconds, for a first.")] = 0,
    router: Annotated[str, Meta(description="Only at this router, address or block.")] = "",
    prefix: Annotated[str, Meta(description="Only on paths to this address or prefix.")] = "",
    asn: Annotated[int, Meta(ge=0, le=MAX_ASN, description="Only in or toward this AS.")] = 0,
) -> Page:
    """Changes of the network, oldest first."""
    page = await _page(call, query := Query(after, since, limit, router, prefix, asn))
    if page.events or not wait:
        return page
    async with call.feed.seat():
        await call.feed.wait(max(after, page.latest), wait)
    return await _page(call, query)


async def _page(call: Call, query: Query) -> Page:
    if not query.is_filtered:
        return await call.feed.page(query)
    page, kept = await call.feed.page(Query(limit=0)), await call.library.versions()
    events, is_whole = await call.feed.latest()
    if not is_whole:
        raise HopfleetError("no leader answers, so some events may be missing")
    if kept:
        latest = (await call.library.latest()).version
        await call.library.ask(lambda map_: filtering.check(query, map_), latest)
    events = [each for each in events if each.id > query.after and each.confirmed >= query.since]
    for version, some in filtering.by_map(events, kept).items():
        if version:
            page.events += await call.library.ask(filtering.concerning, version, some, query)
        else:
            page.events += filtering.concerning(None, some, query)
    page.events = sorted(page.events, key=attrgetter("id"))[: query.limit]
    return page


@route("/v1/events/{id:[0-9]{1,12}}")
async def event(call: Call) -> Event:
    """One event."""
    wanted = int(call.request.match_info["id"])
    for found in (await call.backend.events(Query(wanted - 1, limit=1))).events:
        if found.id == wanted:
            return found
    raise web.HTTPNotFound(reason=f"event {wanted} has not happened, or is no longer kept")


@route("/v1/events/stream", timeout_s=2 * STREAM_S, media=["text/event-stream"])
async def event_stream(call: Call, after: After = 0) -> web.StreamResponse:
    """The same as server-sent events, as they come. `Last-Event-ID` overrules `after`."""
    try:
        after = int(call.request.headers.get("Last-Event-ID") or after)
    except ValueError:
        raise InputError("Last-Event-ID is not an event's id") from None
    if (await call.feed.page(Query(limit=0))).latest < after:
        after = 0  # the fleet was put back to a backup, so any of its events may be new
    headers = {"Content-Type": "text/event-stream", "X-Accel-Buffering": "no"}  # for nginx
    response, end = web.StreamResponse(headers=headers), time.monotonic() + STREAM_S
    async with call.feed.seat():
        with suppress(ConnectionError):
            await response.prepare(call.request)
            while call.request.method == "GET" and time.monotonic() < end and call.feed.is_current:
                news = [each for each in await call.feed.known() if each.id > after]
                await response.write(b"".join(map(_message, news)) or b":\n\n")
                after = news[-1].id if news else after
                await call.feed.wait(after, KEEP_ALIVE_S)
    return response


def _message(event: Event) -> bytes:
    return b"id: %d\ndata: %s\n\n" % (event.id, msgspec.json.encode(event))
