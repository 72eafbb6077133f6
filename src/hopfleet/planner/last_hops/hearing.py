"""Whether a vantage that has found dark ends could have heard any other ending.

A filter may admit Time Exceeded, and keep out routers' refusals, hosts' answers or both. Most
vantages soon hear each kind. One that has not is sent toward *beacons*, the prefixes at which
others did. While no beacon is known, other vantages try its dark ends.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Container
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Task
from hopfleet.evidence.ends import End
from hopfleet.evidence.trace import distance, is_from_host
from hopfleet.planner import constants
from hopfleet.planner.blocks import ALLOCATION_BITS
from hopfleet.planner.last_hops.vantages import Vantages
from hopfleet.planner.probing import Flow, Flows, Prober

PATIENCE_S = 8.0  # in which a vantage may yet hear an answer unasked, as a late refusal
MOST_BEACONS, AT_ONE_ROUTER = 64, 4  # of each kind
TRIES = 6  # that all draw nothing, while the beacons' own vantages are answered
SCOUTS, MOST_SCOUTED = 2, 500  # other vantages for a dark end, and such ends in a shard

_MISSED = {Ending.UNREACHABLE: "routers' Unreachables", Ending.REACHED: "targets' answers"}


class _Beacon(NamedTuple):
    prefix: int
    end: End
    stranger: Address | None = None  # who refused a scout, if not that end's own address


class Hearing:
    def __init__(
        self,
        prober: Prober,
        flows: Flows,
        vantages: Vantages,
        router: Callable[[Address], Address],
        leading_on: Container[Address],
        reviewed: Container[int],
    ) -> None:
        self._prober, self._flows, self._random = prober, flows, flows.random
        self._vantages, self._router, self._leading_on = vantages, router, leading_on
        self._reviewed = reviewed  # the keys of what a predecessor has finished
        self._heard: dict[Ending, set[int]] = {kind: set() for kind in _MISSED}
        self._deaf: dict[Ending, set[int]] = {kind: set() for kind in _MISSED}
        self._beacons: dict[Ending, list[_Beacon]] = {kind: [] for kind in _MISSED}
        self._at: Counter[tuple[Ending, Address | None]] = Counter()  # beacons, by last hop
        self._spent: defaultdict[int, set[_Beacon]] = defaultdict(set)  # that told it nothing
        # By vantage that has yet to hear some kind: its dark ends that no other has tried.
        self._dark: dict[int, dict[int, End]] = {}
        self.refused_late: set[Address] = set()  # targets, which only seem to be dark
        self._scouted, self._is_due = 0, False
        self._task: Task[None] | None = None

    def take_reply(self, flow: Flow, reply: Result) -> None:
        """The filter may lie past the vantage's own routers."""
        if (kind := _kind(reply)) and distance(reply) > constants.OWN_HOPS:
            self._prove(flow.vantage, kind)

    def take_end(self, prefix: int, end: End, former: End | None) -> None:
        if former and former.ending in _MISSED and former.ending is not end.ending:
            self._withdraw(_Beacon(prefix, former))
        if end.ending in _MISSED:
            self._prove(end.vantage, end.ending)
            self._add(_Beacon(prefix, end))
        elif end.ending is Ending.DARK and self._lacking(end.vantage):
            self._dark.setdefault(end.vantage, {})[prefix] = end
            self._stir()

    def review_beacons(self) -> None:
        """A router that leads on may have stopped only the scout."""
        for beacon in [b for b in self._beacons[Ending.UNREACHABLE] if self._is_a_stop(b)]:
            self._withdraw(beacon)

    def _is_a_stop(self, beacon: _Beacon) -> bool:
        return beacon.stranger in self._leading_on

    async def finish(self) -> None:
        """Until the vantage of each dark end so far has been judged."""
        while self._task and not self._task.done:
            await self._task

    def _lacking(self, vantage: int) -> list[Ending]:
        return [k for k in _MISSED if not (vantage in self._heard[k] or vantage in self._deaf[k])]

    def _prove(self, vantage: int, kind: Ending) -> None:
        if vantage not in self._heard[kind]:
            self._heard[kind].add(vantage)
            self._deaf[kind].discard(vantage)
            if self._vantages.deaf:
                self._tell(vantage)

    def _tell(self, vantage: int) -> None:
        missed = " or ".join(_MISSED[kind] for kind in _MISSED if vantage in self._deaf[kind])
        why = f"it does not hear the {missed} that others do, so they find how paths end"
        self._prober.flag(vantage, "hearing", why if missed else None)
        self._vantages.deaf = set()
        for kind, deaf in self._deaf.items():
            # Where most are, ends would go from one deaf vantage to the next.
            unproved = {*self._prober.alive} - self._heard[kind]
            self._vantages.deaf |= deaf | unproved if len(deaf) > len(self._heard[kind]) else deaf

    def _add(self, beacon: _Beacon) -> None:
        kind, last_hop, _, _ = beacon.end
        if len(self._beacons[kind]) < MOST_BEACONS and self._at[kind, last_hop] < AT_ONE_ROUTER:
            self._beacons[kind].append(beacon)
            self._at[kind, last_hop] += 1
            if self._dark:
                self._stir()

    def _withdraw(self, beacon: _Beacon) -> None:
        """It was an outage's, or a stop's. Whoever has failed at it is judged again."""
        if beacon in (beacons := self._beacons[kind := beacon.end.ending]):
            beacons.remove(beacon)
            self._at[kind, beacon.end.last_hop] -= 1
            for vantage in [each for each in self._deaf[kind] if beacon in self._spent[each]]:
                self._deaf[kind].remove(vantage)
                self._tell(vantage)
                self._dark.setdefault(vantage, {})
                self._stir()

    def _stir(self) -> None:
        self._is_due = True
        if not self._task or self._task.done:
            self._task = self._prober.tasks.spawn(self._run())

    async def _run(self) -> None:
        while self._is_due:
            await self._prober.sleep(PATIENCE_S)
            self._is_due = False
            self._dark = {v: ends for v, ends in self._dark.items() if self._lacking(v)}
            await self._prober.tasks.gather(
                self._examine(vantage, kind)
                for vantage in sorted(self._dark.keys() & self._prober.alive)
                for kind in self._lacking(vantage)
            )

    async def _examine(self, vantage: int, kind: Ending) -> None:
        tasks, spent = self._prober.tasks, self._spent[vantage]
        if beacons := [each for each in self._beacons[kind] if each not in spent]:
            beacons = self._random.sample(beacons, min(len(beacons), TRIES))
            await self._test(vantage, kind, beacons)
            spent.update(beacons)
            self._is_due |= kind in self._lacking(vantage)
        elif not self._beacons[kind]:
            ends = list(self._dark[vantage].items())[: MOST_SCOUTED - self._scouted]
            self._scouted += len(ends)
            self._dark[vantage] = {}
            await tasks.gather(self._scout(*each) for each in ends)

    async def _test(self, vantage: int, kind: Ending, beacons: list[_Beacon]) -> None:
        tasks, since = self._prober.tasks, self._prober.now
        tries = [beacons[n % len(beacons)] for n in range(TRIES)]
        silent = list[_Beacon]()
        for wave in tries[:1], tries[1:]:
            results = await tasks.gather(self._ask(vantage, each) for each in wave)
            if vantage in self._heard[kind]:
                return
            silent += [b for b, it in zip(wave, results, strict=True) if it and not it.responder]
        # An outage may have made the beacon, or may hide it now.
        controls = await tasks.gather(self._ask(each.end.vantage, each) for each in silent)
        if 2 * sum(_kind(each) is kind for each in controls if each) < TRIES:
            return
        was_up = await self._vantages.was_hearing(self._flow(vantage, beacons[0].prefix), since)
        if was_up and vantage not in self._heard[kind] and {*silent} <= {*self._beacons[kind]}:
            self._deaf[kind].add(vantage)
            self._tell(vantage)

    async def _scout(self, prefix: int, end: End) -> None:
        """Each vain try is saved, since a shard may live for less long than all of them take."""
        trusted = (each for each in self._vantages.trusted() if each != end.vantage)
        keys = {each: hash((prefix, end.vantage, end.hop, each)) for each in trusted}
        others = [each for each, key in keys.items() if key not in self._reviewed]
        left = max(SCOUTS - (len(keys) - len(others)), 0)
        for vantage in self._random.sample(others, min(len(others), left)):
            if self._flows.address(prefix) in self.refused_late:
                return None
            reply = await self._ask(vantage, _Beacon(prefix, end))
            if reply and (kind := _kind(reply)) and self._is_from_the_end(reply, end):
                is_known = kind is Ending.REACHED or reply.responder == end.last_hop
                theirs = end._replace(ending=kind, vantage=vantage)
                beacon = _Beacon(prefix, theirs, None if is_known else reply.responder)
                if not self._is_a_stop(beacon):
                    return self._add(beacon)
            if reply:
                self._prober.note("searched", [keys[vantage]])

    def _is_from_the_end(self, reply: Result, end: End) -> bool:
        """As far as addresses tell."""
        sender, last_hop, size = reply.responder, end.last_hop, constants.NETWORK_BYTES
        if not (sender and last_hop):
            return False
        is_inside = sender.startswith((last_hop[:size], reply.target[: ALLOCATION_BITS // 8]))
        is_last_hop = self._router(sender) == self._router(last_hop)
        return distance(reply) > constants.OWN_HOPS and (is_inside or is_last_hop)

    async def _ask(self, vantage: int, beacon: _Beacon) -> Result | None:
        """Far past its end."""
        prefix, (ending, last_hop, hop, _), _ = beacon
        flow, hop = self._flow(vantage, prefix), max(hop, constants.FIRST_GUESS)
        hop = min(hop + constants.LONG_LOOK, constants.LONGEST_PATH)
        chance = 1.0 if ending is Ending.UNREACHABLE else constants.LATE_SHARE
        footprint, like = [(last_hop, chance), (None, 1 - chance)], ("hearing", ending)
        result = await self._prober.probe(flow, hop, footprint, like, constants.DISCOVERY_S)
        if result:
            self.take_reply(flow, result)
        return result

    def _flow(self, vantage: int, prefix: int) -> Flow:
        flow = self._flows.steady(vantage, prefix, 0)
        flow.purpose = Purpose.LINK  # the prefix's paths may have been traced long ago
        return flow


def _kind(reply: Result) -> Ending | None:
    if reply.outcome not in (Outcome.UNREACHABLE, Outcome.REACHED):
        return None
    return Ending.REACHED if is_from_host(reply) else Ending.UNREACHABLE
