"""Commands that ask a published map, in a directory or through a running fleet."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count, takewhile
from pathlib import Path
from tempfile import TemporaryFile
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from hopfleet.cli.options import AsJson, Links, link_ends, only_one, show
from hopfleet.cli.sources import Source, with_source
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.inputs import PairList
    from hopfleet.maps.answers import PathHistory
    from hopfleet.maps.reader import Map

MANY_PAIRS = 20_000  # would read most blocks of an index, so it is checked whole

app = typer.Typer()

_SUBJECT = "An inventory name or any of its addresses; or an AS, as AS64500; or a block."
Limit = Annotated[int, typer.Option(min=0, help="The most entries to show in each list.")]
Exact = Annotated[bool, typer.Option("--exact", help="Never sample, however large the map.")]
By = Annotated[Literal["prefix", "origin"], typer.Option(help="How the targets are listed.")]
Pairs = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help="A CSV file with the columns vantage and prefix."),
]


@app.command()
@with_source
def path(
    source: Source,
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
    from hopfleet.events.log import MAX_KEPT, Query
    from hopfleet.events.render import since_mapped
    from hopfleet.events.touching import with_events
    from hopfleet.maps import render
    from hopfleet.maps.answers import Route
    from hopfleet.maps.explain import detailed_route

    if pairs and not (vantage or target or explain):
        for lines in _path_lines(source, pairs):
            if as_json:
                sys.stdout.buffer.write(lines)
            else:
                show(msgspec.json.Decoder(Route).decode_lines(lines), as_json, render.route)
    elif vantage and target and not pairs:
        if client := source.client:
            version = client.manifest(source.number).id
            answers = [client.path(name, target, explain, version) for name in vantage]
        else:
            map_ = source.open(lazy=True)
            answers = [detailed_route(map_, name, target, explain) for name in vantage]
            events = source.event_page(Query(limit=MAX_KEPT)).events
            answers = [with_events(map_, route, events) for route in answers]
        show(answers, as_json, lambda it: [*render.detailed_route(it, explain), *since_mapped(it)])
    else:
        raise InputError("give either --vantage NAME ADDRESS [--explain], or --pairs FILE")


def _path_lines(source: Source, pairs: Path) -> Iterator[bytes | memoryview]:
    from hopfleet.inputs import read_pairs
    from hopfleet.maps.queries.bulk import json_lines

    client, wanted = source.client, read_pairs(pairs)
    if client:
        lines = client.path_lines(_spelled(wanted), source.number)
        with _blaming(pairs), TemporaryFile() as whole:  # a later request may yet fail
            whole.writelines(lines)
            whole.seek(0)
            yield from iter(lambda: b"".join(whole.readlines(1 << 20)), b"")
        return
    map_ = source.open(lazy=len(wanted.keys) < MANY_PAIRS)
    with _blaming(pairs):
        ids = map_.pair_ids(wanted)
    yield from json_lines(map_, *ids)


def _spelled(pairs: "PairList") -> Iterator[tuple[str, str]]:
    from hopfleet.mapfile.spelling import prefix_column

    return zip(pairs.vantages, prefix_column(pairs.keys).to_pylist(), strict=True)


@contextmanager
def _blaming(file: Path) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"{file}: {error}") from None


@app.command()
@with_source
def crossing(
    source: Source,
    router: Annotated[str, typer.Argument(help=_SUBJECT)],
    far: Annotated[
        str | None,
        typer.Argument(
            help="For the links with it: one interface, a router's name, an AS or a block."
        ),
    ] = None,
    limit: Limit = 20,
    exact: Exact = False,
    by: By = "prefix",
    as_json: AsJson = False,
) -> None:
    """Show what crosses a router, an AS or a link, and what has no other way."""
    from hopfleet.maps import render
    from hopfleet.maps.queries.traffic import through_link, through_router

    if far is None:
        answer = source.ask(through_router, router, limit, exact=exact)
    else:
        answer = source.ask(through_link, router, far, limit, exact=exact)
    show([answer], as_json, lambda it: render.traffic(it, by == "origin"))


@app.command()
@with_source
def drain(
    source: Source,
    routers: Annotated[list[str] | None, typer.Argument(help=_SUBJECT)] = None,
    link: Links = None,
    out: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Write all pairs with no other known way here, as CSV."),
    ] = None,
    limit: Limit = 20,
    by: By = "prefix",
    as_json: AsJson = False,
) -> None:
    """Show exactly what draining several routers and links at once would touch, and cut off."""
    from hopfleet.api.answers import MAX_STRANDED
    from hopfleet.maps import render
    from hopfleet.maps.queries import traffic
    from hopfleet.maps.queries.export import refuse_inside, tables, write_files

    drained = routers or [], link_ends(link)
    if client := source.client:
        version = client.manifest(source.number).id
        answer = client.drain(*drained, limit, version)
        pages = client.stranded(*drained, version) if out else ()
    else:
        map_ = source.open()
        if out:
            refuse_inside(map_, out)
        counts = traffic.count_all(map_, *drained, exact=True)
        answer = traffic.listed_drain(map_, *drained, counts, limit)
        pages = (traffic.stranded(map_, counts, MAX_STRANDED, n) for n in count(0, MAX_STRANDED))
    if out:
        write_files({out: tables.csv_lines(["vantage", "prefix"], takewhile(len, pages))})
    if out == Path("-"):
        print(*render.doubts(answer), sep="\n", file=sys.stderr)
    else:
        show([answer], as_json, lambda it: render.drain(it, by == "origin"))


@app.command()
@with_source
def router(
    source: Source,
    router: Annotated[str, typer.Argument(help="An inventory name, or any of its addresses.")],
    as_json: AsJson = False,
) -> None:
    """Show a router's interfaces and neighbours."""
    from hopfleet.maps import render
    from hopfleet.maps.queries import questions

    show([source.ask(questions.neighbourhood, router, lazy=True)], as_json, render.neighbourhood)


@app.command("as")
@with_source
def one_as(
    source: Source,
    asn: Annotated[str, typer.Argument(help="Its number, with or without AS.")],
    limit: Limit = 20,
    exact: Exact = False,
    as_json: AsJson = False,
) -> None:
    """Show an AS's neighbours, its exits and entrances, and the paths through each."""
    from hopfleet.inputs.fields import parse_asn
    from hopfleet.maps import render
    from hopfleet.maps.queries.ases import autonomous_system

    try:
        number = parse_asn(asn)
    except ValueError as error:
        raise InputError(str(error)) from None
    answer = source.ask(autonomous_system, number, limit, exact=exact)
    show([answer], as_json, render.autonomous_system)


@app.command()
@with_source
def diff(
    source: Source,
    old: Annotated[
        str | None,
        typer.Argument(
            help="A directory; or a fleet's map's number, by default the last whole one."
        ),
    ] = None,
    new: Annotated[str | None, typer.Argument(help="The same, by default the latest.")] = None,
    vantage: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Only this vantage's paths.")
    ] = None,
    target: Annotated[
        list[str] | None, typer.Option(metavar="PREFIX", help="Only the targets in or around this.")
    ] = None,
    router: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Only what touches this router, AS or block."),
    ] = None,
    far: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="And then only its links with this.")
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

    filters = {"vantage": vantage, "target": target, "router": router, "far": far}
    only = {name: only_one(values, f"--{name}") or "" for name, values in filters.items()}
    if pairs and any(filters.values()):
        raise InputError("--pairs goes with none of --vantage, --target, --router and --far")
    numbers = _numbers(source, old, new)
    if numbers and (client := source.client):
        since, version = numbers
        if not pairs:
            return show(
                [client.diff(since, limit, version, offset=0, **only)], as_json, render.diff
            )
        changes = client.pair_changes(_spelled(read_pairs(pairs)), since, version)
    else:
        maps = _two_maps(source, numbers, old, new)
        if not pairs:
            return show([diff(*maps, limit, only=Only(**only))], as_json, render.diff)
        wanted = read_pairs(pairs)
        with _blaming(pairs):
            changes = pair_changes(*maps, wanted)
    show(changes, as_json, render.pair_changes)


def _numbers(source: Source, old: str | None, new: str | None) -> tuple[int, int | None] | None:
    """Of a fleet's two maps, as the client takes them. None if `old` and `new` are directories."""
    given = [each for each in (old, new) if each]
    are_numbers = all(each.isascii() and each.isdigit() and int(each) for each in given)
    if source.maps or source.number:
        raise InputError("diff takes its two maps as arguments, without --map or --number")
    if not (source.state or source.api):
        # The environment may name a fleet, and directories may be named by their maps' numbers.
        if old and new and not (source.config and are_numbers and not Path(old).is_dir()):
            return None
        are_numbers &= bool(source.config)
    if not are_numbers:
        raise InputError(
            "give two directories, or else a fleet and perhaps two of its maps' numbers"
        )
    return int(old or 0), int(new or 0) or None


def _two_maps(
    source: Source, numbers: tuple[int, int | None] | None, old: str | None, new: str | None
) -> tuple["Map", "Map"]:
    from hopfleet.mapfile.manifest import baseline_among, read_manifest
    from hopfleet.maps.reader import Map

    if not numbers:
        return Map(Path(str(old))), Map(Path(str(new)))
    since, source.number = numbers
    kept, later = source.kept, source.open()
    if not since:
        earlier = (each for each in reversed(kept.versions()) if each < later.manifest.version)
        if not (baseline := baseline_among(read_manifest(kept.directory(n)) for n in earlier)):
            raise InputError(f"no map before map {later.manifest.version} is kept")
        since = baseline.version
    return Map(kept.directory(since)), later


@app.command()
@with_source
def history(
    source: Source,
    target: Annotated[str, typer.Argument(help="An address or prefix.")],
    vantage: Annotated[list[str], typer.Option(metavar="NAME", help="Where the path starts.")],
    every_path: Annotated[
        bool, typer.Option("--all", help="Show the path in every map, changed or not.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Show when one path changed, and to what. Repeat --map for each round."""
    from hopfleet.mapfile.checksums import Damaged
    from hopfleet.maps.changes import render
    from hopfleet.maps.changes.history import path_history
    from hopfleet.maps.reader import Map

    name = only_one(vantage, "--vantage") or ""

    def read(checked: bool) -> "PathHistory":
        maps = source.maps or [
            source.kept.directory(version, checked=checked)
            for version in source.kept.versions()
            if version <= (source.number or version)
        ]
        if not maps:
            raise InputError(f"no map up to {source.number} is kept")
        opened = [Map(each, lazy=True) for each in maps]
        return path_history(opened, name, target, by_time=bool(source.maps))

    if source.client:
        answer = source.client.history(name, target, source.number)
    else:
        try:
            answer = read(checked=False)  # an index checks what a path reads
        except Damaged:
            answer = read(checked=True)  # another replica may have a sound copy
    show([answer], as_json, lambda found: render.path_history(found, every_path))


@app.command()
@with_source
def watched(source: Source, limit: Limit = 100, as_json: AsJson = False) -> None:
    """List the watch list's paths, and whether each was measured in full."""
    from hopfleet.maps import render
    from hopfleet.maps.queries import questions

    show([source.ask(questions.watched, limit)], as_json, render.watched)


@app.command()
@with_source
def unfinished(
    source: Source,
    reason: Annotated[str, typer.Option(help="List only those with this reason.")] = "",
    limit: Limit = 100,
    as_json: AsJson = False,
) -> None:
    """List the targets that were not traced, and why."""
    from hopfleet.maps import render
    from hopfleet.maps.queries import questions

    show([source.ask(questions.unfinished, reason, limit, lazy=True)], as_json, render.unfinished)


@app.command()
@with_source
def loads(
    source: Source,
    match: Annotated[str, typer.Argument(metavar="[ROUTER]", help="Or a part of its name.")] = "",
    limit: Limit = 100,
    as_json: AsJson = False,
) -> None:
    """List how many errors each router was asked for, and how many it gave."""
    from hopfleet.maps import loads, render

    show([source.ask(loads.loads, limit, 0, match, lazy=True)], as_json, render.loads)


@app.command()
@with_source
def vantages(source: Source, as_json: AsJson = False) -> None:
    """Rank the vantages by the links that lie on their paths alone."""
    from hopfleet.maps import render
    from hopfleet.maps.queries.vantages import vantages

    show([source.ask(vantages)], as_json, render.vantages)


@app.command()
@with_source
def unseen(source: Source, as_json: AsJson = False) -> None:
    """List the inventory's routers that no probe met."""
    from hopfleet.maps import render
    from hopfleet.maps.queries import questions

    if client := source.client:
        manifest = client.manifest(source.number)
        answer, listed = client.unseen(manifest.id), len(client.names(manifest.id).routers)
    else:
        map_ = source.open(lazy=True)
        answer, listed, manifest = questions.unseen(map_), len(map_.inventory), map_.manifest
    last = render.source(
        manifest.version, manifest.partial, manifest.why_partial, str(manifest.side or "")
    )
    show([answer], as_json, lambda found: [*render.unseen(found, listed), last])


@app.command()
@with_source
def export(
    source: Source,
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
        Literal[
            "links",
            "doubtful_links",
            "uncertain_links",
            "interfaces",
            "destinations",
            "hops",
            "loads",
        ]
        | None,
        typer.Option(help="Which table csv writes.", show_default="links"),
    ] = None,
) -> None:
    """Write a map in another tool's format. A running fleet's is first copied to TMPDIR."""
    from tempfile import TemporaryDirectory

    from hopfleet.maps.queries.export import export
    from hopfleet.maps.reader import Map

    if table and format != "csv":
        raise InputError("--table goes with --format csv")
    if not source.client:
        return export(source.open(), format, out, table or "links")
    with TemporaryDirectory() as scratch:
        source.client.download(copy := Path(scratch, "map"), source.number)
        export(Map(copy), format, out, table or "links")
