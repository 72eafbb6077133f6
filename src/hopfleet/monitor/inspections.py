"""Whether a link or router that has lost its flows still works, by probes to its own addresses.

Routers keep a direct route to a working link's subnet, whatever its metric. So a probe to the
address at one end or the other crosses the link, if it gets to the router that lacks that address.
"""

from collections.abc import Container, Sequence
from dataclasses import dataclass
from enum import IntEnum
from itertools import cycle, islice, product
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import BLOCK_BYTES, POOL_HOSTS, Address, is_identity, share_a_link
from hopfleet.core.arrays import NONE
from hopfleet.core.probes import Method
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course
from hopfleet.monitor.visits import Visit, Visits
from hopfleet.monitor.wires import Wires

FIRST, FURTHER = 3, 8  # visits from vantages whose flows crossed a link, and from any
MOST_ADDRESSES = 6  # of one router that are visited
REFUSED_S = 3.5  # within which a neighbour gives up looking for it (RFC 4861)
AROUND = 8  # of the map's addresses, that show how a pool of links is cut up


class Health(IntEnum):
    BROKEN = 0
    UNTOLD = 1
    WORKS = 2


class Site(NamedTuple):
    """A link by its addresses, since the map may lack it."""

    near: Address
    far: Address
    gap: int
    flow_hops: Sequence[FlowHop]  # that crossed it, at its far end
    is_on_link: bool  # its far address is the link's own, and no loopback or egress
    courses: Sequence[Course] = ()  # where some of those flows go now
    opposite: Sequence[FlowHop] = ()  # that crossed it the other way

    @classmethod
    def of(cls, wires: Wires, wire: int, courses: Sequence[Course]) -> "Site":
        near, far = (wires.baseline.address(end.item(wire)) for end in (wires.near, wires.far))
        is_met = any(far in each.hops.values() for each in courses)
        flow_hops = [*(each.flow_hop for each in courses), *wires.flow_hops(wire)]
        is_on_link = not (is_met or wires.ends_in_egress(wire))
        back = wires.back(wires.near.item(wire), wires.far.item(wire))
        opposite = [at for each in back for at in wires.flow_hops(each)[:2]]
        return cls(near, far, wires.gap.item(wire), flow_hops, is_on_link, courses, opposite)


@dataclass(frozen=True)
class Finding:
    health: Health = Health.UNTOLD
    is_passable: bool = False  # probes to its far address end right after its near router
    is_gone: bool = False  # that address has ceased to answer, or has lost its route
    is_heard: bool = False  # any of them drew a reply


class Inspections:
    """`lost` holds the wires that have lost their flows."""

    def __init__(self, asker: Asker, wires: Wires, visits: Visits, lost: Container[int]) -> None:
        self._asker, self._wires, self._baseline = asker, wires, wires.baseline
        self._visits, self._lost = visits, lost

    async def of_link(self, site: Site, is_thorough: bool = False) -> Finding:
        if not (flow_hops := self._spread(site.flow_hops, FIRST)):
            return Finding()
        has_sibling, fars = self.has_sibling(site), {*self.addresses_of(site.far)}
        # In a bundle, even an idle one, a probe to any other address may take any member.
        own = {site.far, *self._mates(site)} if self.siblings(site) else None

        def crosses(it: Visit) -> bool:
            """A parallel link that is in use carries none back to a router that its flows pass."""
            before, is_there = it.hops.get(it.answered_at - 1 - site.gap), it.address in fars
            is_telling = not has_sibling or (it.flow_hop in flow_hops and not is_there)
            is_telling &= has_sibling or own is None or it.address in own
            return is_telling and self._are_one(before, site.near if is_there else site.far)

        def works() -> bool:
            is_back = not has_sibling and self._is_crossed_back(site, visits)
            return is_back or any(map(crosses, visits))

        asked = [Visit(at, site.far, is_patient=not n) for n, at in enumerate(flow_hops)]
        asked += self._visits.across(site.near, site.far) * (not has_sibling)
        if is_thorough:
            ends = self._mates(site) if has_sibling else self._further_addresses(site)
            asked += [Visit(flow_hops[0], each, is_patient=False) for each in ends]
        if is_thorough and not has_sibling:
            asked += [Visit(flow_hops[-1], it, Method.UDP, False) for it in (site.far, site.near)]
        visits = await self._visits.pay(asked, site.gap, crosses)
        if is_thorough and not (has_sibling or works()):
            # Where addresses are routed as their routers are, it depends on the flow and vantage.
            kinds = dict.fromkeys((it.address, it.method) for it in visits if it.answered_at)
            either = {address in fars: (address, method) for address, method in reversed(kinds)}
            others = [*site.opposite, *self._asker.from_elsewhere(flow_hops[0], FURTHER)]
            further = (
                *product(flow_hops, kinds),
                *product(self._spread(others, FURTHER), either.values()),
            )
            asked = [Visit(at, to, method, False) for at, (to, method) in further]
            asked += self._visits.across(site.near, site.far)
            visits += await self._visits.pay(asked, site.gap, crosses)
        if works():
            return Finding(Health.WORKS, is_passable=True, is_heard=True)
        return await self._read(site, [each for each in visits if each.address == site.far])

    def has_sibling(self, site: Site) -> bool:
        """Whether another link between its routers may be in use. That would carry the probes to
        the link's own addresses, if they outlast its failure."""
        is_mapped = any(each not in self._lost for each in self.siblings(site))
        return is_mapped or any(self._takes_sibling(site, each) for each in site.courses)

    def siblings(self, site: Site) -> list[int]:
        """The map's other wires between its routers."""
        wires, baseline = self._wires, self._baseline
        near, far = baseline.id(site.near), baseline.id(site.far)
        others = wires.after(near) if NONE not in (near, far) else ()
        alike = (wires.into(it) for it in others if it != far and self._may_be_one(it, far))
        own = (it for some in alike for it in some if wires.upstream[it] == baseline.router[near])
        return [each for each in own if not wires.ends_in_egress(each)]

    async def is_dead(self, sites: Sequence[Site], exits: Sequence[Site], is_cut: bool) -> bool:
        """Of the router that these links lead into and out of. None of its addresses answers, and
        that is not just its habit: it used to, or they have lost their routes, or it `is_cut`."""
        first, pay = sites[0], self._visits.pay
        known = [*dict.fromkeys([*(it.far for it in sites), *self.addresses_of(first.far)])]
        guessed = [address for each in exits[:2] for address in self._mates(each)]
        flow_hops = self._spread([at for each in sites for at in each.flow_hops[:2]], FIRST)
        asked = product(flow_hops[:1], dict.fromkeys([*known[:MOST_ADDRESSES], *guessed]))
        visits = await pay([Visit(at, to, wait_s=REFUSED_S) for at, to in asked], first.gap)
        routers, own = self._baseline.routers, [it for it in visits if it.address in known]
        if len({each.address for each in own}) < min(len(known), 2) or any(
            it.answered_at or routers(it.hops.values()) & routers([first.far]) for it in visits
        ):
            return False
        # Probes that all end at one neighbour show only that the link from there has failed.
        nears = routers(each.near for each in sites)
        if (
            len(nears) == 1
            and all(nears & routers([it.hops.get(it.top)]) for it in own if it.hops)
            and any(it.hops for it in own)
        ):
            return False
        if is_cut or self._visits.has_answered(first.far):
            return True
        return await self._have_lost_their_routes(first, visits)

    async def answers(self, site: Site) -> bool:
        """Whether the router at its far end does."""
        asked = product(
            self._spread(site.flow_hops, 1), self.addresses_of(site.far)[:MOST_ADDRESSES]
        )
        return any(it.answered_at for it in await self._visits.pay([Visit(*it) for it in asked]))

    def addresses_of(self, address: Address) -> list[Address]:
        """It, and the others of its router."""
        baseline, id = self._baseline, self._baseline.id(address)
        ids = np.flatnonzero(baseline.router == baseline.router[id]).tolist() * (id != NONE)
        others = (each for each in map(baseline.address, ids) if is_identity(each))
        return [*dict.fromkeys([address, *others])]

    def _further_addresses(self, site: Site) -> list[Address]:
        """The link's own, as far as they are known or can be guessed, and some of its routers'."""
        nears, fars = self.addresses_of(site.near), self.addresses_of(site.far)
        own = [it for ends in product(fars, nears) if share_a_link(*ends) for it in ends][:2]
        found = dict.fromkeys([*own, *self._mates(site), *fars[1:3], site.near])
        return [each for each in found if each != site.far]

    def _is_crossed_back(self, site: Site, visits: Sequence[Visit]) -> bool:
        """Whether both its addresses are now reached by one new way, and the near one a hop later.
        The far router then answers from an address that the map cannot know to be its own."""
        answered, mates = [each for each in visits if each.answered_at], self._mates(site)
        return any(
            there.flow_hop == back.flow_hop
            and back.answered_at == (hop := there.answered_at) + 1
            and there.hops.get(hop - 1) == back.hops.get(hop - 1) is not None
            and hop in back.hops
            and self._baseline.id(back.hops[hop]) == NONE
            for there in answered
            if there.address == site.far and there.flow_hop in site.flow_hops
            for back in answered
            if back.address in mates
        )

    async def _read(self, site: Site, visits: list[Visit]) -> Finding:
        """Those to its far address, when none has shown it to work."""

        def follows_near(visit: Visit, hop: int) -> bool:
            return self._are_one(visit.hops.get(hop - 1 - site.gap), site.near)

        passing = [
            it for it in visits if any(self._are_one(a, site.near) for a in it.hops.values())
        ]
        is_turned = bool(passing) and all(
            it.lacks_route or any(follows_near(it, hop) for hop in it.hops) for it in passing
        )
        is_gone = (site.is_on_link and not any(each.answered_at for each in visits)) and (
            (bool(passing) and self._visits.has_answered(site.far))
            or await self._have_lost_their_routes(site, visits)
        )
        is_turned &= site.is_on_link and not self._may_be_loopback(site)
        health = Health.BROKEN if is_gone or is_turned else Health.UNTOLD
        is_passable = any(follows_near(each, each.end) for each in visits)
        return Finding(health, is_passable, is_gone, is_gone or any(it.hops for it in visits))

    async def _have_lost_their_routes(self, site: Site, visits: Sequence[Visit]) -> bool:
        """Whether all end early, while the near router's address in their network is still routed.
        A filter, or a network that announces no such addresses, would stop both."""
        baseline = self._baseline

        # Past these, the flows go on toward the near router as before. Any other may have a link
        # to the far one.
        fars = baseline.identities([site.far])
        early = {
            it.hops.get(hop - 1)
            for it in site.courses
            for hop, id in it.ids.items()
            if it.listed.get(id, it.flow_hop.hop) < it.flow_hop.hop - site.gap
            if it.ids.get(hop - 1, NONE) != NONE
            if fars.isdisjoint(baseline.identity[self._wires.after(it.ids[hop - 1])].tolist())
        }

        def ends_early(it: Visit) -> bool:
            return it.lacks_route or not it.hops or it.hops[it.top] in early

        ids = [baseline.id(site.near), baseline.id(site.far)]
        are_listed = NONE not in ids and all(baseline.index.addresses.inventory[ids] != NONE)
        is_alike = are_listed or site.near[:BLOCK_BYTES] == site.far[:BLOCK_BYTES]
        if not (is_alike and visits and all(map(ends_early, visits))):
            return False
        at = visits[0].flow_hop
        # The map's address of it may have gone with another link.
        met = (
            Visit(it.flow_hop.at(hop), address)
            for it in site.courses
            for hop, address in it.hops.items()
            if self._are_one(address, site.near)
        )
        usual = Visit(at.at(at.hop - 1 - site.gap), site.near)
        controls = await self._visits.pay([next(met, usual)])
        least = min(max(each.top for each in visits) + 2, at.hop - 1 - site.gap)
        return any(it.answered_at or it.end >= least > 1 for it in controls)

    def _may_be_loopback(self, site: Site) -> bool:
        """The route to one follows the metrics. Unless its router answers from other addresses
        too, or the link's other end is known, nothing tells it from a link's own."""
        wires, far = self._wires, self._baseline.id(site.far)
        if far == NONE or any(share_a_link(it, site.far) for it in self.addresses_of(site.near)):
            return False
        onward, into = {*wires.after(far)}, wires.far[wires.at(far)[0]]
        is_passed = any(not onward.isdisjoint(each.ids.values()) for each in site.courses)
        return not is_passed and bool((into == far).all())

    def _takes_sibling(self, site: Site, course: Course) -> bool:
        baseline, far = self._baseline, self._baseline.id(site.far)
        identities = baseline.identities
        for hop in (it + 1 + site.gap for it in course.hops):
            before, address = course.hops[hop - 1 - site.gap], course.hops.get(hop)
            if before != site.near and not identities([before]) & identities([site.near]):
                continue
            if baseline.id(address) != NONE and far != NONE:
                is_alike = bool(identities([address]) & identities([site.far]))
            else:
                then = course.ids.get(hop + 1)
                is_alike = then is None or far == NONE or then in self._wires.after(far)
            if is_alike:
                return True
        return False

    def _mates(self, site: Site) -> list[Address]:
        """What the near router's address on the link is, or else may be."""
        baseline, far, near = self._baseline, site.far, self._baseline.id(site.near)
        at = int(baseline.index.addresses.address.searchsorted(far))
        ids = range(max(at - AROUND, 0), min(at + AROUND, len(baseline.router)))
        pool = {id: it for id in ids if (it := baseline.address(id))[:8] == far[:8] and it != far}
        if not site.is_on_link or site.gap:
            return []
        if known := [id for id, it in pool.items() if share_a_link(it, far)]:
            own = (id for id in known if near != NONE and self._may_be_one(id, near))
            return [pool[id] for id in own] or [pool[id] for id in known if len(known) == 1]
        if int.from_bytes(far[8:]) >= POOL_HOSTS.stop:
            return []
        # In a pool of /127s, the other end of a /126 would be on the next link.
        is_wide = all(it[15] & 3 in (1, 2) for it in (far, *pool.values()))
        return [far[:15] + bytes([far[15] ^ mask]) for mask in (1, 3)[: 1 + is_wide]]

    def _may_be_one(self, one: int, other: int) -> bool:
        return bool(self._baseline.identity[one] == self._baseline.identity[other])

    def _are_one(self, heard: Address | None, address: Address) -> bool:
        """A router also has the other end of each link that leaves it."""
        wires, baseline, id = self._wires, self._baseline, self._baseline.id(address)
        if heard is None or heard == address or id == NONE:
            return heard == address
        if baseline.id(heard) != NONE:
            return baseline.routers([heard]) == baseline.routers([address])
        exits = (it for it in wires.after(id) if wires.are_mates(heard, baseline.address(it)))
        return any(not wires.is_veiled(wires.into(each)[0]) for each in exits)

    def _spread(self, flow_hops: Sequence[FlowHop], count: int) -> list[FlowHop]:
        """So many, from as many vantages as can be."""
        senders, sender = {*self._asker.senders}, self._baseline.sender.item
        firsts: dict[int, FlowHop] = {}
        for each in (it for it in flow_hops if sender(it.vantage) in senders):
            firsts.setdefault(each.vantage, each)
        return [*islice(cycle(firsts.values()), count)]
