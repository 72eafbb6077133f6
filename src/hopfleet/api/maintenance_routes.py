"""The routes for declaring maintenance, and for confirming a drain."""

import asyncio
import logging

from msgspec.structs import replace

from hopfleet.api import answers, live
from hopfleet.api.calls import CALLER, MAINTENANCE, Call, Routes
from hopfleet.api.trace_routes import walk
from hopfleet.core import addresses
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.job import Prefix
from hopfleet.core.maintenance import Place, Window, crosses
from hopfleet.events.log import Query
from hopfleet.maps.queries.drains.flows import SeenFlow, flows_across, places_of

ROUTES = Routes()
route = ROUTES.add

log = logging.getLogger(__name__)


@route(MAINTENANCE)
async def maintenance(call: Call) -> list[Window]:
    """The declared work that has not ended."""
    return (await call.feed.page(Query(limit=0))).maintenance


@route(MAINTENANCE, method="POST")
async def declare(call: Call, body: answers.MaintenanceRequest) -> Window:
    """Work on routers and links. Their events are marked as planned, and page nobody."""
    named = Window(routers=body.routers, links=body.links, note=body.note, by=call.request[CALLER])
    return await call.backend.maintain(replace(named, since=body.since, until=body.until))


@route(MAINTENANCE + "/{id:[0-9]{1,12}}/end", method="POST")
async def end(call: Call) -> Window:
    """End it now, or call it off."""
    if not (id := int(call.request.match_info["id"])):
        raise InputError("maintenance is numbered from 1")
    return await call.backend.maintain(Window(id=id, by=call.request[CALLER]))


@route("/v1/drain/check", method="POST", timeout_s=answers.COUNT_TIMEOUT_S)
async def check_drain(call: Call, body: answers.DrainCheckRequest) -> answers.DrainCheck:
    """Trace flows that crossed some routers or links in the latest map, to see if they still do."""
    library, version = call.library, await call.version("latest")
    places = await library.study(places_of, [version], body.routers, body.links, True)
    flows = await library.study(flows_across, [version], body.routers, body.links, body.limit)
    subject = ", ".join([*body.routers, *map(" <> ".join, body.links)])
    if not flows:
        raise InputError(f"no flow of map {version} crossed {subject}")
    log.info("%s checks the drain of %s", call.request[CALLER], subject)
    check, turn = (
        answers.DrainCheck(subject, version, len(flows)),
        asyncio.Semaphore(answers.TRACES_AT_ONCE),
    )

    async def follow(flow: SeenFlow) -> None:
        aim = await library.ask(live.aim, version, flow.vantage, Prefix(flow.target, 128))
        try:
            async with turn:
                results = await walk(call.backend, flow.vantage, aim._replace(flow=flow.number))
        except HopfleetError as error:
            check.failures.append(f"{flow.vantage} to {addresses.text(flow.target)}: {error}")
            return
        trace = live.live_trace(flow.vantage, aim.target, results)
        trace = await library.ask(live.beside_map, version, trace, aim.route)
        _sort(check, places, flow.hop, trace)

    await asyncio.gather(*map(follow, flows))
    return check


def _sort(
    check: answers.DrainCheck, places: tuple[Place, ...], hop: int, trace: answers.LiveTrace
) -> None:
    """A silence at its old hop may be the same router's."""
    is_heard = any(each.address for each in trace.hops if each.hop == hop)
    if crosses(places, [each.address for each in trace.hops]):
        check.crossing.append(trace)
    elif is_heard or all(each.address for each in trace.hops):
        check.left.append(trace)
    else:
        check.silent.append(trace)
