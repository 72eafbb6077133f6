"""The last map, as far as today's job allows its probes to be sent again. All ids are the map's."""

from collections import Counter
from collections.abc import Iterable, Sequence
from enum import IntEnum
from random import Random
from typing import NamedTuple, TypeAlias

import numpy as np

from hopfleet.core.addresses import BLOCK_BYTES, Address, parse, text
from hopfleet.core.arrays import NONE, Array, components, find, inverse, octets, packed, strings
from hopfleet.core.events import Witness
from hopfleet.core.findings import NO_PREFIX, Ending, LimitKind
from hopfleet.core.job import Job, Prefix
from hopfleet.core.prefix_table import keys_of
from hopfleet.core.probes import Outcome, steady_flow
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.limits import read_limits
from hopfleet.maps.listed import listed
from hopfleet.maps.paths import infer, replies_of
from hopfleet.maps.reader import Map
from hopfleet.planner.probing import Flow, Flows

FLOW_HOP = np.dtype([("vantage", "i2"), ("prefix", "i4"), ("key", "u4"), ("hop", "i2")])

LOOP_HOPS = 4  # past the last one, that a probe may go into a loop: some double it at each turn

TIGHT_RATE = 5.0  # replies a second, below which a router is spared what can be left out

NO_ROUTE_CODES = 0, 6  # of an Unreachable: there is none, or one that rejects

Hops: TypeAlias = dict[int, Address]  # the routers of one flow, by hop


class End(IntEnum):
    """What comes after a flow's last router."""

    DARK = 0  # or a refusal that is not for want of a route, since those come and go
    REACHED = 1
    NO_ROUTE = 2
    LOOP = 3


def ends_by(ending: Array, code: Array) -> Array:
    lacks_route = (ending == Ending.UNREACHABLE) & np.isin(code, NO_ROUTE_CODES)
    cases = [ending == Ending.REACHED, lacks_route, ending == Ending.LOOP]
    return np.select(cases, [End.REACHED, End.NO_ROUTE, End.LOOP], End.DARK).astype(np.int8)


class FlowHop(NamedTuple):
    """One hop of one flow. In an array of FLOW_HOP, hop 0 marks an empty place."""

    vantage: int
    prefix: int
    key: int  # as in `Flow.key`
    hop: int

    def at(self, hop: int) -> "FlowHop":
        return self._replace(hop=hop)


def flow_hops_in(array: Array) -> list[FlowHop]:
    return [FlowHop(*each) for each in array[array["hop"] > 0].tolist()]


def flow_hop_array(*columns: Array) -> Array:
    return np.asarray(np.rec.fromarrays(columns, dtype=FLOW_HOP))


class Baseline:
    def __init__(self, job: Job, last: Map) -> None:
        self.map, self.index, self.job = last, last.index, job
        index, table = last.index, last.index.prefixes
        self.started, self.finished = last.manifest.started, last.manifest.finished
        vantages, prefixes = last.ids_of(job)
        # Another source or protocol makes other flows, which the map knows nothing of.
        is_same = job.settings.protocol == last.settings.protocol
        sources = {(each.name, each.address) for each in last.vantages if is_same}
        vantages[[(each.name, each.address) not in sources for each in job.vantages]] = NONE
        self.sender = inverse(vantages, len(last.vantages))  # each vantage's id in the job
        self.is_watching = np.ones(len(last.vantages), bool)  # by vantage: it sends sentinels
        self.target = inverse(prefixes, len(table.key))  # and each prefix's
        self.flows = _Flows(job, self.sender, self.target)
        # By address. Those of one `router` surely are; those of one `identity` may be.
        self.router = _grouped(index.addresses.router, index.nodes.node)
        self.identity = _grouped(self.router, index.identities.identity)
        is_mixed = index.links.doubt == ix.PER_PACKET
        self.wavers = np.bincount(index.links.far[is_mixed], minlength=len(self.router)) > 0
        self.rate = self._rates()
        self.is_tight = self.rate < job.settings.budget.rate
        self.end = ends_by(table.ending, table.code)  # by prefix, for the vantage that traced it
        self._watched_end = ends_by(index.watched_ends.ending, index.watched_ends.code)
        self._asn = asn = last.announcements.of_targets(np.arange(len(table.key)))
        # By prefix: its routing class, and its AS or else, below 0, what stands for one.
        self.routing_class, loose = (tree := table.tree.copy()), np.flatnonzero(table.tree == NONE)
        _, firsts, alike = np.unique(asn[loose], return_index=True, return_inverse=True)
        tree[loose] = loose[firsts[alike]]
        self.origin = np.where(asn > 0, asn.astype(np.int64), -1 - self._networks())

    def _networks(self) -> Array:
        """By prefix: the first that its tree, its base or its last hop's block ties it to."""
        table, addresses, tree = self.index.prefixes, self.index.addresses, self.routing_class
        blocks = strings(octets(addresses.address)[:, :BLOCK_BYTES])
        block = blocks.searchsorted(blocks)
        is_telling = 2 * np.bincount(block, addresses.seen)[block] < addresses.seen.sum()
        ended = np.flatnonzero((table.last_hop != NONE) & (self._asn == 0))
        owners = np.where(is_telling, block, self.identity)[table.last_hop[ended]]
        ends = np.arange(len(tree))
        ends[ended] = ended[inverse(owners, len(block))[owners]]
        return _grouped(tree, np.where(table.base == NONE, tree, table.base), ends)

    def _rates(self) -> Array:
        """By address: its router's, as listed or learned."""
        rates = np.full(len(self.router), self.job.settings.budget.rate)
        for router in self.job.inventory:
            rates[[*self.identities(router.addresses)]] = router.budget.rate
        for address, kind, rate, _ in read_limits(self.map.directory):
            if rate and kind != LimitKind.UNREACHABLES:
                rates[[*self.identities([address])]] = rate
        return rates.take(self.identity)

    def allows(self, flow_hops: Array) -> Array:
        """The operator may have chosen another address, and then the old one is off limits."""
        targets, target = self.job.targets, self.target[flow_hops["prefix"]]
        old = octets(self.index.prefixes.address[flow_hops["prefix"]]).view(">u8")
        new = targets.address[target].view(">u8")
        differing = (old[:, 1] >> 16 << 16 | flow_hops["key"] >> 16) ^ new[:, 1]
        is_near = (old[:, 0] == new[:, 0]) & (differing >> targets.free_bits[target] == 0)
        allowed: Array = is_near & (target != NONE) & (self.sender[flow_hops["vantage"]] != NONE)
        table, prefix = self.index.prefixes, flow_hops["prefix"]
        allowed &= ~table.loops(prefix) | (flow_hops["hop"] - LOOP_HOPS <= table.hop[prefix])
        return allowed

    def flow_hops_of(self, rows: Array) -> Array:
        """Of these replies."""
        key, flows = self.index.replies.key[rows], self.index.replies.flow_key[rows]
        return flow_hop_array(ix.vantage_of(key), ix.high(key), flows, ix.hop_of(key))

    def address(self, id: int) -> Address:
        return self.index.addresses.address[id : id + 1].tobytes()

    def id(self, address: Address | None) -> int:
        if address is None:
            return NONE
        id = int(self.index.addresses.address.searchsorted(address))
        return id if self.address(id) == address else NONE

    def identities(self, addresses: Iterable[Address | None]) -> set[int]:
        """Of those that the map has."""
        return {int(self.identity[id]) for id in map(self.id, addresses) if id != NONE}

    def routers(self, addresses: Iterable[Address | None]) -> set[int]:
        return {int(self.router[id]) for id in map(self.id, addresses) if id != NONE}

    def measured(self, flow_hop: FlowHop) -> Hops:
        """What the round heard from this very flow."""
        replies, rows = self.index.replies, self._replies_of(flow_hop)
        addresses = packed(self.index.addresses.address[replies.address[rows]])
        return dict(zip(replies.hop(rows).tolist(), addresses, strict=True))

    def own_flow(self, vantage: int, prefix: int) -> FlowHop:
        """The steady one to the target's own address, at the prefix's last hop."""
        target = self.index.prefixes.address[prefix : prefix + 1].tobytes()
        key = int.from_bytes(target[14:]) << 16 | steady_flow(target)
        return FlowHop(vantage, prefix, key, max(self.index.prefixes.hop.item(prefix), 1))

    def measured_end(self, vantage: int, prefix: int) -> End | None:
        """None unless the round has seen it from this vantage."""
        index, pair = self.index, ix.pair_key(np.array([prefix]), np.array([vantage]))
        row, end = find(index.watched_ends.key, pair)[0], End(self.end[prefix])
        if row != NONE and index.watched_ends.ending[row] != ix.NO_ENDING:
            return End(self._watched_end[row])
        has_arrived = end is End.REACHED and find(index.arrivals.key, pair)[0] != NONE
        return end if has_arrived or index.prefixes.vantage[prefix] == vantage else None

    def furthest(self, flow_hop: FlowHop) -> int:
        """The last hop from which any flow of its pair had an answer."""
        replies = self.index.replies
        rows = replies_of(replies, *_pairs([flow_hop]))[1]
        return int(replies.hop(rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]).max(initial=0))

    def times_ms(self, flow_hop: FlowHop) -> list[float]:
        """Its round trips in the round."""
        replies, rows = self.index.replies, self._replies_of(flow_hop)
        return [*replies.rtt_ms[rows[replies.hop(rows) == flow_hop.hop]].tolist()]

    def _replies_of(self, flow_hop: FlowHop) -> Array:
        replies = self.index.replies
        rows = replies_of(replies, *_pairs([flow_hop]))[1][: len(replies.flow_key)]
        is_hop = replies.outcome(rows) == Outcome.TIME_EXCEEDED
        return np.compress(is_hop & (replies.flow_key[rows] == flow_hop.key), rows)

    def prefix_text(self, prefix: int) -> str:
        return self.map.prefix_texts(np.array([prefix]))[0]

    def prefix_id(self, prefix: str) -> int:
        network, length = prefix.split("/")
        return int(self.map.exact(keys_of([Prefix(parse(network), int(length))]))[0])

    def asn(self, prefix: int) -> int | None:
        return int(self._asn[prefix]) or None

    def origin_name(self, prefix: int) -> str:
        origin = int(self.origin[prefix])
        return f"AS{origin}" if origin > 0 else self.prefix_text(-1 - origin)

    def listed(self, flow_hop: FlowHop) -> dict[int, int]:
        """The addresses on any branch of its pair's path, each with its nearest hop."""
        places, addresses = listed(infer(self.index, *_pairs([flow_hop])))
        return dict(zip(addresses[::-1].tolist(), (places[::-1] + 1).tolist(), strict=True))

    def sure(self, listed: dict[int, int]) -> Hops:
        """The hops of a path at which it has no branches."""
        widths = Counter(listed.values())
        return {hop: self.address(id) for id, hop in listed.items() if widths[hop] == 1}

    def witness(self, flow_hop: FlowHop, address: Address) -> Witness:
        name, flow = self.map.vantages[flow_hop.vantage].name, self.flows.of_key(*flow_hop[:3])
        probe = text(flow.target), flow.number, flow_hop.hop
        return Witness(name, *probe, text(address), prefix=self.prefix_text(flow_hop.prefix))

    def flow_hops_for(self, flows: Iterable[tuple[FlowHop, Witness]]) -> dict[FlowHop, Witness]:
        """Those that can still be sent, at their witnesses' hops."""
        return {flow.at(each.hop): each for flow, each in flows if self.is_allowed(flow)}

    def flow_of(self, witness: Witness) -> FlowHop:
        """Its prefix is NONE unless that still has its target: a covering one has another."""
        flow = self.flow_near(witness)
        own = self.index.prefixes.address[flow.prefix : flow.prefix + 1].tobytes()
        return flow if own[:14] == parse(witness.target)[:14] else flow._replace(prefix=NONE)

    def flow_near(self, witness: Witness) -> FlowHop:
        """Toward whichever prefix now covers its target."""
        target, vantage = parse(witness.target), self.map.vantage_ids.get(witness.vantage, NONE)
        prefix = int(self.map.longest(keys_of([Prefix(target, 128)]))[0])
        return FlowHop(vantage, prefix, int.from_bytes(target[14:]) << 16 | witness.flow, 1)

    def is_allowed(self, flow_hop: FlowHop) -> bool:
        return NONE not in flow_hop and bool(self.allows(np.array([flow_hop], FLOW_HOP))[0])


class _Flows(Flows):
    """They belong to no prefix of a running round, and their results enter no map."""

    def __init__(self, job: Job, sender: Array, target: Array) -> None:
        super().__init__(job, Random(job.settings.seed))
        self._sender, self._target = sender, target

    def of_key(self, vantage: int, prefix: int, key: int, rank: int = 0) -> Flow:
        flow = super().of_key(self._sender.item(vantage), self._target.item(prefix), key, rank)
        flow.prefix, flow.purpose = NO_PREFIX, None
        return flow

    def other(self, flow_hop: FlowHop) -> FlowHop:
        """The same hop of a new flow of its pair."""
        key = self.keys(self._target[flow_hop.prefix : flow_hop.prefix + 1])
        return flow_hop._replace(key=key.item())


def _pairs(flow_hops: Sequence[FlowHop]) -> tuple[Array, Array]:
    return np.array([each.vantage for each in flow_hops]), np.array(
        [each.prefix for each in flow_hops]
    )


def _grouped(*lowest: Array) -> Array:
    """The union of groupings of all addresses. An older map may lack some."""
    members = np.concatenate([np.arange(len(each)) for each in lowest])
    return components(len(lowest[0]), members, np.concatenate(lowest))
