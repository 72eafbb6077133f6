"""Commands that look after a fleet's replicas."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopfleet.cli.operate import State
from hopfleet.cli.options import ConfigFile, Coordinators, Credentials
from hopfleet.cli.sources import find_fleet
from hopfleet.core.errors import HopfleetError, InputError

if TYPE_CHECKING:
    from hopfleet.store.backups import Contents

app = typer.Typer()


@app.command()
def backup(
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new directory for it.")],
    config: ConfigFile = None,
    state: State = None,
    coordinator: Coordinators = None,
    credentials: Credentials = None,
) -> None:
    """Copy a running fleet's maps, inputs, events and unfinished round. Nothing is stopped."""
    from hopfleet.fleet.upkeep import back_up
    from hopfleet.net import TlsNetwork, operator_file

    if not (coordinator and credentials):
        fleet = find_fleet(config, state, "--coordinator")
        coordinator, credentials = (
            coordinator or fleet.coordinators,
            credentials or fleet.credentials,
        )
    contents = back_up(TlsNetwork(operator_file(credentials)), coordinator, out)
    print(f"{out} has {_summary(contents)}.")
    if contents.lacks:
        raise HopfleetError("the backup is as whole as the fleet, which has lost something")


@app.command()
def restore(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="DIR", help="Made by `hopfleet backup`, or a copy of a stopped replica's store."
        ),
    ],
    name: Annotated[str | None, typer.Option(help="Which of the file's replicas this is.")] = None,
    config: ConfigFile = None,
    check: Annotated[bool, typer.Option("--check", help="Only check the backup.")] = False,
) -> None:
    """Put a backup in the place of a stopped replica's data, which is set aside.

    Run it on every replica before starting any. Each byte is checked before anything is replaced.
    """
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet import upkeep

    if check:
        if (contents := upkeep.check_backup(directory)).lacks:
            raise HopfleetError(f"{directory} would not restore whole: it has {_summary(contents)}")
        return print(f"{directory} is sound, and has {_summary(contents)}.")
    if not (name and config):
        raise InputError("give --config and --name, or --check")
    contents, aside = upkeep.restore(directory, fleet := read_config(config), name)
    print(f"Replica {name} now has {_summary(contents)}.")
    if aside:
        print(f"Its earlier data is in {aside}, until you delete that.")
    if tokens := ", ".join(upkeep.valid_tokens(fleet, name)):
        print(f"These tokens are valid, unless an agent remembers their revocation: {tokens}.")


@app.command()
def grow(config: ConfigFile) -> None:
    """Add two replicas to a running fleet: the last two in the file.

    Start them once this says so. They copy the fleet's data before they count, and the others then
    restart one at a time. It is safe to interrupt this, and to run it again.
    """
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet import upkeep

    assert config
    upkeep.grow(fleet := read_config(config), lambda line: print(line, flush=True))
    print(f"The fleet's replicas are {', '.join(fleet.names)}, and all are up.")


def _summary(contents: "Contents") -> str:
    maps = f"map{'s' * (len(contents.maps) > 1)} {', '.join(map(str, contents.maps))}"
    held = f"{maps if contents.maps else 'no map'} and {sum(contents.records.values()):,} records"
    return held + (f", but not {', '.join(contents.lacks)}" if contents.lacks else "")
