"""Linux routers in network namespaces, with ECMP and an exact limit on ICMPv6 errors.

       ┌ west ┐      ┌ left  ┐      ┌ north ┐
agents ┤      ├ core ┤       ├ join ┤       ├ hosts
       └ east ┘      └ right ┘      └ south ┘
"""

import json
import secrets
import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

LINKS = [
    *[("agents", "west"), ("agents", "east"), ("west", "core"), ("east", "core")],
    *[("core", "left"), ("core", "right"), ("left", "join"), ("right", "join")],
    *[("join", "north"), ("join", "south"), ("north", "hosts"), ("south", "hosts")],
]
NODES = list(dict.fromkeys(node for link in LINKS for node in link))
ROUTERS = [node for node in NODES if node not in ("agents", "hosts")]
VANTAGES = {"2001:db8:a::1": "west", "2001:db8:a::2": "west", "2001:db8:b::1": "east"}
BEHIND = {"north": "2001:db8:100::/40", "south": "2001:db8:200::/40"}
ANSWERING = ["2001:db8:100::1", "2001:db8:200::1"]  # other addresses there stay dark

LIMIT = """
table ip6 budget {
    chain errors {
        type filter hook output priority 0;
        icmpv6 type < 128 limit rate over 100/second burst 10 packets counter drop
    }
}
"""


def address(node, facing):
    """Of the interface of `node` on its link to `facing`."""
    link = next(link for link in LINKS if set(link) == {node, facing})
    return f"2001:db8:ff:{LINKS.index(link) + 1}::{link.index(node) + 1}"


def _via(node, *neighbours):
    return " ".join(f"nexthop via {address(each, node)}" for each in neighbours)


def _routes(node):
    if node == "agents":
        for table, (source, router) in enumerate(VANTAGES.items(), 10):
            yield f"address add {source}/128 dev lo"
            yield f"rule add from {source} table {table}"
            yield f"route add default table {table} {_via(node, router)}"
        return
    before = [near for near, far in LINKS if far == node]
    after = [far for near, far in LINKS if near == node]
    for source, router in VANTAGES.items():
        yield f"route add {source} {_via(node, router if node == 'core' else before[0])}"
    if node == "hosts":
        yield "route add blackhole default"
        yield from (f"address add {each}/128 dev lo" for each in ANSWERING)
    elif node == "join":
        yield from (f"route add {prefix} {_via(node, last)}" for last, prefix in BEHIND.items())
    else:
        yield f"route add default {_via(node, *after)}"


class Lab:
    def __init__(self):
        self._prefix = f"hopfleet-{secrets.token_hex(4)}"

    def namespace(self, node):
        return f"{self._prefix}-{node}"

    def run(self, node, *command, input=None, timeout_s=60):
        inside = ["ip", "netns", "exec", self.namespace(node), *map(str, command)]
        return subprocess.check_output(inside, input=input, text=True, timeout=timeout_s)

    def run_as_agent(self, *command, timeout_s=60):
        """With no capability but CAP_NET_RAW."""
        limits = "setpriv", "--bounding-set=-all,+net_raw", "--inh-caps=-all"
        return self.run("agents", *limits, *command, timeout_s=timeout_s)

    def drops(self, router):
        rule = json.loads(self.run(router, "nft", "-j", "list", "ruleset"))["nftables"][-1]["rule"]
        return next(each["counter"]["packets"] for each in rule["expr"] if "counter" in each)

    def wire(self, kernel_limit_ms):
        for node in NODES:
            settings = {
                "conf/default/accept_dad": 0,
                "conf/all/forwarding": int(node in ROUTERS),
                "icmp/ratelimit": kernel_limit_ms,
            }
            script = "".join(f"echo {v} >/proc/sys/net/ipv6/{k}\n" for k, v in settings.items())
            self.run(node, "sh", "-e", input=script)
        for near, far in LINKS:
            peer = "peer", "name", f"to-{near}", "netns", self.namespace(far)
            self.run(near, "ip", "link", "add", f"to-{far}", "type", "veth", *peer)
        for node in NODES:
            lines = ["link set lo up"]
            for (other,) in (set(link) - {node} for link in LINKS if node in link):
                lines.append(f"address add {address(node, other)}/64 dev to-{other}")
                lines.append(f"link set to-{other} up")
            self.run(node, "ip", "-6", "-batch", "-", input="\n".join([*lines, *_routes(node)]))
        for router in ROUTERS:
            self.run(router, "nft", "-f", "-", input=LIMIT)


@contextmanager
def linux_routers(kernel_limit_ms=0):
    """Skips the test unless namespaces can be made. Nothing joins them to any other network."""
    if not all(map(shutil.which, ("ip", "nft", "setpriv"))):
        pytest.skip("needs iproute2, nftables and util-linux")
    lab = Lab()
    with ExitStack() as stack:
        for node in NODES:
            if subprocess.run(["ip", "netns", "add", lab.namespace(node)]).returncode:
                pytest.skip("needs the right to make network namespaces")
            stack.callback(subprocess.run, ["ip", "netns", "delete", lab.namespace(node)])
        lab.wire(kernel_limit_ms)
        yield lab
