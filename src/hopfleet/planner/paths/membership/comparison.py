"""Prefixes against one tree. Routing follows the destination, so one that gets the usual answer at
a place shares that part of the tree. One that does not is a *stranger*."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import NamedTuple, TypeAlias

import numpy as np

from hopfleet.core.addresses import is_identity
from hopfleet.core.arrays import Array
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group, Task, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.allowance import can_give
from hopfleet.planner.last_hops import End
from hopfleet.planner.model.graph import Interface
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.membership.contrast import Contrast, Test
from hopfleet.planner.paths.membership.places import Answer, Panel, Part, Place
from hopfleet.planner.paths.membership.table import Table
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Unsent

SUSPECTS_AT_ONCE = 4  # and more in a large block; the first stranger accounts for most others
FIRST_SIFTED = 256  # prefixes, by which a difference has shown how common it is
IDLE_S = 10.0
COHORTS_AT_ONCE = 4  # so that this is known before many more are asked


@dataclass(eq=False)
class Difference:
    """One way in which prefixes differ from the tree. Any one of its tests tells."""

    tests: list[Test]
    widened: Task[float] | None = None  # gives the share of the places that show it
    asked: int = 0
    found: int = 0


class Sign(NamedTuple):
    """A router that a prefix seems to pass, and the tree does not."""

    prefix: int
    vantage: int
    hop: int
    at: Interface


_Found: TypeAlias = dict[int, Difference]


@dataclass(eq=False)
class _Cohort:
    """Prefixes that have passed so far."""

    prefixes: Array
    sifted: int = 0  # differences

    def drop(self, found: _Found) -> None:
        if found:
            self.prefixes = self.prefixes[[each not in found for each in self.prefixes.tolist()]]


class Comparison:
    """For about so many `prefixes`. Until an outer one is `closed`, it also mends the tree."""

    def __init__(self, tracer: Tracer, table: Table, tree: Tree, part: Part, prefixes: int) -> None:
        self._tracer, self._table, self._tree, self._size = tracer, table, tree, prefixes
        self._panel = Panel(tracer, tree, part)
        self._contrast = Contrast(tracer, tree, self._panel, prefixes)
        if part is Part.OUTER and not tree.loops:
            self._contrast.mending = Group(tracer.tasks)
        self._gate = Turnstile(tracer.tasks, SUSPECTS_AT_ONCE + math.isqrt(prefixes) // 2)
        self._differences: list[Difference] = []
        self._foreign: dict[tuple[Place, Answer], Difference] = {}
        self._passed: list[_Cohort] = []
        self._looked = 0, 0  # the first so many have been sifted by so many differences
        self._screens: list[Task[None] | Task[bool]] = []
        self._is_inner = part is Part.INNER
        self._last_hops: Task[None] | None = None

    async def strangers(self, ends: Mapping[int, End], signs: Sequence[Sign] = ()) -> _Found:
        """Among these prefixes, and among earlier ones if these show a new difference."""
        tasks, found = self._tracer.tasks, _Found()
        cohort = _Cohort(np.array([each for each in ends if each != self._tree.prefix], np.int64))
        screen = tasks.spawn(self._screen(found, cohort, ends, signs))
        self._screens = [*(each for each in self._screens if not each.done), screen]
        await screen
        tasks.spawn(self._rest(screen))
        self._passed.append(cohort)
        while due := self._unsifted():
            self._passed = [k for k in self._passed if k.sifted == len(self._differences)]
            await tasks.each(reversed(due), partial(self._sift, found), COHORTS_AT_ONCE)
            self._passed += due
        return found

    def _unsifted(self) -> list[_Cohort]:
        """A large origin has thousands, so only a new difference makes it look at all again."""
        known = len(self._differences)
        first = self._looked[0] if self._looked[1] == known else 0
        due = [each for each in self._passed[first:] if each.sifted < known]
        self._looked = 0 if due else len(self._passed), known
        return due

    async def fits(self, prefix: int) -> bool:
        """Whether a first look shows no difference. The prefix does not become a member."""
        self._panel.extend()
        odd: list[tuple[Place, list[Answer]]] = []

        def on_odd(place: Place, flow: Flow) -> None:
            odd.append((place, [self._contrast.hear(place, flow)]))

        async def is_explained(place: Place, met: list[Answer]) -> bool:
            with suppress(Unsent):
                return await self._contrast.explains(prefix, place, met)
            return False

        await self._table.ask(self._tree, *self._panel.draw(np.full(2, prefix)), on_odd)
        return all(await self._tracer.tasks.gather(is_explained(*each) for each in odd))

    def take_in(self, difference: Difference) -> None:
        """Walks guess least well where their prefix was seen to differ from another tree."""
        self._tree.avoided.update(
            k.place.likely[0] for k in difference.tests if not k.place.branches
        )
        for test in difference.tests if self._contrast.mending else ():
            place = self._panel.at(test.place.vantage, test.place.hop, test.place.likely[-1])
            if test.foreign and place.usual.isdisjoint(test.foreign):
                self._screens.append(
                    self._tracer.tasks.spawn(self._contrast.seek(place, test.foreign))
                )

    async def close(self) -> None:
        """Wait for what the prefixes at hand have to add to the tree."""
        for screen in self._screens[:COHORTS_AT_ONCE]:
            await screen
        mending, self._contrast.mending = self._contrast.mending, None
        if mending:
            await mending.finish()

    async def _rest(self, last: Task[None]) -> None:
        """Free the places, since a block stays open long after most of its prefixes have passed."""
        await self._tracer.prober.sleep(IDLE_S)
        if self._screens[-1] is last and all(each.done for each in self._screens):
            self._panel.clear()
            self._last_hops = None

    async def _find_last_hops(self) -> None:
        """The map lists each one that the leader has met. Its tree may lack some, or take them
        for one router, since a search serves all trees."""
        self._panel.extend()
        if last := self._panel.last:
            with suppress(Unsent):
                met = await self._contrast.ask(self._tree.prefix, last, constants.AIMED_TRIES)
                ends = [k for k in dict.fromkeys(met) if k and self._tracer.graph.is_leaf(k.node)]
                if ends:
                    self._panel.fork_at(last, ends)

    async def _screen(
        self, found: _Found, cohort: _Cohort, ends: Mapping[int, End], signs: Sequence[Sign]
    ) -> None:
        """Look for differences at random places, once the known ones are out of the way."""
        tracer, panel, group = self._tracer, self._panel, Group(self._tracer.tasks)

        def examine(prefix: int, place: Place, met: list[Answer]) -> None:
            loops = ends[prefix].ending is Ending.LOOP
            group.start(self._examine(found, prefix, place, met, loops=loops))

        def on_odd(place: Place, flow: Flow) -> None:
            examine(flow.prefix, place, [self._contrast.hear(place, flow)])

        async def try_fork(prefix: int, fork: Place) -> None:
            """The map would list a last hop that only this prefix has for all the others too."""
            with suppress(Unsent):
                met = await self._contrast.ask(prefix, fork, fork.flows or len(fork.branches))
                for answer in self._contrast.unusual(fork, met)[:1]:
                    examine(prefix, panel.at(fork.vantage, fork.hop, fork.likely[0]), [answer])
                examine(prefix, fork, met)

        await self._sift(found, cohort)
        panel.extend(len(cohort.prefixes))
        draws = panel.draw(cohort.prefixes), panel.draw_uplinks(cohort.prefixes)
        unrefuted = [row for k in draws for row in zip(*k, strict=True) if not row[1].is_refuted]
        for rows in draws:
            group.start(self._table.ask(self._tree, *rows, on_odd))
        for prefix, vantage, hop, at in signs:
            if not panel.is_past(at):
                examine(prefix, panel.at(vantage, hop, at), [])
        prefixes = cohort.prefixes.tolist()
        if self._is_inner:  # the census has asked each at one inner place
            for prefix in prefixes:
                _, address, hop, vantage = ends[prefix]
                if address and hop and is_identity(address):
                    last_hop = tracer.graph.interface(address)
                    place = panel.at(vantage, hop, last_hop)
                    if last_hop not in place.usual and address not in tracer.recurring.addresses:
                        examine(prefix, place, [last_hop])
            self._last_hops = self._last_hops or tracer.tasks.spawn(self._find_last_hops())
            await self._last_hops
        for prefix, place in panel.draw_forks(prefixes):
            group.start(try_fork(prefix, place))
        await group.finish()
        # These may have passed by an answer that the tree had wrongly inferred.
        if again := [(k, place) for k, place in unrefuted if place.is_refuted and k not in found]:
            passed, places = zip(*again, strict=True)
            await self._table.ask(self._tree, np.array(passed), places, on_odd)
            await group.finish()
        cohort.drop(found)

    async def _examine(
        self, found: _Found, prefix: int, place: Place, met: list[Answer], *, loops: bool
    ) -> None:
        def is_open() -> bool:
            if met and (known := self._foreign.get((place, met[0]))):
                found[prefix] = known
            return prefix not in found and not place.is_vain and bool(place.lacking(met))

        async def is_new(since: int) -> bool:
            while (some := self._differences[since:]) and prefix not in found:
                since += len(some)
                verdicts = await self._tracer.tasks.gather(self._shows(prefix, k) for k in some)
                found.update((prefix, each) for each in compress(some, verdicts))
            return prefix not in found

        with suppress(Unsent):
            if not is_open() or await self._contrast.explains(prefix, place, met):
                return
            await self._gate.enter(0)
            if is_open() and await is_new(0):
                known = len(self._differences)
                test = await self._contrast.test_for(prefix, place, loops=loops)
                if test and await is_new(known):
                    self._differences.append(difference := Difference([test]))
                    widening = self._widen(difference, prefix, loops=loops)
                    difference.widened = self._tracer.tasks.spawn(widening)
                    found[prefix] = difference
                for answer in test.foreign if test else ():
                    self._foreign[place, answer] = found[prefix]
            self._gate.leave()

    async def _widen(self, difference: Difference, prefix: int, *, loops: bool) -> float:
        """Find more places at which a stranger differs, so that no few routers answer for all."""
        first, group = difference.tests[0].place.likely[0], Group(self._tracer.tasks)
        destination = self._tree.destination
        room = self._tracer.allowance(destination).replies_each(first.address)
        if self._size * first.node.price <= room * destination.prefixes:
            return 1.0

        async def confirm(place: Place, answer: Answer) -> None:
            if test := await self._contrast.test_for(prefix, place, loops=loops):
                difference.tests.append(test)

        def on_odd(place: Place, flow: Flow) -> None:
            group.start(confirm(place, self._contrast.hear(place, flow)))

        places = self._panel.sample(math.isqrt(self._size))
        await self._table.ask(self._tree, np.full(len(places), prefix), places, on_odd)
        await group.finish()
        return len(difference.tests) / (len(places) + 1)

    async def _sift(self, found: _Found, cohort: _Cohort) -> None:
        """Ask each prefix once for each known difference."""
        while some := self._differences[cohort.sifted :]:
            cohort.sifted += len(some)
            await self._tracer.tasks.gather(self._divide(found, cohort.prefixes, k) for k in some)
            cohort.drop(found)

    async def _divide(self, found: _Found, prefixes: Array, difference: Difference) -> None:
        share = await difference.widened if difference.widened else 1.0
        if difference.asked > FIRST_SIFTED + difference.found * share / constants.DOUBT:
            return  # a probe would put too few paths right
        tests, group = self._draw(difference, len(prefixes)), Group(self._tracer.tasks)
        by_place = {test.place: test for test in tests}

        async def judge(prefix: int, test: Test, answer: Answer) -> None:
            if await self._contrast.fails(prefix, test, [answer]):
                found.setdefault(prefix, difference)
                difference.found += 1

        def on_odd(place: Place, flow: Flow) -> None:
            group.start(judge(flow.prefix, by_place[place], self._contrast.hear(place, flow)))

        await self._table.ask(self._tree, prefixes, [test.place for test in tests], on_odd)
        await group.finish()
        difference.asked += len(tests)

    async def _shows(self, prefix: int, difference: Difference) -> bool:
        tests = self._draw(difference, 1)
        return bool(tests) and await self._contrast.fails(prefix, tests[0], [])

    def _draw(self, difference: Difference, count: int) -> list[Test]:
        """Evenly over the cheap routers. None if all would hold the round up."""
        prober, tests = self._tracer.prober, [k for k in difference.tests if not k.place.is_vain]
        tests = [k for k in tests if all(can_give(prober, at.address) for at in k.place.likely[:2])]
        sharing = Counter(test.place.likely[0].node for test in tests)

        def cost(test: Test) -> float:
            flows = test.flows if test.place.branches else 1
            return sharing[test.place.likely[0].node] * (test.place.price * flows) ** 2

        weights = [1 / cost(test) for test in tests]
        return self._tracer.random.choices(tests, weights, k=count) if tests else []
