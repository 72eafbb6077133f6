"""Tracing again what a route change or an outage has outdated, beside the round's other work."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.findings import SCHEMAS
from hopfleet.core.job import Job
from hopfleet.planner import constants
from hopfleet.planner.changes.answers import Answers
from hopfleet.planner.changes.ledger import Ledger
from hopfleet.planner.changes.rerouting import Rerouting
from hopfleet.planner.mapping.mapper import Mapper
from hopfleet.planner.steps.sample import Sample
from hopfleet.planner.tracing.tracer import Tracer

_NOTHING = {name: schema.empty_table() for name, schema in SCHEMAS.items()}


class Repairs:
    """A block is repaired once it is done, so that its trees have one writer at a time.
    `on_start` hears of the prefixes that are traced again."""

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
        self._moves = Counter[int]()  # by prefix, the retraces that those have caused
        self._walked = Counter[int]()
        self._begun: dict[int, int] = {}  # by prefix, the last id before its last repair
        self._identities: dict[Address, Address] = {}
        self._is_catching_up = self._is_busy = False
        self.running: dict[Mapper, int] = {}  # with how many prefixes each traces again
        self.ended = 0

    def release(self, block: list[int]) -> None:
        """It is done, and the ledger has its trees."""
        self._blocks |= dict.fromkeys(block, block)
        self._is_done[block] = True

    def trace_again(self, prefixes: Iterable[int], until: int | None = None) -> None:
        """Their results up to this id are outdated, or all so far, as after a move. One that has
        been traced too often by then stays outdated, and the map gives it no paths."""
        for prefix in sorted({*prefixes} if until is None else self._retraceable(prefixes)):
            alarms = self._ledger.times_retraced[prefix] - self._moves[prefix]
            if until is not None and alarms >= constants.MOST_ALARMS:
                continue
            self._prober.note("outdated", prefix, until or self._ledger.last_id)
            self._is_busy = True
            if until is None:
                self._moved.add(prefix)

    def walk_again(self, tree: int, vantages: set[int]) -> None:
        """A tail has no vantages of its own, and a class is patched only so often. Once it can be
        traced no more either, these vantages lose their paths."""
        is_worn = self._walked[tree] >= constants.MOST_RETRACES and self._retraceable([tree])
        if self._ledger.base(tree) != tree or is_worn:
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
        outdated = self._retraceable(self._ledger.outdated)
        due = (self._blocks[k] for k in (*outdated, *self._rerouted) if self._is_done[k])
        if (blocks := {block[0]: block for block in due}) and not self._is_catching_up:
            self._start(sorted(blocks.values(), key=len, reverse=True), outdated)
        self._is_busy = bool(blocks)
        return bool(blocks or has_more or self.running) or not self._rerouting.work.is_idle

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
        for mapper in self.running:
            mapper.tracer.graph.identify(identities)

    def _retraceable(self, prefixes: Iterable[int]) -> set[int]:
        times, most = self._ledger.times_retraced, constants.MOST_RETRACES
        return {prefix for prefix in prefixes if times[prefix] < most}

    def _start(self, blocks: list[list[int]], outdated: set[int]) -> None:
        ledger, note, since = self._ledger, self._prober.note, self._ledger.last_id
        parts = [ledger.with_dependants(outdated, np.array(block)).tolist() for block in blocks]
        prefixes = [prefix for part in parts for prefix in part]
        classes = {k: self._rerouted.pop(k) for k in [*self._rerouted] if self._is_done[k]}
        classes = {name: classes[name] for name in classes.keys() - prefixes}
        passages = ledger.where("passages", "prefix", [*prefixes, *classes]).to_pylist()
        struck = outdated.intersection(prefixes) - self._moved
        self._moves.update(ledger.with_dependants(self._moved, np.array(prefixes, int)).tolist())
        self._moved.difference_update(prefixes)
        tracer = self._new_tracer(passages, has_met_outage=bool(ledger.is_written[[*struck]].any()))
        mapper = Mapper(
            tracer, self._main.census, _NOTHING, len(prefixes), self._main.outdate, replaces=True
        )
        self._is_done[np.concatenate(blocks)], self.running[mapper] = False, len(prefixes)
        patched = {k: v for k, v in classes.items() if self._walked[k] < constants.MOST_RETRACES}
        self._main.absentees.hand_over(patched, mapper.absentees, without=(whole := set(prefixes)))
        for name in classes.keys() - patched.keys():
            for vantage in sorted(classes[name]):
                note("forgone", name, vantage, False)
        for prefix in prefixes:
            note("outdated", prefix, since)
        self.answers.withdraw(np.array(prefixes, int), range(len(self._job.vantages)))
        ledger.is_written[prefixes] = False
        self._take_back(classes)
        self._main.census.reopen()
        self._main.census.appeals.forget(whole)
        self._begun |= dict.fromkeys(prefixes, since)
        self._on_start(prefixes)

        def is_outdated(vantage: int, prefix: int) -> bool:
            return prefix in whole or vantage in classes.get(
                ledger.classes(np.array(prefix)).item(), ()
            )

        def note_retraced(part: list[int]) -> None:
            for prefix in part:
                note("retraced", prefix, since)

        async def repair() -> None:
            await ledger.updated()  # until then, a predecessor's results would answer its probes
            trusted = set(mapper.census.trusted())
            mapper.start([part for part in parts if part], note_retraced)
            walks = mapper.absentees.catch_up(trusted, tracer.at_once)
            sample = self._sample.trace_again(is_outdated)
            await tracer.tasks.gather([mapper.finish(), walks, sample])
            await tracer.tasks.gather([mapper.leads.finish(), tracer.pairings.finish()])
            await self._ledger.updated()
            self._main.absentees.adopt(mapper.absentees)
            self._is_done[np.concatenate(blocks)] = True
            del self.running[mapper]
            tracer.searched.clear()  # a shard collects no cycles
            self.ended += 1

        self._prober.tasks.spawn(repair())

    def _new_tracer(self, passages: list[dict[str, Any]], *, has_met_outage: bool) -> Tracer:
        """With an empty graph, since the other may offer links and ends that are gone. What was
        proved or searched needs neither again, unless an outage may have cut searches short."""
        main = self._main.tracer
        tracer = Tracer(self._prober, self._job, main.random, main.shard)
        tracer.flows, tracer.vantages, tracer.recurring = main.flows, main.vantages, main.recurring
        tracer.proving = main.proving.without_doubts(
            k[end] for k in passages for end in ("near", "far")
        )
        tracer.searched = main.searched.difference(self._ledger.searched * has_met_outage)
        tracer.graph.identify(self._identities)
        return tracer

    def _take_back(self, classes: dict[int, set[int]]) -> None:
        """Those vantages' results and paths. The class then lacks them, as if they had been away,
        which a successor sees too."""
        ledger, note = self._ledger, self._prober.note
        for name, rows in ledger.written(classes).items():
            vantages, block = classes[name], np.array(self._blocks[name])
            for pair in self.answers.withdraw(block[ledger.classes(block) == name], vantages):
                note("rerouted", *pair, ledger.last_id)
            for vantage in sorted(vantages):
                note("joins", name, vantage, -1)
            self._walked[name] += 1
            note("onward", name, None, None, 0)
            kept = set[Address]().union(*map(rows.spine, rows.joins.keys() - vantages))
            for near in filter(kept.__contains__, rows.onward):
                note("onward", name, near, *rows.onward[near])
