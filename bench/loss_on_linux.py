"""Loss on Linux routers in network namespaces, as the monitor, `trace --count` and mtr see it.

As root: python -m bench.loss_on_linux --percent 10 30
The routers keep the kernel's own limit for each source.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.support.namespaces import ANSWERING, VANTAGES, Lab, address, linux_routers

LIMIT_S = 180
LINKS = ("join", "north"), ("west", "core")
DROP = """table ip6 lossy { chain way_in { type filter hook prerouting priority 0;
iifname "to-%s" icmpv6 type != { 135, 136 } numgen random mod 100 < %d drop
iifname "to-%s" meta l4proto udp numgen random mod 100 < %d drop
}; }"""


def try_link(lab: Lab, state: str, near: str, far: str, percent: int) -> None:
    """It drops only on the way there."""

    def hopfleet(*arguments: str) -> str:
        command = sys.executable, "-m", "hopfleet", *arguments, state
        return str(lab.run("agents", *command, timeout_s=300))

    def next_event(known: int) -> str:
        began = time.time()
        while time.time() < began + LIMIT_S:
            time.sleep(5)
            if events := hopfleet("events", f"--since={known}", "--json").splitlines():
                event = json.loads(events[0])
                told = (event[key] for key in ("kind", "state", "far", "loss"))
                return f"{' '.join(map(str, told))} after {event['confirmed'] - began:.0f} s"
        return "no event"

    known = len(hopfleet("events").splitlines())
    lab.run(far, "nft", "-f", "-", input=DROP % ((near, percent) * 2))
    print(f"{percent}% into {address(far, near)}: {next_event(known)}", flush=True)
    print(hopfleet("trace", "--vantage=v0", ANSWERING[0], "--count=60"))
    source = f"--address={[*VANTAGES][1]}"
    print(lab.run("agents", "mtr", "-rwnu", "-c60", source, ANSWERING[0], timeout_s=300))
    known = len(hopfleet("events").splitlines())
    lab.run(far, "nft", "delete", "table", "ip6", "lossy")
    print(f"mended: {next_event(known)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--percent", type=int, nargs="+", default=[10, 30])
    parser.add_argument("--limit-ms", type=int, default=100, help="net.ipv6.icmp.ratelimit")
    given = parser.parse_args()
    with linux_routers(given.limit_ms) as lab, tempfile.TemporaryDirectory() as scratch:
        files = {
            "targets": "2001:db8:100::/48\n2001:db8:201::/48\n",
            "vantages": "name,address\n" + "".join(f"v{n},{it}\n" for n, it in enumerate(VANTAGES)),
            "watch": "vantage,prefix\nv0,2001:db8:100::/48\nv2,2001:db8:201::/48\n",
        }
        for name, text in files.items():
            Path(scratch, name).write_text(text)
        options = [f"--{name}={scratch}/{name}" for name in (*files, "out", "state")]
        inside = "ip", "netns", "exec", lab.namespace("agents"), sys.executable, "-m", "hopfleet"
        stay = "--real-network", "--stay", "--api=127.0.0.1:8080"
        with subprocess.Popen([*inside, "map", *options, *stay], stdout=subprocess.PIPE) as fleet:
            try:
                assert fleet.stdout
                print(fleet.stdout.readline().decode(), flush=True)
                time.sleep(30)
                for n, percent in enumerate(given.percent):
                    try_link(lab, options[-1], *LINKS[n % len(LINKS)], percent)
            finally:
                fleet.terminate()


if __name__ == "__main__":
    main()
