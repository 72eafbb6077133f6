"""Ends that come into doubt once their block is done.

A vantage has come that was away while they were put to witnesses, another step has drawn a reply
from beyond one, or some probe was refused on the way. Or a dark end's vantage has proved deaf, or
its refusal has come too late.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Hashable, Mapping
from contextlib import suppress

from hopfleet.core.addresses import is_identity
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.refusals import Refusals
from hopfleet.planner.last_hops.stops import Stops
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.probing import Flow, Unsent

SIDE_BY_SIDE = 3  # replies that are asked for between silences; slots may come out of order


class Appeals:
    """`ends` are a predecessor's, like `saved`."""

    def __init__(self, context: Context, saved: Findings, ends: Mapping[int, End]) -> None:
        self._context, self._tasks = context, context.prober.tasks
        self._refusals = Refusals(context, saved)
        self._tries: Counter[int] = Counter()  # by vantage
        self._heard: set[Hashable] = set()  # an end that is found again has answered that witness
        self._refused_late = context.hearing.refused_late
        self._doubted_dark: set[tuple[int, int]] = set()  # prefixes, once for each vantage
        self._read(saved)
        context.prober.subscribe(self._read)
        self._passed: dict[Hashable, tuple[int, End, int]] = {}  # a prefix, its end, and by whom
        self._passers: dict[int, Flow] = {}  # by prefix, the last that went past a dark end
        for row in saved["passed"].to_pylist() if "passed" in saved else ():
            if end := ends.get(prefix := row["prefix"]):
                self._passed[self._place(prefix, end)] = prefix, end, row["vantage"]
        for row in saved["few_witnesses"].to_pylist() if "few_witnesses" in saved else ():
            own = {prefix: ends[prefix] for prefix in row["prefixes"] if prefix in ends}
            if own and (away := set(range(len(context.job.vantages))).difference(row["present"])):
                context.unasked.append((own, away))

    def _read(self, batch: Findings) -> None:
        if "links" in batch:
            self._context.leading_on.update(batch["links"]["near"].to_pylist())
            self._context.hearing.review_beacons()
        if "late_refusals" in batch:
            self._refused_late.update(batch["late_refusals"]["target"].to_pylist())

    @property
    def awaited(self) -> set[int]:
        unasked = set[int]().union(*(vantages for _, vantages in self._context.unasked))
        hopeful = {vantage for vantage in unasked if self._tries[vantage] < constants.STRIKES}
        return hopeful - self._context.vantages.bad

    def hear(self, flow: Flow, reply: Result) -> None:
        self._refusals.hear(flow, reply)
        self._context.hearing.take_reply(flow, reply)
        end = self._context.ends.get(flow.prefix)
        if end and end.last_hop and _is_from_beyond(end, flow, reply):
            if (place := self._place(flow.prefix, end)) not in self._passed:
                self._context.prober.note("passed", flow.prefix, flow.vantage)
            self._passed[place] = flow.prefix, end, flow.vantage
            if end.ending is Ending.DARK and reply.outcome is Outcome.TIME_EXCEEDED:
                self._passers[flow.prefix] = flow

    def forget(self, prefixes: Container[int]) -> None:
        """These are traced again."""
        self._refusals.forget(prefixes)

    async def decide(self) -> set[int]:
        """The prefixes whose ends fall."""
        cutting = self._tasks.spawn(self._refusals.cutoffs.find())
        context, fallen = self._context, await self._refusals.find_passed()
        await cutting
        fallen |= await self._find_falsely_dark()
        passed, self._passed = list(self._passed.values()), {}
        if not (passed or self.awaited.intersection(context.prober.alive)):
            return fallen
        together: defaultdict[Hashable, list[int]] = defaultdict(list)
        for prefix, end in context.ends.items():
            together[self._place(prefix, end)].append(prefix)

        async def test_passage(passage: tuple[int, End, int]) -> None:
            prefix, end, vantage = passage
            if context.ends.get(prefix) == end and not await self._still_loops(prefix, end):
                others = together[self._place(prefix, end)]
                if not (moved := await self._find_moved(prefix, others)):
                    is_new = (
                        vantage != end.vantage and (prefix, vantage, *end[:2]) not in self._heard
                    )
                    self._heard.add((prefix, vantage, *end[:2]))
                    is_stop = is_new and await self._pass({prefix: end}, {vantage})
                    moved = others * is_stop
                fallen.update(moved)
                if not moved and (passer := self._passers.pop(prefix, None)):
                    await self._ask_side_by_side(end, passer)

        async def ask_latecomers(case: tuple[dict[int, End], set[int]]) -> None:
            ends = {p: end for p, end in case[0].items() if context.ends.get(p) == end}
            if ends and (witnesses := case[1] & back) and await self._pass(ends, witnesses):
                fallen.update(*(together[self._place(*each)] for each in ends.items()))
            case[1].difference_update(
                back.intersection(context.prober.alive) if ends else {*case[1]}
            )

        await self._tasks.each(passed, test_passage, min(len(passed), constants.WIDEST_WINDOW))
        while back := self.awaited.intersection(context.prober.alive):
            self._tries.update(back)
            most = min(len(context.unasked), constants.WIDEST_WINDOW)
            await self._tasks.each(context.unasked, ask_latecomers, most)
        return fallen

    async def _ask_side_by_side(self, end: End, other: Flow) -> None:
        """The end's flow still stops where another went on. Only silences right before and after
        that one's reply show the builder a branch to a silent router, not a route that flaps."""
        context, prober = self._context, self._context.prober
        replies = [k for k in other.results.values() if k.outcome is Outcome.TIME_EXCEEDED]
        met = [each.hop_limit for each in replies if each.responder == end.last_hop]
        if not (met and end.last_hop and {end.vantage, other.vantage} <= {*prober.alive}):
            return
        reply = max(replies, key=lambda each: each.hop_limit)
        own, like = context.flows.steady(end.vantage, other.prefix, 0), ("census", "beside")
        probe = own.method, own.target, own.number, end.hop
        own.results[end.hop] = Result(0, *probe, Outcome.TIME_EXCEEDED, end.last_hop)
        hop, asked = end.hop + reply.hop_limit - max(met), []
        for _ in range(SIDE_BY_SIDE):
            asked.append(prober.probe(own, hop, [], like))
            asked.append(prober.probe(other, reply.hop_limit, [(reply.responder, 1.0)], like))
        asked.append(prober.probe(own, hop, [], like))
        for each in asked:
            await each

    async def _find_falsely_dark(self) -> set[int]:
        context, vantages = self._context, self._context.vantages
        await context.hearing.finish()
        deaf = set(filter(vantages.is_outdone, vantages.deaf))
        found = {
            (prefix, end.vantage)
            for prefix, end in (context.ends.items() if deaf or self._refused_late else ())
            if end.ending is Ending.DARK
            and (end.vantage in deaf or context.flows.address(prefix) in self._refused_late)
        } - self._doubted_dark
        self._doubted_dark |= found
        return {prefix for prefix, _ in found}

    async def _still_loops(self, prefix: int, end: End) -> bool:
        """Other routers always follow a loop's last hop, and one probe is cheaper than a trace."""
        context = self._context
        if end.ending is not Ending.LOOP or end.vantage not in context.prober.alive:
            return end.ending is Ending.LOOP
        flow = context.flows.steady(end.vantage, prefix, 0)
        hop, likely = end.hop + constants.LONG_LOOK - 1, [(end.last_hop, 0.9)]  # after whole turns
        result = await context.prober.probe(flow, hop, likely, ("census", "loop"))
        return result is None or result.outcome is Outcome.TIME_EXCEEDED

    def _place(self, prefix: int, end: End) -> Hashable:
        """Equal for the prefixes that end together."""
        context, address = self._context, end.last_hop
        is_named = address and is_identity(address) and address != context.flows.address(prefix)
        return (
            address if is_named else (context.job.targets.asn[prefix], end.hop or end.ending.name)
        )

    async def _pass(self, ends: dict[int, End], witnesses: set[int]) -> bool:
        """Whether one of them gets further than these ends, which are together."""
        context, prefixes = self._context, sorted(ends)
        views = Views(context, prefixes, 0)
        if ends[prefixes[0]].last_hop:
            stops = Stops(context, views, Allowance(context.prober, len(ends)))
            return await stops.is_passed(ends, witnesses)
        tests = (views.gets_out(views.apart(each), prefixes[0]) for each in sorted(witnesses))
        return any(await self._tasks.gather(tests))

    async def _find_moved(self, first: int, others: list[int]) -> list[int]:
        """Those that now go further for their own vantage. Each one has a few more asked, so that
        the cost follows the change, and not the size of the last hop."""
        views, wave, moved = Views(self._context, [first], 0), [first], list[int]()
        left = sorted((p for p in others if p != first), key=lambda prefix: abs(prefix - first))
        while wave:
            go_on = await self._tasks.gather(self._goes_on(views, prefix) for prefix in wave)
            moved += [prefix for prefix, goes_on in zip(wave, go_on, strict=True) if goes_on]
            count = constants.RECHECK_GROWTH * sum(go_on)
            wave, left = left[:count], left[count:]
        return moved

    async def _goes_on(self, views: Views, prefix: int) -> bool:
        old, router = self._context.ends[prefix], self._context.router
        with suppress(Unsent, Unheard):
            if old.last_hop and (view := views.of(old.vantage)):
                await view.approach(trace := view.asker.new_trace(prefix), old)
                if (new := view.end_of(trace)).last_hop is None or new.ending is Ending.LOOP:
                    return False
                is_reached = new.ending is Ending.REACHED and old.ending is not Ending.REACHED
                is_further = new.hop > old.hop and router(new.last_hop) != router(old.last_hop)
                return is_reached or (is_further and not view.is_random)
        return False


def _is_from_beyond(end: End, flow: Flow, reply: Result) -> bool:
    """Whether it is the target's, or from a router that the flow meets after the last hop."""
    if reply.outcome is not Outcome.TIME_EXCEEDED:
        return end.ending is not Ending.REACHED and reply.responder == flow.target != end.last_hop
    hops = {r.hop_limit: r.responder for r in flow.results.values() if r.outcome is reply.outcome}
    if end.last_hop not in hops.values():
        return False
    is_loop = len(set(hops.values())) < len(hops)
    after = [hops[hop] for hop in sorted(hops, reverse=True)]
    # In a loop, the next router is only the way back.
    return end.last_hop in after[1 + (end.ending is Ending.LOOP) :] and not is_loop
