"""Vantages that were away, or not yet in the job, while last hops were put to witnesses."""

from collections import Counter
from collections.abc import Mapping

from hopfleet.core.findings import Findings
from hopfleet.planner import constants
from hopfleet.planner.allowance import Allowance
from hopfleet.planner.census.asker import Context
from hopfleet.planner.census.stops import Stops
from hopfleet.planner.census.trace import End
from hopfleet.planner.census.views import Views


class Latecomers:
    """`ends` are a predecessor's, like `saved`."""

    def __init__(self, context: Context, saved: Findings, ends: Mapping[int, End]) -> None:
        self._context = context
        self._tries: Counter[int] = Counter()  # by vantage
        for row in saved["few_witnesses"].to_pylist() if "few_witnesses" in saved else ():
            own = {p: ends[p] for p in row["prefixes"] if p in ends and ends[p].last_hop}
            if own and (away := set(range(len(context.job.vantages))).difference(row["present"])):
                context.unasked.append((own, away))

    @property
    def awaited(self) -> set[int]:
        unasked = set[int]().union(*(vantages for _, vantages in self._context.unasked))
        hopeful = {vantage for vantage in unasked if self._tries[vantage] < constants.FEW_TRIES}
        return hopeful - self._context.vantages.bad

    async def find_stop(self) -> bool:
        """Whether any who is back gets past a last hop that was cleared without it."""
        context, is_found = self._context, False

        async def test(case: tuple[dict[int, End], set[int]]) -> None:
            nonlocal is_found
            ends, unasked = case
            if not is_found and (witnesses := unasked & back):
                stops = Stops(
                    context, Views(context, sorted(ends), 0), Allowance(context.prober, len(ends))
                )
                if await stops.is_passed(ends, witnesses):
                    is_found = True
                unasked -= witnesses.intersection(context.prober.alive)

        while not is_found and (back := self.awaited.intersection(context.prober.alive)):
            self._tries.update(back)
            most = min(len(context.unasked), constants.WIDEST_WINDOW)
            await context.prober.tasks.each(context.unasked, test, most)
        return is_found
