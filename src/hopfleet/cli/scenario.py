"""Options that the commands for emulated networks share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.lab.emulator import Network
    from hopfleet.lab.emulator.profiles import Profile

Size = Annotated[Literal["small", "medium", "meridian", "continent"], typer.Option()]
Changes = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="NAME=VALUE", help="Change a network parameter."),
]
ProfileName = Literal[
    "plain", "crowded", "operators", "narrow", "field", "churn", "internet", "rough"
]
Kind = Annotated[ProfileName, typer.Option("--profile", help="The kind of network.")]
Rough = Annotated[bool, typer.Option(help="Add the troubles of the profile `rough`.")]
Saved = Annotated[
    Path | None,
    typer.Option("--network", metavar="DIR", help="Use this network, and generate none."),
]
Inventory = Annotated[bool, typer.Option(help="Give the fleet the operator's routers.")]
Asn = Annotated[bool, typer.Option(help="Give the fleet each prefix's origin.")]
Rounds = Annotated[int, typer.Option(min=1, help="The network changes between them.")]


def profile_of(size: str, name: str, changes: list[str] | None, rough: bool = False) -> "Profile":
    from hopfleet.lab.emulator import SIZES
    from hopfleet.lab.emulator.profiles import Profile

    return Profile.named(name, SIZES[size].rough() if rough else SIZES[size], changes or ())


def network_of(profile: "Profile", seed: int, saved: Path | None) -> "Network":
    from hopfleet.lab.emulator import SIZES, Network

    if saved and profile.shape != SIZES["small"]:
        raise InputError("--network goes with none of --size, --profile, --rough and --set")
    return Network.load(saved) if saved else profile.network(seed)


def require_empty(directory: Path | None) -> None:
    if directory and directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty")
