"""Options that several families of commands take, and the printing behind `--json`."""

import re
import sys
import time
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
import typer

from hopfleet.core.errors import InputError

ANSWERS_PER_WRITE = 200
_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}

T = TypeVar("T")

AsJson = Annotated[bool, typer.Option("--json", help="Print JSON, one answer on a line.")]
MapDir = Annotated[Path, typer.Option("--map", metavar="DIR", help="The map's directory.")]
MapDirs = Annotated[
    list[Path] | None, typer.Option("--map", metavar="DIR", help="A map. Repeat it for each round.")
]
SavedStateDir = Annotated[
    Path | None,
    typer.Option("--state", metavar="DIR", help="All the maps that a fleet keeps in DIR."),
]
Protocol = Annotated[Literal["udp", "icmp", "tcp"], typer.Option(help="Of the probes.")]
Control = Annotated[Literal["embedded", "etcd"], typer.Option(help="The control store.")]
ConfigFile = Annotated[
    Path | None, typer.Option(metavar="FILE", envvar="HOPFLEET_CONFIG", help="The fleet's TOML.")
]
Coordinators = Annotated[
    list[str] | None, typer.Option(metavar="HOST:PORT", help="A replica. Repeat it for each.")
]
Credentials = Annotated[
    Path | None, typer.Option(metavar="DIR", help="As made by `hopfleet credentials`.")
]


Links = Annotated[
    list[str] | None,
    typer.Option(metavar="NEAR,FAR", help="Named as for `crossing`. Repeat it for each."),
]


def link_ends(links: list[str] | None) -> list[tuple[str, str]]:
    if mistakes := [each for each in links or () if each.count(",") != 1]:
        raise InputError(
            f"--link {mistakes[0]!r} is not NEAR,FAR; for a name with a comma, give an address"
        )
    return [(near.strip(), far.strip()) for near, far in (each.split(",") for each in links or ())]


def moment_of(text: str, option: str, ahead: bool = False) -> float:
    """The Unix time of an age or, if `ahead`, of a span from now; or of an ISO 8601 time."""
    if span := re.fullmatch(r"(\d+(?:\.\d+)?) ?([smhd])", text.lower()):
        return time.time() + (1 if ahead else -1) * float(span[1]) * _SECONDS[span[2]]
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        wanted = "a span such as 2h, or a time" if ahead else "an age such as 2h, a time or an id"
        raise InputError(f"{option}: {text!r} is not {wanted}") from None
    return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()


def require_one_source(maps: list[Path] | None, state: Path | None) -> None:
    if bool(maps) == bool(state):
        raise InputError("give either --state DIR, or --map DIR for each map")


def only_one(values: list[T] | None, option: str) -> T | None:
    """For an option whose earlier values must not be dropped without a word."""
    if values and len(set(values)) > 1:
        raise InputError(f"give {option} only once")
    return values[0] if values else None


def show(answers: Iterable[T], as_json: bool, render: Callable[[T], Iterable[str]]) -> None:
    remaining = iter(answers)
    while some := list(islice(remaining, ANSWERS_PER_WRITE)):
        if as_json:
            sys.stdout.buffer.write(msgspec.json.Encoder().encode_lines(some))
        else:
            print("\n".join(line for answer in some for line in render(answer)))
        sys.stdout.flush()
