"""A last look at each end that rests on a silence, a refusal or a loop, late in the round.

The second look outlasts a routing outage, but not a restart, and may meet a route that flaps in the
same phase as the first. Probes past a silent end cost no reply, so nearly each gets one. Refusals
and loops do, so a few speak for all that end alike, unless one of those has changed.
"""

import math
from functools import partial

import numpy as np
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, hashed, last_rows, octets, run_starts, to_numpy
from hopfleet.core.findings import RECHECK, Ending, Findings, Purpose
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.core.tasks import Group, Turnstile
from hopfleet.evidence import outages
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.view import REFUSAL_S
from hopfleet.planner.last_hops.waves import doubling
from hopfleet.planner.loss import copies, silences_against
from hopfleet.planner.probing import Flow
from hopfleet.planner.repeats import WAVE, Sent, count_losses, repeat

LOOKS, APART_S = 5, 8.0  # at a few of those that end alike, so that a route that flaps is seen up
MOST_ALIKE = 1_000  # silent ends that are all asked; they might take a silent router's whole share
USUAL_TURNS = 16  # all of which take one of two equal branches once in 65,000 tries
IN_TURN = 4  # of those, for each task


class Closing:
    """It follows the saved `repeats`, so a successor takes the looks that are left."""

    def __init__(self, context: Context, saved: Findings) -> None:
        self._context, self._prober = context, context.prober
        count = len(context.job.targets)
        self._is_open, self._has_changed = np.zeros((2, count), bool)
        self._since = np.zeros(count)
        self._flow, self._hop = np.zeros(count, np.uint16), np.zeros(count, np.uint8)
        self._kind = np.zeros(count, np.uint64)  # equal for those that end alike
        self._responder = np.zeros(count, np.int32)
        self._window = Turnstile(self._prober.tasks, constants.BULK_WINDOW)
        self._work = Group(self._prober.tasks)
        self._lone: list[int] = []  # that have had their looks, and end like few others
        self._wavering: set[Address] = set()  # seen with others, behind per-packet branches
        self._last_hops: set[Address] = set()
        searched = saved.get("searched")
        self._looked = set(pc.list_flatten(searched["keys"]).to_pylist() if searched else ())
        self.read(saved)
        if closed := saved.get("closed"):
            prefix, time = map(to_numpy, closed.columns)
            self._is_open[prefix[time >= outages.closing(self._since[prefix])]] = False

    def read(self, batch: Findings) -> None:
        if links := batch.get("links"):
            self._wavering.update(links["near"].filter(links["per_packet"]).to_pylist())
        if not (repeats := batch.get("repeats")):
            return
        self._last_hops.update(repeats["last_hop"].unique().to_pylist())
        prefix, ending = to_numpy(repeats["prefix"]), to_numpy(repeats["ending"])
        last_hop = octets(to_numpy(repeats["last_hop"])).view("<u4").T
        kind = hashed(self._context.job.targets.asn[prefix], ending, *last_hop)
        # One that is found again has been known for as long as before.
        is_found = to_numpy(repeats["since"].is_valid())
        is_new = is_found & (kind != self._kind[prefix])
        self._since[prefix[is_new]] = to_numpy(repeats["since"].filter(is_new))
        # That an end has lasted is no news to the looks that have begun meanwhile.
        self._is_open[prefix[is_found | (kind != self._kind[prefix])]] = True
        repeats = repeats.take(rows := last_rows(prefix))
        prefix = prefix[rows]
        self._is_open[prefix] &= ending[rows] != Ending.REACHED
        self._kind[prefix] = kind[rows]
        self._flow[prefix], self._hop[prefix] = repeats["flow"], repeats["hop_limit"]
        coded = repeats["responder"].combine_chunks().dictionary_encode()
        ids = self._prober.addresses.ids(coded.dictionary.to_pylist())
        self._responder[prefix] = ids[to_numpy(coded.indices)]

    def begin(self, within_s: float) -> None:
        """Beside the round's other work, for the ends whose first look is due within that time."""
        prefixes = np.flatnonzero(self._is_open)
        if not len(prefixes):
            return
        prefixes = prefixes[np.lexsort((self._since[prefixes], self._kind[prefixes]))]
        starts = run_starts(self._kind[prefixes])
        ends = np.append(starts[1:], len(prefixes))
        first_at = outages.closing(self._since[prefixes[ends - 1]]) - (LOOKS - 1) * APART_S
        is_due = first_at <= self._prober.now + within_s
        if within_s < math.inf:  # a tight router's tokens go to the other work first
            names, rate = self._prober.addresses, self._prober.learned_rate
            responders = self._responder[prefixes[starts[is_due]]].tolist()
            is_due[is_due.copy()] = [not rate(names[each]) for each in responders]
        groups = [prefixes[a:b] for a, b in zip(starts[is_due], ends[is_due], strict=True)]
        self._is_open[prefixes[np.repeat(is_due, ends - starts)]] = False
        self._lone += [p for it in groups if len(it) <= constants.FEW_PREFIXES for p in it.tolist()]
        most = min(len(groups), constants.BULK_WINDOW)
        self._work.start(self._prober.tasks.each(groups, self._close, most))

    async def finish(self) -> None:
        """For the ends so far that have not had theirs."""
        self.begin(math.inf)
        kinds, counts = np.unique(self._kind, return_counts=True)
        lone, self._lone = np.unique(np.array(self._lone, np.intp)), []
        lone = lone[counts[kinds.searchsorted(self._kind[lone])] <= constants.FEW_PREFIXES].tolist()
        most = min(len(lone), constants.BULK_WINDOW)
        await self._prober.tasks.each(lone, self._try_rare_branches, most)
        await self._work.finish()

    async def _close(self, alike: Array) -> None:
        """They come in the order in which they were found."""
        prober, changes, end = self._prober, list[Result](), self._context.ends.get(alike.item(0))
        few = alike[np.linspace(0, len(alike) - 1, LOOKS).round().astype(int)].tolist()
        began, due = prober.now, outages.closing(self._since.item(alike[-1]))
        others = np.setdiff1d(alike, few)
        some = others[:: len(others) // MOST_ALIKE + 1]
        some = some if end and end.ending is Ending.DARK else some[:0]

        async def watch() -> None:
            """Each look is saved, since a shard may live for less long than all of them take."""
            keys = [hash((self._kind.item(alike[0]), due, n)) for n in range(LOOKS)]
            first = sum(key in self._looked for key in keys)
            for n, prefix in enumerate(few[first:]):
                left = LOOKS - 1 - first - n
                await prober.until(max(began + n * APART_S, due - left * APART_S))
                await self._look(prefix, 1 if left else constants.SHORT_LOOK, changes)
                if changes:
                    return
                prober.note("searched", [keys[first + n]])

        async def ask(prefix: int) -> None:
            await prober.until(outages.closing(self._since.item(prefix)))
            await self._look(prefix, 1, changes)
            prober.note("closed", prefix, prober.now)

        asks = prober.tasks.each(some.tolist(), ask, math.ceil(len(some) / IN_TURN))
        await prober.tasks.gather([watch(), asks])
        if changes:
            look = partial(self._look, hops=constants.SHORT_LOOK, changes=changes)
            rest = alike[~self._has_changed[alike]].tolist()
            await prober.tasks.each(rest, look, min(len(rest), constants.WIDEST_WINDOW))
        self._has_changed[alike] = False
        prober.note_columns("closed", np.setdiff1d(alike, some), prober.now)

    async def _look(self, prefix: int, hops: int, changes: list[Result]) -> None:
        """So many `hops` past its end. `changes` has those of the prefixes that end alike."""
        end = self._context.ends.get(prefix)
        if not (end and end.last_hop) or end.ending is Ending.REACHED:
            return
        method = Method[self._context.job.settings.protocol.upper()]
        probe = method, self._context.flows.address(prefix), self._flow.item(prefix)
        answer = self._hop.item(prefix), self._prober.addresses[self._responder.item(prefix)]
        sent = Sent(end.vantage, prefix, Purpose.SAMPLE, *probe, *answer, 0.0, 0.0)
        await self._window.enter(0)
        if end.ending is Ending.LOOP:
            change = await self._leave_loop(sent)
        else:
            change = await self._pass(sent, end, hops, changes[-1].responder if changes else None)
        if change and await self._is_on_way(sent._replace(hop_limit=end.hop), end.last_hop):
            changes.append(change)
            self._has_changed[prefix] = True
            self._prober.note("outdated", prefix, change.id)
        self._window.leave()

    async def _pass(self, sent: Sent, end: End, hops: int, likely: Address | None) -> Result | None:
        """A reply from beyond a silence or a refusal."""
        prober, router, flow = self._prober, self._context.router, sent.again()
        assert sent.responder and end.last_hop
        known = router(sent.responder), router(end.last_hop)
        if end.ending is Ending.DARK:  # the budget allows for a silent router behind each last hop
            probe = flow.method, flow.target, flow.number, end.hop
            flow.results[end.hop] = Result(0, *probe, Outcome.TIME_EXCEEDED, end.last_hop)
        else:  # a silence is then a change too, and may hide a router
            sent, hops = sent._replace(wait_s=REFUSAL_S), constants.SHORT_LOOK
            likely = likely or sent.responder
        for hop in range(end.hop + 1, end.hop + 1 + hops * (end.vantage in prober.alive)):
            result = await prober.probe(flow, hop, [(likely, 1.0)], (RECHECK, "end"), sent.wait_s)
            if not result:
                break
            if responder := result.responder:
                is_new = router(responder) not in known
                is_new &= outages.got_through(result.outcome, result.code, responder == sent.target)
                is_new = is_new and await self._is_steady(sent._replace(hop_limit=hop), result)
                return result if is_new else None
        return None

    async def _leave_loop(self, sent: Sent) -> Result | None:
        """Another answer than the loop's. A silence is one only if no limit explains it."""
        prober, router, result = self._prober, self._context.router, None
        assert sent.responder
        chance, tries = self._context.fading.get(sent.responder, 1.0), 0
        while tries < max(outages.REFUTING, silences_against(chance)):
            await prober.sleep(constants.REFILL_S * bool(tries))
            count = copies(tries) if chance < 1 else 1
            footprint, tries = [(sent.responder, 1.0)], tries + count
            wave = (repeat(prober, sent, footprint, sent.responder) for _ in range(count))
            result = max(await prober.tasks.gather(wave), key=lambda k: bool(k and k.responder))
            if not result or (not result.responder and prober.learned_rate(sent.responder)):
                return None
            if result.responder:
                is_new = router(result.responder) != router(sent.responder)
                is_new |= result.outcome is not Outcome.TIME_EXCEEDED
                return result if is_new and await self._is_steady(sent, result) else None
        return result

    async def _try_rare_branches(self, prefix: int) -> None:
        """Behind uneven per-packet branches few probes get as far as the one that met its last hop.
        If few prefixes end there, it may have been on the way to a router at which others do."""
        context, prober, end = self._context, self._prober, self._context.ends.get(prefix)
        if not (end and end.ending is Ending.DARK and end.last_hop in self._wavering):
            return
        flow = context.flows.steady(end.vantage, prefix, 0)
        flow.number, flow.purpose = self._flow.item(prefix), Purpose.SAMPLE
        if await self._is_usual(flow, end.hop, end.last_hop):
            return
        hops, heard = range(end.hop + 1, end.hop + 2 + constants.SHORT_LOOK), list[Result]()
        for wave in doubling(constants.RAREST_BRANCH_TRIES, WAVE):
            if end.vantage not in prober.alive:
                return
            asks = [prober.probe(flow, hop, [], (RECHECK, "rare")) for _ in wave for hop in hops]
            results = [await each for each in asks]
            heard += [each for each in results if each and each.outcome is Outcome.TIME_EXCEEDED]
            if None in results or len(heard) >= outages.REFUTING:
                break
        furthest = max(heard, key=lambda each: each.hop_limit, default=None)
        # The budget's identities are no guide here, as they join a balancer's branches.
        if furthest and end.last_hop != furthest.responder in self._last_hops:
            prober.note("outdated", prefix, furthest.id)

    async def _is_usual(self, flow: Flow, hop: int, last_hop: Address) -> bool:
        """Whether all repeats meet it there. Then the earlier looks have all gone past it."""
        probe = flow.method, flow.target, flow.number, hop
        sent = Sent(flow.vantage, flow.prefix, Purpose.SAMPLE, *probe, last_hop, 0.0, 0.0)
        reply = Result(0, *probe, Outcome.TIME_EXCEEDED, last_hop)
        return await count_losses(self._prober, sent, reply, USUAL_TURNS, 0) is not None

    async def _is_steady(self, sent: Sent, reply: Result) -> bool:
        """Or else it came by a per-packet branch."""
        turns = outages.REFUTING
        return await count_losses(self._prober, sent, reply, turns, turns / 2) is not None

    async def _is_on_way(self, sent: Sent, last_hop: Address) -> bool:
        """Whether it still answers in its place. If the way to it has changed instead, the end was
        true in its time, and is not worth a repair so late in the round."""
        for _ in range(constants.PROBE_TRIES):
            result = await repeat(self._prober, sent, [(last_hop, 0.9)], last_hop)
            if not result or result.responder:
                heard = result and result.responder
                return bool(heard and self._context.router(heard) == self._context.router(last_hop))
        return False
