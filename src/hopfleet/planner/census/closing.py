"""A last look at each end that rests on a silence, a refusal or a loop, once all is mapped.

The second look outlasts a routing outage, but not a restart, and may meet a route that flaps in the
same phase as the first. Probes past a silent end cost no reply, so each gets one. Refusals and
loops do, so a few speak for all that end alike, unless one of those has changed.
"""

from functools import partial

import numpy as np
import pyarrow.compute as pc

from hopfleet.core.findings import Ending, Findings, Purpose
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.core.tasks import Turnstile
from hopfleet.maps.arrays import Array, hashed, last_rows, octets, run_starts, to_numpy
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Context
from hopfleet.planner.census.view import REFUSAL_S
from hopfleet.planner.probing import Footprint
from hopfleet.planner.repeats import Sent, count_losses, repeat
from hopfleet.topology import outages

LOOKS, APART_S = 5, 8.0  # at a few of those that end alike, so that a route that flaps is seen up


class Closing:
    """It follows the saved `repeats`, so a successor takes the looks that are left."""

    def __init__(self, context: Context, saved: Findings) -> None:
        self._context, self._prober = context, context.prober
        count = len(context.job.targets)
        self._is_open = np.zeros(count, bool)
        self._since = np.zeros(count)
        self._flow, self._hop = np.zeros(count, np.uint16), np.zeros(count, np.uint8)
        self._kind = np.zeros(count, np.uint64)  # equal for those that end alike
        self._responder = np.zeros(count, np.int32)
        self._window = Turnstile(self._prober.tasks, constants.BULK_WINDOW)
        self._closed = set(pc.list_flatten(saved["searched"]["keys"]).to_pylist())
        self.read(saved)

    def read(self, batch: Findings) -> None:
        if not (repeats := batch.get("repeats")):
            return
        young = repeats.filter(repeats["since"].is_valid())
        self._since[to_numpy(young["prefix"])] = to_numpy(young["since"])
        repeats = repeats.take(last_rows(to_numpy(repeats["prefix"])))
        prefix, ending = to_numpy(repeats["prefix"]), to_numpy(repeats["ending"])
        self._is_open[prefix] = ending != Ending.REACHED
        self._flow[prefix], self._hop[prefix] = repeats["flow"], repeats["hop_limit"]
        last_hop = octets(to_numpy(repeats["last_hop"])).view("<u4").T
        self._kind[prefix] = hashed(self._context.job.targets.asn[prefix], ending, *last_hop)
        coded = repeats["responder"].combine_chunks().dictionary_encode()
        ids = self._prober.addresses.ids(coded.dictionary.to_pylist())
        self._responder[prefix] = ids[to_numpy(coded.indices)]

    async def finish(self) -> None:
        """For the ends so far that have not had theirs."""
        prefixes = np.flatnonzero(self._is_open)
        self._is_open[prefixes] = False
        prefixes = prefixes[np.lexsort((self._since[prefixes], self._kind[prefixes]))]
        groups = np.split(prefixes, run_starts(self._kind[prefixes]))[1:]
        await self._prober.tasks.each(groups, self._close, min(len(groups), constants.BULK_WINDOW))

    async def _close(self, alike: Array) -> None:
        """They come in the order in which they were found."""
        key = hash((self._kind.item(alike[0]), len(alike), self._since.item(alike[-1])))
        if key in self._closed:
            return
        prober, onward, ends = self._prober, list[Result](), self._context.ends
        began, due = prober.now, outages.closing(self._since.item(alike[-1]))
        few = alike[np.linspace(0, len(alike) - 1, LOOKS).round().astype(int)].tolist()
        for n, prefix in enumerate(few):
            left = LOOKS - 1 - n
            await prober.until(max(began + n * APART_S, due - left * APART_S))
            await self._look(prefix, 1 if left else constants.SHORT_LOOK, onward)
            if onward:
                break
        if onward or ((end := ends.get(prefix)) and end.ending is Ending.DARK):
            rest = alike[alike != prefix].tolist()
            look = partial(self._look, hops=constants.SHORT_LOOK if onward else 1, onward=onward)
            await prober.tasks.each(rest, look, min(len(rest), constants.WIDEST_WINDOW))
        prober.note("searched", [key])

    async def _look(self, prefix: int, hops: int, onward: list[Result]) -> None:
        """So many `hops` past its end. `onward` has what has changed for those that end alike."""
        await self._window.enter(0)
        change = await self._find_change(prefix, hops, onward)
        self._window.leave()
        if change:
            onward.append(change)
            self._prober.note("outdated", prefix, change.id)

    async def _find_change(self, prefix: int, hops: int, onward: list[Result]) -> Result | None:
        context, end = self._context, self._context.ends.get(prefix)
        if not (end and end.last_hop) or end.ending is Ending.REACHED:
            return None
        responder = self._prober.addresses[self._responder.item(prefix)]
        method, target = (
            Method[context.job.settings.protocol.upper()],
            context.flows.address(prefix),
        )
        probe = method, target, self._flow.item(prefix), self._hop.item(prefix)
        sent = Sent(end.vantage, prefix, Purpose.SAMPLE, *probe, responder, 0.0, 0.0)
        if end.ending is Ending.LOOP:
            return await self._leaves_loop(sent, sent._replace(hop_limit=end.hop))
        footprint: Footprint = [(None, 1.0)]
        if end.ending is not Ending.DARK:  # a silence is then a change too, and may hide a router
            footprint, hops = [(responder, 1.0)], constants.SHORT_LOOK
            sent = sent._replace(wait_s=REFUSAL_S)
        if onward:
            footprint = [(onward[-1].responder, 0.9)]
        known = {context.router(responder), context.router(end.last_hop)}
        for hop in range(end.hop + 1, end.hop + 1 + hops):
            sent = sent._replace(hop_limit=hop)
            if not (result := await repeat(self._prober, sent, footprint, end.last_hop)):
                break
            if result.responder:
                is_new = context.router(result.responder) not in known
                is_new &= outages.got_through(
                    result.outcome, result.code, result.responder == target
                )
                return result if is_new and await self._is_steady(sent, result) else None
        return None

    async def _leaves_loop(self, sent: Sent, nearer: Sent) -> Result | None:
        """A silence says so only if no limit explains it, and the vantage still hears."""
        prober, router = self._prober, self._context.router
        assert sent.responder
        for tries in range(outages.REFUTING):
            await prober.sleep(constants.REFILL_S * bool(tries))
            result = await repeat(prober, sent, [(sent.responder, 1.0)], sent.responder)
            if not result or (not result.responder and prober.learned_rate(sent.responder)):
                return None
            if result.responder:
                is_new = router(result.responder) != router(sent.responder)
                is_new |= result.outcome is not Outcome.TIME_EXCEEDED
                return result if is_new and await self._is_steady(sent, result) else None
        heard = await repeat(prober, nearer, [], sent.responder)
        return heard if heard and heard.responder else None

    async def _is_steady(self, sent: Sent, reply: Result) -> bool:
        """Or else it came by a per-packet branch."""
        turns = outages.REFUTING
        return await count_losses(self._prober, sent, reply, turns, turns / 2) is not None
