"""Refusals at which their prefix does not end.

The map shows a pair its own refusal, whichever step drew it. So these must outlast an outage too.
"""

from collections import defaultdict
from collections.abc import Container, Hashable

import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Findings, Purpose
from hopfleet.core.probes import Outcome, Result, distance_of
from hopfleet.evidence import outages
from hopfleet.evidence.hops import Outdated
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.cutoffs import Cutoffs
from hopfleet.planner.probing import Flow
from hopfleet.planner.repeats import Sent, originals, repeat, sent_in


class Refusals:
    def __init__(self, context: Context, saved: Findings) -> None:
        self._context, self._prober = context, context.prober
        self._firsts: dict[tuple[int, Address | None], Sent] = {}
        self.cutoffs = Cutoffs(context, saved)
        if "hops" in saved:
            field = pc.field
            is_target = field("responder") == field("target")
            has_passed = outages.got_through(field("outcome"), field("code"), is_target)
            is_mapping = field("purpose") == int(Purpose.MAP)
            hops = originals(saved["hops"].filter(~has_passed & is_mapping))
            is_current = ~Outdated(saved, len(context.job.targets)).covers(hops)
            quotes = (hops := hops.filter(is_current))["quoted_hop_limit"].to_pylist()
            for sent, quoted in zip(sent_in(hops), quotes, strict=True):
                self._take(sent, quoted)

    def hear(self, flow: Flow, reply: Result) -> None:
        if reply.outcome is Outcome.TIME_EXCEEDED:
            return
        if not outages.got_through(reply.outcome, reply.code, reply.responder == reply.target):
            probe = reply.method, reply.target, reply.flow, reply.hop_limit
            answer = reply.responder, reply.time, reply.wait_s
            sent = Sent(flow.vantage, flow.prefix, Purpose.MAP, *probe, *answer)
            self._take(sent, reply.quoted_hop_limit)

    def _take(self, sent: Sent, quoted_hop_limit: int) -> None:
        hop = distance_of(sent.hop_limit, quoted_hop_limit)
        if hop <= constants.OWN_HOPS:  # the next router's reply says more than a far silence
            sent = sent._replace(hop_limit=min(sent.hop_limit, hop + 1))
        self._firsts.setdefault((sent.prefix, sent.responder), sent)
        if sent.responder:
            self.cutoffs.take(sent, hop)

    def forget(self, prefixes: Container[int]) -> None:
        self.cutoffs.forget(prefixes)
        self._firsts = {key: sent for key, sent in self._firsts.items() if key[0] not in prefixes}

    async def find_passed(self) -> set[int]:
        """The prefixes with one that does not come again. A few of a router's speak for all that it
        has refused in one origin, unless any of those has passed."""
        tasks, passed = self._prober.tasks, set[int]()
        groups: defaultdict[Hashable, list[Sent]] = defaultdict(list)
        for sent in filter(self._is_stray, self._firsts.values()):
            groups[sent.responder, self._context.job.targets.asn[sent.prefix]].append(sent)
        self._firsts = {}

        async def ask(sent: Sent) -> bool:
            if has_passed := await self._has_passed(sent):
                passed.add(sent.prefix)
            return has_passed

        async def test(group: list[Sent]) -> None:
            self._context.random.shuffle(group)
            few, rest = group[: constants.MOST_TRIES], group[constants.MOST_TRIES :]
            if any(await tasks.gather(map(ask, few))):
                await tasks.gather(map(ask, rest))

        await tasks.each(groups.values(), test, min(len(groups), constants.WIDEST_WINDOW))
        return passed

    def _is_stray(self, sent: Sent) -> bool:
        end, router = self._context.ends.get(sent.prefix), self._context.router
        if not (end and end.last_hop and sent.responder):
            return False
        is_refused = end.ending in (Ending.UNREACHABLE, Ending.PACKET_TOO_BIG)
        return not (is_refused and router(end.last_hop) == router(sent.responder))

    async def _has_passed(self, sent: Sent) -> bool:
        """A silence says so only if no limit can explain it."""
        prober, sent = self._prober, sent._replace(wait_s=max(sent.wait_s, constants.LATE_REPLY_S))
        await prober.until(outages.due(sent.time))
        for tries in range(2 * constants.PROBE_TRIES):
            await prober.sleep(tries * constants.REFILL_S * self._context.random.random())
            if not (result := await repeat(prober, sent, [(sent.responder, 1.0)], "refusal")):
                return False
            if result.responder:
                is_target = result.responder == result.target
                if not outages.got_through(result.outcome, result.code, is_target):
                    return False
            elif sent.responder and prober.learned_rate(sent.responder):
                return False
        return True
