"""Routers at which several vantages are stopped together, so that they seem to be last hops.

Whoever ends elsewhere may have met another address of the router, or another router before a
silent one. So the number of vantages says nothing, and only what shows an order counts.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum, auto
from itertools import cycle, islice

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Result
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.blocks import ALLOCATION_BITS
from hopfleet.planner.last_hops.asker import Context, Unheard
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.rivals import Rivals
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.view import Lengths, View
from hopfleet.planner.last_hops.views import Views
from hopfleet.planner.probing import Flow, Unsent

WITNESSES_AT_ONCE = 16  # at one router; later ones are spared what these have compared
INSIDE_WITNESSES = 8  # at a router among others that serve targets; a quarter may get past it


class _Way(IntEnum):
    """What a vantage's last hop does on its way to an address. The more, the likelier a stop."""

    NO_FURTHER = auto()  # that address answers in its place, as its own would
    UNTOLD = auto()
    PASSES = auto()
    ENDS = auto()


@dataclass(eq=False)
class Case:
    """The ends at one last hop that no target bears out."""

    ends: dict[int, End] = field(default_factory=dict)
    new: dict[int, End] = field(default_factory=dict)  # since its witnesses were last called
    vantages: set[int] = field(default_factory=set)  # that found them
    witnesses: set[int] = field(default_factory=set)
    heard: set[Address] = field(default_factory=set)  # other last hops, which were compared with it
    earned: int = 0  # witnesses
    is_on: bool = False
    lacks_witnesses: bool = False


class Stops:
    """Puts a block's ends to witnesses, which are further vantages, one last hop at a time."""

    def __init__(
        self,
        context: Context,
        views: Views,
        allowance: Allowance,
        on_heard: Callable[[list[Opinion], End], None] = lambda *_: None,
    ) -> None:
        self._on_heard = on_heard
        self._context, self._views, self._allowance = context, views, allowance
        self._cases: defaultdict[Address | int, Case] = defaultdict(Case)
        self._case_of: dict[int, Case] = {}
        self._due: dict[Case, None] = {}
        self._served: set[Address] = set()  # that have a target right behind them
        self._served_networks: set[bytes] = set()
        self._served_routers: set[Address] = set()
        self._required: Counter[Address] = Counter()  # witnesses so far, by router
        self._is_early = True  # a last hop without a target right behind it may still get one
        self._beaten: set[tuple[Address, Address]] = set()  # a stop, and the end beyond it
        # By vantage, router's address and hop, unless a probe has been answered there.
        self._silences: defaultdict[tuple[int, Address, int], float] = defaultdict(float)
        self._stopped: dict[int, tuple[End, ...]] = {}  # by prefix, the ends that were set aside
        self._witnesses: dict[int, View] = {}
        self._rivals = Rivals(context, views.apart)
        # How much longer a witness's paths are than those of a vantage that has found ends.
        self._longer: defaultdict[tuple[int, int], Lengths] = defaultdict(Lengths)
        self._share = max(allowance.each // constants.WITNESS_PROBES, 1)  # of a prefix

    def take(self, prefix: int, end: End, gap: int = 0, *, is_certain: bool = False) -> None:
        if end.last_hop and gap > 1:
            self._context.hidden_hosts.setdefault(end.last_hop, {})[prefix] = gap
        if (address := end.last_hop) and is_certain:
            self._served.add(address)
            self._served_networks.add(address[: constants.NETWORK_BYTES])
            self._served_routers.add(self._context.router(address))
        elif address and len(self._stopped.get(prefix, ())) < constants.STOPS_IN_A_ROW:
            is_named = is_identity(address) and address != self._context.flows.address(prefix)
            case = self._case_of[prefix] = self._cases[address if is_named else end.hop]
            case.ends[prefix] = case.new[prefix] = end
            case.vantages.add(end.vantage)
            self._due[case] = None

    def drop(self, prefix: int) -> None:
        if case := self._case_of.pop(prefix, None):
            del case.ends[prefix]
            case.new.pop(prefix, None)

    def top_up(self) -> None:
        """Most of the block is traced, so each last hop gets all the witnesses that it lacks."""
        if not self._is_early:
            return
        self._is_early = False
        self._served_routers = set(map(self._context.router, self._served))
        for case in self._cases.values():
            case.new, self._due[case] = dict(case.ends), None

    def due(self) -> list[Case]:
        """Those with new ends, each for one call of `find`."""
        cases = [case for case in self._due if not case.is_on]
        for case in cases:
            case.is_on = True
            del self._due[case]
        return cases

    async def find(self, case: Case) -> dict[int, End | None]:
        """The prefixes whose end does not hold, each with that of a vantage which gets further."""
        context, found = self._context, dict[int, End | None]()
        ends, case.new = case.new, {}
        if views := self._further_witnesses(case) if ends else []:
            # A successor goes on where this shard stopped.
            first = min(case.ends)
            key = hash((first, max(case.ends), len(case.ends), case.ends[first].hop))
            if key not in context.reviewed and not (found := await self._test(case, ends, views)):
                context.prober.note("searched", [key])
        if case.ends and len(case.witnesses) < case.earned and not (found or case.lacks_witnesses):
            if self._free(case):  # to stand in for one whose agent or prefix has gone
                case.new, self._due[case] = dict(case.ends), None
            else:
                present = case.witnesses | case.vantages
                case.lacks_witnesses = context.await_others(case.ends, present)
        for prefix in found.keys() & case.ends.keys() if found else ():
            self._stopped[prefix] = *self._stopped.get(prefix, ()), case.ends[prefix]
            case.new.pop(prefix, None)
        case.is_on = False
        return found

    async def is_passed(self, ends: Mapping[int, End], witnesses: set[int]) -> bool:
        """Whether one of these gets past the last hop that the ends share."""
        count = min(len(witnesses), 2 * constants.MOST_OPINIONS)
        views = list(map(self._witness, self._context.random.sample(sorted(witnesses), count)))
        return any((await self._test(Case(dict(ends)), ends, views)).values())

    async def _test(
        self, case: Case, ends: Mapping[int, End], views: list[View]
    ) -> dict[int, End | None]:
        """Have each view try one of these ends of the case."""
        context, found = self._context, dict[int, End | None]()
        allowed = [p for p in ends if context.flows.address(p) not in context.prober.blocklist]
        if not allowed:  # nobody can bear them out any more
            case.witnesses.clear()
            return dict.fromkeys(ends)
        # A loop takes ten times the probes.
        allowed = [p for p in allowed if ends[p].ending is not Ending.LOOP] or allowed
        context.random.shuffle(allowed)
        beyond: End | None = None

        async def ask(pair: tuple[View, int]) -> None:
            nonlocal beyond
            view, prefix = pair
            if beyond or case.ends.get(prefix) is not (end := ends[prefix]):
                return case.witnesses.discard(view.vantage)
            if await self._loops_alike(view, prefix, end):
                return
            if not (other := await self._hear(view, prefix, end)):
                if view.vantage not in context.prober.alive:
                    case.witnesses.discard(view.vantage)
                return
            self._on_heard([other], end)
            is_reached = _is_reached(other, end)
            if other.address == end.last_hop:
                found.update({prefix: other.end} if is_reached else {})
            elif is_reached or other.address not in case.heard:
                case.heard.add(other.address)
                if is_reached or await self._is_furthest(prefix, end, other):
                    self._set_aside(end, other)
                    found[prefix] = beyond = other.end
                elif end.last_hop and other.trace.turn:
                    context.looped[end.last_hop] |= other.trace.looped

        # Refusals often have a tight limit of their own.
        silent = sum(ends[prefix].ending <= Ending.REACHED for prefix in allowed)
        count = min(silent, constants.MOST_OPINIONS, constants.FEW_PREFIXES * len(views))
        asks = list(islice(zip(cycle(views), cycle(allowed)), max(count, len(views))))
        await context.prober.tasks.each(asks, ask, min(len(asks), WITNESSES_AT_ONCE))
        if beyond:
            case.witnesses, case.heard = set(), set()
            found |= await self._follow(case, beyond, found.keys())
        return found

    async def _follow(self, case: Case, beyond: End, done: Container[int]) -> dict[int, End]:
        """Have a witness that has got further try the other prefixes. Where it is stopped too,
        the end stands until further witnesses have tried."""
        view, found = self._witness(beyond.vantage), dict[int, End]()

        async def ask(prefix: int) -> None:
            is_alike, other = await self._loops_alike(view, prefix, end := ends[prefix]), None
            if not is_alike and (other := await self._hear(view, prefix, end)):
                is_alike = other.address == end.last_hop and not _is_reached(other, end)
            if case.ends.get(prefix) is not end:
                return
            if not is_alike:
                found[prefix] = other.end if other else beyond
            elif len(stops := self._stopped.get(prefix, ())) < constants.STOPS_IN_A_ROW:
                self._stopped[prefix], case.new[prefix], self._due[case] = (*stops, end), end, None

        ends = {prefix: end for prefix, end in case.ends.items() if prefix not in done}
        await self._context.prober.tasks.each(ends, ask, min(len(ends), constants.WIDEST_WINDOW))
        return found

    async def _loops_alike(self, view: View, prefix: int, end: End) -> bool:
        if not (end.last_hop and end.ending is Ending.LOOP):
            return False
        return await view.goes_round(prefix, end.last_hop, max(end.hop, view.first_hop))

    def acquit(self, end: End, further: End) -> None:
        """An inquiry has weighed a stop against the end that seemed to lie past it."""
        if end.last_hop and further.last_hop and (end.last_hop, further.last_hop) in self._beaten:
            self._beaten ^= {(end.last_hop, further.last_hop), (further.last_hop, end.last_hop)}

    def _earn(self, case: Case) -> int:
        """A stop ends every prefix behind it, so the more there are, the more vantages go. One
        with targets of its own may stop only some, so a few prefixes are asked too. Filters lie at
        the borders of networks, so a router needs fewer if its neighbours serve targets.

        What a router needs is required. That each of its addresses gets as much is optional: it
        helps only where they are not one router's after all."""
        address = next(iter(case.ends.values())).last_hop
        assert address
        count, router = len(case.ends), self._context.router(address)
        is_inside = address[: constants.NETWORK_BYTES] in self._served_networks
        least = INSIDE_WITNESSES if is_inside else constants.MOST_OPINIONS
        if address in self._served or (is_inside and router in self._served_routers):
            wanted = min(count, constants.FEW_PREFIXES)
        elif is_inside:
            wanted = max(count, least)
        else:
            wanted = count if self._is_early else max(count * self._share, least)
        if router not in self._served_routers:
            lacking = 0 if self._is_early else least - self._required[router]
            self._required[router] += (more := max(count - case.earned, lacking, 0))
            case.earned += more
            self._allowance.take("witness", probes=more * constants.WITNESS_PROBES)
        while case.earned < min(wanted, len(self._context.job.vantages)) and self._allowance.take(
            "witness", address, probes=constants.WITNESS_PROBES
        ):
            case.earned += 1
        return case.earned

    def _further_witnesses(self, case: Case) -> list[View]:
        """Those that have got past any stop go first, and then those that know this block."""
        context, known = self._context, self._witnesses
        if (count := self._earn(case) - len(case.witnesses)) <= 0:
            return []
        context.random.shuffle(vantages := sorted(self._free(case)))
        slow = context.vantages.slow
        vantages.sort(key=lambda k: (k not in context.passers, k in slow, k not in known))
        case.witnesses.update(vantages[:count])
        return [self._witness(vantage) for vantage in vantages[:count]]

    def _free(self, case: Case) -> set[int]:
        vantages = self._context.vantages
        free = {*vantages.trusted()}.intersection(vantages.hearing()) - case.witnesses
        return free - case.vantages if len(case.vantages) == 1 else free

    def _witness(self, vantage: int) -> View:
        if vantage not in self._witnesses:
            self._witnesses[vantage] = self._views.apart(vantage)
        return self._witnesses[vantage]

    def _set_aside(self, end: End, better: Opinion) -> None:
        assert end.last_hop
        self._beaten.add((end.last_hop, better.address))
        self._context.passers.add(better.view.vantage)
        self._views.stops.add(end.last_hop)

    async def _is_furthest(self, prefix: int, end: End, other: Opinion) -> bool:
        """Two routers before a silent one each lie on some way to the other. So a witness must
        also get past the prefix's first stop, or their addresses would take turns."""
        firsts = self._stopped.get(prefix, ())[:1]
        for stop, each in {k.last_hop: k for k in (*firsts, end)}.items():
            if stop and (stop, other.address) not in self._beaten:
                hosts = list(self._context.hidden_hosts.get(stop, {}).items())
                if not await self._lies_before(prefix, each, other):
                    return False
                if await self._rivals.is_level(stop, other.end, hosts):
                    return False
        return True

    async def _lies_before(self, prefix: int, end: End, other: Opinion) -> bool:
        """Whether a prefix's end is short of the one that a witness has found."""
        if (other.address, end.last_hop) in self._beaten:
            return False
        view = self._witness(end.vantage)
        own = Opinion(view, view.asker.new_trace(prefix), end, False)
        with suppress(Unsent):
            way = await self._way(own, other.address)
            if way is _Way.NO_FURTHER or await self._views.is_blind(other):
                return False
            if way is _Way.UNTOLD:  # it may be guarded, or not lead through the filter
                holder = own.trace.flow.target[: ALLOCATION_BITS // 8]
                is_outside = other.address.startswith(holder) and not own.address.startswith(holder)
                if end.ending is Ending.UNREACHABLE and other.address == own.trace.flow.target:
                    is_outside = (
                        False  # one router may borrow that address, and refuse from its own
                    )
                if not (is_outside or await self._views.is_blind(own)):
                    return False
            return await self._way(other, own.address) < max(way, _Way.PASSES)
        return False

    async def _way(self, opinion: Opinion, address: Address) -> _Way:
        """From its vantage toward another's last hop."""
        own, hop, prober = opinion.trace.flow, opinion.end.hop, self._context.prober

        async def ask(way: Trace, at: int) -> Result:
            likely = opinion.address if at == hop else address
            if not (result := await prober.probe(way.flow, at, [(likely, 1.0)], ("census", "way"))):
                raise Unsent
            way.take(result)
            return result

        for number in range(constants.WAY_BACK_FLOWS * opinion.trace.names_router(address)):
            flow = Flow(own.vantage, own.method, address, own.number ^ number, rank=own.rank)
            flow.purpose, way = Purpose.ALIAS, Trace(flow)
            if self._silences[own.vantage, address, hop] >= constants.WAY_BACK_FLOWS:
                break
            responder = (await ask(way, hop)).responder
            self._silences[own.vantage, address, hop] += -math.inf if responder else 1
            if self._silences[own.vantage, address, hop] == 1:
                # For the map's builder: a router that ignores probes, or a guard well before it?
                for at in range(hop - 1, max(hop - 1 - constants.SHORT_LOOK, 0), -1):
                    nearer = await prober.probe(flow.again(), at, [], ("census", "guard"))
                    if not nearer or nearer.responder:
                        break
            if responder == address and way.arrival:
                return _Way.NO_FURTHER
            if way.routers.get(hop) == opinion.address:
                for at in range(hop + 1, hop + 1 + constants.SHORT_LOOK):
                    await ask(way, at)
                    if way.top > hop or way.is_at_host():
                        return _Way.PASSES
                return _Way.ENDS
        return _Way.UNTOLD

    async def _hear(self, view: View, prefix: int, end: End) -> Opinion | None:
        """None if it sees nothing, or stays cut off."""
        for _ in range(constants.FLOW_TRIES):
            trace = view.asker.new_trace(prefix)
            await view.window.enter(0)
            try:
                hop = (view.start or max(round(self._context.usual_start), end.hop + 1)) - 1
                if (longer := self._longer[view.vantage, end.vantage]).counts:
                    hop = min(hop, max(end.hop + longer.longest, 1))
                hop = self._context.last_length(view.vantage, prefix) or hop
                await view.approach(
                    trace, end._replace(hop=hop), is_late=end.ending is Ending.UNREACHABLE
                )
                longer.add(view.end_of(trace).hop - end.hop)
                if self._share > 1:
                    await _meet_silences(view, trace)
                return None if trace.is_rewritten() else Opinion.of(view, trace, is_brief=True)
            except (Unsent, Unheard) as error:
                view.widen()
                if isinstance(error, Unsent):
                    break
            finally:
                view.window.leave()
            if not await self._context.vantages.recovers(trace.flow):
                break
        return None


def _is_reached(other: Opinion, end: End) -> bool:
    return other.trace.arrival is not None and end.ending is not Ending.REACHED


async def _meet_silences(view: View, trace: Trace) -> None:
    """A path shows a silence as `unknown` if its pair has met only the router after it. In a small
    block many pairs are witnesses. Going back further could mix per-packet branches."""
    for hop in range(trace.top, max(trace.top - constants.USUAL_TAIL, 1), -1):
        await view.look_back(trace, hop, 1)
        if hop in trace.routers and hop - 1 in trace.routers:
            return
