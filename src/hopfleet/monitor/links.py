"""A sentinel on every wire, and what follows when its answer changes."""

import math
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Sequence
from itertools import cycle, filterfalse

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array, first_rows
from hopfleet.core.events import Event
from hopfleet.core.tasks import Task, Turnstile
from hopfleet.monitor import locating, stand_ins
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.blame import Blame
from hopfleet.monitor.courses import Course
from hopfleet.monitor.crossings import Crossings
from hopfleet.monitor.effects import Failure
from hopfleet.monitor.failures import Failures
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.inspections import Inspections
from hopfleet.monitor.locating import Loss
from hopfleet.monitor.reviews import Reviews
from hopfleet.monitor.sentinels import TICK_S, Gate, Sentinels
from hopfleet.monitor.visits import Visits
from hopfleet.monitor.wires import Wires

PERIOD_S, BUSY_PERIOD_S = 55.0, 15.0
BUSIEST, BUSY_SHARE = 0.1, 0.01  # of the wires, and of all paths: either makes a wire busy
MOST_CHECKS = 128  # at once
FIRST_WITNESSES, TRACED = 2, 3  # of a wire's flows: those asked ahead of the rest, and traced
RESTORED_AT_ONCE = 20
NEW_FLOWS = 6  # that look for a wire which its own have left
MOST_GREETED = 2000  # routers
MOST_WAIT_S = 8.0  # for the check of a wire at a tight router


class Links:
    """Sentinel n asks wire n's far end, and n + len(wires) its near one where that is needed.

    `suspect` is called with each flow that has left a wire for a reason that names no link.
    `strayed` holds the origins whose routes are known to have changed, and `is_cut_off` tells the
    flows that are known to be lost.
    """

    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        wires: Wires,
        impact: Impact,
        emit: Callable[[Event], None],
        suspect: Callable[[FlowHop, Address], None],
        strayed: Container[int],
        is_cut_off: Callable[[FlowHop], bool],
    ) -> None:
        self._prober, self._asker, self._wires, self._suspect = gate.prober, asker, wires, suspect
        visits = Visits(gate.prober, asker, wires.baseline)
        self._lost: dict[int, Loss] = {}
        inspections = Inspections(asker, wires, visits, self._lost)
        self._reviews = reviews = Reviews(gate.prober, asker, inspections, self._names_a_router)
        self.failures = Failures(gate.prober, asker, wires, impact, emit, self._revive_all, reviews)
        self._crossings = Crossings(gate.prober, asker, wires)
        self._blame = Blame(
            gate, asker, self._crossings, inspections, self.failures, self.sweep, self._revive
        )
        self._impact, self._share = impact, impact.share[wires.far]
        self._strayed, self._is_cut_off = strayed, is_cut_off
        self._turnstile = Turnstile(gate.prober.tasks, MOST_CHECKS)
        self._checks: dict[int, Task[None]] = {}
        self._lapsed: dict[int, set[FlowHop]] = {}  # witnesses that left while it still worked
        self.sentinels = it = Sentinels(gate, "sentinel", 2 * len(wires), self._alarm)
        it.expected[:], it.by_router[len(wires) :] = np.append(wires.far, wires.near), True
        it.period_s[:] = np.tile(np.where(self._is_favoured(), BUSY_PERIOD_S, PERIOD_S), 2)
        it.flow_hop[:] = np.tile(wires.first, 2)
        it.flow_hop["hop"][len(wires) :] -= 1 + wires.gap
        self._is_watched = is_watched = wires.first["hop"] > 0
        it.begin(np.flatnonzero(np.append(is_watched, is_watched & wires.needs_near)))
        gate.prober.tasks.spawn(visits.greet(self._busiest_routers()))

    async def sweep(self, wires: Iterable[int], since: float, in_turn: bool = False) -> list[Loss]:
        """Check those that have not been crossed `since`, and return the lost ones."""
        wires = list(wires)
        prober, tight, now = self._prober, self._wires.baseline.is_tight, self._prober.now
        checks = {
            it: prober.tasks.spawn(self._check_in_turn(it, now))
            if in_turn
            else self._check(it, now)
            for it in wires
            if self._is_in_doubt(it, since)
        }
        for wire, check in checks.items():
            if not (tight[self._wires.near[wire]] or tight[self._wires.far[wire]]):
                await check
            while not check.done and prober.now < now + MOST_WAIT_S:
                await prober.sleep(TICK_S)
        return [self._lost[each] for each in wires if each in self._lost]

    async def account_for(self, path: Collection[int], since: float) -> list[Loss]:
        """Return once any failure of a link on that path has been announced."""
        losses = await self.sweep(self._wires.on(path), since, in_turn=True)
        for explained in filter(None, [each.explained for each in losses]):
            await explained
        return losses

    def _is_favoured(self) -> Array:
        wires, listed = self._wires, self._wires.baseline.index.addresses.inventory != NONE
        is_favoured: Array = (self._share >= BUSY_SHARE) | listed[wires.near] | listed[wires.far]
        is_favoured[np.argsort(-self._share)[: int(BUSIEST * len(wires))]] = True
        return is_favoured

    def _busiest_routers(self) -> Iterator[tuple[list[FlowHop], Address]]:
        """Of those with several addresses or ways in, which it takes to tell that one is dead."""
        wires, baseline = self._wires, self._wires.baseline
        routers, ranked = baseline.router[wires.far], np.argsort(-self._share)
        has_several = wires.is_shared | (np.bincount(baseline.router)[routers] > 1)
        is_own = baseline.is_watching[wires.first["vantage"]] & self._is_watched
        ranked = ranked[(has_several & self._is_favoured() & is_own)[ranked]]
        for wire in ranked[np.sort(first_rows(routers[ranked]))][:MOST_GREETED].tolist():
            yield wires.flow_hops(wire), baseline.address(wires.far.item(wire))

    async def _names_a_router(self, loss: Loss) -> bool:
        return await self._blame.names_a_router(loss)

    def _rows(self, wire: int) -> list[int]:
        return [wire, wire + len(self._wires)][: 1 + self._wires.needs_near.item(wire)]

    def _normal_at(self, wire: int) -> float:
        return float(min(map(self.sentinels.normal_at.item, self._rows(wire))))

    def _alarm(self, row: int) -> None:
        self._prober.tasks.spawn(self._check_in_turn(row % len(self._wires), self._prober.now))

    async def _check_in_turn(self, wire: int, since: float) -> None:
        """A failure raises thousands of alarms, and is the busiest wire among them."""
        await self._turnstile.enter(-int(1e9 * self._share[wire]))
        if self._is_in_doubt(wire, since):
            await self._check(wire, since)
        elif wire not in self._lost:
            self.sentinels.begin(np.array(self._rows(wire)))
        self._turnstile.leave()

    def _is_in_doubt(self, wire: int, since: float) -> bool:
        return wire not in self._lost and self._normal_at(wire) < since and self._is_watched[wire]

    def _check(self, wire: int, seen_at: float) -> Task[None]:
        async def check() -> None:
            with self._asker.inquiry():
                loss = await self._examine(wire, seen_at)
            del self._checks[wire]
            if loss is None:
                return self.sentinels.begin(np.array(self._rows(wire)))
            self._lost[wire], self.sentinels.due[self._rows(wire)] = loss, math.inf
            loss.explained = self._prober.tasks.spawn(self._blame.explain(loss))
            self._prober.tasks.spawn(self._follow(loss))

        if wire not in self._checks:
            self._checks[wire] = self._prober.tasks.spawn(check())
        return self._checks[wire]

    async def _examine(self, wire: int, seen_at: float) -> Loss | None:
        """Look ever harder for a flow that crosses it, which becomes its sentinel."""
        wires, asker, crossings, began = self._wires, self._asker, self._crossings, self._prober.now
        own, far = self.sentinels.flow_hop_of(wire), wires.baseline.address(wires.far.item(wire))
        if await crossings.among(wire, asker.present([own])):
            self.sentinels.normal_at[self._rows(wire)] = began
            return None
        standing = asker.present([own, *self._standing(wire)]) or self._stand_ins(wire)
        standing = [*filterfalse(self._is_cut_off, standing)] or standing
        others = [
            each for each in asker.present([*standing, *wires.flow_hops(wire)]) if each != own
        ]
        found = await crossings.among(wire, tried := others[:FIRST_WITNESSES])
        found = found or await crossings.among(wire, (tried := others)[FIRST_WITNESSES:])
        courses = [] if found else await asker.traces(self._best_known(wire, standing)[:TRACED])
        # One origin's outage says nothing of a wire that other flows would get to.
        near, origin = wires.near.item(wire), wires.baseline.origin.item
        origins = {origin(each.flow_hop.prefix) for each in courses}
        if not (telling := _getting_to(near, courses)) and len(origins) == 1:
            further = _getting_to(near, await self._of_other_origins(wire, origins))
            telling = [each.at_far_end(wire) for each in further]
            standing = [each.flow_hop for each in telling] or standing
        courses = telling or courses
        found = found or [flow_hop for each in courses for flow_hop in each.crossings(wire)]
        # The map no longer tells who crosses a wire that flows have left before.
        pairs = standing + (
            [] if found or (standing and self._lapsed.get(wire)) else self._listing(wire)
        )
        found = found or await crossings.of_new_flows(wire, pairs, NEW_FLOWS)
        if found := found or await crossings.sighted(wire):
            self._move(wire, found[0], began)
            if own not in found and own in standing:
                lapsed = {*self._lapsed.get(wire, ()), own, *tried}.difference(found)
                self._lapsed[wire] = lapsed.intersection(wires.flow_hops(wire))
                self._suspect(own, far)
            return None
        heard = await asker.without_outages(courses)
        if not heard or all(locating.is_merely_mute(each, wire) for each in heard):
            return None
        deaf = {each.flow_hop.vantage for each in courses if each not in heard}
        flow_hops = [each for each in standing if each.vantage not in deaf] or [heard[0].flow_hop]
        pairs = [each for each in pairs if origin(each.prefix) not in self._strayed] or flow_hops[
            :1
        ]
        origins = {origin(each.prefix) for each in pairs}
        for course in await self._of_other_origins(wire, origins) if len(origins) == 1 else []:
            if found := course.crossings(wire):
                self._move(wire, found[0], began)
                return None
            if course.passes(near):
                origins.add(origin(course.flow_hop.prefix))
        return Loss(wires, wire, self._normal_at(wire), seen_at, flow_hops, heard, pairs, origins)

    async def _of_other_origins(self, wire: int, known: set[int]) -> list[Course]:
        """Their flows may have left only the hop that it was at."""
        wires, origin = self._wires, self._wires.baseline.origin.item
        mapped = wires.flow_hops(wire) + self._listing(wire)
        flow_hops = self._asker.present(self.failures.once_across(wire) + mapped)
        others = {origin(it.prefix): it for it in filterfalse(self._is_cut_off, flow_hops)}
        asked = [others[it] for it in others if it not in known and it not in self._strayed]
        return await self._asker.traces(asked[:TRACED])

    def _listing(self, wire: int) -> list[FlowHop]:
        """Some pairs that the map takes to cross it."""
        wires, asker = self._wires, self._asker
        flow_hops = self._impact.pairs_across(wires.far.item(wire), asker.senders, NEW_FLOWS)
        return stand_ins.across(wires, asker, wire, map(wires.baseline.flows.other, flow_hops))

    def _stand_ins(self, wire: int) -> list[FlowHop]:
        """For witnesses that are blocked or away: flows whose paths have no branch beside it, or
        else the same vantages' toward prefixes that are routed alike. Once flows have left a
        wire, neither they nor the map tell who crosses it."""
        wires, listing = self._wires, [] if self._lapsed.get(wire) else self._listing(wire)
        sure = [it for it in listing if stand_ins.must_cross(wires, wire, it)]
        return sure or stand_ins.across(wires, self._asker, wire, self._standing(wire))

    def _standing(self, wire: int) -> list[FlowHop]:
        return [
            each for each in self._wires.flow_hops(wire) if each not in self._lapsed.get(wire, ())
        ]

    def _move(self, wire: int, far: FlowHop, crossed_at: float) -> None:
        near = far.at(far.hop - 1 - self._wires.gap.item(wire))
        self.sentinels.flow_hop[[wire, wire + len(self._wires)]] = [far, near]
        self.sentinels.normal_at[self._rows(wire)] = crossed_at

    async def _follow(self, loss: Loss) -> None:
        """Find the cause, and then wait for the wire to come into use again."""
        far, met_at = self._wires.baseline.address(loss.far), self._prober.now
        if len(loss.origins) == 1:  # that origin's own change is the likelier cause
            self._suspect(loss.courses[0].flow_hop, far)
        with self._asker.inquiry():
            if loss.explained and not await loss.explained:
                self._suspect(loss.courses[0].flow_hop, far)
        self._prober.tasks.spawn(
            self._reviews.follow_idle(loss, self._stands, self._blame.reconsider)
        )
        for flow_hop in cycle(dict.fromkeys([*loss.flow_hops, *self._wires.flow_hops(loss.wire)])):
            await self._prober.sleep(self.sentinels.period_s.item(loss.wire))
            if not self._stands(loss):
                return
            crosses = await self._crossings.among(loss.wire, self._asker.present([flow_hop]))
            # A few flows' leaving is no proof, and the search for another wire may have met it.
            if crosses := crosses or await self._crossings.sighted(loss.wire, if_fresh=True):
                self._revive(loss, crosses)
            elif loss.sightings and loss.may_be_crossed:  # and so it may yet fail
                asked = self._asker.present(loss.sightings)
                if (
                    asked
                    and (it := await self._asker.result(asked[0], far))
                    and it.responder == far
                ):
                    met_at = it.time
                elif self._stands(loss):
                    self.sentinels.normal_at[self._rows(loss.wire)] = met_at
                    self._revive(loss)
                    self._alarm(loss.wire)

    def _stands(self, loss: Loss) -> bool:
        return self._lost.get(loss.wire) is loss

    def _revive(self, loss: Loss, crossing: Sequence[FlowHop] = ()) -> None:
        if self._stands(loss):
            if crossing:
                self._move(loss.wire, crossing[0], self._prober.now)
            del self._lost[loss.wire]
            self.sentinels.begin(np.array(self._rows(loss.wire)))

    def _revive_all(self, failure: Failure) -> None:
        for loss in failure.losses:
            self._revive(loss)
        self._prober.tasks.spawn(self._restore_witnesses(failure))

    async def _restore_witnesses(self, failure: Failure) -> None:
        listed = self._wires.baseline.listed
        for n, flow_hops in enumerate(list(filter(None, self._lapsed.values()))):
            flow_hops -= {each for each in flow_hops if failure.lies_on(listed(each))}
            if n % RESTORED_AT_ONCE == 0:
                await self._prober.sleep(0)

    def _best_known(self, wire: int, flow_hops: list[FlowHop]) -> list[FlowHop]:
        """First, each vantage's flow of which the round has measured both ends, and the most."""
        hops = {each: self._wires.baseline.measured(each) for each in flow_hops}
        gap = self._wires.gap.item(wire)
        flow_hops = sorted(
            flow_hops, key=lambda it: (it.hop - 1 - gap not in hops[it], -len(hops[it]))
        )
        firsts = {each.vantage: each for each in reversed(flow_hops)}
        return sorted(flow_hops, key=lambda each: firsts[each.vantage] != each)


def _getting_to(address: int, courses: list[Course]) -> list[Course]:
    """Those that are not lost before its router."""
    return [each for each in courses if each.meets(address) or not each.falls_short]
