"""Maps from findings written out in short form. Router 7 is 2001:db8:aaaa::7, and so on."""

import ipaddress
from collections import defaultdict
from itertools import count, pairwise

import numpy as np
import pyarrow as pa

from hopfleet.builder.build import build
from hopfleet.core import addresses
from hopfleet.core.findings import ADDRESS, SCHEMAS, Ending, Purpose
from hopfleet.core.job import Budget, Job, Router, Targets, Vantage
from hopfleet.core.probes import Method, Outcome
from hopfleet.evidence.ends import Basis
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map


def ip(short):
    return f"2001:db8:aaaa::{short}" if isinstance(short, int) else short


def short(text):
    return int(text.rpartition(":")[2]) if text.startswith("2001:db8:aaaa::") else text


def prefix(number):
    return f"2001:db8:{number + 1:x}::/48"


def make_targets(texts, asns=None):
    networks = [ipaddress.IPv6Network(text) for text in texts]
    network = np.array([list(n.network_address.packed) for n in networks], np.uint8).reshape(-1, 16)
    address = network.copy()
    address[:, 15] |= 1
    lengths = np.array([n.prefixlen for n in networks], np.uint8)
    asn = np.array(asns or [0] * len(networks), np.uint32)
    return Targets(network, lengths, address, np.zeros(len(networks), np.uint8), asn)


class Sketch:
    """In a path, None is a silent hop."""

    def __init__(self, prefixes=4, vantages=3, inventory=None, asns=None):
        if isinstance(prefixes, int):
            prefixes = [prefix(n) for n in range(prefixes)]
        self.job = Job(
            make_targets(prefixes, asns),
            tuple(Vantage(f"v{n}", addresses.parse(f"2001:db8::{n + 1}")) for n in range(vantages)),
            tuple(
                Router(name, tuple(addresses.parse(ip(a)) for a in listed), Budget())
                for name, listed in (inventory or {}).items()
            ),
        )
        self.rows = defaultdict(list)
        self.ids = count()

    def add(self, table, *values):
        self.rows[table].append(values + (None,) * (len(SCHEMAS[table]) - len(values)))

    def hop(self, vantage, prefix, hop_limit, responder, **changes):
        row = {
            "vantage": vantage,
            "prefix": prefix,
            "purpose": Purpose.MAP,
            "id": next(self.ids),
            "method": Method.UDP,
            "target": f"2001:db8:{prefix % 0xFFFF + 1:x}::1",
            "flow": 0,
            "hop_limit": hop_limit,
            "outcome": Outcome.TIME_EXCEEDED if responder else Outcome.UNANSWERED,
            "responder": responder,
            "rtt_ms": 1.1 * hop_limit,
            "code": 0,
            "quoted_hop_limit": 1,
            "reply_hop_limit": 64,
            "mpls_labels": [],
            "time": None,
            "wait_s": None,
            "step": None,
        }
        self.add("hops", *(row | changes).values())

    def probe(self, vantage, prefix, path, **changes):
        for hop_limit, responder in enumerate(path, 1):
            self.hop(vantage, prefix, hop_limit, responder, **changes)

    def approach(self, vantage, path):
        for (before, near), (hop, far) in pairwise([(0, None), *_answering(path)]):
            self.add("approaches", vantage, hop, far, near, hop - before - 1)

    def join(self, tree, vantage, path):
        """The vantage's path in the tree begins so."""
        parent, before = -1, 0
        for hop, address in _answering(path):
            head = next(self.ids) << 20
            self.add("heads", head, parent, vantage, hop, address, hop - before - 1)
            parent, before = head, hop
        self.add("joins", tree, vantage, parent)

    def onward(self, tree, path, ends=True):
        for near, far, gap in _steps(path):
            self.add("onward", tree, near, far, gap)
        if ends:
            self.add("onward", tree, path[-1], None, 0)

    def link(self, path, per_packet=False):
        for step in _steps(path):
            self.add("links", *step, per_packet)

    def route(self, vantage, prefix, path, ending=Ending.DARK, **changes):
        """All that a planner concludes from one full trace, with the prefix as its own tree."""
        self.probe(vantage, prefix, path, **changes)
        self.link(path)
        self.approach(vantage, path)
        self.onward(prefix, path)
        self.add("crossings", prefix, vantage, len(path) - 1, path[-2])
        self.add("trees", prefix, None)
        self.add("members", prefix, prefix)
        self.add("ends", prefix, ending, 0, vantage, len(path), path[-1], Basis.SINGLE)

    def batches(self):
        """One row in each, as from the slowest of rounds."""
        for name, rows in self.rows.items():
            for row in rows:
                values = {
                    field.name: [addresses.parse(ip(v)) if field.type == ADDRESS and v else v]
                    for field, v in zip(SCHEMAS[name], row, strict=True)
                }
                yield {name: pa.table(values, SCHEMAS[name])}

    def build(self, directory, version=1, cancelled=False):
        build(self.job, self.batches(), directory, version, 1.7e9, 1.7e9 + 60, cancelled)
        return Map(directory)


def _answering(path):
    return [(hop, address) for hop, address in enumerate(path, 1) if address]


def _steps(path):
    return [(near, far, j - i - 1) for (i, near), (j, far) in pairwise(_answering(path))]


def path_of(map_, vantage, prefix):
    """Like "1 2! * 3|4 ?": ! is measured, * silent, ? unknown, and | parts branches."""
    (route,) = routes(map_, [vantage], [prefix])
    assert [hop.hop for hop in route.hops] == list(range(1, len(route.hops) + 1))
    marks = {"measured": "!", "inferred": "", "silent": "*", "unknown": "?"}
    return " ".join(
        "|".join(str(short(a)) for a in hop.addresses) + marks[hop.evidence] for hop in route.hops
    )
