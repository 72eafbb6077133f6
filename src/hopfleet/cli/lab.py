"""Commands for emulated networks: make one, run it, and audit a map of it."""

import signal
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from hopfleet.cli.options import AsJson, MapDir, show
from hopfleet.cli.scenario import Changes, Kind, Rough, Size, profile_of
from hopfleet.core.errors import InputError

if TYPE_CHECKING:
    from hopfleet.lab.emulator import Network

app = typer.Typer()
network_app = typer.Typer(no_args_is_help=True, help="Make, inspect and change emulated networks.")
app.add_typer(network_app, name="network")

Directory = Annotated[Path, typer.Argument(metavar="DIR", help="The network's directory.")]


@network_app.command()
def generate(
    directory: Directory,
    size: Size = "small",
    seed: Annotated[int, typer.Option(min=0, max=2**63 - 1)] = 1,
    kind: Kind = "plain",
    changes: Changes = None,
    rough: Rough = False,
    graph: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Take the routers and links from this graph."),
    ] = None,
    operators: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Build the ASes from the graphs in here.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Generate a network and print its properties."""
    from hopfleet.lab.emulator import graphs

    profile = profile_of(size, kind, changes, rough)
    if graph and operators:
        raise InputError("give --graph or --operators, not both")
    if graph:
        network = graphs.from_graph(graphs.read_graph(graph), profile.shape, seed)
    elif operators:
        network = graphs.from_operators(graphs.read_graphs(operators), profile.shape, seed)
    else:
        network = profile.network(seed)
    network.save(directory)
    describe(directory, as_json)


@network_app.command()
def describe(directory: Directory, as_json: AsJson = False) -> None:
    """Measure and print a network's properties."""
    from hopfleet.lab.emulator import Network, properties

    figures = properties.measure(Network.load(directory))
    show([figures], as_json, lambda _: [properties.render(figures)])


@network_app.command()
def evolve(directory: Directory) -> None:
    """Change routes and links as between two rounds. A running emulator needs a restart."""
    from hopfleet.lab import emulator

    emulator.evolve(emulator.Network.load(directory)).save(directory)


@network_app.command()
def fail_link(
    directory: Directory,
    link: Annotated[
        int | None, typer.Option(min=0, help="By default the busiest at the core.")
    ] = None,
) -> None:
    """Fail a link in the running emulator."""
    from hopfleet.lab.emulator import Network
    from hopfleet.lab.emulator.service import running_hosts

    hosts = running_hosts(directory)
    if link is None:
        failed = hosts.counters().failed_links
        busiest = Network.load(directory).busiest_links(len(failed) + 1)
        if (link := next((n for n in busiest if n not in failed), None)) is None:
            raise InputError("the core has no redundant link left")
    hosts.fail_link(link)
    print(f"Link {link} is down.")


@network_app.command()
def change(
    directory: Directory,
    kind: Literal["link_down", "link_up", "rerouted", "unreachable", "reachable", "loss"],
    subject: Annotated[str, typer.Argument(help="A link's number, or else a target prefix.")],
    percent: Annotated[
        float, typer.Option(min=0, max=100, help="That a `loss` drops each way; 0 ends it.")
    ] = 25,
) -> None:
    """Change a link, or a prefix's class or origin, in the running emulator."""
    from msgspec.structs import replace

    from hopfleet.lab import emulator
    from hopfleet.lab.emulator.service import change_of, running_hosts

    asked = change_of(emulator.Network.load(directory), emulator.Kind(kind), subject)
    print(running_hosts(directory).change(replace(asked, loss=percent / 100 * (kind == "loss"))))


@network_app.command()
def log(directory: Directory, as_json: AsJson = False) -> None:
    """List the changes that the network has undergone, with their Unix times."""
    from hopfleet.lab.emulator.service import latest_counters

    show(latest_counters(directory).changes, as_json, lambda change: [str(change)])


@network_app.command()
def tap(
    directory: Directory,
    vantage: Annotated[int, typer.Option(min=0, help="Its number.")] = 0,
    name: Annotated[str, typer.Option(help="Of the device.")] = "hopfleet0",
) -> None:
    """Join the running emulator through a TAP device, for traceroute, mtr or scamper."""
    from hopfleet.lab.emulator import Network
    from hopfleet.lab.emulator.service import running_hosts
    from hopfleet.lab.emulator.tap import Tap

    addresses, gateways = (
        Network.load(directory).vantages["address"],
        running_hosts(directory).gateways,
    )
    if vantage >= len(addresses):
        raise InputError(f"the network has vantages 0 to {len(addresses) - 1}")
    with Tap(name, bytes(addresses[vantage]), gateways[vantage % len(gateways)]) as device:
        print(f"{name} leads to vantage {vantage}.", flush=True)
        device.run()


@app.command()
def emulate(
    directory: Directory,
    processes: Annotated[int, typer.Option(min=1, max=256, help="Hosts to run on loopback.")] = 1,
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", metavar="HOST:PORT", help="Every host of a spread emulator."),
    ] = None,
    config: Annotated[
        Path | None, typer.Option(metavar="FILE", help="A TOML file that lists them as `hosts`.")
    ] = None,
    index: Annotated[int, typer.Option(help="Which of those hosts to run here.")] = 0,
    asn: Annotated[bool, typer.Option(help="Give targets.csv an asn column.")] = True,
    address: Annotated[bool, typer.Option(help="Give targets.csv an address column.")] = False,
) -> None:
    """Run a network's routers until stopped. Writes the fleet's input files into DIR."""
    from hopfleet.lab.emulator import service

    def ready(network: "Network", gateways: list[str]) -> None:
        if index == 0:
            network.write_inputs(directory, gateways, asn=asn, address=address)
        print(f"Emulating {len(network.routers):,} routers at", *gateways, flush=True)

    spread = service.read_hosts(config) if config else hosts
    if (hosts and config) or (processes > 1 if spread else index):
        raise InputError("give --processes, or --index with one of --host and --config")
    stop = threading.Event()
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: stop.set())
    if spread:
        service.run_one(directory, spread, index, ready, stop)
    else:
        service.run_all(directory, processes, ready, stop)


@app.command()
def audit(
    directory: Directory,
    map_dir: MapDir,
    previous: Annotated[
        Path | None, typer.Option(metavar="DIR", help="The map before it, for a warm round.")
    ] = None,
    inventory: Annotated[bool, typer.Option(help="Whether the fleet had routers.csv.")] = True,
    pairs: Annotated[int, typer.Option(min=1, max=10**7, help="Most paths to check.")] = 40_000,
    examples: Annotated[int, typer.Option(min=0, help="Mistakes to show, of each kind.")] = 0,
    as_json: AsJson = False,
) -> None:
    """Score a map against the network's truth and counters. Exits 1 if a gate fails."""
    from hopfleet.lab.audit import audit as score_map
    from hopfleet.lab.emulator import Network
    from hopfleet.lab.emulator.service import latest_counters

    network, counters = Network.load(directory), latest_counters(directory)
    score = score_map(network, map_dir, counters, previous, inventory=inventory, pairs=pairs)
    report = {"score": score, "failures": score.failures()}
    show([report], as_json, lambda _: [score.render(examples)])
    raise typer.Exit(1 if score.failures() else 0)
