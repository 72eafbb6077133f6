"""A last hop that would hold the round up is spared a second vantage's probe, where another tells
as much.

Toward a target that answers, that vantage looks just past it. At a refusal it takes the second
look. If a sample finds an end that is not level with the router's, all are asked after all. A dark
end is never spared: only a reply at that very hop shows that no other router has the prefix.
"""

from collections import defaultdict
from collections.abc import Sequence

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Task
from hopfleet.evidence.ends import End
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.opinions import Opinion
from hopfleet.planner.last_hops.rivals import Rivals
from hopfleet.planner.last_hops.views import Views

SAMPLE_S = 15.0  # of a router's replies; a round's waits hide that much


class SecondOpinions:
    """One block's. All is keyed by the last hop of a first opinion."""

    def __init__(self, context: Context, views: Views) -> None:
        self._context, self._views = context, views
        self._hosts: defaultdict[Address, dict[int, int]] = defaultdict(dict)  # with their gaps
        self._rivals: defaultdict[Address, dict[Address, End]] = defaultdict(dict)  # that have won
        self._level = Rivals(context, views.of)
        self._settled: set[tuple[Address, Address]] = set()  # rivals that have proved level
        self._tests: dict[Address, tuple[int, Task[None]]] = {}  # with so many hosts
        self._refuted: set[Address] = set()

    def take_host(self, prefix: int, end: End, gap: int) -> None:
        """An end, whose target has answered from so far behind it, if at all."""
        if end.last_hop and gap:
            self._hosts[end.last_hop][prefix] = gap

    def take_verdict(self, opinions: Sequence[Opinion], verdict: Opinion | None) -> None:
        for first in opinions[:1]:
            if first.record.is_refuted:
                self._refuted.add(first.address)
            elif verdict and verdict.address != first.address:
                is_open = (first.address, verdict.address) not in self._settled
                if is_open and not first.trace.turn:
                    self._rivals[first.address][verdict.address] = verdict.end

    def spares(self, first: Opinion) -> bool:
        """The next prefix that ends so. Not while a rival is open, since a successor would not
        know of it."""
        context, last_hop = self._context, first.address
        if (
            first.end.ending is Ending.DARK
            or last_hop in self._refuted
            or not is_identity(last_hop)
        ):
            return False
        sample = SAMPLE_S * context.rate(last_hop)
        if not context.second_opinions.spares(last_hop, sample, self._views.coming(last_hop)):
            return False
        if not self._rivals.get(last_hop):
            return True
        hosts, (tried, test) = len(self._hosts[last_hop]), self._tests.get(last_hop, (0, None))
        if hosts > 2 * tried and (test is None or test.done):  # a balancer may hash destinations
            self._tests[last_hop] = hosts, context.prober.tasks.spawn(self._settle(last_hop))
        return False

    async def disputed(self, spared: set[Address]) -> set[Address]:
        """Those of these last hops that their sample has spoken against."""
        await self._context.prober.tasks.gather(map(self._settle, sorted(spared - self._refuted)))
        return {each for each in spared if each in self._refuted or self._rivals.get(each)}

    async def _settle(self, address: Address) -> None:
        """Only a target that answers can show a rival to be level with it."""
        hosts, rivals = list(self._hosts[address].items()), self._rivals[address]

        async def test(rival: Address) -> None:
            if rival in rivals and await self._level.is_level(address, rivals[rival], hosts):
                rivals.pop(rival, None)
                self._settled.add((address, rival))

        await self._context.prober.tasks.gather(map(test, list(rivals)))
        if not rivals:
            self._tests.pop(address, None)
