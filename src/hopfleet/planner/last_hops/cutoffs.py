"""Prefixes that one vantage cannot reach, because a router on its own way refuses them.

Its provider may lack the routes of a whole origin, or of a few prefixes. So once a refusal has
outlasted an outage, that vantage tries some more of the origin, and all of it unless those agree.
"""

from collections import defaultdict
from collections.abc import Container, Hashable

from hopfleet.core.addresses import Address, text
from hopfleet.core.findings import Ending, Findings
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Task
from hopfleet.evidence import outages
from hopfleet.evidence.trace import distance
from hopfleet.planner import constants
from hopfleet.planner.blocks import ALLOCATION_BITS
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.repeats import Sent, repeat

SAMPLE = 8  # prefixes, which speak for their origin if all are refused
LOOKS = 3  # within the time of an outage
NAMED_FROM = 2  # origins; one may well filter a vantage


class Cutoffs:
    def __init__(self, context: Context, saved: Findings) -> None:
        self._context, self._prober = context, context.prober
        # By vantage, prefix and sender: the first refusal, and from how far.
        self._firsts: dict[tuple[int, int, Address | None], tuple[Sent, int]] = {}
        self._watches: dict[tuple[int, Hashable], Task[None]] = {}  # by vantage and origin
        self._origins: defaultdict[int, set[Hashable]] = defaultdict(set)  # that each one lacks
        for row in saved["cutoffs"].to_pylist() if "cutoffs" in saved else ():
            self._count(row["vantage"], self._origin(row["prefixes"][0]), row["responder"])

    def take(self, sent: Sent, hop: int) -> None:
        """A refusal from that far. A filter may refuse all of a prefix but its target."""
        if sent.target == self._context.flows.address(sent.prefix):
            self._firsts.setdefault((sent.vantage, sent.prefix, sent.responder), (sent, hop))
            case = sent.vantage, self._origin(sent.prefix)
            if hop <= constants.OWN_HOPS and case not in self._watches:
                self._watches[case] = self._prober.tasks.spawn(self._watch(sent, hop))

    async def _watch(self, sent: Sent, hop: int) -> None:
        """Two looks may both fall into outages of a route that flaps, and no other vantage sees
        this router. If any of these gets through, the prober waits out its later refusals."""
        for look in range(1, LOOKS + 1):
            await self._prober.until(sent.time + look * outages.OUTAGE_S / LOOKS)
            if not await self._refusal(sent, hop, sent.prefix):
                return

    def forget(self, prefixes: Container[int]) -> None:
        self._firsts = {key: it for key, it in self._firsts.items() if key[1] not in prefixes}

    async def find(self) -> None:
        """A vantage that has reached nothing so far is left for later: it may have no path."""
        context = self._context
        firsts, self._firsts = self._firsts, {}
        cases: defaultdict[tuple[int, Hashable], list[tuple[Sent, int]]] = defaultdict(list)
        for key, (sent, hop) in firsts.items():
            if sent.vantage in context.vantages.bad:
                self._firsts[key] = sent, hop
            elif self._is_short(sent, hop):
                cases[sent.vantage, self._origin(sent.prefix)].append((sent, hop))
        cases_left = {it: cases[it] for it in cases if it[1] not in self._origins[it[0]]}
        members: dict[Hashable, list[int]] = {origin: [] for _, origin in cases_left}
        for prefix, end in context.ends.items() if members else ():
            if end.last_hop and (origin := self._origin(prefix)) in members:
                members[origin].append(prefix)

        async def test(case: tuple[int, Hashable]) -> None:
            if watch := self._watches.get(case):
                await watch
            await self._test(*min(cases_left[case], key=lambda it: it[0].time), members[case[1]])

        most = min(len(cases_left), constants.WIDEST_WINDOW)
        await self._prober.tasks.each(cases_left, test, most)

    def _origin(self, prefix: int) -> Hashable:
        asn = int(self._context.job.targets.asn[prefix])
        return asn or self._context.flows.address(prefix)[: ALLOCATION_BITS // 8]

    def _is_short(self, sent: Sent, hop: int) -> bool:
        """Of the prefix's end. If that is a refusal too, this may be from another of its router's
        addresses, or every vantage may lack the route."""
        end, size = self._context.ends.get(sent.prefix), constants.NETWORK_BYTES
        if not (end and end.last_hop and sent.responder) or sent.responder == end.last_hop:
            return False
        if end.ending in (Ending.UNREACHABLE, Ending.PACKET_TOO_BIG):
            is_nearer = hop < end.hop - constants.SHORT_LOOK
            if not is_nearer or sent.responder[:size] == end.last_hop[:size]:
                return False
        return hop <= constants.OWN_HOPS or sent.responder in self._context.leading_on

    async def _test(self, sent: Sent, hop: int, members: list[int]) -> None:
        tasks = self._prober.tasks
        await self._prober.until(outages.due(sent.time))
        first, again = await tasks.gather(self._refusal(sent, hop, sent.prefix) for _ in range(2))
        if not (first and again):
            return  # it has passed, which `Refusals` looks into
        others = [prefix for prefix in members if prefix != sent.prefix]
        self._context.random.shuffle(others)
        refusals = {sent.prefix: first}

        async def ask(prefix: int) -> None:
            if refusal := await self._refusal(sent, hop, prefix):
                refusals[prefix] = refusal

        await tasks.gather(map(ask, few := others[: SAMPLE - 1]))
        if rest := others[SAMPLE - 1 :]:
            if len(refusals) > len(few):
                refusals |= dict.fromkeys(rest, first)
            else:
                await tasks.each(rest, ask, min(len(rest), constants.LARGE_BLOCK))
        alike: defaultdict[tuple[object, ...], list[int]] = defaultdict(list)
        for prefix, it in refusals.items():
            alike[it.responder, distance(it), it.outcome, it.code].append(prefix)
        for answer, prefixes in alike.items():
            self._prober.note("cutoffs", sent.vantage, prefixes, *answer)
        assert first.responder
        self._count(sent.vantage, self._origin(sent.prefix), first.responder)

    async def _refusal(self, sent: Sent, hop: int, prefix: int) -> Result | None:
        """Of a probe that goes just past the router at `hop`."""
        flow = self._context.flows.steady(sent.vantage, prefix, 0)
        if prefix != sent.prefix:
            sent = sent._replace(prefix=prefix, target=flow.target, flow=flow.number)
        sent = sent._replace(hop_limit=hop + 1, wait_s=constants.LATE_REPLY_S)
        for _ in range(constants.PROBE_TRIES * (sent.vantage in self._prober.alive)):
            if not (it := await repeat(self._prober, sent, [(sent.responder, 1.0)], "cutoff")):
                break
            if it.responder:
                has_passed = outages.got_through(it.outcome, it.code, it.responder == it.target)
                return None if has_passed or distance(it) > hop else it
        return None

    def _count(self, vantage: int, origin: Hashable, refuser: Address) -> None:
        (origins := self._origins[vantage]).add(origin)
        if len(origins) >= NAMED_FROM:
            why = f"routers on its way refuse some origins, as {text(refuser)} does"
            self._prober.flag(vantage, "cutoffs", why)
