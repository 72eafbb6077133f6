"""Every route, declared once: the server and the OpenAPI description are both made from these."""

import asyncio
from collections.abc import Sequence
from contextlib import AsyncExitStack
from io import BytesIO
from itertools import compress
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import numpy as np
import pyarrow as pa
from aiohttp import web
from aiohttp.abc import AbstractStreamWriter
from msgspec import Meta

from hopfleet.api import answers, event_routes, maintenance_routes, metrics, trace_routes
from hopfleet.api.answers import HEALTH, MAX_ROWS, STUDY_TIMEOUT_S
from hopfleet.api.calls import CALLER, COMMANDS, Call, Routes
from hopfleet.api.library import LOOKUP_TIMEOUT_S
from hopfleet.core.errors import InputError
from hopfleet.core.job import Router, Vantage
from hopfleet.core.orders import Command, Obeyed, Order, Preview, focus_of
from hopfleet.core.status import FleetStatus
from hopfleet.events.touching import with_events
from hopfleet.inputs import parse_pairs
from hopfleet.inputs.fields import MAX_ASN
from hopfleet.mapfile.contents import map_files
from hopfleet.mapfile.manifest import Manifest
from hopfleet.maps.answers import (
    AutonomousSystem,
    DetailedRoute,
    Diff,
    Drain,
    Loads,
    Neighbourhood,
    Overview,
    PairChanges,
    PathHistory,
    Traffic,
    Unfinished,
    UnseenRouter,
    VantageWorths,
    Watched,
)
from hopfleet.maps.changes.history import path_history
from hopfleet.maps.changes.scope import Only
from hopfleet.maps.diff import diff, pair_changes
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.loads import loads as router_loads
from hopfleet.maps.queries import questions, traffic
from hopfleet.maps.queries.ases import autonomous_system
from hopfleet.maps.queries.bulk import json_lines, path_table
from hopfleet.maps.queries.listing import matching_names, matching_prefixes
from hopfleet.maps.queries.overview import overview
from hopfleet.maps.queries.vantages import vantages
from hopfleet.maps.reader import Map

MAX_DOWNLOAD_S = 3600.0  # or a stalled reader would keep its map from being pruned for good

ARROW, JSON_LINES = "application/vnd.apache.arrow.stream", "application/jsonl"
FEW_PAIRS = 100  # whose paths are not worth a check of the whole map
_MAP = "/v1/maps/{version:latest|[0-9]{1,12}|[0-9a-f]{32}}"

Limit: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_ROWS, description="The most rows in a list.")]
Offset: TypeAlias = Annotated[int, Meta(ge=0, lt=1 << 32, description="Rows to skip in each list.")]
Match: TypeAlias = Annotated[str, Meta(description="List only the names that hold this text.")]
Target: TypeAlias = Annotated[str, Meta(description="An address or a prefix.")]
RouterName: TypeAlias = Annotated[str, Meta(description="An inventory name, or any address of it.")]
Subject: TypeAlias = Annotated[str, Meta(description="A router, an AS such as AS1, or a block.")]
Exact: TypeAlias = Annotated[bool, Meta(description="Never sample, however large the map.")]
Since: TypeAlias = Annotated[
    int, Meta(ge=0, description="The other map; 0 for the default of `diff`.")
]


ROUTES = Routes(event_routes.ROUTES + trace_routes.ROUTES + maintenance_routes.ROUTES)
route = ROUTES.add


@route("/v1/maps")
async def versions(call: Call) -> answers.Versions:
    """The maps that are kept."""
    return answers.Versions(await call.library.versions())


@route(_MAP)
async def manifest(call: Call) -> Manifest:
    """A map's manifest."""
    if call.request.match_info["version"] != "latest":
        return await call.library.manifest(await call.version())
    latest = await call.library.latest()
    call.answered_from, call.map_id = latest.version, latest.id
    return latest


@route(f"{_MAP}/files")
async def files(call: Call) -> answers.Files:
    """A map's files. Together they make a directory for `--map`."""
    version = await call.version()
    async with call.library.open_map(version) as directory:
        found = [
            answers.File(name, path.stat().st_size) for name, path in map_files(directory).items()
        ]
    return answers.Files(version, found)


@route(f"{_MAP}/files/{{name:.+}}", media=["*/*"])
async def file(call: Call) -> web.StreamResponse:
    """One file, or a range of it. `latest` redirects to its number, so a retry cannot mix maps."""
    version, name = await call.version(), call.request.match_info["name"]
    if call.request.match_info["version"] == "latest":
        url = call.request.match_info.route.url_for(version=str(version), name=name)
        raise web.HTTPTemporaryRedirect(url)
    async with AsyncExitStack() as stack:
        directory = await stack.enter_async_context(call.library.open_map(version))
        if (path := map_files(directory).get(name)) is None:
            raise web.HTTPNotFound(reason=f"map {version} has no such file")
        await call.library.check(directory, name)
        return _PinnedFile(path, stack.pop_all())


class _PinnedFile(web.FileResponse):
    """Keeps its map from being pruned until the last byte is sent."""

    def __init__(self, path: Path, pin: AsyncExitStack) -> None:
        super().__init__(path)
        self._pin = pin

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        # Or aiohttp would send a user's NAME.gz in place of NAME.
        (headers := request.headers.copy()).popall("Accept-Encoding", None)
        async with self._pin, asyncio.timeout(MAX_DOWNLOAD_S):
            return await super().prepare(request.clone(headers=headers))


@route(f"{_MAP}/names")
async def names(
    call: Call, match: Match = "", limit: Limit = 100, offset: Offset = 0
) -> answers.Names:
    """The vantages, the inventory's routers, and a page of the targets."""

    def matching(named: Sequence[Vantage] | Sequence[Router]) -> list[str]:
        names = [each.name for each in named]
        return list(compress(names, matching_names(names, match)))

    def question(map_: Map) -> answers.Names:
        targets = np.flatnonzero(matching_prefixes(map_, match))
        page = map_.prefix_texts(targets[offset : offset + limit])
        return answers.Names(matching(map_.vantages), matching(map_.inventory), page, len(targets))

    return await call.ask(question)


@route(f"{_MAP}/path")
async def path(
    call: Call,
    vantage: str,
    target: Target,
    explain: Annotated[bool, Meta(description="Add the replies behind each hop.")] = False,
) -> DetailedRoute:
    """The path from a vantage to the longest target that covers an address."""
    events, are_all = await call.feed.latest()

    def question(map_: Map) -> DetailedRoute:
        found = detailed_route(map_, vantage, target, explain)
        found.events_unknown = not are_all
        return with_events(map_, found, events)

    return await call.ask(question)


@route(f"{_MAP}/paths", method="POST", media=[ARROW, JSON_LINES])
async def paths(
    call: Call, body: answers.PathsRequest, format: Literal["arrow", "json"] = "arrow"
) -> web.StreamResponse:
    """Many pairs' paths, in order: an Arrow stream, or the lines of `path --pairs --json`."""

    def question(map_: Map) -> web.Response:
        ids = map_.pair_ids(parse_pairs(body.pairs))
        if format == "arrow":
            return _arrow(path_table(map_, Pairs(*ids)))
        return web.Response(body=b"".join(json_lines(map_, *ids)), content_type=JSON_LINES)

    if len(body.pairs) <= FEW_PAIRS:
        return await call.ask(question)
    return await call.library.work_through(question, [await call.version()])


def _arrow(table: pa.Table) -> web.Response:
    with pa.ipc.new_stream(sink := BytesIO(), table.schema) as stream:
        stream.write_table(table)
    return web.Response(body=sink.getvalue(), content_type=ARROW)


@route(f"{_MAP}/path/history")
async def path_versions(
    call: Call,
    vantage: str,
    target: Target,
    maps: Annotated[int, Meta(ge=1, description="The most maps to look back over.")] = 1000,
) -> PathHistory:
    """One path in this map and in the kept ones before it, and where it changed."""
    version = await call.version()
    versions = [each for each in await call.library.versions() if each <= version]
    return await call.library.leaf_through(path_history, versions[-maps:], vantage, target)


@route(f"{_MAP}/neighbourhood")
async def neighbourhood(call: Call, router: RouterName) -> Neighbourhood:
    """A router's interfaces, and its links in both directions."""
    return await call.ask(questions.neighbourhood, router)


@route(f"{_MAP}/crossing/router", timeout_s=STUDY_TIMEOUT_S)
async def router_crossing(
    call: Call,
    router: Subject,
    match: Match = "",
    limit: Limit = 100,
    offset: Offset = 0,
    exact: Exact = False,
) -> Traffic:
    """The vantages and prefixes with a branch across a router, and those with no other."""
    counts = await call.study(traffic.count_router, router, exact)
    return await call.ask(traffic.listed, router, counts, limit, offset, match)


@route(f"{_MAP}/crossing/link", timeout_s=STUDY_TIMEOUT_S)
async def link_crossing(
    call: Call,
    near: Subject,
    far: Subject,
    match: Match = "",
    limit: Limit = 100,
    offset: Offset = 0,
    exact: Exact = False,
) -> Traffic:
    """The vantages and prefixes with a branch across a link, and those with no other."""
    counts = await call.study(traffic.count_link, near, far, exact)
    return await call.ask(traffic.listed, f"{near} <> {far}", counts, limit, offset, match)


@route(f"{_MAP}/drain", method="POST", timeout_s=STUDY_TIMEOUT_S)
async def drain(
    call: Call,
    body: answers.DrainRequest,
    match: Match = "",
    limit: Limit = 100,
    offset: Offset = 0,
) -> Drain:
    """What draining several routers and links at once would touch, exactly."""
    counts = await call.study(traffic.count_all, body.routers, body.links, True)
    page = limit, offset, match
    return await call.ask(traffic.listed_drain, body.routers, body.links, counts, *page)


@route(f"{_MAP}/drain/pairs", method="POST", timeout_s=STUDY_TIMEOUT_S, media=[ARROW])
async def stranded(
    call: Call, body: answers.DrainRequest, offset: Annotated[int, Meta(ge=0, lt=1 << 48)] = 0
) -> web.StreamResponse:
    """The pairs that have no other known way then, a million at a time, as an Arrow stream."""
    counts = await call.study(traffic.count_all, body.routers, body.links, True)
    return await call.ask(
        lambda map_: _arrow(traffic.stranded(map_, counts, answers.MAX_STRANDED, offset))
    )


@route(f"{_MAP}/as", timeout_s=STUDY_TIMEOUT_S)
async def one_as(
    call: Call,
    asn: Annotated[int, Meta(ge=0, le=MAX_ASN)],
    limit: Limit = 100,
    offset: Offset = 0,
    exact: Exact = False,
) -> AutonomousSystem:
    """An AS's neighbours, the links to and from each, and the paths across those."""
    return await call.study(autonomous_system, asn, limit, offset, exact)


@route(f"{_MAP}/overview")
async def at_a_glance(call: Call, limit: Annotated[int, Meta(ge=0, le=500)] = 40) -> Overview:
    """The busiest ASes and routers, and the links among them."""
    return await call.study(overview, limit)


@route(f"{_MAP}/diff")
async def changes(
    call: Call,
    since: Since = 0,
    vantage: Annotated[str, Meta(description="Only this vantage's paths.")] = "",
    target: Annotated[str, Meta(description="Only the targets in or around this prefix.")] = "",
    router: Annotated[str, Meta(description="Only what touches this router, AS or block.")] = "",
    far: Annotated[str, Meta(description="And then only its links with this one.")] = "",
    limit: Limit = 100,
    offset: Offset = 0,
    moved_offset: Annotated[int, Meta(ge=0, description="The same, within each cause.")] = 0,
) -> Diff:
    """What changed since an earlier map."""
    only = Only(vantage, target, router, far)
    maps = await _two_maps(call, since)
    return await call.library.study(diff, maps, limit, offset, only, moved_offset)


@route(f"{_MAP}/diff/pairs", method="POST")
async def changed_pairs(
    call: Call, body: answers.ChangesRequest, since: Since = 0
) -> list[PairChanges]:
    """How each of some pairs has changed since an earlier map."""

    def question(old: Map, new: Map) -> list[PairChanges]:
        return list(pair_changes(old, new, parse_pairs(body.pairs)))

    return await call.library.work_through(question, await _two_maps(call, since))


async def _two_maps(call: Call, since: int) -> list[int]:
    library, version = call.library, await call.version()
    return [await (library.resolve(str(since)) if since else library.before(version)), version]


@route(f"{_MAP}/unfinished")
async def unfinished(
    call: Call,
    reason: Annotated[str, Meta(description="List only the targets with this reason.")] = "",
    match: Match = "",
    limit: Limit = 100,
    offset: Offset = 0,
) -> Unfinished:
    """The targets that were not traced, and why."""
    return await call.ask(questions.unfinished, reason or None, limit, offset, match)


@route(f"{_MAP}/loads")
async def loads(call: Call, match: Match = "", limit: Limit = 100, offset: Offset = 0) -> Loads:
    """How many errors each router was asked for, and how many it gave."""
    return await call.ask(router_loads, limit, offset, match)


@route(f"{_MAP}/vantages", timeout_s=STUDY_TIMEOUT_S)
async def vantage_worths(call: Call) -> VantageWorths:
    """For each vantage, the links that lie on its paths alone."""
    return await call.study(vantages)


@route(f"{_MAP}/unseen")
async def unseen(call: Call) -> list[UnseenRouter]:
    """The inventory's routers that never answered."""
    return await call.ask(questions.unseen)


@route(f"{_MAP}/watched")
async def watched(call: Call, match: Match = "", limit: Limit = 100, offset: Offset = 0) -> Watched:
    """The watch list's paths, and whether each was measured in full."""
    return await call.study(questions.watched, limit, offset, match)


@route("/v1/status", timeout_s=2 * LOOKUP_TIMEOUT_S)
async def status(call: Call) -> FleetStatus:
    """The running round, its hottest routers, and the health of agents and replicas."""
    if (found := await call.backend.status()) is None:
        raise web.HTTPNotFound(reason="this is a saved map, with no fleet")
    return found


@route("/v1/history")
async def history(call: Call) -> answers.History:
    """The hottest routers' load over the latest round, as this server saw it."""
    return call.recorder.history()


@route(COMMANDS, method="POST", timeout_s=STUDY_TIMEOUT_S)
async def command(call: Call, body: answers.CommandRequest) -> Obeyed:
    """What `hopfleet round` does."""
    if body.source and body.action != "reload":
        raise InputError("`source` goes with a reload")
    side = focus_of(body.action, body.origins, body.vantages)
    return await call.backend.command(
        Order(Command(body.action), call.request[CALLER], body.source, side)
    )


@route(f"{COMMANDS}/preview", method="POST", timeout_s=STUDY_TIMEOUT_S)
async def preview(call: Call, body: answers.CommandRequest) -> Preview:
    """What a reload would change."""
    if body.action != "reload":
        raise InputError("only a reload has a preview")
    return await call.backend.preview(Order(Command.RELOAD, call.request[CALLER], body.source))


@route(HEALTH, media=["text/plain"])
async def health(call: Call) -> web.Response:
    """200 while this process serves, whatever the state of the fleet. It needs no token."""
    return web.Response(text="ok\n")


@route("/metrics", timeout_s=2 * LOOKUP_TIMEOUT_S, media=["text/plain"])
async def prometheus(call: Call) -> web.Response:
    """Metrics in Prometheus's text format."""
    facts = call.backend.status(), call.backend.latest(), call.feed.monitoring()
    status, manifest, seen = await asyncio.gather(*facts)
    body = await asyncio.to_thread(metrics.Metrics(status, manifest, *seen).render)
    return web.Response(body=body, headers={"Content-Type": metrics.CONTENT_TYPE})
