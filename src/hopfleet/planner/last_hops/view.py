"""Last hops as one vantage sees them in one block.

A trace starts just past the likely end, where probes cost no budget, and comes down until a router
answers. Silence past that router must then hold up: over a long look, since any one prefix may go
on behind silent routers, and for as many probes as the router's record demands.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import pairwise, takewhile

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Turnstile
from hopfleet.evidence import ends
from hopfleet.evidence.ends import End
from hopfleet.evidence.trace import distance
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import NOBODY, Asker, Unheard
from hopfleet.planner.last_hops.loops import Loops
from hopfleet.planner.last_hops.records import RouterRecord
from hopfleet.planner.last_hops.repeat import Repeat
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.loss import copies, silences_against
from hopfleet.planner.probing import Footprint, Unsent

REFUSAL_S = constants.DISCOVERY_S + constants.LATE_REPLY_S  # for a late one, from a slow router


class Shunned(Unsent):
    """Another vantage should do this work, as when this one's flows take several paths each."""


class Lengths:
    """Of paths, in hops."""

    def __init__(self) -> None:
        self.counts: Counter[int] = Counter()
        self.longest = 0  # but for a few

    def add(self, hop: int) -> None:
        counts = self.counts
        counts[hop] += 1
        left = constants.START_QUANTILE * counts.total()
        self.longest = next(n for n in sorted(counts) if (left := left - counts[n]) <= 0)


class View:
    def __init__(self, asker: Asker, may_yield: Callable[[int, int], bool]) -> None:
        self.is_shunned, self._may_yield = False, may_yield
        self.asker, self.vantage = asker, asker.vantage
        self.start = 0  # the hop limit of a first probe; 0 until some path's length is known
        self.window = Turnstile(asker.context.prober.tasks, 1)  # of traces that need `start`
        self.is_vouched = False  # it has seen some path's true end
        self.is_quiet = False  # only sweeps, and what they start, take tokens now
        self._context, self._prober = asker.context, asker.context.prober
        self._is_fickle = False  # one flow has taken two paths
        self._is_patchy = False  # some router is on a branch that few probes take
        self._lengths = Lengths()
        self._records: dict[Address | int, RouterRecord] = {}
        self._loops = Loops(asker)
        self._rested_at: dict[int, float] = {}  # by hop
        self._lossy_hops: set[int] = set()  # after which a router's refusals have been lost

    @property
    def first_hop(self) -> int:
        return self.start or round(self._context.usual_start)

    def record(self, trace: Trace, address: Address, hop: int) -> RouterRecord:
        key = address if trace.names_router(address) else hop
        # An address keeps its record, though it may prove to be another router's.
        if key not in self._records:
            first = self._context.router(key) if isinstance(key, bytes) else key
            self._records[key] = self._records.setdefault(first, RouterRecord())
        return self._records[key]

    def leads(self, near: Address, far: Address) -> bool:
        """Whether a path has gone on from one router to the other."""
        router, record = self._context.router, self._records.get(near)
        return record is not None and any(router(each) == router(far) for _, each in record.onward)

    def end_of(self, trace: Trace) -> End:
        return ends.likeliest_end(trace, partial(self._ends_of, trace))

    def verdict(self, trace: Trace) -> ends.Verdict:
        return ends.verdict(trace, partial(self._ends_of, trace))

    def is_a_guess(self, trace: Trace) -> bool:
        return bool(trace.turn) and self.verdict(trace).basis is ends.Basis.AMBIGUOUS

    def _ends_of(self, trace: Trace, address: Address) -> Counter[int]:
        return self.record(trace, address, 0).end_hops

    async def approach(self, trace: Trace, guess: End | None, *, is_late: bool = False) -> None:
        """Come down to a router that answers, and go up from there while routers answer.

        `is_late` says that another vantage has had to wait for this prefix's refusal.
        """
        ask, at = self.asker.ask, (guess.last_hop, guess.hop) if guess else (None, 0)
        hop = guess.hop + 1 if guess else self.first_hop
        if not (trace.misses or trace.top or trace.refusal):
            # Coming down during neighbour discovery would draw more errors from the last hop.
            await ask(trace, [hop], ("first", is_late), at, constants.DISCOVERY_S * is_late)
        await self._descend(trace, at)
        await self._climb(trace)
        if await self._is_host_after_all(trace):
            await self._climb(trace)
        await self._place_refusal(trace)
        if hop := self.end_of(trace).hop:
            self.learn_length(hop)
        else:
            self.widen()  # nothing will be learned here by going slowly

    async def _descend(self, trace: Trace, at: tuple[Address | None, int]) -> None:
        while not (trace.top or trace.refusal):
            hop, is_placed = min(trace.misses) - 1, False
            if trace.arrival and trace.arrival.quoted_hop_limit:
                hop = min(hop, distance(trace.arrival) - 1)
                is_placed = hop == distance(trace.arrival) - 1
            if hop < 1:
                return
            is_near = is_placed or hop >= min(self._lengths.counts, default=math.inf) - 1
            # Others wait for a view's first traces, and one short path is no guide for them.
            is_astray = len(trace.misses) > constants.HOPS_AT_ONCE and not is_placed
            is_astray &= not trace.flow.rank
            count = 1 if is_near and not is_astray else constants.HOPS_AT_ONCE
            hops = range(hop, max(hop - count, 0), -1)
            await self.asker.ask(trace, hops, ("down", is_placed), at)

    async def _doubt_refuser(self, trace: Trace) -> None:
        """A refusal from a router that was passed may have come by a shorter per-packet branch."""
        source = trace.refusal and trace.refusal.responder
        if source and source != trace.routers.get(trace.top) and not trace.is_fickle:
            for hop in [hop for hop, router in trace.routers.items() if router == source][:1]:
                trace.is_fickle = not await self._is_steady(trace, trace.top)
                # Past a long branch's end nobody answers, so only the nearer hop can tell.
                for _ in range(1 + constants.PASSES * (trace.top in trace.misses)):
                    trace.is_fickle = trace.is_fickle or not await self._is_steady(trace, hop)

    async def _place_refusal(self, trace: Trace) -> None:
        """One that quotes a hop limit of 0 has got past a router that forwards expired packets."""
        await self._doubt_refuser(trace)
        for _ in range(constants.PASSES):
            if (refusal := trace.refusal) and not refusal.quoted_hop_limit:
                asks = [(refusal.hop_limit + constants.SHORT_LOOK, [(refusal.responder, 1.0)])]
                await self.asker.ask_of(trace, asks, "place", constants.DISCOVERY_S)

    async def _is_host_after_all(self, trace: Trace) -> bool:
        """Of a Port Unreachable that only hop limits tie to the top router. They say nothing
        behind a per-packet balancer, and then the trace is opened again."""
        firewalls, top = self._context.firewalls, trace.top
        if (source := trace.supposed_firewall()) is None or source in firewalls:
            return False
        if await self._is_steady(trace, top):
            firewalls.add(source)
            return False
        self._is_fickle = trace.is_hosts_refusal = True
        trace.arrival, trace.refusal = trace.refusal, None
        return True

    async def _is_steady(self, trace: Trace, hop: int) -> bool:
        """Whether no other than the router at a hop ever answers there."""
        router = trace.routers[hop]
        asks = [(hop, [(router, 1.0)])] * constants.HOST_TRIES
        answers = await self.asker.ask_of(trace, asks, "repeat")
        return {each.responder for each in answers} <= {router, None}

    async def goes_round(self, prefix: int, last_hop: Address, hop: int) -> bool:
        """Whether a prefix is in a loop that has been read, at a last hop about so far away."""
        router, trace = self._context.router, self.asker.new_trace(prefix)
        known = {router(each): each for each in sorted(self._context.looped.get(last_hop, ()))}
        likely = [(each, 1 / len(known)) for each in known.values()][: constants.MOST_FORESEEN]
        far = min(hop + constants.LONG_LOOK, constants.LONGEST_PATH - 2)
        with suppress(Unsent, Unheard):
            for at in (far, far + 1) if known else ():
                await self.asker.ask_of(trace, [(at, likely)], "round")
                if at in trace.routers and router(trace.routers[at]) in known:
                    return True
        return False

    async def look_back(self, trace: Trace, hop: int, count: int) -> None:
        was_met = trace.refusal and trace.refusal.responder in trace.routers.values()
        hops = range(max(hop - count, 1), hop)
        if unasked := [h for h in hops if h not in trace.routers and h not in trace.misses]:
            await self.asker.ask(trace, unasked, "back")
        if not was_met:
            await self._doubt_refuser(trace)

    def adopt(self, trace: Trace, end: End) -> None:
        """Take a predecessor's finished trace, of which only the end is left."""
        assert end.last_hop
        trace.routers[end.hop], trace.top = end.last_hop, end.hop
        trace.misses = dict.fromkeys(self.long_look(trace), 1)
        self.learn_length(end.hop)
        self.learn(trace)

    def widen(self) -> None:
        self.window.width += constants.WINDOW_GROWTH

    def learn_length(self, hop: int) -> None:
        context = self._context
        if not self.start:  # a running quantile
            context.usual_start += (constants.START_QUANTILE - (hop < context.usual_start)) / 2
        self._lengths.add(hop)
        # Later it only doubles, since a trace that has begun cannot be given to another vantage.
        is_narrow = self.window.width < constants.USUAL_ENDS
        self.window.width += constants.WINDOW_GROWTH if is_narrow else 1
        self.start = self._lengths.longest + 1

    async def _climb(self, trace: Trace) -> None:
        while trace.is_open():
            if trace.period():
                self._context.looping.add(trace.flow.prefix)
                if not self.start:  # the block's other traces would wait for its reading
                    self.widen()
                await self._loops.follow(trace)
            if not trace.is_open() or trace.top + 1 in trace.misses or trace.is_at_target():
                return
            await self._ask_past(trace, [trace.top + 1])

    async def finish(self, trace: Trace) -> None:
        """Probe until the end holds up."""
        seemed = trace.top if trace.is_open() else 0
        if seemed and trace.period():  # a look back has shown what may be a loop
            await self._climb(trace)
        while trace.is_open():
            top, record = trace.top, self._record_at_top(trace)
            self._is_fickle |= trace.has_two_lengths
            if trace.is_at_host() and not record.is_next_to_hosts:
                await self._ask_host_again(trace, record)
            await self._ask_for_refusal(trace, top)
            await self._look_far(trace, top)
            is_first = not record.is_trusted and await self._look_first(trace, top, record)
            is_early = not is_first and record.ends < constants.USUAL_ENDS
            if self.is_random and trace.ends_at(top) and is_early:
                await self._take_usual(trace)
            await self._insist(trace, top, 1, constants.SHORT_LOOK)
            if trace.top == top:
                break
            await self._climb(trace)
        if await self._is_host_after_all(trace):
            await self._climb(trace)
            return await self.finish(trace)
        await self._place_refusal(trace)
        if seemed and (hop := self.end_of(trace).hop) > seemed:
            # Or all traces would go on starting before a silent router.
            self._lengths.counts -= Counter([seemed])
            self.learn_length(hop)
        self.learn(trace)

    async def _ask_host_again(self, trace: Trace, record: RouterRecord) -> None:
        """The route may have grown longer since it answered. Or a per-packet balancer has sent
        it a probe by a shorter branch than the router's, where others meet a silent router."""
        top, answers = trace.top, list[Result]()
        for hop in range(top + 1, top + 2 + constants.SHORT_LOOK):
            wave = await self.asker.ask_of(trace, [(hop, NOBODY)] * constants.HOST_TRIES, "host")
            answers += wave
            if trace.top > top or all(each.responder for each in wave):
                break
        self._is_fickle |= trace.has_two_lengths
        if trace.top == top and any(each.responder for each in answers):
            await self._take_usual(trace)
            record.is_next_to_hosts = not self._is_fickle
            record.is_trusted |= not record.passes

    def _record_at_top(self, trace: Trace) -> RouterRecord:
        return self.record(trace, trace.routers[trace.top], trace.top)

    async def _ask_for_refusal(self, trace: Trace, top: int) -> None:
        """The furthest probe of a long look goes first and alone. If the path ends in a refusal,
        however late, all the others would draw one too."""
        if trace.ends_at(top) and not trace.arrival and trace.awaited <= top != trace.looked_past:
            # The shard books it at the router, by how often that has refused others.
            asks = [(hop, NOBODY) for hop in self.long_look(trace)[-1:]]
            await self.asker.ask_of(trace, asks, "far", constants.DISCOVERY_S)

    async def _look_first(self, trace: Trace, top: int, record: RouterRecord) -> bool:
        """No path is known to end at this router. One trace at a time finds out, so that a
        successor with a tight limit can answer, and more once it has. False if another has."""
        if not trace.ends_at(top):
            return True
        gate = record.first_looks = record.first_looks or Turnstile(self._prober.tasks, 1)
        await gate.enter(0)
        try:
            if record.is_trusted:
                return False
            was_lost = await self._repeat(trace)
            await self._take_usual(trace)
            if not self._is_fickle:  # or one balancer would pass for loss on the whole shard's ways
                self._context.own_loss.count(1, lost=was_lost)
            # It has run out of tokens, or answered by luck. Lone probes tell which.
            for _ in range(min(trace.misses.get(top, 0), constants.PROBE_TRIES)):
                if not record.is_patchy:
                    await self.asker.pause()
                    self._context.own_loss.count(1, lost=await self._repeat(trace))
            await self._gauge_loss(trace)
            await self._insist(trace, top, constants.PROBE_TRIES, 1)
            record.is_trusted |= trace.ends_at(top)
            return True
        finally:
            gate.width = 1 if record.is_strained and not record.is_trusted else gate.width + 1
            gate.leave()

    async def _gauge_loss(self, trace: Trace) -> None:
        """A target behind a silence shows what its links lose, and takes no router's token."""
        if trace.arrival and trace.gap > 1 and not self._is_fickle:
            lacking = constants.HOST_TRIES - trace.arriving.sent
            await self.asker.ask_of(trace, [(distance(trace.arrival), NOBODY)] * lacking, "host")

    async def _look_far(self, trace: Trace, top: int) -> None:
        """Look past a long silence, and wait for late replies."""
        await self._insist(trace, top, 1, constants.SHORT_LOOK)  # a loop would answer many more
        if not trace.ends_at(top) or top == trace.looked_past:
            return
        # At a known last hop, a slow successor can be left to the second look.
        near = top + constants.SHORT_LOOK * (not self._record_at_top(trace).is_trusted)
        hops = [hop for hop in self.long_look(trace) if hop <= near or hop not in trace.misses]
        if hops:
            await self._ask_past(trace, hops, constants.DISCOVERY_S)

    def long_look(self, trace: Trace) -> range:
        """All the way to a destination that has answered."""
        last = self._horizon(trace) if trace.arrival else trace.top + constants.LONG_LOOK
        return range(trace.top + 1, min(last, constants.LONGEST_PATH) + 1)

    async def _repeat(self, trace: Trace) -> bool:
        """Check that the path still is what it was before the silences. Whether it took retries."""
        top, address = trace.top, trace.routers[trace.top]
        for tries in range(constants.MOST_TRIES):
            [result] = await self._ask_repeats(trace, top, address, 1)
            if responder := result.responder:
                self._record_at_top(trace).is_patchy |= tries > 0
                self._is_patchy |= tries > 1
                self._is_fickle |= responder != address
                return tries > 0
            await self.asker.pause()
        raise Unheard

    async def _ask_repeats(
        self, trace: Trace, hop: int, router: Address, count: int
    ) -> list[Result]:
        """Of a probe that the router has answered."""
        results = await self.asker.ask_of(trace, [(hop, [(router, 1.0)])] * count, "repeat")
        self.record(trace, router, hop).count_repeats(results)
        return results

    async def _take_usual(self, trace: Trace) -> None:
        """The top router may have answered by a rare long branch, past which few probes would
        find the next. So the one that answers there most often takes its place."""
        top, address = trace.top, trace.routers[trace.top]
        answers = await self._ask_repeats(trace, top, address, constants.PROBE_TRIES)
        heard = [each.responder for each in answers if each.outcome is Outcome.TIME_EXCEEDED]
        if sum(each.responder is not None for each in answers) > 2 * len(heard):
            self._record_at_top(trace).is_patchy = self._is_patchy = True  # most get past the end
        elif set(heard) - {address}:
            self._is_fickle = True
            answers += await self._ask_repeats(trace, top, address, constants.PROBE_TRIES**2)
            expired = [each for each in answers if each.outcome is Outcome.TIME_EXCEEDED]
            # One router's replies come back alike, from whichever address.
            backs = Counter(each.reply_hop_limit for each in expired)
            sources = Counter(each.responder for each in expired)
            usual = max(expired, key=lambda r: (backs[r.reply_hop_limit], sources[r.responder]))
            trace.take(usual)
            trace.flow.results[top] = usual
            # The other addresses may be another router's, and this one on a rare branch.
            is_rare = constants.RARER * sources[usual.responder] <= len(expired)
            self._record_at_top(trace).is_patchy |= is_rare

    async def _insist(self, trace: Trace, top: int, least: int, look: int) -> None:
        while trace.ends_at(top) and (hops := self._wanted(trace, least, look)):
            self._is_fickle |= trace.has_two_lengths
            if self._is_fickle and not self.is_shunned:
                self.is_shunned = self._may_yield(self.vantage, self._lengths.counts.total())
            if self.is_shunned:  # it would take dozens of silences to make an end
                raise Shunned
            # Only a balancer's luck evens out. Past a lossy link, the next may lose as much again.
            if self._is_fickle and trace.misses.get(top, 0) >= constants.PROBE_TRIES:
                record = self._record_at_top(trace)
                if not record.meeting:
                    record.meeting = self._prober.tasks.spawn(self._is_met_often(trace))
                if not record.meeting.done:
                    await record.meeting
                    continue
            tries = trace.misses.get(hops[0], 0)
            if tries > 1:
                await self._gauge_loss(trace)
                await self.asker.pause()
            # Branches are drawn anew for each probe, while a drained bucket needs time.
            is_random = self._is_fickle or self._is_on_rare_branch(self._record_at_top(trace))
            count = min(max(tries, 1), constants.MOST_TRIES) if is_random else copies(tries)
            await self._ask_past(trace, hops * count)

    async def _is_met_often(self, trace: Trace) -> bool:
        """Whether its top router lies on no rare branch, and the trace only had bad luck."""
        probe, top, met = Trace(trace.flow.again()), trace.top, 0
        address = trace.routers[top]
        for _ in range(constants.PROBE_TRIES):
            asks = [(top, [(address, 1.0)])] * constants.HOST_TRIES
            with suppress(Unsent, Unheard):
                answers = await self.asker.ask_of(probe, asks, "repeat")
                met += sum(each.responder == address for each in answers)
            if not met:
                break
        return constants.RARER * met >= constants.PROBE_TRIES * constants.HOST_TRIES

    def _horizon(self, trace: Trace) -> int:
        """The last hop at which a router may be."""
        if trace.arrival is None:
            return constants.LONGEST_PATH
        further = [further for further, _ in self._record_at_top(trace).onward]
        if self._is_fickle:  # a longer branch may have met silent routers so far
            hops = range(trace.top + 1, trace.top + 1 + constants.SHORT_LOOK)
            further.append(1 + len(list(takewhile(trace.is_often_silent, hops))))
        return max(distance(trace.arrival) - 1, trace.top + max(further, default=0))

    def _is_on_rare_branch(self, record: RouterRecord) -> bool:
        """Or so it may be: a router with a tight limit looks the same."""
        is_suspect = record.is_patchy or (self._is_patchy and record.passes > record.ends)
        is_suspect &= not record.is_met_often
        return is_suspect and (self._is_patchy or not record.is_strained)

    def _wanted(self, trace: Trace, least: int, look: int) -> list[int]:
        """The hops past the top whose silence is not yet convincing."""
        top, record = trace.top, self._record_at_top(trace)
        if top in self._lossy_hops and not (record.has_host or record.has_refused or trace.arrival):
            least = 2 * constants.PROBE_TRIES  # other work may keep that router's bucket drained
        if top in trace.zeroes and record.quotes:
            least = 2 * constants.PROBE_TRIES  # it has answered for the router before it
        if trace.arrival and trace.gap > 1 and trace.unanswered >= distance(trace.arrival):
            # The target's own replies are lost too.
            lossy = 0 if self._is_fickle else silences_against(1 - trace.arriving.share)
            least = max(least, lossy or constants.MOST_TRIES)
        is_rare = self._is_on_rare_branch(record)
        was_missed = trace.misses.get(top, 0) >= constants.PROBE_TRIES
        is_uneven = was_missed and not record.is_met_often
        # One that is met often may still lie on the longer branch, unless many paths end there.
        is_unsettled = bool(record.passes) or record.ends < constants.USUAL_ENDS
        may_hide = is_uneven or (was_missed and is_unsettled)
        if (is_rare or self.is_random) and is_uneven:
            least = constants.RAREST_BRANCH_TRIES  # few probes meet even this router
            least += least // 2 * (trace.misses[top] >= constants.MOST_TRIES)  # or hardly any
        if is_rare:
            tries = max(least, record.tries(constants.PATCHY_MISSES))
        else:
            missing = constants.FICKLE_MISSES if self._is_fickle else min(self._context.loss, 0.5)
            tries = max(least, min(record.tries(missing), constants.MOST_TRIES))
        # Silence at a router that is tight, or on one branch of several, says nothing of loss.
        if not (self._is_fickle or self._prober.learned_rate(trace.routers[top])):
            tries = max(tries, record.own_tries)
        most = self._horizon(trace) - top
        wanted = dict.fromkeys(range(1, look + 1), 1.0) | {1: tries}
        # The other branches may end before it, and so show no router.
        if may_hide and (is_rare or record.is_met_often):
            wanted |= dict.fromkeys(range(2, 2 + constants.SHORT_LOOK), constants.MOST_TRIES)
        if self._is_fickle:  # each probe draws its branch, past a silent router too
            if may_hide:  # and only some take the long one, past however many
                wanted = dict.fromkeys(range(1, constants.LONG_LOOK + 1), constants.MOST_TRIES)
            # That no silent router follows, all of a router's ends show together.
            each = tries if trace.arrival or is_uneven else max(least, tries / (record.ends + 1))
            wanted |= dict.fromkeys(range(2, (most if trace.arrival else look) + 1), each)
            wanted[1] = tries
        for further, _ in record.onward:
            wanted[further] = tries
        return [top + n for n in wanted if n <= most and trace.misses.get(top + n, 0) < wanted[n]]

    def is_usual(self, trace: Trace, record: RouterRecord) -> bool:
        """Whether one more end like this needs no more than a descent and a second look."""
        if self.is_shunned or (trace.top in trace.zeroes and record.quotes):
            return False
        if self.is_random and (record.passes or record.ends < 2 * constants.USUAL_ENDS):
            return not trace.is_open()
        return not (trace.is_open() and record.is_strained)

    def is_in_doubt(self, trace: Trace, *, widely: bool) -> bool:
        """Whether what has been learned since calls for another probe past this end. A tight
        router may lie behind any other at its hop, so `widely` doubts them all."""
        if self.is_shunned or not self.silent_hops(trace):
            return self._hands_on(trace)
        since = self._rested_at.get(self.end_of(trace).hop, -math.inf)
        if widely and trace.asked_at < since:
            return True
        if trace.turn:  # the loop's own probes may have kept a tight router from answering
            return trace.sweeps < constants.PASSES
        record = self._record_at_top(trace)
        if trace.asked_at < record.rested_at:
            trace.sweeps = 0
            return True
        # A router that serves no prefix itself may have a successor whose tokens others took.
        may_lead_on = not (record.has_host or record.has_refused)
        if self.further_look(trace) or (may_lead_on and self.is_quiet > trace.has_quiet_look):
            return True
        return trace.sweeps < self._quiet_sweeps(trace) or bool(self._wanted(trace, 1, 1))

    def _hands_on(self, trace: Trace) -> bool:
        """To another vantage. A loop that rests on no silence has had its other ways in."""
        return self.is_shunned and bool(not trace.turn or self.silent_hops(trace))

    def _quiet_sweeps(self, trace: Trace) -> int:
        """That make an end dark. Until the review, probes that wait for no late refusal may have
        taken the token for each one. Other work may keep a small bucket drained even then."""
        if trace.arrival:
            return 0
        if trace.is_refused_elsewhere:
            return 2 * constants.PROBE_TRIES
        record = self._record_at_top(trace)
        if not record.has_refused:
            return 1
        if trace.top - 1 in self._lossy_hops:
            return record.silences()
        # A sweep may find a single token, and the one reply that it buys may be lost.
        may_lose = record.lost_refusals or self._context.loss > constants.SLIGHT_LOSS
        return 2 if may_lose and not record.refuses_freely else 1

    def further_look(self, trace: Trace) -> list[int]:
        """Where one lost reply may have hidden the rest of the path, if anywhere. The more silent
        routers that takes, the fewer looks rule it out."""
        loss, looks = min(self._context.loss, 0.5), trace.long_looks
        if loss <= constants.SLIGHT_LOSS or trace.top == trace.looked_past:
            return []
        if loss**looks <= constants.FALSE_END_RISK or looks > constants.PROBE_TRIES:
            return []
        if trace.arrival:
            return list(self.long_look(trace))
        gap = int(math.log(constants.HIDDEN_RISK / loss**looks, constants.SILENT_SHARE))
        hops = self.long_look(trace)[: gap + 1] if gap >= constants.SHORT_LOOK else ()
        return sorted({*hops, *self.silent_hops(trace)}) if hops else []

    def doubt_ends_at(self, hops: Sequence[int]) -> None:
        """Until a router there has a token again."""
        self._rested_at |= dict.fromkeys(hops, self._prober.now + constants.REFILL_S)

    def silent_hops(self, trace: Trace) -> list[int]:
        """Where an answer would change the end."""
        if turn := trace.turn:
            heard = {0, *trace.routers, *trace.zeroes}
            return [] if trace.is_fickle else [h for h in (turn[0] - 1, *turn) if h not in heard]
        top, onward = trace.top, self._record_at_top(trace).onward
        further = {1, constants.SHORT_LOOK, *(further for further, _ in onward)}
        return [top + n for n in sorted(further) if n <= self._horizon(trace) - top]

    async def ask_again(self, trace: Trace, *, is_late: bool) -> bool:
        """Whether the end still holds. If not, the trace goes on, or is void if it loops.
        It `is_late` if an outage could have passed since the end was found."""
        if self._hands_on(trace):
            raise Shunned
        top, record, hops = trace.top, self._record_at_top(trace), self.silent_hops(trace)
        trace.asked_at = began = self._prober.now
        trace.sweeps += 1
        trace.has_quiet_look |= self.is_quiet and not is_late
        if not hops:
            return True
        if trace.turn:
            await self.asker.ask(trace, hops, "loop")
            if trace.routers.keys().isdisjoint(hops):
                return True
            self._loops.forget()
            self.doubt_ends_at(range(trace.turn[0] - 1, trace.turn.stop))
            raise Unheard
        is_first_late = is_late and not record.has_late_look
        if further := list(self.long_look(trace)) if is_first_late else self.further_look(trace):
            hops = further
            trace.long_looks += 1
            record.has_late_look |= is_late
        elif trace.sweeps > 1 and record.has_refused and not record.passes:
            hops = hops[:1]  # a lost refusal is all that is left to find
        wait_s = 0 if trace.arrival else REFUSAL_S
        await self._ask_past(trace, hops, wait_s)
        await self._insist(trace, top, 1, 1)
        if trace.ends_at(top):
            trace.asked_at = began  # only the first probes have waited for a late refusal
            return True
        self.withdraw(trace, top, record)
        return False

    def withdraw(self, trace: Trace, top: int, record: RouterRecord) -> None:
        """The trace has gone on from that hop, or was refused."""
        record.ends = max(record.ends - 1, 0)
        record.end_hops -= Counter([top])
        if trace.top > top:  # what hid this router may have hidden the next ones
            trace.misses = {hop: count for hop, count in trace.misses.items() if hop <= trace.top}
            trace.long_looks = 1

    def count_recovery(self, trace: Trace, top: int, record: RouterRecord) -> None:
        """A probe past that hop was answered, where an earlier one was not."""
        record.count_retry(self._prober.now, recovered=True)
        trace.recovered += (top,)
        self._rested_at[top] = record.rested_at
        self._context.lossy_after.add(trace.routers[top])

    @property
    def is_random(self) -> bool:
        """Whether the same probe may well draw another answer, or none."""
        return self._is_fickle or self._is_patchy

    async def find_change(self, prefix: int, repeat: Repeat) -> Result | None:
        """None if the probe draws the answer that it once did."""
        trace, results, router = self.asker.new_trace(prefix), list[Result](), self._context.router
        trace.flow.number, hop, responder = repeat.answer
        wait_s = REFUSAL_S if repeat.is_refusal else constants.LATE_REPLY_S
        chance = self._context.fading.get(responder, 1.0) if repeat.ending is Ending.LOOP else 1.0
        asks = [(hop, [(responder, 1.0)])]
        for tries in range(constants.MOST_TRIES):
            # Behind a per-packet balancer, a loop's routers take turns at each hop.
            goes_round = repeat.ending is Ending.LOOP and any(map(repeat.is_like, results))
            is_lost = len(results) < silences_against(chance) and not trace.top
            if tries >= constants.PROBE_TRIES and not (self.is_random or goes_round or is_lost):
                break
            count = copies(len(results)) if is_lost else 1
            results += (wave := await self.asker.ask_of(trace, asks * count, "repeat", wait_s))
            result = max(wave, key=lambda each: each.responder is not None)
            if not (result.responder and repeat.is_like(result)):
                continue
            if router(result.responder) == router(responder) or (
                self.is_random and not trace.arrival
            ):
                if repeat.is_refusal:
                    record = self.record(trace, repeat.last_hop, distance(result))
                    record.count_refusal(self._prober.now, was_lost=tries > 0)
                elif repeat.is_silence:  # only now is it known that the route has held
                    self.record(trace, responder, hop).count_repeats(results)
                return None
        return max(reversed(results), key=lambda each: each.responder is not None)

    async def _ask_past(self, trace: Trace, hops: Sequence[int], wait_s: float = 0.0) -> None:
        top, record = trace.top, self._record_at_top(trace)
        address = trace.routers[top] if trace.names_router(trace.routers[top]) else None
        missed = {hop for hop in hops if hop in trace.misses}
        if not (missed or record.onward or wait_s):
            kind = "past", bool(trace.misses), record.ends > 0
            return await self.asker.ask(trace, hops, kind, (address, top))
        footprints = self.footprints_past(trace, hops)
        if not missed:
            await self.asker.ask_of(trace, footprints, "onward", wait_s)
            return
        trace.asked_at = self._prober.now
        await self.asker.ask_of(trace, footprints, "again", wait_s)
        refused = trace.refusal is not None and distance(trace.refusal) > top
        if refused or not missed.isdisjoint(trace.routers):
            self.count_recovery(trace, top, record)
        else:
            record.count_retry(self._prober.now, recovered=False)

    def footprints_past(self, trace: Trace, hops: Sequence[int]) -> list[tuple[int, Footprint]]:
        top, record = trace.top, self._record_at_top(trace)
        address = trace.routers[top] if trace.names_router(trace.routers[top]) else None
        passing = record.passing(is_retry=not trace.misses.keys().isdisjoint(hops))
        # Late errors come together or not at all, so each of several probes is charged for all.
        may_be_late = not trace.arrival and top >= trace.awaited and top > constants.OWN_HOPS
        refusing = len(hops) * constants.LATE_SHARE if may_be_late else 0.0
        if record.lost_refusals and not (may_be_late or trace.arrival):
            refusing = min(record.losing ** (1 + trace.sweeps), constants.LATE_SHARE)
        own = address, min(refusing, 1.0)
        return [
            (hop, [own, *record.successors(hop - top, passing), (None, 1 - passing)])
            for hop in hops
        ]

    def learn(self, trace: Trace) -> None:
        self._is_fickle |= trace.has_two_lengths
        end = self.end_of(trace)
        if end.last_hop is None or trace.turn:
            return
        record = self.record(trace, end.last_hop, end.hop)
        record.ends += 1
        record.end_hops[end.hop] += 1
        record.has_host |= trace.is_at_target() and trace.is_quoted()
        record.seems_at_host |= trace.is_at_target() and not trace.is_rewritten()
        record.quotes |= end.hop == trace.top and end.hop not in trace.zeroes
        if trace.refusal:
            record.count_refusal(self._prober.now, was_lost=trace.has_lost_refusal())
        if trace.has_lost_refusal():
            self._lossy_hops.add(end.hop - 1)
        record.is_trusted |= trace.refusal is not None
        hops = trace.routers | {end.hop: end.last_hop}
        for (hop, near), (far_hop, far) in pairwise(sorted(hops.items())):
            if near == end.last_hop and hop < end.hop and trace.names_router(near):
                # It has answered by a shorter branch, so what came after it lies before it.
                record.recoveries = max(record.recoveries - trace.recovered.count(hop), 0)
            elif far_hop <= end.hop and near != far:
                passed = self.record(trace, near, hop)
                passed.passes += 1
                passed.onward[far_hop - hop, far] += 1
