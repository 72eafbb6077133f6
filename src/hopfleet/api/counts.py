"""A live trace whose hops are asked again and again, as by mtr."""

from collections import Counter, defaultdict
from statistics import median

from hopfleet.api import answers, live
from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome, Repeat, Result
from hopfleet.evidence import ends
from hopfleet.evidence.loss import Count, onsets, stretches
from hopfleet.evidence.trace import LONGEST_PATH, is_from_host

PIECE = 20  # turns in one call, since a shard may restart at any time
LOOKS = 10  # at a silent hop past the last that has answered
LEAST_EVIDENCE = 5.0  # nats, for a rise to be named


class Counts:
    """`first` is a plain trace. Loss may have cut that short, or put its target too far."""

    def __init__(self, aim: live.Aim, first: list[Result], count: int) -> None:
        self._aim, self._first, self._count = aim, first, count
        self.target = aim.target
        self._results = defaultdict[int, list[Result]](list)

    def take(self, results: list[Result]) -> None:
        for result in results:
            self._results[result.hop_limit].append(result)

    def due(self) -> list[Repeat]:
        shown, due = {each.hop_limit: each for each in self._shown()}, []
        top = max((hop for hop, each in shown.items() if each.responder), default=0)
        length, trace = top, ends.read(0, self.target, [*shown.values()])
        if not (trace.arrival or trace.refusal or trace.turn):
            mapped = len(self._aim.route.hops) if self._aim.route else 0
            length = min(max(top + max(self._aim.look, live.LOOK), mapped + 1), LONGEST_PATH)
        for hop in range(1, length + 1):
            wanted = self._count if hop <= top else min(self._count, LOOKS)
            if (times := min(wanted - len(self._results[hop]), PIECE)) > 0:
                is_router = hop in shown and shown[hop].responder != self.target
                due.append(Repeat(hop, shown[hop].responder if is_router else None, times))
        return due

    def trace(self, vantage: str) -> answers.LiveTrace:
        trace = live.live_trace(vantage, self.target, shown := self._shown())
        while trace.hops and not trace.hops[-1].address and len(trace.hops) > 1:
            trace.hops.pop()
        for hop in trace.hops:
            times = [each.rtt_ms for each in self._results[hop.hop] if each.responder]
            hop.sent, hop.received, hop.forward_loss = len(self._results[hop.hop]), len(times), 0.0
            if times:
                hop.median_ms, hop.worst_ms = round(median(times), 3), round(max(times), 3)
        witnesses: dict[Address | None, int] = {}
        for each in shown:  # a router's refusals and a loop's turns are no further witnesses
            is_witness = each.outcome is Outcome.TIME_EXCEEDED or is_from_host(each)
            if is_witness and any(it.responder for it in self._results[each.hop_limit]):
                witnesses.setdefault(each.responder, each.hop_limit)
        hops = [each for each in trace.hops if each.hop in witnesses.values()]
        _find_loss(trace, [it for it in hops if not trace.loop or it.hop <= trace.loop[-1]])
        return trace

    def _shown(self) -> list[Result]:
        """For each hop up to the end: the quickest reply of who answers most, or a silence."""
        by_hop = defaultdict(list, {hop: [*some] for hop, some in self._results.items() if some})
        for each in self._first:
            if each.outcome <= Outcome.REACHED:
                by_hop[each.hop_limit].append(each)
        shown = []
        for _, results in sorted(by_hop.items()):
            heard = Counter(each.responder for each in results if each.responder)
            usual = [
                each
                for each in results
                if heard and each.responder == max(heard, key=heard.__getitem__)
            ]
            shown.append(min(usual, key=lambda it: it.rtt_ms) if usual else results[-1])
            if shown[-1].outcome > Outcome.TIME_EXCEEDED:
                break
        return shown


def _find_loss(trace: answers.LiveTrace, hops: list[answers.LiveHop]) -> None:
    """A rise counts if two responders share it."""
    counts = [Count(each.sent or 0, (each.sent or 0) - (each.received or 0)) for each in hops]
    levels = {it.start: it.total.share for it in stretches(counts)[:1] if len(it.witnesses) > 1}
    for each in onsets(counts):
        is_clear = each.after.total.excess_over(each.before.total) >= LEAST_EVIDENCE
        if is_clear and len(each.after.witnesses) > 1:
            near, far = hops[each.after.start - 1 : each.after.start + 1]
            rivals = [hops[n].hop for n in each.rivals]
            trace.lossy.append(answers.LossyLink(near.hop, far.hop, round(each.loss, 3), rivals))
            levels[each.after.start] = each.after.total.share
    starts, level = {hops[n].hop: share for n, share in levels.items()}, 0.0
    for hop in trace.hops:
        level = starts.get(hop.hop, level)
        own = 1 - (hop.received or 0) / hop.sent if hop.sent else 1.0
        hop.forward_loss = round(min(level, own), 3)
