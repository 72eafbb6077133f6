"""Commands that run a fleet, or one role of it."""

import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from hopfleet.cli.options import ConfigFile, Control, Coordinators, Credentials, Protocol, only_one
from hopfleet.core import addresses
from hopfleet.core.errors import InputError
from hopfleet.core.job import Settings, Vantage

app = typer.Typer()

_DEFAULTS = Settings()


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


def _asn(text: str) -> int:
    from hopfleet.inputs.fields import parse_asn

    try:
        return parse_asn(text)
    except ValueError as error:
        raise InputError(f"--own-asn: {error}") from None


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
        list[Path] | None, typer.Option(metavar="FILE", help="Prefixes that are never probed.")
    ] = None,
    watch: Annotated[
        Path | None, typer.Option(metavar="FILE", help="CSV: vantage, prefix. Traced in full.")
    ] = None,
    origins: Annotated[
        Path | None, typer.Option(metavar="FILE", help="pfx2as or MRT, to give hops their AS.")
    ] = None,
    own_asn: Annotated[
        str | None,
        typer.Option(
            metavar="AS", help="Whose the listed routers are.", show_default="by their addresses"
        ),
    ] = None,
    rate: Annotated[
        float, typer.Option(help="ICMPv6 errors a second that other routers may be asked for.")
    ] = _DEFAULTS.budget.rate,
    burst: Annotated[int, typer.Option(help="Their buckets' size.")] = _DEFAULTS.budget.burst,
    share: Annotated[
        float, typer.Option(help="The part of each budget that the fleet may use.")
    ] = _DEFAULTS.share,
    protocol: Protocol = _DEFAULTS.protocol,
    packet_too_big: Annotated[
        bool, typer.Option(help="Find aliases by lowering routers' path MTU toward the vantages.")
    ] = _DEFAULTS.packet_too_big,
    replicas: Annotated[int, typer.Option(min=1, max=7, help="Coordinator replicas.")] = 3,
    shards: Annotated[
        int | None, typer.Option(help="Planner processes.", show_default="by the job and the cores")
    ] = None,
    control: Control = "embedded",
    api: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Serve the HTTP API and the web page.")
    ] = None,
    keep_maps: Annotated[int, typer.Option(min=2, help="How many maps --state keeps.")] = 4,
    stay: Annotated[
        bool, typer.Option("--stay", help="Then go on monitoring and serving, until stopped.")
    ] = False,
    webhook: Annotated[
        str | None, typer.Option(metavar="URL", help="With --stay: where to post events.")
    ] = None,
    receipts: Receipts = None,
    real_network: RealNetwork = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only estimate the round, from the map in --out.")
    ] = False,
) -> None:
    """Run one round with a whole fleet on this machine.

    Run again on the same --state, it finishes an interrupted round, or else runs the next one.
    """
    import msgspec

    from hopfleet.cli.progress import ProgressLine
    from hopfleet.coordinator.config import JobFiles, checked_url
    from hopfleet.coordinator.inputs.forecast import forecast
    from hopfleet.coordinator.rounds import render
    from hopfleet.fleet.one_round import Order, map_once
    from hopfleet.mapfile.manifest import MANIFEST, Manifest
    from hopfleet.maps.reader import Map

    if webhook and not stay:
        raise InputError("--webhook goes with --stay: only a fleet that monitors has events")
    files = {"targets": targets, "vantages": vantages, "routers": routers}
    files |= {"blocklist": only_one(blocklist, "--blocklist"), "watch": watch, "origins": origins}
    for path in files.values():
        if path and path.exists() and not path.is_file():
            raise InputError(f"{path} is not a regular file, which a failover could read again")
    numbers = {"rate": rate, "burst": burst, "share": share, "shards": shards}
    numbers["own_asn"] = _asn(own_asn) if own_asn else None
    probing = {"protocol": protocol, "packet_too_big": packet_too_big, "monitor": stay}
    try:
        job = msgspec.convert({**files, **numbers, **probing}, JobFiles)
    except msgspec.ValidationError as error:
        cause, _, option = str(error).replace("`", "").partition(" - at $.")
        raise InputError(f"--{option.replace('_', '-')}: {cause.lower()}") from None
    if dry_run:
        if not (out / MANIFEST).exists():
            raise InputError(f"a dry run needs an earlier round's map in --out, and {out} has none")
        return print(*render.forecast(forecast(Map(out), job.load())), sep="\n")
    order = Order(
        job=job,
        state=state.absolute(),
        out=out,
        replicas=replicas,
        control=control,
        api=api,
        receipts=receipts,
        real_network=real_network,
        keep_maps=keep_maps,
        stay=stay,
        webhook=checked_url(webhook, "--webhook"),
    )
    line = ProgressLine()

    def announce(map: Manifest) -> None:
        line.erase()
        if map.is_empty:
            return print(f"Round {map.version} {map.emptiness}: {map.missing}.", flush=True)
        print(
            f"Map {map.version} is in {out}: {map.traced:,} of {map.targets:,} targets traced, "
            f"{map.links:,} linked address pairs, {map.probes:,} probes."
        )
        if map.missing.by_outage:
            print(f"It is partial: {map.missing}.")
        if stay:
            print(f"Monitoring until Ctrl-C: hopfleet events --follow --state {state}", flush=True)

    # Not under a program that takes the output, and may show the progress itself.
    map_once(order, announce, line.follow if sys.stdout.isatty() else None)


@app.command()
def coordinator(
    name: Annotated[str, typer.Option(help="Which of the file's replicas this is.")],
    config: ConfigFile,
) -> None:
    """Run one coordinator replica. Its control store member and its API run with it."""
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet.machine import run_coordinator

    assert config
    run_coordinator(read_config(config), name)


@app.command()
def worker(
    name: Annotated[str, typer.Option(help="Any that no other worker or replica has.")],
    config: ConfigFile,
    host: Annotated[
        str | None,
        typer.Option(
            help="The name or address by which the others reach it.",
            show_default="its address toward the replicas",
        ),
    ] = None,
    port: Annotated[
        int,
        typer.Option(
            min=0, max=65_000, help="The first of its ports.", show_default="any free ones"
        ),
    ] = 0,
    cores: Annotated[
        int | None, typer.Option(min=1, max=4096, help="How many to offer.", show_default="all")
    ] = None,
) -> None:
    """Run shards, the keeper and a relay on a machine that keeps no data.

    No file lists workers: start and stop them at any time.
    """
    from hopfleet.coordinator.config import read_config
    from hopfleet.fleet.machine import run_worker

    assert config
    run_worker(read_config(config), name, host, port, cores)


@app.command()
def agent(
    name: Annotated[str, typer.Option(help="The vantage's.")],
    address: Annotated[str | None, typer.Option(help="The IPv6 source of its probes.")] = None,
    gateway: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="The tunnel to an emulated network.")
    ] = None,
    coordinator: Coordinators = None,
    credentials: Credentials = None,
    config: ConfigFile = None,
    data: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            help="Where it keeps the blocklist.",
            show_default="`data` of --config, or else --credentials",
        ),
    ] = None,
    receipts: Receipts = None,
    real_network: RealNetwork = False,
) -> None:
    """Run one agent. What the options leave out comes from --config and its vantages file."""
    if not (address and coordinator and credentials and (data or not config)):
        if config is None:
            raise InputError("give --config, or --address, --coordinator and --credentials")
        from hopfleet.coordinator.config import read_config

        fleet = read_config(config)
        found = [] if coordinator else [f"--coordinator={each}" for each in fleet.addresses]
        found.append(f"--credentials={credentials or fleet.credentials}")
        found.append(f"--data={data or fleet.data}")
        if not address:
            listed = fleet.vantage(name)
            found.append(f"--address={addresses.text(listed.address)}")
            found += [f"--gateway={listed.gateway}"] if listed.gateway and not gateway else []
        # The files' readers are most of an agent's memory, so start again without them.
        os.execv(sys.executable, [sys.executable, "-m", "hopfleet", *sys.argv[1:], *found])

    import asyncio

    from hopfleet.agent.process import run_agent
    from hopfleet.coordinator.logs import log_to_stderr
    from hopfleet.net import TlsNetwork, agent_file
    from hopfleet.net.identity import memory_file

    try:
        vantage = Vantage(name, addresses.parse(address), gateway)
    except ValueError as error:
        raise InputError(f"--address: {error}") from None
    log_to_stderr(name)
    network = TlsNetwork(agent_file(credentials, name))
    memory = memory_file(data or credentials, name)
    asyncio.run(run_agent(vantage, coordinator, network, receipts, real_network, memory))
