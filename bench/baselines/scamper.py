"""One unmodified scamper for each vantage, in real time, through the emulator's TAP devices.

    sudo unshare --net python -m bench.baselines.scamper --pps 100

Each traces every prefix in an order of its own, with scamper's defaults. For hopfleet on the same
network, run `python bench/round.py --size small --seed 201`.
"""

import argparse
import json
import multiprocessing
import random
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench.baselines.wire import Tally
from hopfleet.core.addresses import parse, text
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.emulator.tap import Tap, ip_batch
from hopfleet.lab.emulator.truth import Flows, visible_links
from hopfleet.packets.wire import TIME_EXCEEDED

DEVICE = "vantage"


def connect(stack, address, gateway):
    """Give a vantage a namespace of its own. Returns the command that enters it."""
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    stack.enter_context(holder)
    stack.callback(holder.kill)
    holder.stdout.readline()
    tap = stack.enter_context(Tap(DEVICE, address, gateway))
    subprocess.run(["ip", "link", "set", "dev", DEVICE, "netns", str(holder.pid)], check=True)
    enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    batch = ip_batch(DEVICE, address)
    subprocess.run([*enter, "ip", "-batch", "-"], input=batch, text=True, check=True)
    relay = multiprocessing.get_context("fork").Process(target=tap.run, daemon=True)
    relay.start()
    stack.callback(relay.kill)
    return enter


def trace_all(network, directory, pps):
    """Leaves `N.json` for each vantage, and returns the seconds taken and the routers' counters."""
    network.save(directory / "network")
    targets = [text(network.target(prefix)) for prefix in range(len(network.prefixes))]
    with Emulator(directory / "network") as emulator, ExitStack() as stack:
        commands = []
        for vantage, address in enumerate(network.vantages["address"]):
            random.Random(vantage).shuffle(targets)
            (listed := directory / f"{vantage}.txt").write_text("\n".join(targets) + "\n")
            options = ["-p", str(pps), "-c", "trace -P udp-paris", "-O", "json"]
            options += ["-o", directory / f"{vantage}.json", "-f", listed]
            enter = connect(stack, bytes(address), emulator.gateways[0])
            commands.append([*enter, "scamper", *options])
        began = time.monotonic()
        scampers = [stack.enter_context(subprocess.Popen(command)) for command in commands]
        for scamper in scampers:
            stack.callback(scamper.kill)
        if any(scamper.wait() for scamper in scampers):
            raise SystemExit("a scamper failed")
        return time.monotonic() - began, emulator.counters()


def score(network, directory):
    """Link recall, traces, and hops left blank between two replies where every router answers."""
    tally, flows = Tally(network, visible_links(network)), Flows(network)
    traces = false_silent = 0
    for vantage in range(len(network.vantages)):
        for record in map(json.loads, (directory / f"{vantage}.json").read_text().splitlines()):
            if record["type"] != "trace":
                continue
            traces += 1
            hops = {
                hop["probe_ttl"]: tally.interfaces[parse(hop["addr"])]
                for hop in record.get("hops", ())
                if hop.get("icmp_type") == TIME_EXCEEDED
            }
            for hop in hops.keys() & {hop - 1 for hop in hops}:
                tally.add(hops[hop], hops[hop + 1], traces)
            layers = flows.layers(vantage, network.forwarder.locate(parse(record["dst"]))[0])
            false_silent += sum(
                hop not in hops and all(step.interface is not None for step in layer)
                for hop, layer in enumerate(layers[: max(hops, default=0)], 1)
            )
    return tally.recall, traces, false_silent


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--pps", type=int, default=100, help="of each scamper")
    arguments = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("run it in a network namespace of its own, with `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    network = generate(SIZES["small"], arguments.seed)
    with tempfile.TemporaryDirectory() as scratch:
        round_s, counters = trace_all(network, Path(scratch), arguments.pps)
        recall, traces, false_silent = score(network, Path(scratch))
    print(
        f"{traces:,} traces, {round_s:.0f} s, {counters.probes:,} probes, recall {recall:.2%}, "
        f"{len(counters.overruns)} routers overrun, {counters.tallies['drops'].sum():,} replies "
        f"dropped, {false_silent:,} false silent hops{', VOID' * counters.void}"
    )


if __name__ == "__main__":
    main()
