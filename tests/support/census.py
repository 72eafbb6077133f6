"""A census by itself on an emulated network, in virtual time and without agents."""

import heapq
import itertools
from collections import Counter, defaultdict
from random import Random

import numpy as np

from hopfleet.core.blocklist import Blocklist
from hopfleet.core.findings import SCHEMAS, Ending
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.core.tasks import Future, Tasks
from hopfleet.lab.audit.endings import Endings
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.routers import HOST
from hopfleet.lab.emulator.truth import Flows as TrueFlows
from hopfleet.lab.emulator.truth import dark_ends
from hopfleet.planner.last_hops import Census
from hopfleet.planner.probing import AddressIds, Flows

WAIT_S = 0.6
RATE = 45.0  # at each address of a footprint, and of each kind of probe's unforeseen replies


class TimedProber:
    """Paces by footprints alone: it learns no limits and knows no aliases."""

    def __init__(self, network, job, seed):
        self.tasks, self.now, self.alive = Tasks(), 0.0, list(range(len(job.vantages)))
        self.routers, self.rows = Routers(network, seed), defaultdict(list)
        self.addresses, self.flags = AddressIds(), {}
        self.kinds, self.unforeseen = Counter(), Counter()
        self.router_of, self.replied = {}, defaultdict(set)
        self._load_s, self._hottest_s = defaultdict(float), 1.0
        self.blocklist = Blocklist(job.blocklist)
        self._events, self._order, self._free_at = [], itertools.count(), defaultdict(float)

    def at(self, time, call, *args):
        heapq.heappush(self._events, (time, next(self._order), call, args))

    def probe(self, flow, hop_limit, footprint, like, wait_s=0.0):
        slot = self.now + 0.05
        for key, chance in [*footprint, (like, 1 - sum(chance for _, chance in footprint))]:
            if key is not None and chance > 0:
                self._free_at[key] = max(self._free_at[key], self.now) + chance / RATE
                slot = max(slot, self._free_at[key])
        for address, chance in footprint:
            if address:
                self._load_s[address] += chance / RATE
                self._hottest_s = max(self._hottest_s, self._load_s[address])
        future = Future()
        self.at(slot, self._send, future, flow, hop_limit, footprint, like, wait_s)
        return future

    def _send(self, future, flow, hop_limit, footprint, like, wait_s):
        if flow.vantage not in self.alive or flow.target in self.blocklist:
            return self.tasks.resolve(future, None)
        self.kinds[like[-1]] += 1
        asked = 0, flow.method, flow.target, flow.number, hop_limit
        answer = self.routers.probe(flow.vantage, *asked[1:4], flow.number, hop_limit, self.now)
        result, took_s = Result(*asked, Outcome.UNANSWERED), max(wait_s, WAIT_S)
        if answer and answer.router != HOST:
            self.unforeseen[like[-1]] += answer.responder not in dict(footprint)
        if answer and answer.rtt_s < took_s:
            took_s = answer.rtt_s
            if answer.router != HOST:
                heard = self.router_of.setdefault((flow.prefix, flow.vantage, answer.responder), {})
                heard[hop_limit] = answer.router
            reply = answer.outcome, answer.responder, 1000 * took_s, answer.code
            result = Result(*asked, *reply, answer.quoted_hop_limit, answer.reply_hop_limit)
        result.time, result.wait_s = self.now, max(wait_s, WAIT_S)
        self.at(self.now + took_s, self._answer, future, flow, result)

    def _answer(self, future, flow, result):
        flow.results[result.hop_limit] = result
        self.tasks.resolve(future, result)

    def until(self, time):
        return self.sleep(max(time - self.now, 0.0))

    def sleep(self, seconds):
        self.at(self.now + seconds, self.tasks.resolve, future := Future(), None)
        return future

    def load_s(self, address):
        return self._load_s[address]

    def heat(self, address):
        return self._load_s[address] / self._hottest_s

    def intake(self, vantage):
        return None

    def learned_rate(self, address, kind=None):
        return None

    def note_columns(self, table, *columns):
        for row in self.addresses.rows(table, *columns):
            self.note(table, *row)

    def flag(self, vantage, kind, why):
        self.flags[vantage, kind] = why

    def subscribe(self, reader):
        """It cuts no batches."""

    def note(self, table, *row):
        assert len(row) == len(SCHEMAS[table])
        self.rows[table].append(row)

    def run(self, work, limit_s=3600):
        task = self.tasks.spawn(work)
        self.tasks.run(-1)
        while not task.done:
            self.now, _, call, args = heapq.heappop(self._events)
            assert self.now < limit_s
            call(*args)
            self.tasks.run(-1)


class Count:
    """Runs the census with a block for each origin. `prepare` gets this object before that."""

    def __init__(self, network, job=None, seed=0, saved=None, previous=None, prepare=None):
        self.network, self.job = network, (job := job or network.job())
        self.prober = prober = TimedProber(network, job, seed)
        random = Random(seed)
        self.census = Census(prober, job, Flows(job, random), random, saved or {}, previous)
        self.ends, self.heard_at, self.revisions = {}, {}, 0
        if prepare:
            prepare(self)
        asn = job.targets.asn
        self.blocks = [np.flatnonzero(asn == origin).tolist() for origin in np.unique(asn)]
        runs = (self.census.run(block, 0, self._on_end) for block in self.blocks)
        prober.run(prober.tasks.gather(runs))

    def _on_end(self, prefix, end):
        self.revisions += prefix in self.ends
        self.ends[prefix] = end
        self.heard_at.setdefault(prefix, self.prober.now)

    @property
    def probes(self):
        return self.prober.kinds.total()

    def unfinished(self):
        return {p: end.ending for p, end in self.ends.items() if end.ending >= Ending.NO_REPLY}

    def claim(self, prefix):
        """Its basis, and the routers of the candidates for its last hop."""
        *_, (*_, basis, likelier, other) = (r for r in self.prober.rows["ends"] if r[0] == prefix)
        return basis, {self.network.router_of(each) for each in (likelier, other) if each}

    def wrong(self):
        """The prefixes that are traced to a router which is not their last to answer."""
        truths = [TrueFlows(self.network), TrueFlows(self.prober.routers.network)]
        return [
            prefix
            for prefix, end in self.ends.items()
            if end.ending < Ending.NO_REPLY and not any(self._is_last(t, prefix) for t in truths)
        ]

    def misplaced(self):
        """The prefixes whose last hop is never first met at the distance that they give."""
        truth = Endings(TrueFlows(self.network), Method[self.job.settings.protocol.upper()])
        return [
            prefix
            for prefix, end in self.ends.items()
            if end.ending < Ending.NO_REPLY
            and end.hop not in truth.distances(end.vantage, prefix, {self._router(prefix)})
        ]

    def _router(self, prefix):
        end = self.ends[prefix]
        heard = self.prober.router_of.get((prefix, end.vantage, end.last_hop), {0: None})
        return heard.get(end.hop, heard[max(heard)])  # several may share the address

    def _is_last(self, truth, prefix):
        end, network, router = self.ends[prefix], self.network, self._router(prefix)
        if router == network.prefixes["router"][prefix]:
            return True
        layers = truth.layers(end.vantage, prefix)
        steps, dark = [step for layer in layers for step in layer], dark_ends(layers)
        if any(network.blinding[step.router] for step in steps):
            return False
        return any(step.router == router and step.onward in dark for step in steps)
