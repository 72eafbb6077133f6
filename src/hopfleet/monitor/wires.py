"""The map's links as *wires*, each with a few flows that crossed it.

A wire is an upstream router and the address that answers after it. The map has a link for each way
into that router, and all of them fail together.
"""

from collections.abc import Collection, Sequence
from itertools import pairwise

import numpy as np

from hopfleet.core.addresses import Address, share_a_link, text
from hopfleet.core.arrays import NONE, Array, distinct, find, hashed, inverse, run_starts
from hopfleet.core.events import Link
from hopfleet.core.probes import Outcome
from hopfleet.evidence.hops import flow_steps
from hopfleet.evidence.sightings import link_key, link_of
from hopfleet.mapfile import index as ix
from hopfleet.monitor.baseline import FLOW_HOP, Baseline, FlowHop, flow_hop_array, flow_hops_in

PLACES = 4  # for witnesses that differ in their vantages, and as many for origins
DRAWN = 100  # of its replies, which compete for those
_REPLIES_AT_ONCE = 1 << 18


class Wires:
    """In order of `far`. `in_transit` is `Impact.is_transit`, which a few witnesses can miss."""

    def __init__(self, baseline: Baseline, in_transit: Array) -> None:
        self.baseline, index, router = baseline, baseline.index, baseline.router
        links = index.links.take(index.links.doubt == 0)
        keys = link_key(links.far, router[links.near], links.gap)
        self.in_transit = in_transit
        self._key, rows = np.unique(keys, return_index=True)
        self.far, self.upstream, self.gap = link_of(self._key)
        self.near = links.near[rows]  # one of the upstream router's addresses
        self._onward = distinct(ix.pair_key(self.upstream, self.far))
        self._next = distinct(ix.pair_key(links.near, links.far))
        ways_in = np.bincount(self.far, minlength=len(router))
        self._starts = np.append(0, ways_in.cumsum())
        # Such an address is a loopback, an egress or on a LAN, so the hop before tells the wire.
        self.is_shared = ways_in[self.far] > 1
        self.witnesses = np.zeros((len(self), 2 * PLACES + 1), FLOW_HOP)
        self._offered, self._random = np.zeros(len(self), int), np.random.default_rng(0)
        self._find_witnesses()
        # So may be a router's only one, which a detour would show too. That matters in transit.
        is_sole = (
            np.bincount(baseline.identity[distinct(self.far)])[baseline.identity[self.far]] == 1
        )
        is_there = self.witnesses["hop"] > 0
        self.first = self.witnesses[np.arange(len(self)), is_there.argmax(axis=1)]
        origins = baseline.origin[self.witnesses["prefix"]].T
        is_transit = (is_there.T & (origins != baseline.origin[self.first["prefix"]])).any(axis=0)
        self.needs_near = self.is_shared | is_sole & (is_transit | in_transit[self.far])

    def __len__(self) -> int:
        return len(self.far)

    def into(self, address: int) -> range:
        return range(self._starts.item(address), self._starts.item(address + 1))

    def after(self, address: int) -> list[int]:
        """The addresses that follow its router."""
        return ix.partners(self._onward, int(self.baseline.router[address]))

    def on(self, path: Collection[int]) -> set[int]:
        """Those whose ends are among a path's addresses."""
        routers = {*self.baseline.router[[*path]].tolist()}
        into = (wire for address in path for wire in self.into(address))
        return {it for it in into if not self.is_shared[it] or self.upstream.item(it) in routers}

    def may_start(self, wire: int, heard: Address | None) -> bool:
        """Whether a flow that meets its far end crosses it, with this answer at the hop before."""
        if heard is None or not self.needs_near[wire]:
            return True
        id = self.baseline.id(heard)
        return id != NONE and self.baseline.router.item(id) == self.upstream.item(wire)

    def joins(self, near: int, far: int) -> bool:
        """Whether the map has a link with these very addresses."""
        return far in ix.partners(self._next, near)

    def are_mates(self, one: Address, other: Address) -> bool:
        """Whether they are the two ends of one link. Members of a LAN look alike, but it has more
        than two, or they follow one router."""
        if one == other or not share_a_link(one, other):
            return False
        baseline = self.baseline
        at = int(baseline.index.addresses.address.searchsorted(one))
        around = map(baseline.address, range(max(at - 2, 0), min(at + 3, len(baseline.router))))
        members = {one, other, *(each for each in around if share_a_link(one, each))}
        is_in_one_126 = int.from_bytes(one) >> 2 == int.from_bytes(other) >> 2
        ours, theirs = (
            {
                baseline.router.item(self.near[wire])
                for wire in (self.into(id) if id != NONE else ())
            }
            for id in map(baseline.id, (one, other))
        )
        return (len(members) == 2 or is_in_one_126) and ours.isdisjoint(theirs)

    def back(self, near: int, far: int) -> list[int]:
        """The wires of a link's other direction. A subnet tells parallel links apart."""
        if NONE in (near, far):
            return []
        address, identity = self.baseline.address, self.baseline.identity
        beside = [id for id in (far - 1, far + 1) if 0 <= id < len(identity) and self.into(id)]
        mates = [id for id in beside if self.are_mates(address(id), address(far))]
        returning = [id for id in self.after(far) if identity[id] == identity[near]]
        into = (wire for id in mates or returning[: len(returning) == 1] for wire in self.into(id))
        # One that starts at the same router leads to another member of a LAN.
        router = self.baseline.router
        into = (it for it in into if self.upstream[it] != router[near])
        return [it for it in into if mates or identity[self.near[it]] == identity[far]]

    def at(self, address: int) -> tuple[list[int], list[int]]:
        """Those into its router, and those out of it."""
        router = self.baseline.router
        into, out = router[self.far] == router[address], self.upstream == router[address]
        return np.flatnonzero(into & ~out).tolist(), np.flatnonzero(out & ~into).tolist()

    def akin(self, wire: int) -> list[int]:
        """The others that may be of its link, in either direction."""
        identity, ends = self.baseline.identity, (self.near.item(wire), self.far.item(wire))
        (near, far), nears, fars = identity[[*ends]], identity[self.near], identity[self.far]
        is_between = (nears == near) & (fars == far) | (nears == far) & (fars == near)
        found = {*np.flatnonzero(is_between).tolist(), *self.back(*ends), *self.into(ends[1])}
        for each in [wire, *found]:
            if self.is_veiled(each):
                onward = np.flatnonzero(nears == nears[each]).tolist()
                found.update(filter(self.is_veiled, onward))
        return sorted(found - {wire})

    def is_veiled(self, wire: int) -> bool:
        """A router that is silent or answers from its egress does not show the link into it."""
        return bool(self.gap[wire]) or self.ends_in_egress(wire)

    def count_unwatched(self, senders: Sequence[int]) -> int:
        """Those that no known flow of these of the job's vantages crosses."""
        is_usable = np.isin(self.baseline.sender, senders)[self.witnesses["vantage"]]
        return int(np.count_nonzero(~(is_usable & (self.witnesses["hop"] > 0)).any(axis=1)))

    def link(self, wire: int) -> Link:
        return Link(*(text(self.baseline.address(it.item(wire))) for it in (self.near, self.far)))

    def flow_hops(self, wire: int) -> list[FlowHop]:
        return list(dict.fromkeys(flow_hops_in(self.witnesses[wire])))

    def ends_in_egress(self, wire: int) -> bool:
        """Its far router answers from the interface by which the probe would have left."""
        far, address, identity = self.far.item(wire), self.baseline.address, self.baseline.identity
        mates = [
            it for it in ix.partners(self._next, far) if share_a_link(address(far), address(it))
        ]
        # The way back in a loop comes by the same link too.
        return any(
            identity[it] != identity[self.near[wire]] and not self.joins(it, far) for it in mates
        )

    def _between(self, near: Array, far: Array, gap: Array) -> Array:
        return find(self._key, link_key(far, self.baseline.router[near], gap))

    def _find_witnesses(self) -> None:
        baseline, replies = self.baseline, self.baseline.index.replies
        sole = inverse(np.where(self.is_shared, NONE, self.far), len(baseline.router))
        cuts = replies.key.searchsorted(replies.key[::_REPLIES_AT_ONCE] >> 16 << 16)
        for bounds in pairwise([*cuts, len(replies.key)] if len(replies.flow_key) else []):
            part = slice(*bounds)  # a probe's repeats mostly follow one another
            rows = bounds[0] + run_starts(hashed(replies.key[part], replies.flow_key[part]))
            near, far, gap, *_ = flow_steps(replies, rows)
            self._offer(self._between(replies.address[near], replies.address[far], gap), far)
            rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
            self._offer(sole[replies.address[rows]], rows)
        # The flow that proved a link is the steadiest, and all that an older map has.
        table = baseline.index.passages
        hosts = np.ascontiguousarray(table.target).view(">u2")[7::8].astype(np.uint32)
        flow_hops = flow_hop_array(table.vantage, table.prefix, hosts << 16 | table.flow, table.hop)
        wires = self._between(table.near, table.far, table.gap)
        kept = (wires != NONE) & baseline.allows(flow_hops)
        self.witnesses[wires[kept], 0] = flow_hops[kept]
        self.witnesses["hop"] *= baseline.allows(self.witnesses.ravel()).reshape(-1, 2 * PLACES + 1)

    def _offer(self, wires: Array, rows: Array) -> None:
        """A reservoir sample, so that a busy wire's witnesses come from all over the round."""
        rows, wires = rows[wires != NONE], wires[wires != NONE]
        np.add.at(self._offered, wires, 1)
        is_drawn = self._random.random(len(wires)) * self._offered[wires] < DRAWN
        flow_hops, wires = self.baseline.flow_hops_of(rows[is_drawn]), wires[is_drawn]
        traits = flow_hops["vantage"], self.baseline.origin[flow_hops["prefix"]]
        for first, trait in zip((1, 1 + PLACES), traits, strict=True):
            self.witnesses[wires, first + (hashed(trait, wires) >> 40) % PLACES] = flow_hops
