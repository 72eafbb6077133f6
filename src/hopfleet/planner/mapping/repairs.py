"""Tracing again what a route change or an outage has outdated, beside the round's other work."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array
from hopfleet.core.findings import SCHEMAS, Purpose
from hopfleet.core.job import Job
from hopfleet.planner import constants
from hopfleet.planner.checks.answers import Answers
from hopfleet.planner.checks.ledger import Ledger
from hopfleet.planner.checks.rerouting import Rerouting
from hopfleet.planner.mapping.absentees import Lack
from hopfleet.planner.mapping.mapper import Mapper
from hopfleet.planner.paths.steps.sample import Sample
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.repeats import Sent, wavers

TESTED_DOUBTS = 6

_NOTHING = {name: schema.empty_table() for name, schema in SCHEMAS.items()}


_Passage: TypeAlias = dict[str, Any]


@dataclass(eq=False)
class _Repair:
    since: int  # the last result that it replaces
    cut_short: list[int]  # the keys of searches that it does again
    passages: dict[int, list[_Passage]]  # by prefix
    parts: list[list[int]] = field(default_factory=list)  # of blocks, to be traced again
    classes: dict[int, set[int]] = field(default_factory=dict)  # with vantages to walk again
    held: list[int] = field(default_factory=list)  # those classes' prefixes
    lacks: list[Lack] = field(default_factory=list)
    mapper: Mapper | None = None

    @property
    def prefixes_left(self) -> float:
        return sum(map(len, self.parts)) * (1 - self.mapper.progress) if self.mapper else 0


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
        return sum(each.prefixes_left for each in self.running)

    def release(self, block: list[int]) -> None:
        """It is done, and the ledger has its trees."""
        self._blocks |= dict.fromkeys(block, block)
        self._is_done[block] = True

    def has_credit(self, prefix: int) -> bool:
        """For a further repair. Saved rows count those, so a successor has no more. The last
        is kept for a move, since outages that come so often will go on."""
        most = constants.REPAIRS - (prefix not in self._moved)
        return self._ledger.repairs[prefix] < most and self._prober.has_credit(prefix)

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
            self._is_busy = True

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
        """All at once, since each of these steps reads the whole shard's rows."""
        ledger, note, main = self._ledger, self._prober.note, self._main
        since, due = ledger.last_id, {self._blocks[k][0]: self._blocks[k] for k in outdated}
        blocks = (k[self._is_done[k]] for k in map(np.array, due.values()))
        parts = [ledger.with_dependants(outdated, block).tolist() for block in blocks]
        whole = set(prefixes := [prefix for part in parts for prefix in part])
        classes = {name: classes[name] for name in classes.keys() - whole}
        passages = defaultdict[int, list[_Passage]](list)
        for row in ledger.where("passages", "prefix", [*prefixes, *classes]).to_pylist():
            passages[row["prefix"]].append(row)
        # An outage may have cut short the searches that ran while its trees were traced.
        struck = filter(ledger.is_written.item, outdated - self._moved)
        times = [self.answers.of(tree)["time"].min(initial=math.inf) for tree in struck]
        cut_short = ledger.searched_since(min(times)) if times else []
        moved, calm = (_Repair(since, cut_short, passages) for _ in range(2))
        tests = [self._sample_of(part) for part in sorted(parts, key=len, reverse=True)]
        patched = {k: v for k, v in classes.items() if self.may_patch(k)}
        moved.classes, moved.lacks = classes, main.absentees.hand_over(patched, without=whole)
        moved.held = [prefix for name in classes for prefix in self._class_of(name).tolist()]
        self._is_done[prefixes + moved.held] = False
        self._moved -= whole
        self.running += moved, calm
        for name in classes.keys() - patched.keys():
            for vantage in sorted(classes[name]):
                note("forgone", name, vantage, False)
        for prefix in prefixes:
            note("outdated", prefix, since)
            note("repairs", prefix)
        self.answers.withdraw(np.array(prefixes, int), range(len(self._job.vantages)))
        ledger.is_written[prefixes] = False
        self._take_back(classes)
        main.census.reopen()
        main.census.appeals.forget(whole)
        self._begun |= dict.fromkeys(prefixes, since)
        self._on_start(prefixes)

        async def is_calm(part: list[int], answers: Array | None) -> bool:
            if answers is None or not await self._rerouting.holds(answers):
                return False
            return await self._doubts_hold([row for k in part for row in passages.get(k, ())])

        async def work() -> None:
            await ledger.updated()  # until then, a predecessor's results would answer its probes
            verdicts = await tasks.gather(is_calm(*test) for test in tests)
            for (part, _), verdict in zip(tests, verdicts, strict=True):
                (calm if verdict else moved).parts.append(part)
            await tasks.gather([self._run(moved, is_calm=False), self._run(calm, is_calm=True)])

        (tasks := self._prober.tasks).spawn(work())

    def _sample_of(self, part: list[int]) -> tuple[list[int], Array | None]:
        """With some of its trees' answers, unless it is known to have moved."""
        trees = sorted({*part, *self._ledger.classes(np.array(part)).tolist()})
        trees = [tree for tree in trees if tree in self.answers.trees]
        return part, self._rerouting.sample(trees) if self._moved.isdisjoint(part) else None

    async def _run(self, repair: _Repair, *, is_calm: bool) -> None:
        """Where the routes have held still, the round's graph spares it most probes."""
        ledger, main, classes = self._ledger, self._main, repair.classes
        whole = {prefix for part in repair.parts for prefix in part}

        def is_outdated(vantage: int, prefix: int) -> bool:
            return prefix in whole or vantage in classes.get(
                ledger.classes(np.array(prefix)).item(), ()
            )

        def note_retraced(part: list[int]) -> None:
            for prefix in part:
                self._prober.note("retraced", prefix, repair.since)

        if whole or classes:
            passages = [row for k in (*whole, *classes) for row in repair.passages.get(k, ())]
            tracer = main.tracer.with_same_graph() if is_calm else self._new_tracer(passages)
            tracer.searched = main.tracer.searched.difference(repair.cut_short)
            repair.mapper = mapper = Mapper(
                *(tracer, main.census, _NOTHING, len(whole), main.outdate),
                replaces=True,
                spanning=main.spanning if is_calm else None,
            )
            mapper.absentees.adopt(repair.lacks)
            mapper.start(repair.parts, note_retraced)
            walks = mapper.absentees.catch_up(set(mapper.census.trusted()), tracer.at_once)
            sample = self._sample.trace_again(is_outdated)
            await tracer.tasks.gather([mapper.finish(), walks, sample])
            await tracer.tasks.gather([mapper.leads.finish(), tracer.pairings.finish()])
            await ledger.updated()
            main.absentees.adopt(mapper.absentees)
            self._is_done[[*whole, *repair.held]] = True
            tracer.searched.clear()  # a shard collects no cycles
            self.ended += 1
        self.running.remove(repair)

    async def _doubts_hold(self, passages: list[_Passage]) -> bool:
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

    def may_patch(self, tree: int) -> bool:
        is_fresh = self._ledger.times_rerouted[tree] < constants.REPAIRS
        return is_fresh and self._prober.has_credit(tree)

    def _new_tracer(self, passages: list[_Passage]) -> Tracer:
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
        alike = defaultdict[frozenset[int], list[Array]](list)
        for name, vantages in classes.items():
            alike[frozenset(vantages)].append(self._class_of(name))
        pairs = {(name, min(classes[name])) for name in classes}  # these rows count its patches
        for some, members in alike.items():
            pairs.update(self.answers.withdraw(np.concatenate(members), some))
        for pair in sorted(pairs):
            note("rerouted", *pair, ledger.last_id)
        for name, rows in ledger.written(classes).items():
            vantages = classes[name]
            for vantage in sorted(vantages):
                note("joins", name, vantage, -1)
            note("onward", name, None, None, 0)
            kept = set[Address]().union(*map(rows.reference_path, rows.joins.keys() - vantages))
            for near in filter(kept.__contains__, rows.onward):
                note("onward", name, near, *rows.onward[near])
