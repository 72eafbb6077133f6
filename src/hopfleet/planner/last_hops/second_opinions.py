"""Whether a router stops some vantage is a question about the router, so one that would hold the
round up answers a second vantage only for a sample of its prefixes.

For its other silent ends that vantage looks just past it, which shows any longer path and any
answer. At its other refusals that vantage takes the second look. If the sample finds an end that is
not level with the router's, all are asked after all.
"""

from collections import defaultdict
from collections.abc import Sequence

from hopfleet.core.addresses import Address, is_identity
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
        self._refuted: set[Address] = set()

    def take_host(self, prefix: int, end: End, gap: int) -> None:
        """An end, whose target has answered from so far behind it, if at all."""
        if end.last_hop and gap:
            self._hosts[end.last_hop][prefix] = gap

    def take_verdict(self, opinions: Sequence[Opinion], verdict: Opinion | None) -> None:
        for first in opinions[:1]:
            if first.record.is_refuted:
                self._refuted.add(first.address)
            elif verdict and verdict.address != first.address and not first.trace.turn:
                self._rivals[first.address][verdict.address] = verdict.end

    def spares(self, last_hop: Address) -> bool:
        """Its next prefix. Only a target that answers can show a rival to be the same router."""
        context = self._context
        is_disputed = last_hop in self._rivals and last_hop not in self._hosts
        if is_disputed or last_hop in self._refuted or not is_identity(last_hop):
            return False
        sample = SAMPLE_S * context.rate(last_hop)
        return context.second_opinions.spares(last_hop, sample, self._views.coming(last_hop))

    async def disputed(self, spared: set[Address]) -> set[Address]:
        """Those of these last hops that their sample has spoken against."""
        gather, rivals = self._context.prober.tasks.gather, Rivals(self._context, self._views.of)

        async def is_level(address: Address) -> bool:
            hosts, others = list(self._hosts[address].items()), self._rivals[address].values()
            return all(await gather(rivals.is_level(address, each, hosts) for each in others))

        tested = sorted(spared & self._rivals.keys() - self._refuted)
        results = zip(tested, await gather(map(is_level, tested)), strict=True)
        return spared & self._refuted | {address for address, holds in results if not holds}
