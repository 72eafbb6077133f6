"""Commands that read a published map."""

import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from hopfleet.core.errors import InputError

app = typer.Typer()

T = TypeVar("T")
MapDir = Annotated[Path, typer.Option("--map", metavar="DIR", help="The map's directory.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON, one object on a line.")]


def _show(answers: Iterable[T], as_json: bool, render: Callable[[T], Iterable[str]]) -> None:
    import msgspec

    encode = msgspec.json.Encoder().encode
    for answer in answers:
        if as_json:
            sys.stdout.buffer.write(encode(answer) + b"\n")
        else:
            print(*render(answer), sep="\n")


@app.command()
def path(
    map_dir: MapDir,
    target: Annotated[
        str | None, typer.Argument(help="An address or prefix; the longest match is taken.")
    ] = None,
    vantage: Annotated[str | None, typer.Option(help="Where the path starts.")] = None,
    pairs: Annotated[
        Path | None, typer.Option(help="A CSV file with the columns vantage and prefix.")
    ] = None,
    explain: Annotated[bool, typer.Option(help="Show the replies behind each hop.")] = False,
    as_json: AsJson = False,
) -> None:
    """Show the path from a vantage to an address, or one for each pair in a file."""
    from hopfleet.inputs import read_pairs
    from hopfleet.maps import render
    from hopfleet.maps.explain import detailed_route
    from hopfleet.maps.paths import routes
    from hopfleet.maps.reader import Map

    if pairs and not (vantage or target or explain):
        map_, wanted = Map(map_dir), read_pairs(pairs)
        try:
            vantages = [map_.vantage_id(name) for name, _ in wanted]
            prefixes = map_.covering([prefix for _, prefix in wanted])
        except InputError as error:
            raise InputError(f"{pairs}: {error}") from None
        _show(routes(map_, vantages, prefixes), as_json, render.route)
    elif vantage and target and not pairs:
        answer = detailed_route(Map(map_dir), vantage, target, explain)
        _show([answer], as_json, lambda route: render.detailed_route(route, explain))
    else:
        raise InputError("give either --vantage NAME ADDRESS [--explain], or --pairs FILE")
