"""A prober without a budget or agents, for the planner's parts by themselves."""

from collections import defaultdict

from hopfleet.core.addresses import parse
from hopfleet.core.findings import SCHEMAS
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future, Tasks
from hopfleet.planner.probing import AddressIds, Flow

ROUND_TRIP_S = 0.1


def address(name):
    return parse(name) if ":" in name else parse("2001:db8::")[:8] + name.encode().ljust(8)


class InstantProber:
    """`answer(flow, hop_limit, now)` gives None, or the fields of a Result from `outcome` on.

    Probes are answered in the order in which they were asked, one round trip later.
    """

    def __init__(self, answer, vantages=1, heat=lambda _: 0.0):
        self.tasks, self.now, self.alive, self.heat = Tasks(), 0.0, range(vantages), heat
        self.sent, self.rows = [], defaultdict(list)
        self.addresses, self.blocklist = AddressIds(), ()
        self._answer, self._waiting = answer, []

    def intake(self, vantage):
        return None

    def learned_rate(self, at, kind=None):
        return None

    def load_s(self, at):
        return self.heat(at) * 1000

    def probe(self, flow: Flow, hop_limit, footprint, like, wait_s=0.0):
        fields = self._answer(flow, hop_limit, self.now) or {"outcome": Outcome.UNANSWERED}
        result = Result(len(self.sent), flow.method, flow.target, flow.number, hop_limit, **fields)
        result.time, result.wait_s = self.now, wait_s
        self.sent.append((flow, result))
        self._waiting.append((future := Future(), flow, result))
        return future

    def until(self, time):
        return self.tasks.spawn(self._sleep_until(time))

    async def _sleep_until(self, time):
        while self.now < time:
            await self.sleep(ROUND_TRIP_S)

    def sleep(self, seconds):
        self._waiting.append((future := Future(), None, None))
        return future

    def note_columns(self, table, *columns):
        for row in self.addresses.rows(table, *columns):
            self.note(table, *row)

    def note(self, table, *row):
        assert len(row) == len(SCHEMAS[table])
        self.rows[table].append(row)

    def run(self, work):
        task = self.tasks.spawn(work)
        while self.tasks.ready:
            self.tasks.run(-1)
            waiting, self._waiting = self._waiting, []
            self.now += ROUND_TRIP_S
            for future, flow, result in waiting:
                if flow:
                    flow.results[result.hop_limit] = result
                self.tasks.resolve(future, result)
        return task.value
