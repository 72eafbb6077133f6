"""The routes for live traces, and for choosing pairs to trace."""

import asyncio
import logging
import time
from contextlib import suppress
from typing import Annotated, TypeAlias

from aiohttp import web
from msgspec import Meta

from hopfleet.api import answers, event_routes, live
from hopfleet.api.backend import Backend
from hopfleet.api.calls import CALLER, TIMEOUT_S, Call, Routes
from hopfleet.api.counts import Counts
from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.probes import Result
from hopfleet.events.touching import touched_pairs
from hopfleet.inputs.fields import parse_prefix
from hopfleet.inputs.targets import UNROUTABLE
from hopfleet.mapfile.checksums import Damaged
from hopfleet.maps.answers import Pair
from hopfleet.maps.queries.drains.examples import crossing_pairs

Wanted: TypeAlias = Annotated[int, Meta(ge=1, le=answers.MAX_TRACED)]

COUNT_SLACK_S = 30.0

ROUTES = Routes()
route = ROUTES.add

log = logging.getLogger(__name__)


@route("/v1/traces", method="POST", timeout_s=TIMEOUT_S + answers.COUNT_TIMEOUT_S)
async def trace(call: Call, body: answers.TraceRequest) -> answers.LiveTrace:
    """A traceroute, now, under the fleet's leases, compared with the latest map. It enters none."""
    async with asyncio.timeout(TIMEOUT_S):
        version, aim = await _aim(call, body)
        aim = aim._replace(look=0) if body.thorough else aim
        results = await walk(call.backend, body.vantage, aim, is_first=bool(body.count))
    if body.count:
        found = await _count(call.backend, body, Counts(aim, results, body.count))
    else:
        found = live.live_trace(body.vantage, aim.target, results)
    return await call.library.ask(live.beside_map, version, found, aim.route) if version else found


async def _aim(call: Call, body: answers.TraceRequest) -> tuple[int, live.Aim]:
    """With the version of the map that it goes by, or 0."""
    try:
        wanted = parse_prefix(body.target.strip())
    except ValueError as error:
        raise InputError(str(error)) from None
    library, version, aim = call.library, 0, live.aim(None, body.vantage, wanted)
    # A trace needs no map. But one that cannot be looked up just now may have the pair.
    with suppress(web.HTTPNotFound, Damaged):
        latest = await call.version("latest")
        version, aim = latest, await library.ask(live.aim, latest, body.vantage, wanted)
    if aim.target in UNROUTABLE:
        text = addresses.text(aim.target)
        raise InputError(f"{text} is local or multicast, so no path leads to it")
    log.info("%s traces from %r to %s", call.request[CALLER], body.vantage, wanted)
    return version, aim


async def walk(
    backend: Backend, vantage: str, aim: live.Aim, is_first: bool = False
) -> list[Result]:
    """A silence is made sure of, unless the map has it too, or this `is_first` of many probes."""
    results = await backend.trace(vantage, aim.target, aim.look, aim.flow)
    found = live.live_trace(vantage, aim.target, results)
    if found.provisional and found.last_hop not in aim.dark_ends and not is_first:
        with suppress(HopfleetError):  # then it stays provisional, and says so
            return await backend.trace(vantage, aim.target, 0, aim.flow)
    return results


async def _count(backend: Backend, body: answers.TraceRequest, counts: Counts) -> answers.LiveTrace:
    """A tight router has its share, and may get fewer probes in the time."""
    ends_at = time.monotonic() + 2.5 * body.count + COUNT_SLACK_S
    while (due := counts.due()) and time.monotonic() < ends_at:
        counts.take(await backend.repeat(body.vantage, counts.target, due))
    return counts.trace(body.vantage)


@route("/v1/crossing/pairs")
async def pairs_across(call: Call, router: str, far: str = "", limit: Wanted = 20) -> list[Pair]:
    """Some pairs of the latest map that cross a router, an AS or a block, or its link to `far`."""
    version = await call.version("latest")
    return await call.library.study(crossing_pairs, [version], router, far, limit)


@route("/v1/events/{id:[0-9]{1,12}}/pairs")
async def pairs_touched(call: Call, limit: Wanted = 20) -> list[Pair]:
    """Some of the pairs that an event touches, by its map or, once that is pruned, the latest."""
    event = await event_routes.event(call)
    is_kept = event.map in await call.library.versions()
    version = await call.version(str(event.map) if is_kept else "latest")
    return await call.library.work_through(lambda it: touched_pairs(it, event, limit), [version])
