"""The `hopfleet` command. Each module imports what it needs inside its commands, to start fast."""

import os
import sys
from typing import Annotated

import typer

from hopfleet.cli import credentials, demo, fleet, lab, maps, operate, serve, simulate
from hopfleet.core.errors import HopfleetError, InputError

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _print_version(wanted: bool) -> None:
    if wanted:
        from importlib.metadata import version

        print(f"hopfleet {version('hopfleet')}")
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
    try:
        app(prog_name="hopfleet")
    except (HopfleetError, OSError) as error:
        print(f"hopfleet: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)


# Commands: one `app.add_typer(module.app)` for each family, in the order that --help shows.
app.add_typer(demo.app)
app.add_typer(fleet.app)
app.add_typer(operate.app)
app.add_typer(credentials.app)
app.add_typer(maps.app)
app.add_typer(serve.app)
app.add_typer(simulate.app)
app.add_typer(lab.app)
