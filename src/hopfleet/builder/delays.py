"""Each link's delay: half of what it adds to a flow's round trip. See journal/maps/link-delays.md.

The replies of its two ends may come back by different ways, which differ more the further they go.
So the nearest vantages decide, and the spread is at least what their distance leaves open.

Some replies take longer than forwarding does: a router may be slow to make them, or send them on to
the end of a tunnel first (RFC 3032, 2.3.2). Links at such a router get no delay.
"""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import Array, to_numpy
from hopfleet.core.probes import Outcome
from hopfleet.evidence.link_views import ASYMMETRY, JITTER_MS, find_views, wires_of
from hopfleet.mapfile import index as ix

NEARBY = 2.0  # vantages count up to this multiple of the least error
REFUTED = 2.0  # errors by which a later hop must answer sooner, to show that a router is slow
SLOW_IN_A_ROW = 4


class LateSenders:
    """Label switches, and routers that answer later than a target behind them."""

    def __init__(self, book: AddressBook) -> None:
        self._book, self.heard = book, np.zeros(len(book), bool)  # by address

    def hear(self, hops: pa.Table) -> None:
        has_labels = pc.greater(pc.list_value_length(hops["mpls_labels"]), 0)
        for late in hops["responder"].filter(has_labels), _overtaken(hops):
            if len(senders := late.drop_null().unique()):
                self.heard[self._book.ids(senders)] = True


def _overtaken(hops: pa.Table) -> pa.ChunkedArray:
    """The routers whose quickest reply to a vantage took longer than the target's to a flow that
    met them. Another flow may take a quicker branch."""
    is_expiry = pc.equal(hops["outcome"], Outcome.TIME_EXCEEDED.value)
    is_arrival = pc.and_not(pc.equal(hops["responder"], hops["target"]), is_expiry)
    hops = hops.select(["responder", "rtt_ms", *(flow := ["vantage", "method", "target", "flow"])])
    arrived, expired = hops.filter(is_arrival), hops.filter(is_expiry)
    arrived = arrived.group_by(flow, use_threads=False).aggregate([("rtt_ms", "min")])
    both = expired.join(arrived, flow, join_type="inner", use_threads=False)
    least = both.group_by(["responder", "vantage"], use_threads=False).aggregate(
        [("rtt_ms", "min"), ("rtt_ms_min", "min")]
    )
    own, behind = to_numpy(least["rtt_ms_min"]), to_numpy(least["rtt_ms_min_min"])
    errors = np.hypot(ASYMMETRY * own, JITTER_MS)
    return least["responder"].filter((own - behind) / 2 > REFUTED * errors)


def with_delays(index: ix.Index, was_late: Array) -> ix.Index:
    links, router, (wires, _, wire) = index.links, index.addresses.router, wires_of(index)
    views, errors = find_views(index)
    owner, delays = wire[ix.high(views.key)], views.ms
    least = np.full(len(wires), np.inf)
    np.minimum.at(least, owner, errors)
    weights = (errors <= NEARBY * least[owner]) / errors**2
    weights /= np.bincount(owner, weights)[owner]
    mean = np.bincount(owner, weights * delays, len(wires))
    spread = np.sqrt(np.bincount(owner, weights * (delays - mean[owner]) ** 2, len(wires)))
    spread = np.maximum.reduce([spread, least, -mean])
    is_late = _are_slow(len(router), links, mean[wire], least[wire]) | was_late
    is_untimed = np.bincount(wire, is_late[links.near] | is_late[links.far], len(wires)) > 0
    columns = np.where(is_untimed, mean, mean.clip(0)), np.where(is_untimed, np.inf, spread)
    found = ix.Delays(*(each[wire].astype(np.float32) for each in columns))
    return replace(index, delays=found, link_views=views)


def _are_slow(addresses: int, links: ix.Links, delays: Array, errors: Array) -> Array:
    """By address: whether a hop behind it answers sooner than it does."""
    lag = np.zeros(addresses)
    for _ in range(SLOW_IN_A_ROW):
        excess = lag[links.far] - delays
        refutes = (excess > REFUTED * errors) & links.were_travelled()
        np.maximum.at(lag, links.near[refutes], excess[refutes])
    return np.asarray(lag > 0)
