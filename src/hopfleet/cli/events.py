"""`hopfleet events`."""

import sys
from contextlib import suppress
from functools import partial
from typing import Annotated

import typer

from hopfleet.cli.options import AsJson, ConfigFile, Credentials, SavedStateDir, moment_of, show
from hopfleet.cli.sources import Apis, Source
from hopfleet.core.errors import HopfleetError, InputError

app = typer.Typer()


@app.command()
def events(
    id: Annotated[
        int | None, typer.Argument(min=1, help="Show this one, with a path before and after.")
    ] = None,
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Go on as more come.")] = False,
    since: Annotated[
        str,
        typer.Option(
            metavar="WHEN",
            help="An age such as 90m or 2d, an ISO 8601 time (UTC unless it says), "
            "or the id of the last event seen.",
            show_default=False,
        ),
    ] = "0",
    router: Annotated[
        str, typer.Option(help="Only at this router, address or block.", show_default=False)
    ] = "",
    prefix: Annotated[
        str, typer.Option(help="Only on paths to this address or prefix.", show_default=False)
    ] = "",
    asn: Annotated[
        str,
        typer.Option("--as", metavar="ASN", help="Only in or toward this AS.", show_default=False),
    ] = "",
    state: SavedStateDir = None,
    config: ConfigFile = None,
    api: Apis = None,
    credentials: Credentials = None,
    as_json: AsJson = False,
) -> None:
    """List the changes of the network that monitoring has found, oldest first."""
    from msgspec.structs import replace

    from hopfleet.events import render
    from hopfleet.events.log import Query
    from hopfleet.events.reading import read_events
    from hopfleet.inputs.fields import parse_asn

    if not (state or config or api):
        raise InputError("name the fleet with --config, --state or --api")
    source = Source(None, state, config, api, credentials)
    if id and (follow or since != "0" or router or prefix or asn):
        raise InputError("an event's id does not go with --follow or --since, or with a filter")
    if id:
        found = [each for each in source.event_page(Query(id - 1, limit=1)).events if each.id == id]
        if not found:
            raise InputError(f"event {id} has not happened, or is no longer kept")
        return show(found, as_json, render.in_full)
    query = (
        Query(int(since)) if since.isdecimal() else Query(since=max(moment_of(since, "--since"), 0))
    )
    try:
        query = replace(query, router=router, prefix=prefix, asn=parse_asn(asn))
    except ValueError as error:
        raise InputError(f"--as: {error}") from None
    warn = partial(print, "hopfleet:", file=sys.stderr)
    with suppress(HopfleetError):  # the next question complains
        if not source.event_page(Query(limit=0)).monitoring and source.client:
            warn("nothing is monitoring just now: that needs a map, and `monitor = true` or --stay")
    for event in read_events(source.event_page, query, follow=follow, warn=warn):
        show([event], as_json, render.line)
