"""Commands that look after a fleet's replicas."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopfleet.cli.operate import State, find_operator, whoami
from hopfleet.cli.options import ConfigFile, Coordinators, Credentials
from hopfleet.cli.sources import find_fleet
from hopfleet.core.errors import HopfleetError, InputError

if TYPE_CHECKING:
    from hopfleet.store.backups import Contents

app = typer.Typer()

Name = Annotated[str, typer.Option(help="Which of the file's replicas this is.")]


@app.command()
def init(config: ConfigFile, name: Name) -> None:
    """Let an empty replica found a new fleet, once. Run it on every replica.

    Never use it to replace a replica or a lost disk: those join, or are restored.
    """
    from hopfleet.coordinator.config import read_config
    from hopfleet.coordinator.replicas import founding

    assert config
    founding.grant(fleet := read_config(config), name)
    print(f"Replica {name} may found a new fleet of {', '.join(fleet.names)}.")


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
    retired: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="An old replica on which `hopfleet retire` has run."),
    ] = None,
    lost: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="An old replica whose machine will never start again."),
    ] = None,
) -> None:
    """Put a backup in the place of a stopped replica's data, which is set aside.

    Run it on every replica before starting any. Each byte is checked before anything is replaced.
    An old replica at an address that the file no longer lists must be --retired or --lost.
    """
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet import upkeep

    if check:
        if (contents := upkeep.check_backup(directory)).lacks:
            raise HopfleetError(f"{directory} would not restore whole: it has {_summary(contents)}")
        return print(f"{directory} is sound, and has {_summary(contents)}.")
    if not (name and config):
        raise InputError("give --config and --name, or --check")
    gone = [*(retired or ()), *(lost or ())]
    contents, aside = upkeep.restore(directory, fleet := read_config(config), name, gone)
    print(f"Replica {name} now has {_summary(contents)}.")
    if aside:
        print(f"Its earlier data is in {aside}, until you delete that.")
    if tokens := ", ".join(upkeep.valid_tokens(fleet, name)):
        print(f"These tokens will be valid, unless you revoke them again: {tokens}.")
    print("Start the replicas once all are restored. The fleet then waits for `hopfleet confirm`.")


@app.command()
def confirm(
    config: ConfigFile = None,
    coordinator: Coordinators = None,
    credentials: Credentials = None,
    replica: Annotated[
        str | None,
        typer.Option("--from", metavar="NAME", help="Take this replica's files as they are."),
    ] = None,
) -> None:
    """Let a restored fleet probe and accept named tokens again.

    You vouch that the replicas' files have every block and budget cut since the backup, and that
    `hopfleet access list` has every revocation. The files take the place of the backup's inputs.
    Without --from, they must be alike on all replicas, and lift nothing.
    """
    from hopfleet.coordinator import calls
    from hopfleet.core.orders import Command, Order

    fleet = find_operator(config, None, coordinator, credentials)
    obeyed = fleet.ask(calls.CONFIRM, Order(Command.RELOAD, whoami(), replica))
    said = f"Confirmed. The fleet goes on with the files on {obeyed.source}."
    print(said if obeyed.source else "The fleet is not waiting for that.", *obeyed.notes, sep="\n")


@app.command()
def retire(config: ConfigFile, name: Name) -> None:
    """Keep a stopped replica from ever starting again, for a restore that leaves it out."""
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet import upkeep

    assert config
    upkeep.retire(read_config(config), name)
    print(f"Replica {name} will not start again. Give `hopfleet restore` --retired {name}.")


@app.command()
def lost(
    names: Annotated[list[str], typer.Argument(metavar="NAME...")], config: ConfigFile
) -> None:
    """Let replicas that wait for all the others go on without some that are gone.

    You vouch that no disk of the rest has been put back to a snapshot. It counts only this once.
    """
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet import upkeep

    assert config
    upkeep.go_without(read_config(config), frozenset(names))
    print(f"The fleet is up without {', '.join(names)}. Replace what is lost soon.")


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
