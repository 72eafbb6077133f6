"""Commands that read a published map."""

import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from hopfleet.cli.options import (
    AsJson,
    MapDir,
    MapDirs,
    SavedStateDir,
    only_one,
    require_one_source,
    show,
)
from hopfleet.core.errors import InputError

MANY_PAIRS = 20_000  # would read most blocks of an index, so it is checked whole

app = typer.Typer()

Router = Annotated[str, typer.Argument(help="An inventory name, or any of its addresses.")]
Limit = Annotated[int, typer.Option(min=0, help="The most entries to show in each list.")]
Pairs = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help="A CSV file with the columns vantage and prefix."),
]


@app.command()
def path(
    map_dir: MapDir,
    target: Annotated[
        str | None, typer.Argument(help="An address or prefix; the longest match is taken.")
    ] = None,
    vantage: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Where a path starts. Repeat it for each."),
    ] = None,
    pairs: Pairs = None,
    explain: Annotated[
        bool, typer.Option("--explain", help="Show the replies behind each hop.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Show the path from a vantage to an address. With --pairs, show one for each pair."""
    from hopfleet.inputs import read_pairs
    from hopfleet.maps import render
    from hopfleet.maps.bulk import json_lines
    from hopfleet.maps.explain import detailed_route
    from hopfleet.maps.paths import routes
    from hopfleet.maps.reader import Map

    if pairs and not (vantage or target or explain):
        wanted = read_pairs(pairs)
        map_ = Map(map_dir, lazy=len(wanted.keys) < MANY_PAIRS)
        try:
            ids = map_.pair_ids(wanted)
        except InputError as error:
            raise InputError(f"{pairs}: {error}") from None
        if as_json:
            for lines in json_lines(map_, *ids):
                sys.stdout.buffer.write(lines)
        else:
            show(routes(map_, *ids), as_json, render.route)
    elif vantage and target and not pairs:
        map_ = Map(map_dir, lazy=True)
        answers = [detailed_route(map_, name, target, explain) for name in vantage]
        show(answers, as_json, lambda route: render.detailed_route(route, explain))
    else:
        raise InputError("give either --vantage NAME ADDRESS [--explain], or --pairs FILE")


@app.command()
def crossing(
    map_dir: MapDir,
    router: Router,
    far: Annotated[
        str | None,
        typer.Argument(help="For a link: the next interface, or the next router's name."),
    ] = None,
    limit: Limit = 20,
    exact: Annotated[
        bool, typer.Option("--exact", help="Never sample, however busy the router.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Show what draining a router or a link would touch, and what has no other way."""
    from hopfleet.maps import render
    from hopfleet.maps.reader import Map
    from hopfleet.maps.traffic import through_link, through_router

    if far is None:
        answer = through_router(Map(map_dir), router, limit, exact)
    else:
        answer = through_link(Map(map_dir), router, far, limit, exact)
    show([answer], as_json, render.traffic)


@app.command()
def router(
    map_dir: MapDir,
    router: Router,
    as_json: AsJson = False,
) -> None:
    """Show a router's interfaces and neighbours."""
    from hopfleet.maps import questions, render
    from hopfleet.maps.reader import Map

    show([questions.neighbourhood(Map(map_dir, lazy=True), router)], as_json, render.neighbourhood)


@app.command()
def diff(
    old: Annotated[Path, typer.Argument(help="The earlier map's directory.")],
    new: Annotated[Path, typer.Argument(help="The later map's directory.")],
    vantage: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Only this vantage's paths.")
    ] = None,
    target: Annotated[
        list[str] | None, typer.Option(metavar="PREFIX", help="Only the targets in or around this.")
    ] = None,
    router: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Only what touches this.")
    ] = None,
    pairs: Pairs = None,
    limit: Limit = 20,
    as_json: AsJson = False,
) -> None:
    """Show what changed between two maps, and why. With --pairs, show how each pair changed."""
    from hopfleet.inputs import read_pairs
    from hopfleet.maps.changes import render
    from hopfleet.maps.changes.scope import Only
    from hopfleet.maps.diff import diff, pair_changes
    from hopfleet.maps.reader import Map

    filters = {"--vantage": vantage, "--target": target, "--router": router}
    only = Only(*(only_one(values, option) or "" for option, values in filters.items()))
    if not pairs:
        answer = diff(Map(old), Map(new), limit, only=only)
        return show([answer], as_json, render.diff)
    if vantage or target or router:
        raise InputError("--pairs goes with none of --vantage, --target and --router")
    maps, wanted = (Map(old), Map(new)), read_pairs(pairs)
    try:
        changes = pair_changes(*maps, wanted)
    except InputError as error:
        raise InputError(f"{pairs}: {error}") from None
    show(changes, as_json, render.pair_changes)


@app.command()
def history(
    target: Annotated[str, typer.Argument(help="An address or prefix.")],
    vantage: Annotated[list[str], typer.Option(metavar="NAME", help="Where the path starts.")],
    maps: MapDirs = None,
    state: SavedStateDir = None,
    every_path: Annotated[
        bool, typer.Option("--all", help="Show the path in every map, changed or not.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Show when one path changed, and to what."""
    from hopfleet.coordinator.config import kept_maps
    from hopfleet.maps.changes import render
    from hopfleet.maps.changes.history import path_history
    from hopfleet.maps.reader import Map

    require_one_source(maps, state)
    if state:
        kept = kept_maps(state)
        # An index checks the few blocks that a path reads.
        maps = [kept.directory(version, checked=False) for version in kept.versions()]
    if not maps:
        raise InputError(f"{state} has no map yet")
    opened = [Map(each, lazy=True) for each in maps]
    answer = path_history(opened, only_one(vantage, "--vantage") or "", target)
    show([answer], as_json, lambda found: render.path_history(found, every_path))


@app.command()
def watched(map_dir: MapDir, limit: Limit = 100, as_json: AsJson = False) -> None:
    """List the watch list's paths, and whether each was measured in full."""
    from hopfleet.maps import questions, render
    from hopfleet.maps.reader import Map

    show([questions.watched(Map(map_dir), limit)], as_json, render.watched)


@app.command()
def unfinished(
    map_dir: MapDir,
    reason: Annotated[str | None, typer.Option(help="List only those with this reason.")] = None,
    limit: Limit = 100,
    as_json: AsJson = False,
) -> None:
    """List the targets that were not traced, and why."""
    from hopfleet.maps import questions, render
    from hopfleet.maps.reader import Map

    show([questions.unfinished(Map(map_dir, lazy=True), reason, limit)], as_json, render.unfinished)


@app.command()
def unseen(map_dir: MapDir, as_json: AsJson = False) -> None:
    """List the inventory's routers that no probe met."""
    from hopfleet.maps import questions, render
    from hopfleet.maps.reader import Map

    map_ = Map(map_dir, lazy=True)
    show([questions.unseen(map_)], as_json, lambda found: render.unseen(found, len(map_.inventory)))


@app.command()
def export(
    map_dir: MapDir,
    format: Annotated[
        Literal["atlas", "scamper", "itdk", "graphml", "csv", "paths"], typer.Option()
    ],
    out: Annotated[
        Path,
        typer.Option(
            metavar="PATH",
            help="A file, compressed by its suffix; - for stdout; or a directory of several.",
        ),
    ],
    table: Annotated[
        Literal["links", "doubtful_links", "uncertain_links", "interfaces", "destinations", "hops"]
        | None,
        typer.Option(help="Which table csv writes.", show_default="links"),
    ] = None,
) -> None:
    """Write a map in another tool's format."""
    from hopfleet.maps.export import export
    from hopfleet.maps.reader import Map

    if table and format != "csv":
        raise InputError("--table goes with --format csv")
    export(Map(map_dir), format, out, table or "links")
