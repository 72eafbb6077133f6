"""Tracing again what a route change or an outage has outdated, beside the round's other work."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.findings import SCHEMAS, Purpose
from hopfleet.core.job import Job
from hopfleet.maps.arrays import Array
from hopfleet.planner import constants
from hopfleet.planner.changes.answers import Answers
from hopfleet.planner.changes.ledger import Ledger
from hopfleet.planner.changes.rerouting import Rerouting
from hopfleet.planner.mapping.mapper import Mapper
from hopfleet.planner.repeats import Sent, wavers
from hopfleet.planner.steps.sample import Sample
from hopfleet.planner.tracing.tracer import Tracer

TESTED_DOUBTS = 6

_NOTHING = {name: schema.empty_table() for name, schema in SCHEMAS.items()}


@dataclass(eq=False)
class _Repair:
    prefixes: int  # that it traces again
    mapper: Mapper | None = None


class Repairs:
    """A prefix is repaired once its block is done, and repairs of other prefixes run beside its
    own. So a tree has one writer at a time. `on_start` hears of those that are traced again."""

    def __init__(
        self,
        mapper: Mapper,
        job: Job,
        ledger: Ledger,
        sample: Sample,
        on_start: Callable[[list[int]], None],
    ) -> None:
        self._main, self._prober, self._job = mapper, mapper.tracer.prober, job
        self._ledger, self._sample, self._on_start = ledger, sample, on_start
        self.answers = Answers(job, self._prober.addresses, ledger)
        self._rerouting = Rerouting(mapper.tracer, ledger, self.answers, self)
        self._blocks: dict[int, list[int]] = {}  # by prefix, those that have been done
        self._is_done = np.zeros(len(job.targets), bool)  # and are not under repair
        self._rerouted: defaultdict[int, set[int]] = defaultdict(set)  # vantages, by class
        self._moved: set[int] = set()  # outdated prefixes, less those that have met an outage
        self._begun: dict[int, int] = {}  # by prefix, the last id before its last repair
        self._identities: dict[Address, Address] = {}
        self._is_catching_up = self._is_busy = False
        self.running: list[_Repair] = []
        self.ended = 0

    @property
    def prefixes_left(self) -> float:
        """The work of the repairs under way."""
        return sum(k.prefixes * (1 - (k.mapper.progress if k.mapper else 0)) for k in self.running)

    def release(self, block: list[int]) -> None:
        """It is done, and the ledger has its trees."""
        self._blocks |= dict.fromkeys(block, block)
        self._is_done[block] = True

    def has_credit(self, prefix: int) -> bool:
        """For a further repair. Saved rows count those, so a successor has no more. The last
        is kept for a move, since outages that come so often will go on."""
        most = constants.REPAIRS - (prefix not in self._moved)
        return self._ledger.times_retraced[prefix] < most and self._prober.has_credit(prefix)

    def trace_again(self, prefixes: Iterable[int], until: int | None = None) -> None:
        """Their results up to this id are outdated, or all so far, as after a move. One without
        credit stays outdated, and the map says that it is in doubt."""
        for prefix in sorted({*prefixes}):
            self._prober.note("outdated", prefix, until or self._ledger.last_id)
            self._is_busy = True
            if until is None:
                self._moved.add(prefix)

    def walk_again(self, tree: int, vantages: set[int]) -> None:
        """A tail has no vantages of its own. In a class without credit, these lose their paths."""
        if self._ledger.base(tree) != tree:
            self.trace_again([tree])
        elif vantages := vantages - self._main.census.vantages.bad:
            self._rerouted[tree] |= vantages

    def set_aside(self, tree: int) -> None:
        """Its members' own results. They keep their ends, and have their trees' paths."""
        members, watched = self._ledger.members(tree), set(self._job.watched)
        members = np.setdiff1d(members[~self._ledger.is_written[members]], [*self._ledger.outdated])
        for prefix, vantage in self.answers.withdraw(members, range(len(self._job.vantages))):
            if (vantage, prefix) not in watched:
                self._prober.note("rerouted", prefix, vantage, self._ledger.last_id)

    def awaits(self, tree: int) -> bool:
        """Whether a repair of it is due."""
        base, outdated = self._ledger.base(tree), self._ledger.outdated
        is_outdated = any(outdated.get(k, 0) > self._begun.get(k, 0) for k in (tree, base))
        return is_outdated or base in self._rerouted

    def has_work(self, ended: int) -> bool:
        """Whether any repair is due, under way or over, but for the first so many."""
        return self._is_busy or bool(self.running) or ended < self.ended

    def advance(self) -> bool:
        """Start the checks and repairs that are due. The ledger and the answers must be up to date.
        Whether any is under way, or still to come."""
        gains, members, has_more = self.answers.file(self._is_done, self._prober.now)
        self._rerouting.check(gains)
        self._rerouting.check_members(members)
        outdated = {k for k in self._ledger.outdated if self._is_done[k] and self.has_credit(k)}
        rerouted = [k for k in self._rerouted if self._is_done[self._class_of(k)].all()]
        if (is_due := bool(outdated or rerouted)) and not self._is_catching_up:
            self._start(outdated, {k: self._rerouted.pop(k) for k in rerouted})
        self._is_busy = is_due
        return bool(is_due or has_more or self.running) or not self._rerouting.work.is_idle

    async def catch_up(self, *, is_early: bool = False) -> None:
        """Give the vantages that were away their paths."""
        main, self._is_catching_up = self._main, True
        await main.absentees.catch_up(
            set(main.census.trusted()), main.tracer.at_once, is_early=is_early
        )
        self._is_catching_up = False

    async def find_displaced(self) -> None:
        for each in await self._rerouting.find_displaced(self._identities):
            self._prober.note("displaced", self._prober.addresses[each])

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._identities |= identities
        for repair in self.running:
            if repair.mapper and repair.mapper.tracer.graph is not self._main.tracer.graph:
                repair.mapper.tracer.graph.identify(identities)

    def _class_of(self, tree: int) -> Array:
        block = np.array(self._blocks.get(tree, [tree]))
        members: Array = block[(self._ledger.classes(block) == tree) | (block == tree)]
        return members

    def _start(self, outdated: set[int], classes: dict[int, set[int]]) -> None:
        """Blocks whose routes have moved share a repair, and with it a new graph."""
        blocks = {self._blocks[k][0]: np.array(self._blocks[k]) for k in outdated}
        parts = [
            self._ledger.with_dependants(outdated, k[self._is_done[k]]) for k in blocks.values()
        ]
        parts.sort(key=len, reverse=True)
        whole = {prefix for part in parts for prefix in part.tolist()}
        classes = {name: classes[name] for name in classes.keys() - whole}
        moved = [part.tolist() for part in parts if not self._moved.isdisjoint(part.tolist())]
        others = [part.tolist() for part in parts if self._moved.isdisjoint(part.tolist())]
        if moved or classes:
            self._begin(moved, classes, outdated, has_moved=True)
        for part in others:
            self._begin([part], {}, outdated, has_moved=False)

    def _begin(
        self,
        parts: list[list[int]],
        classes: dict[int, set[int]],
        outdated: set[int],
        *,
        has_moved: bool,
    ) -> None:
        ledger, note, since, main = (
            self._ledger,
            self._prober.note,
            self._ledger.last_id,
            self._main,
        )
        whole = set(prefixes := [prefix for part in parts for prefix in part])
        passages = ledger.where("passages", "prefix", [*prefixes, *classes]).to_pylist()
        # An outage may have cut short the searches that ran while its trees were traced.
        struck = map(
            self.answers.of, filter(ledger.is_written.item, outdated & whole - self._moved)
        )
        times = [rows["time"].min(initial=math.inf) for rows in struck]
        cut_short = ledger.searched_since(min(times)) if times else []
        trees = {*prefixes, *ledger.classes(np.array(prefixes, int)).tolist()}
        tests = self._rerouting.sample(() if has_moved else sorted(trees))
        self._moved -= whole
        held = np.concatenate([np.array(prefixes, int), *map(self._class_of, classes)])
        self._is_done[held] = False
        self.running.append(repair := _Repair(len(prefixes)))
        patched = {k: v for k, v in classes.items() if self._may_patch(k)}
        lacks = main.absentees.hand_over(patched, without=whole)
        for name in classes.keys() - patched.keys():
            for vantage in sorted(classes[name]):
                note("forgone", name, vantage, False)
        for prefix in prefixes:
            note("outdated", prefix, since)
        self.answers.withdraw(np.array(prefixes, int), range(len(self._job.vantages)))
        ledger.is_written[prefixes] = False
        self._take_back(classes)
        main.census.reopen()
        main.census.appeals.forget(whole)
        self._begun |= dict.fromkeys(prefixes, since)
        self._on_start(prefixes)

        def is_outdated(vantage: int, prefix: int) -> bool:
            return prefix in whole or vantage in classes.get(
                ledger.classes(np.array(prefix)).item(), ()
            )

        def note_retraced(part: list[int]) -> None:
            for prefix in part:
                note("retraced", prefix, since)

        async def work() -> None:
            await ledger.updated()  # until then, a predecessor's results would answer its probes
            is_calm = not has_moved and await self._rerouting.holds(tests)
            is_calm = is_calm and await self._doubts_hold(passages)
            tracer = main.tracer.with_same_graph() if is_calm else self._new_tracer(passages)
            if cut_short or not is_calm:
                tracer.searched = main.tracer.searched.difference(cut_short)
            repair.mapper = mapper = Mapper(
                *(tracer, main.census, _NOTHING, len(prefixes), main.outdate),
                replaces=True,
                spanning=main.spanning if is_calm else None,
            )
            mapper.absentees.adopt(lacks)
            mapper.start(parts, note_retraced)
            walks = mapper.absentees.catch_up(set(mapper.census.trusted()), tracer.at_once)
            sample = self._sample.trace_again(is_outdated)
            await tracer.tasks.gather([mapper.finish(), walks, sample])
            await tracer.tasks.gather([mapper.leads.finish(), tracer.pairings.finish()])
            await ledger.updated()
            main.absentees.adopt(mapper.absentees)
            self._is_done[held], tracer.searched = True, set()  # a shard collects no cycles
            self.running.remove(repair)
            self.ended += 1

        self._prober.tasks.spawn(work())

    async def _doubts_hold(self, passages: list[dict[str, Any]]) -> bool:
        """A loop that has passed leaves links doubted, and false ones, as a balancer does."""
        tracer, probes = self._main.tracer, list[Sent]()
        doubted = [k for k in passages if (k["near"], k["far"], k["gap"]) in tracer.proving.doubted]
        for k in tracer.random.sample(doubted, min(len(doubted), TESTED_DOUBTS)):
            method = tracer.flows.of_key(k["vantage"], k["prefix"], 0).method
            flow = k["vantage"], k["prefix"], Purpose.SAMPLE, method, k["target"], k["flow"]
            ends = (k["hop"], k["far"]), (k["hop"] - k["gap"] - 1, k["near"])
            probes += [Sent(*flow, *end, 0.0, 0.0) for end in ends]
        tests = (wavers(self._prober, sent, constants.PROOF_TURNS) for sent in probes)
        return not probes or any(await tracer.tasks.gather(tests))

    def _may_patch(self, tree: int) -> bool:
        is_fresh = self._ledger.times_rerouted[tree] < constants.REPAIRS
        return is_fresh and self._prober.has_credit(tree)

    def _new_tracer(self, passages: list[dict[str, Any]]) -> Tracer:
        """With an empty graph, since the other offers links that are gone or never were. What was
        proved needs no proof again."""
        main = self._main.tracer
        tracer = Tracer(self._prober, self._job, main.random, main.shard)
        tracer.flows, tracer.vantages, tracer.recurring = main.flows, main.vantages, main.recurring
        tracer.proving = main.proving.without_doubts(
            k[end] for k in passages for end in ("near", "far")
        )
        tracer.graph.identify(self._identities)
        return tracer

    def _take_back(self, classes: dict[int, set[int]]) -> None:
        """Those vantages' results and paths. The class then lacks them, as if they had been away,
        which a successor sees too."""
        ledger, note = self._ledger, self._prober.note
        for name, rows in ledger.written(classes).items():
            vantages = classes[name]
            pairs = self.answers.withdraw(self._class_of(name), vantages)
            for pair in sorted({*pairs, (name, min(vantages))}):  # its own rows count its patches
                note("rerouted", *pair, ledger.last_id)
            for vantage in sorted(vantages):
                note("joins", name, vantage, -1)
            note("onward", name, None, None, 0)
            kept = set[Address]().union(*map(rows.spine, rows.joins.keys() - vantages))
            for near in filter(kept.__contains__, rows.onward):
                note("onward", name, near, *rows.onward[near])
