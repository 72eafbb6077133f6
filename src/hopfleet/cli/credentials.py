"""`hopfleet credentials`."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()


@app.command()
def credentials(
    directory: Annotated[Path, typer.Argument(help="Where to keep them.")],
    vantages: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="The vantages file: each of its agents gets a file."),
    ] = None,
    host: Annotated[
        list[str] | None,
        typer.Option(help="The name or address of a replica's machine. Give all of them."),
    ] = None,
    revoke: Annotated[
        list[Path] | None,
        typer.Option(metavar="FILE", help="One of the directory's that has leaked, to replace."),
    ] = None,
) -> None:
    """Make the certificates for a fleet on several machines.

    Run it again to add agents or replica hosts. Files that were handed out stay valid.
    """
    from hopfleet.inputs.network import read_vantages
    from hopfleet.net import authority
    from hopfleet.net.tokens import revoked_file

    agents = [vantage.name for vantage in read_vantages(vantages)] if vantages else []
    if revoke:
        agents += authority.revoke(directory, *revoke)
    authority.make_credentials(directory, agents, host or ())
    if revoked_file(directory).exists():
        print("Copy revoked.txt to every replica. After a --revoke, restart them and the workers.")
    print(
        f"Credentials are in {directory}. Copy to\n"
        "  each replica    coordinator.pem, etcd.pem, etcd-trust.pem, api.token, webhook.secret\n"
        "  each worker     worker.pem\n"
        f"  each agent      agents/NAME.pem ({len(list(directory.glob('agents/*.pem')))} there)\n"
        "  each operator   operator.pem, api.token\n"
        "  each reader     ca.pem, read.token (Prometheus too)\n"
        "and make the user who runs hopfleet there their owner.\n"
        "Keep authority/ off the fleet's machines: it can issue any credential."
    )
