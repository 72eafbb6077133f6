"""Commands that run a fleet, or one role of it."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from hopfleet.core.errors import InputError
from hopfleet.core.job import Settings

app = typer.Typer()

_DEFAULTS = Settings()


class Control(StrEnum):
    embedded = "embedded"
    etcd = "etcd"


class Protocol(StrEnum):
    udp = "udp"
    icmp = "icmp"
    tcp = "tcp"


RealNetwork = Annotated[
    bool,
    typer.Option(
        "--real-network", help="Let a vantage without a gateway probe through raw sockets."
    ),
]
Receipts = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="Where agents list the results confirmed as saved."),
]


@app.command("map")
def map_(
    targets: Annotated[Path, typer.Option(metavar="FILE", help="The prefixes to trace.")],
    vantages: Annotated[Path, typer.Option(metavar="FILE", help="CSV: name, address, gateway.")],
    state: Annotated[Path, typer.Option(metavar="DIR", help="Keeps rounds between runs.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="Where to write the map.")],
    routers: Annotated[
        Path | None, typer.Option(metavar="FILE", help="CSV: router, address, rate, burst.")
    ] = None,
    blocklist: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Prefixes that are never probed.")
    ] = None,
    rate: Annotated[
        float, typer.Option(help="ICMPv6 errors a second that other routers may be asked for.")
    ] = _DEFAULTS.budget.rate,
    burst: Annotated[int, typer.Option(help="Their buckets' size.")] = _DEFAULTS.budget.burst,
    share: Annotated[
        float, typer.Option(help="The part of each budget that the fleet may use.")
    ] = _DEFAULTS.share,
    protocol: Annotated[Protocol, typer.Option(help="Of the probes.")] = Protocol.udp,
    replicas: Annotated[int, typer.Option(min=1, max=7, help="Coordinator replicas.")] = 3,
    shards: Annotated[
        int | None, typer.Option(help="Planner processes.", show_default="by the job and the cores")
    ] = None,
    control: Annotated[Control, typer.Option(help="The control store.")] = Control.embedded,
    api: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Serve the HTTP API and the web page.")
    ] = None,
    keep_maps: Annotated[int, typer.Option(min=2, help="How many maps --state keeps.")] = 4,
    receipts: Receipts = None,
    real_network: RealNetwork = False,
) -> None:
    """Run one round with a whole fleet on this machine, and write its map.

    Run again on the same --state, it finishes an interrupted round, or else runs the next one.
    """
    import msgspec

    from hopfleet.coordinator.config import JobFiles
    from hopfleet.fleet.one_round import Order, map_once

    files = {"targets": targets, "vantages": vantages, "routers": routers, "blocklist": blocklist}
    for path in files.values():
        if path and path.exists() and not path.is_file():
            raise InputError(f"{path} is not a regular file, which a failover could read again")
    numbers = {"rate": rate, "burst": burst, "share": share, "shards": shards}
    try:
        job = msgspec.convert({**files, **numbers, "protocol": protocol.value}, JobFiles)
    except msgspec.ValidationError as error:
        raise InputError(str(error).replace("`$.", "`--")) from None
    order = Order(
        job=job,
        state=state.absolute(),
        out=out,
        replicas=replicas,
        control="etcd" if control is Control.etcd else "embedded",
        api=api,
        receipts=receipts,
        real_network=real_network,
        keep_maps=keep_maps,
    )
    map = map_once(order)
    print(
        f"Map {map.version} is in {out}: {map.traced:,} of {map.targets:,} targets traced, "
        f"{map.links:,} links, {map.probes:,} probes."
    )
