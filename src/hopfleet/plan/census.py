"""The census: every prefix's last hop, for little more than one reply from that router."""

from bisect import bisect, insort
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from random import Random

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.core.tasks import Group
from hopfleet.maps.arrays import NONE, packed, strings
from hopfleet.maps.reader import Map
from hopfleet.plan import constants
from hopfleet.plan.probing import Flows, Prober
from hopfleet.plan.trace import End, Trace
from hopfleet.plan.vantages import Vantages
from hopfleet.plan.view import Guess, Shared, Unheard, Unsent, View

__all__ = ["Census", "End"]


class Census:
    def __init__(
        self,
        prober: Prober,
        job: Job,
        flows: Flows,
        random: Random,
        saved: Findings,
        previous: Path | None,
    ) -> None:
        self.vantages = Vantages(prober, len(job.vantages), random)
        self.shared = Shared(prober, flows, random, self.vantages)
        self.job = job
        self.blocklist = Blocklist(job.blocklist)
        self.last_ends = _LastEnds(Map(previous), job) if previous else None
        self.ended = 0
        self._saved: dict[int, End] = {}
        if "ends" in saved:
            names = "prefix", "ending", "last_hop", "hop", "vantage"
            for prefix, ending, *rest in zip(
                *(saved["ends"][n].to_pylist() for n in names), strict=True
            ):
                self._saved[prefix] = End(Ending(ending), *rest)

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self.shared.identities.update(identities)

    def trusted(self) -> Sequence[int]:
        """The live vantages that have not proved bad."""
        return self.vantages.trusted()

    async def run(self, prefixes: list[int], rank: int, on_end: Callable[[int, End], None]) -> None:
        """Find one block's ends. `on_end` hears of each at once, and again if it is revised."""
        left = []
        for prefix in prefixes:
            if end := self._saved.pop(prefix, None):
                self.ended += 1
                on_end(prefix, end)
            else:
                left.append(prefix)
        if left:
            await _Block(self, prefixes, rank, on_end).run(left)


class _LastEnds:
    """The last map's ends, in this round's ids."""

    def __init__(self, last: Map, job: Job) -> None:
        old, targets = last.index.prefixes, job.targets
        now = {vantage.name: position for position, vantage in enumerate(job.vantages)}
        vantages = np.array([now.get(vantage.name, NONE) for vantage in last.vantages])
        ids = last.exact(strings(np.column_stack([targets.network, targets.length])))
        rows = np.flatnonzero(ids != NONE)
        rows = rows[(old.ending[ids[rows]] < Ending.NO_REPLY) & (old.last_hop[ids[rows]] != NONE)]
        ids = ids[rows]
        self._addresses = packed(last.index.addresses.address)
        self._ends = np.full((len(targets), len(End._fields)), NONE, np.int32)
        ends = old.ending[ids], old.last_hop[ids], old.hop[ids], vantages[old.vantage[ids]]
        self._ends[rows] = np.column_stack(ends)

    def get(self, prefix: int) -> End | None:
        ending, last_hop, hop, vantage = self._ends[prefix].tolist()
        if vantage == NONE:
            return None
        return End(Ending(ending), self._addresses[last_hop], hop, vantage)


class _Block:
    """One block's prefixes, traced from one vantage for as long as it serves."""

    def __init__(
        self, census: Census, prefixes: list[int], rank: int, on_end: Callable[[int, End], None]
    ) -> None:
        self._census, self._prefixes, self._rank, self._on_end = census, prefixes, rank, on_end
        self._shared, self._vantages = census.shared, census.vantages
        self._prober = census.shared.prober
        self._group = Group(self._prober.tasks)
        self._views: dict[int, View] = {}  # the best first
        self._ends: dict[int, End] = {}  # as last announced
        self._ended: list[int] = []  # in order
        self._noted: dict[int, End] = {}
        self._open: list[tuple[View, Trace]] = []  # ends that later knowledge may revise
        self._behind: Counter[Address] = Counter()
        self._vouched: set[int] = set()  # vantages that have seen a true end here

    async def run(self, prefixes: list[int]) -> None:
        self._shared.random.shuffle(prefixes)  # so that each last hop has work from the start
        await self._survey_all(prefixes)
        # An outage further out looks the same as dead space, until it ends.
        if again := [p for p in prefixes if self._noted[p].ending is Ending.INCONCLUSIVE]:
            await self._prober.sleep(constants.OUTAGE_S)
            self._views = {}
            await self._survey_all(again)
        for _ in range(constants.FIRST_TRIES):
            traces, self._open = self._open, []
            for view, trace in traces:
                if view.is_in_doubt(trace):
                    view.forget(trace)
                    self._group.start(self._survey(trace.flow.prefix, (view, trace)))
                elif trace.turn:
                    self._conclude(view, trace)
                else:
                    self._open.append((view, trace))
            await self._group.finish()

    async def _survey_all(self, prefixes: list[int]) -> None:
        width = min(len(prefixes), constants.WIDEST_WINDOW)
        await self._prober.tasks.each(prefixes, self._survey, width)
        await self._group.finish()

    async def _survey(self, prefix: int, begun: tuple[View, Trace] | None = None) -> None:
        """Trace a prefix from one vantage after another, until one's view holds."""
        census, vantages = self._census, self._vantages
        last = census.last_ends.get(prefix) if census.last_ends else None
        tried: list[int] = []
        failure, fallback = Ending.NO_VANTAGE, None
        while len(tried) < constants.OPINIONS:
            view = begun[0] if begun else await self._view(tried, last)
            if view is None:
                break
            hint = last if last and last.vantage == view.vantage else None
            try:
                trace = await self._trace(view, prefix, hint, begun[1] if begun else None)
            except Unsent:
                if view.new_trace(prefix).flow.target in census.blocklist:
                    failure = Ending.BLOCKED
                    break
                tried += [view.vantage] * (view.vantage in self._prober.alive)
                continue
            finally:
                begun = None
            tried.append(view.vantage)
            end = view.end_of(trace)
            if end.last_hop is None:
                failure = Ending.NO_REPLY if failure is Ending.NO_VANTAGE else failure
            elif end == hint or await self._holds(view, trace, end):
                if len(tried) > 1 and not self._is_vouched_from(tried[0]):
                    self._views = {view.vantage: view} | self._views
                return self._conclude(view, trace)
            else:
                failure = Ending.INCONCLUSIVE
        self._note(prefix, fallback or End(failure, None, 0, tried[0] if tried else 0), 0)
        del vantages

    def _is_vouched_from(self, vantage: int) -> bool:
        return vantage in self._vouched

    async def _view(self, tried: Sequence[int], last: End | None) -> View | None:
        """The best view that has not been tried. Agents may be a while in coming."""
        prober, bad = self._prober, self._vantages.bad
        deadline = prober.now + constants.OUTAGE_S
        while not prober.alive and prober.now < deadline:
            await prober.sleep(constants.FRESH_S)
        for vantage in [last.vantage, *self._views] if last else self._views:
            if vantage not in tried and vantage not in bad and vantage in prober.alive:
                break
        else:
            if (other := self._vantages.pick(tried)) is None:
                return None
            vantage = other
        if vantage not in self._views:
            block, size = self._prefixes[0], len(self._prefixes)
            self._views[vantage] = View(self._shared, vantage, block, self._rank, size)
        return self._views[vantage]

    async def _trace(
        self, view: View, prefix: int, hint: End | None, trace: Trace | None = None
    ) -> Trace:
        """A finished trace, which is empty if the vantage stays cut off."""
        for _ in range(constants.FIRST_TRIES):
            try:
                if trace is None:
                    trace = view.new_trace(prefix)
                    await self._approach(view, trace, hint)
                await view.finish(trace, as_before=view.end_of(trace) == hint)
                return trace
            except Unheard:
                assert trace
                if not await self._vantages.recovers(trace.flow):
                    break
                trace = None
        return view.new_trace(prefix)

    async def _approach(self, view: View, trace: Trace, hint: End | None) -> None:
        if hint and hint.last_hop:
            trace.guess = hint.last_hop
            return await view.approach(trace, Guess(hint.last_hop, hint.hop, hint.ending))
        await view.window.enter(0)
        try:
            if guess := self._between_neighbours(trace.flow.prefix, view.vantage):
                trace.guess = guess.last_hop
            await view.approach(trace, guess)
        finally:
            view.window.leave()

    def _between_neighbours(self, prefix: int, vantage: int) -> Guess | None:
        """A prefix between two with one last hop often has it too."""
        place = bisect(self._ended, prefix)
        if not 0 < place < len(self._ended):
            return None
        a, b = self._ends[self._ended[place - 1]], self._ends[self._ended[place]]
        router = self._shared.router
        if not (a.last_hop and b.last_hop) or not a.vantage == b.vantage == vantage:
            return None
        if router(a.last_hop) != router(b.last_hop):
            return None
        return Guess(a.last_hop, max(a.hop, b.hop))

    async def _holds(self, view: View, trace: Trace, end: End) -> bool:
        """Whether the path ends here, and not just this vantage's view of it."""
        assert end.last_hop
        record = view.record(trace, end.last_hop, end.hop)
        if record.verdict is None:
            is_short = end.hop <= constants.OWN_HOPS or end.hop + constants.WAVE < view.start
            if trace.is_rewritten() or not (
                trace.is_at_host() or (view.vantage in self._vouched and not is_short)
            ):
                if not is_short:
                    self._announce(trace.flow.prefix, end)
                work = self._compare(view, trace, end)
                record.verdict = self._prober.tasks.spawn(work)
            else:
                self._vouched.add(view.vantage)
                return True
        return await record.verdict

    async def _compare(self, view: View, trace: Trace, end: End) -> bool:
        """Ask other vantages. They may end at another address of the same router, or at another
        router before a silent one, so a difference alone proves nothing."""
        prefix, tried = trace.flow.prefix, [view.vantage]
        others: list[tuple[View, Trace, End]] = []
        holds = False
        while not holds and len(tried) < constants.OPINIONS:
            if (other := await self._view(tried, None)) is None:
                break
            tried.append(other.vantage)
            with suppress(Unsent):
                seen = await self._trace(other, prefix, None)
                if (its := other.end_of(seen)).last_hop:
                    holds = self._agree(end, its)
                    others.append((other, seen, its))
        if not holds:
            is_own = await self._is_on_every_way(view, trace, end)
            is_outvoted = len(others) > 1 and self._agree(others[0][2], others[1][2])
            saw_more = any(seen.is_at_host() for _, seen, _ in others) and not trace.arrival
            holds = not others or not (is_own or trace.is_rewritten())
            if is_own and others and (is_outvoted or saw_more):
                self._vantages.judge(view.vantage, saw_less=True)
            holds &= not saw_more
            if holds and is_outvoted:
                holds = max(its.hop for _, _, its in others) <= end.hop or bool(
                    trace.arrival
                    or (trace.refusal and end.hop > min(its.hop for _, _, its in others))
                )
        if holds:
            self._vouched.add(view.vantage)
            self._vantages.judge(view.vantage, saw_less=False)
        return holds

    def _agree(self, one: End, other: End) -> bool:
        assert one.last_hop and other.last_hop
        return self._shared.router(one.last_hop) == self._shared.router(other.last_hop)

    async def _is_on_every_way(self, view: View, trace: Trace, end: End) -> bool:
        """Whether the vantage meets this router on its way to other blocks too."""
        count, own = len(self._census.job.targets), set(self._prefixes)
        drawn = (self._shared.random.randrange(count) for _ in range(constants.MOST_TRIES))
        elsewhere = [prefix for prefix in drawn if prefix not in own][: constants.USUAL_LOOK]
        if end.hop <= constants.OWN_HOPS or not elsewhere:
            return end.hop <= constants.OWN_HOPS
        for prefix in elsewhere:
            control = view.new_trace(prefix)
            with suppress(Unsent, Unheard):
                await view.ask(control, [end.hop], "control")
            if (result := control.flow.results.get(end.hop)) is None:
                return False
            if result.responder != end.last_hop:
                return False
        return True

    def _conclude(self, view: View, trace: Trace) -> None:
        prefix, end = trace.flow.prefix, view.end_of(trace)
        is_new = prefix not in self._noted
        self._note(prefix, end, trace.refusal.code if trace.refusal else 0)
        if not trace.turn:
            trace.flow.results.clear()
        if not trace.refusal and (is_new or not trace.turn):
            self._open.append((view, trace))
        if is_new and end.last_hop and not trace.turn and trace.names_router(end.last_hop):
            self._behind[end.last_hop] += 1
            times, rest = divmod(self._behind[end.last_hop], constants.FIRST_TWINS)
            if not rest and times in (1, 4, 16, 64):
                for _ in range(constants.TWIN_FLOWS):
                    self._group.start(self._find_twin(view, prefix, end))

    async def _find_twin(self, view: View, prefix: int, end: End) -> None:
        """Tie a busy last hop's addresses together early, since they share one budget."""
        assert end.last_hop
        trace = view.new_trace(prefix, end.last_hop, roam=True)
        with suppress(Unsent, Unheard):
            await view.ask(trace, [end.hop], "twin", end.hop)
            if trace.routers.get(end.hop, end.last_hop) == end.last_hop:
                return
            await view.approach(trace, Guess(end.last_hop, end.hop))
            await view.finish(trace)
            other = view.end_of(trace)
            if (
                other.last_hop
                and trace.names_router(other.last_hop)
                and not self._agree(end, other)
            ):
                self._prober.note("siblings", end.last_hop, other.last_hop, True)

    def _note(self, prefix: int, end: End, code: int) -> None:
        if self._noted.get(prefix) != end:
            self._census.ended += prefix not in self._noted
            self._noted[prefix] = end
            self._prober.note("ends", prefix, end.ending, code, end.vantage, end.hop, end.last_hop)
            self._announce(prefix, end)

    def _announce(self, prefix: int, end: End) -> None:
        if prefix not in self._ends:
            insort(self._ended, prefix)
        if self._ends.get(prefix) != end:
            self._ends[prefix] = end
            self._on_end(prefix, end)
