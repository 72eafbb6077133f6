"""Whether a tree's route changed while it was traced, and for which vantages.

A flow keeps to its path for as long as routing does. So if a tree's early answers still hold after
its last one, all are of one state of the network, and no later change can make them wrong.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import islice
from typing import NamedTuple, Protocol

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, first_rows, hashed
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Group, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.allowance import can_give
from hopfleet.planner.checks.answers import ANSWER, Answers
from hopfleet.planner.checks.departures import Departures
from hopfleet.planner.checks.ledger import Ledger
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.repeats import Sent

# Of a tree's answers. Another provider changes a fifth of them, and is missed once in 200 times.
DRAWN, DRAWN_SHARE = 24, 0.05
RECENT_S = 30.0  # a tree that was finished longer before a change showed is left as it is


class Repairer(Protocol):
    def trace_again(self, prefixes: Iterable[int]) -> None: ...

    def walk_again(self, tree: int, vantages: set[int]) -> None: ...

    def set_aside(self, tree: int) -> None: ...

    def awaits(self, tree: int) -> bool: ...


class _Change(NamedTuple):
    """One that some tree has undergone between two times."""

    gone: list[int]  # the interfaces that it has left
    vantages: list[int]  # whose ways have changed, unless most have
    after: float
    before: float


class Rerouting:
    def __init__(self, tracer: Tracer, ledger: Ledger, answers: Answers, to: Repairer) -> None:
        self._tracer, self._prober, self._tasks = tracer, tracer.prober, tracer.tasks
        self._ledger, self._answers, self._repairer = ledger, answers, to
        self._departures, self.work = Departures(tracer, answers.is_newer), Group(tracer.tasks)
        self._asked: dict[int, float] = {}
        self._turns = defaultdict[Address, Turnstile](lambda: Turnstile(tracer.tasks, 1))
        self._answered: dict[Address, float] = {}  # of slow routers: since when, at the least
        self._changes: list[_Change] = []
        self._grown = 0.0  # when any tree last gained an answer

    def check(self, gains: dict[int, Array]) -> None:
        """Check the written trees that have gained these answers."""
        for tree, gained in gains.items():
            self._grown = max(self._grown, _last(gained))
            rows = _firsts(self._answers.of(tree), "responder")
            drawn = self._draw(rows, max(DRAWN, int(DRAWN_SHARE * len(gained))))
            suspects = self._suspects(tree, self._changes)
            self._examine(tree, np.append(suspects, self._with_unheard(drawn, rows, tree)))

    def check_members(self, by_class: dict[int, Array]) -> None:
        """A path also lists its own pair's answers, which may be older than its tree, or newer."""

        async def check(tree: int, rows: Array) -> None:
            drawn = self._with_unheard(self._draw(_firsts(rows, "responder"), DRAWN), rows, tree)
            if await self._first_moved(drawn) is not None:
                self._repairer.set_aside(tree)

        for each in by_class.items():
            self.work.start(check(*each))

    def sample(self, trees: Iterable[int]) -> Array:
        """Of these trees' answers, for `holds`."""
        rows = np.concatenate([np.zeros(0, ANSWER), *map(self._answers.of, trees)])
        return self._draw(_firsts(rows, "responder"), DRAWN)

    async def holds(self, rows: Array) -> bool:
        """Whether nothing suggests that a route has left those routers."""
        return await self._first_moved(rows, is_sure=False) is None

    async def find_displaced(self, identities: Mapping[Address, Address]) -> list[int]:
        """A router's links are lent from tree to tree. So one that has been silent since another
        first answered is asked whether it is still there. Once any route has changed, so is each
        that has been silent since a tree last grew: a link may fail with nothing in its place."""
        answers, addresses = self._answers, self._prober.addresses
        exact, routers = Departures(self._tracer, lambda *_: True), defaultdict(list)
        for interface in sorted(answers.first_heard, key=answers.first_heard.__getitem__):
            routers[identities.get(address := addresses[interface]) or address].append(interface)

        displaced = {
            each
            for change in self._changes
            for each in change.gone
            if answers.heard[each] < change.before
        }

        async def ask(case: tuple[int, list[int]]) -> None:
            old, own = case
            [sent] = answers.probes(np.array([answers.latest[old]], ANSWER))
            if (result := await exact.find(sent)) and result.responder:
                for each in *own, addresses.id(result.responder):
                    if each == old or answers.is_newer(addresses[each], addresses[old]):
                        displaced.add(each)

        def is_due(old: int, newest: int) -> bool:
            known = max(answers.heard[old], self._asked.get(old, 0))
            is_stale = bool(self._changes) and known < self._grown
            return known < answers.first_heard[newest] or (
                is_stale and can_give(self._prober, addresses[old])
            )

        due = [(old, own) for own in routers.values() for old in own if is_due(old, own[-1])]
        self._asked |= {old: self._prober.now for old, _ in due}
        await self._tasks.each(due, ask, min(len(due), constants.MOST_WALKS))
        return sorted(displaced)

    def _draw(self, rows: Array, count: int) -> Array:
        """Early ones are likelier, as a change may have come after very few. A hot router is
        spared if it has answered since."""
        prober, random = self._prober, self._tracer.random.random
        routers, heard, last = rows["responder"].tolist(), self._answers.heard, _last(rows)
        order = sorted(range(len(rows)), key=lambda row: (row + DRAWN) * random())

        def is_cool(router: Address) -> bool:
            is_spent = self._tracer.is_hot(self._tracer.graph.interface(router))
            return not is_spent and prober.heat(router) <= constants.SAMPLED_HEAT

        cool = (
            row
            for row in order
            if heard[routers[row]] <= last or is_cool(prober.addresses[routers[row]])
        )
        drawn: Array = rows[list(islice(cool, count))]
        return drawn

    def _with_unheard(self, drawn: Array, rows: Array, tree: int) -> Array:
        """Once some route has changed, a sample will not do: each router that has not answered
        since the tree's last answer is asked."""
        if not self._changes:
            return drawn
        unheard = self._unheard(set(rows["responder"].tolist()), _last(self._answers.of(tree)))
        return _firsts(np.append(drawn, rows[np.isin(rows["responder"], unheard)]), "responder")

    def _examine(self, tree: int, rows: Array) -> None:
        revision = self._answers.revisions[tree]

        async def examine() -> None:
            moved = await self._first_moved(rows)
            if moved is not None and revision == self._answers.revisions[tree]:
                await self._delimit(tree, moved)

        if not self._repairer.awaits(tree):  # after which it is checked anyway
            self.work.start(examine())

    async def _first_moved(self, rows: Array, *, is_sure: bool = True) -> Array | None:
        """They go 1, 2, 4, since after a change they may all land on one router."""
        answers, departures = self._answers, self._departures
        rows = rows[np.isin(rows["vantage"], self._prober.alive)]
        for wave in np.split(rows, 2 ** np.arange(1, len(rows).bit_length()) - 1):
            began, probes = self._prober.now, answers.probes(wave)
            finds = (self._find(each, began) for each in probes)
            for row, result in enumerate(await self._tasks.gather(finds)):
                if not result:
                    answers.hear(int(wave["responder"][row]), began)
                elif not is_sure or await departures.has_left(probes[row], result):
                    return wave[row : row + 1]
        return None

    async def _find(self, sent: Sent, since: float) -> Result | None:
        """Many trees come to ask a slow router, and one answer serves all that wait by then."""
        prober, router = self._prober, sent.responder
        if not router or prober.heat(router) <= constants.CRAWLING_HEAT:
            return await self._departures.find(sent)
        await (turn := self._turns[router]).enter(0)
        result, began = None, prober.now
        is_due = self._answered.get(router, -math.inf) < since
        if is_due and not (result := await self._departures.find(sent)):
            self._answered[router] = began
        turn.leave()
        return result

    async def _delimit(self, tree: int, first: Array) -> None:
        """Ask more widely, and have as little repaired as explains the moves."""
        answers, base = self._answers, self._ledger.base(tree)
        rows, revision = answers.of(base), answers.revisions[tree]
        instead: set[Address] = set()
        is_own = rows["vantage"] == first["vantage"]
        moved, held = await self._sort(
            self._draw(_firsts(rows[is_own], "responder"), DRAWN), instead
        )
        if base != tree and not len(moved):  # it parts inside the tail
            rows = answers.of(base := tree)
        others = _firsts(rows[rows["vantage"] != first["vantage"]], "vantage", "responder")
        fleet = len(np.unique(rows["vantage"]))
        more = await self._sort(self._draw(others, DRAWN + 2 * fleet), instead)
        if revision != answers.revisions[tree]:
            return  # a repair has begun since, after which it is checked again
        moved = np.concatenate([first[: base == tree], moved, more[0]])
        staying = [*np.append(held, more[1])["responder"], *self._prober.addresses.ids(instead)]
        gone = np.setdiff1d(moved["responder"], staying).tolist()
        vantages = {
            *moved["vantage"].tolist(),
            *rows["vantage"][np.isin(rows["responder"], gone)].tolist(),
        }
        nearest = _firsts(np.sort(moved, order="hop_limit"), "vantage")["responder"]
        old = [self._prober.addresses[each] for each in gone if each in nearest]
        instead.difference_update(self._prober.addresses[each] for each in moved["responder"])
        new = [each for each in instead if any(answers.is_newer(each, than) for than in old)]
        places = map(self._departures.around, old + new)
        vantages.update(self._ledger.passing(set[Address]().union(*places), base))
        is_known = first["time"] in self._suspects(tree, self._changes)["time"]
        if 2 * len(vantages) > fleet:  # it may have left its class, and its members may not have
            self._repairer.trace_again([base])
        else:
            self._repairer.walk_again(base, vantages)
        few = np.unique(moved["vantage"]).tolist()
        few *= 2 * len(few) <= fleet
        # The check may come long after the new way first showed, as after a takeover.
        shown = (answers.first_heard.get(k, math.inf) for k in self._prober.addresses.ids(new))
        after = max(moved["time"].max(), min([self._prober.now, *shown]) - RECENT_S)
        self._changes.append(change := _Change(gone, few, after, self._prober.now))
        for other in () if is_known else answers.trees:  # their own checks may have missed it
            if len(suspects := self._suspects(other, [change])):
                self._examine(other, suspects)

    async def _sort(self, rows: Array, instead: set[Address]) -> tuple[Array, Array]:
        """Those that have moved, and those that hold. Adds who answers `instead`."""
        results = await self._tasks.gather(
            map(self._departures.other_result, self._answers.probes(rows))
        )
        instead.update(each.responder for each in results if each and each.responder)
        has_moved = np.array(list(map(bool, results)), bool)
        return rows[has_moved], rows[~has_moved]

    def _suspects(self, tree: int, changes: list[_Change]) -> Array:
        rows = self._answers.of(tree)
        changes = _during(rows, changes)
        gone = self._unheard([each for change in changes for each in change.gone], _last(rows))
        vantages = [each for change in changes for each in change.vantages]
        met = _firsts(rows[np.isin(rows["responder"], gone)], "responder")
        own = _firsts(rows[np.isin(rows["vantage"], vantages)], "vantage", "hop_limit")
        return np.append(met, own[:DRAWN])

    def _unheard(self, interfaces: Iterable[int], since: float) -> list[int]:
        return [each for each in interfaces if self._answers.heard[each] <= since]


def _last(rows: Array) -> float:
    return float(rows["time"].max(initial=0, where=~rows["is_of_end"]))


def _during(rows: Array, changes: list[_Change]) -> list[_Change]:
    """Those that may have come between a tree's first and last answers."""
    first, last = rows["time"].min(initial=math.inf), _last(rows)
    return [change for change in changes if first < change.before and change.after < last]


def _firsts(rows: Array, *columns: str) -> Array:
    firsts: Array = rows[np.sort(first_rows(hashed(*(rows[name] for name in columns))))]
    return firsts
