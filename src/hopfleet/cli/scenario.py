"""Options that the commands for emulated networks share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.lab.emulator import Shape

Size = Annotated[Literal["small", "medium", "meridian"], typer.Option()]
Changes = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="NAME=VALUE", help="Change a network parameter."),
]
Rough = Annotated[bool, typer.Option(help="Turn on loss, link failures and odd replies.")]
Inventory = Annotated[bool, typer.Option(help="Give the fleet the operator's routers.")]
Asn = Annotated[bool, typer.Option(help="Give the fleet each prefix's origin.")]
Rounds = Annotated[int, typer.Option(min=1, help="The network changes between them.")]


def shape_of(size: str, rough: bool, changes: list[str] | None) -> "Shape":
    from hopfleet.lab.emulator import SIZES

    return (SIZES[size].rough() if rough else SIZES[size]).changed(changes or ())


def require_empty(directory: Path | None) -> None:
    if directory and directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty")
