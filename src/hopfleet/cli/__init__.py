"""The `hopfleet` command. Each module imports what it needs inside its commands, to start fast."""

import os
import sys
from contextlib import suppress
from typing import Annotated

import typer

from hopfleet.cli import (
    access,
    credentials,
    demo,
    events,
    fleet,
    lab,
    maintenance,
    maps,
    operate,
    panel,
    serve,
    simulate,
    trace,
    upkeep,
)
from hopfleet.core.errors import InputError, complaint
from hopfleet.core.release import RELEASE

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)


def _print_version(wanted: bool) -> None:
    if wanted:
        print(f"hopfleet {RELEASE}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    """Map IPv6 paths from many vantages, within every router's ICMPv6 error budget."""


def main() -> None:
    # numpy would start an idle thread per core in each of hundreds of processes.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if sys.argv[1:2] == ["simulate"] and "PYTHONHASHSEED" not in os.environ:
        # Sets of addresses would be gone through in another order, and one seed give two rounds.
        os.execve(sys.executable, sys.orig_argv, os.environ | {"PYTHONHASHSEED": "0"})
    try:
        try:
            app(prog_name="hopfleet")
        finally:
            sys.stdout.flush()
    except Exception as error:
        if (line := complaint(error)) is None:
            raise
        print(f"hopfleet: {line}", file=sys.stderr)
        with suppress(OSError):
            sys.stdout.close()  # or what it could not write would fail again at exit
        sys.exit(2 if isinstance(error, InputError) else 1)


# In the order in which --help lists them
for family in (
    demo,
    fleet,
    operate,
    events,
    trace,
    credentials,
    access,
    upkeep,
    maps,
    serve,
    simulate,
    panel,
    lab,
):
    app.add_typer(family.app)
app.add_typer(maintenance.app, name="maintenance")
