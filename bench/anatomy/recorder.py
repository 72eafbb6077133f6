"""Watches a simulated round from outside the product, and changes nothing in it.

The critical path is causal: every task carries the chain of probes and sleeps that last woke it.
"""

import heapq
import sys
from collections import Counter
from typing import NamedTuple

from bench.anatomy.queues import Queues
from hopfleet.agent.prober import Prober
from hopfleet.core import tasks
from hopfleet.lab.emulator import routers as emulated
from hopfleet.lab.simulator.coordinators import Fleet
from hopfleet.planner.mapping.origin import Origin
from hopfleet.shard import dispatcher
from hopfleet.shard.dispatcher import Dispatcher

# A probe belongs to the innermost of these functions that led to it, across tasks.
STEPS = {
    "Origin._count": "census first look",
    "Inquiry._confirm": "census 2nd vantage",
    "Inquiry._argue": "census 3rd vantage",
    "Stops.find": "census witnesses",
    "SecondLooks._look": "census review",
    "Review.sweep": "census review",
    "Loops.follow": "census loops",
    "WaysIn.clearest": "census loops",
    "Block._find_twin": "census twins",
    "Rerouting.find_displaced": "rerouting check",
    "Rechecks._read": "rechecks",
    "Rechecks.finish": "rechecks",
    "Vantages._check": "outage checks",
    "Meanings.settle": "meanings",
    "Spanning.span": "spanning",
    "graft": "grafting",
    "Origin._place_nameless": "grafting",
    "Search.run": "search",
    "Search.enter": "search",
    "check_steps": "checks",
    "check_uplinks": "uplinks",
    "ask_for_reply_sources": "faces",
    "turn_back": "tree loops",
    "Comparison._screen": "membership",
    "Comparison.fits": "membership",
    "Comparison._find_last_hops": "membership",
    "Contrast.explains": "odd answers",
    "Contrast.test_for": "suspects",
    "Comparison._shows": "suspects",
    "Comparison._divide": "dividing",
    "Contrast._mend": "mending",
    "Leads.follow": "leads",
    "look_past_targets": "past targets",
    "Sample.run": "sample",
    "Proving.prove": "proofs",
    "Proving.finish": "proofs",
    "Proving.bear_out": "proofs",
    "Recurring._look": "proofs",
    "Recurring._try": "proofs",
    "Aliasing.ask": "alias probes",
    "Passages._resend_all": "passages",
    "Origin.place": "placing",
}
POLLS_FOR_BLOCKS = {"Survey._run_sample", "Survey._close_ends", "Survey._serve_absentees"}
BIN_S = 10


class Wait(NamedTuple):
    """One link of a chain: a probe or a sleep."""

    before: "Wait | None"
    step: str
    began: float
    ended: float
    how: str
    took_s: float  # after any wait for a slot
    prefix: int = -1
    queued: dict | None = None  # seconds, by kind of account


class Task(tasks.Task):
    __slots__ = ("chain", "label")


class Request(dispatcher.Request):
    __slots__ = ("began", "chain", "label")


class Alarm(tasks.Future):
    __slots__ = ("cause",)


def wrap(owner, name):
    """Replace a function by one that gets the old one as its first argument."""

    def replace(new):
        old = getattr(owner, name)
        setattr(owner, name, lambda *args, **options: new(old, *args, **options))

    return replace


class Recorder:
    """Patches the classes that it watches, so there is one for each process."""

    def __init__(self, prefixes, last_hop):
        self.prefixes, self.last_hop = prefixes, last_hop
        self.world = self.fleet = None
        self.probes = Counter()  # by step
        self.replies = Counter()  # by router and step
        self.timeline = Counter()  # by bin and step
        self.at_last_hop = Counter()  # by bin
        self.queues = Queues()
        self.latest = {}  # each dispatcher's chain
        self.placed = {}  # and that of its latest block
        self._task, self._chain, self._label, self._sent = None, None, "-", "-"
        self._watch_tasks()
        self._watch_sleeps()
        self._watch_probes()
        self._watch_network()

    def chains(self):
        """What each shard's last block has waited for."""
        shards = [post.holder.shard for post in self.fleet.shards]
        return [
            (self.placed if s._tracing.done else {}).get(s.prober) or self.latest.get(s.prober)
            for s in shards
        ]

    def _chain_here(self):
        return self._task.chain if self._task else self._chain

    def _label_here(self):
        if self._task is None:
            return self._label
        frame = sys._getframe(2)
        while frame and frame.f_code is not self._run_code:
            if step := STEPS.get(frame.f_code.co_qualname):
                return step
            frame = frame.f_back
        return self._task.label

    def _watch_tasks(self):
        tasks.Task = Task
        self._run_code = tasks.Tasks.run.__code__

        @wrap(tasks.Tasks, "spawn")
        def _(spawn, *args):
            task = spawn(*args)
            task.label, task.chain = self._label_here(), self._chain_here()
            if getattr(task.work, "__qualname__", "") == "Rechecks._read":  # a batch starts it
                task.chain = next((v for k, v in self.latest.items() if k.tasks is args[0]), None)
            return task

        @wrap(tasks.Tasks, "resolve")
        def _(resolve, runner, future, value):
            if task := future.waiter:
                cause = future.cause() if type(future) is Alarm else self._chain_here()
                while task:  # a saved batch wakes a task without a cause
                    task.chain, task = cause or task.chain, task.behind
            resolve(runner, future, value)

        @wrap(tasks.Tasks, "run")
        def _(run, runner, steps):
            while runner.ready and steps:
                steps, self._task = steps - 1, runner.ready[0]
                run(runner, 1)
            self._task = None

    def _watch_sleeps(self):
        def until(prober, time):
            frame, alarm, began = sys._getframe(1), Alarm(), self.world.now
            frame, seconds = (
                frame.f_back if frame.f_code.co_name == "sleep" else frame,
                time - prober.now,
            )
            name, label, chain = frame.f_code.co_qualname, self._label_here(), self._chain_here()
            if name == "Origin.place":  # which polls its census
                origin = frame.f_locals["self"]
                alarm.cause = lambda: origin.cause
            elif name in POLLS_FOR_BLOCKS:
                alarm.cause = lambda: self.latest.get(prober)
            else:
                alarm.cause = lambda: Wait(chain, label, began, self.world.now, "sleep", seconds)
            heapq.heappush(prober._sleepers, (time, next(prober._order), alarm))
            return alarm

        Dispatcher.until, Origin.cause = until, None

        @wrap(Origin, "_on_end")
        def _(on_end, origin, *args):
            origin.cause = self._chain_here()
            on_end(origin, *args)

        @wrap(Origin, "_count")
        async def _(count, origin):
            await count(origin)
            origin.cause = self._chain_here()

        @wrap(Origin, "place")
        async def _(place, origin):
            await place(origin)
            self.placed[origin._tracer.prober] = self._chain_here()

    def _watch_probes(self):
        dispatcher.Request = Request

        @wrap(Dispatcher, "probe")
        def _(probe, *args, **options):
            request = probe(*args, **options)
            request.label, request.chain = self._label_here(), self._chain_here()
            if request.label == "-":  # no function of the table led to it
                request.label = f"({request.step})"
            request.began = self.world.now
            return request

        @wrap(Dispatcher, "deliver")
        def _(deliver, prober, vantage, results):
            for result in results:
                if isinstance(request := prober._leased.get(result.id), Request):
                    self._chain, self._label = self._wait(prober, request, result), request.label
                    is_aside = request.label in ("sample", "alias probes", "rechecks")
                    if request.flow.prefix < self.prefixes and request.chain and not is_aside:
                        self.latest[prober] = self._chain
                deliver(prober, vantage, (result,))
            self._chain, self._label = None, "-"

    def _wait(self, prober, request, result):
        if result.responder:
            took_s = result.rtt_ms / 1000
            how = "late reply" if took_s > 1 else "round trip"
        else:
            took_s = max(request.wait_s, prober.gauges.wait_s)
            how = "long timeout" if took_s >= 2 else "timeout"
        span, queued = (request.began, self.world.now), self.queues.take(prober, request)
        return Wait(request.chain, request.label, *span, how, took_s, request.flow.prefix, queued)

    def _watch_network(self):
        @wrap(Fleet, "__init__")
        def _(init, fleet, world, *args):
            self.world, self.fleet = world, fleet
            init(fleet, world, *args)

        @wrap(Prober, "sent")
        def _(sent, prober, flight, now):
            probe_id = flight.probe.id
            shard = self.fleet.shards[probe_id >> 34 & 255].holder.shard
            self._sent = getattr(shard.prober._leased.get(probe_id), "label", "-")
            self.probes[self._sent] += 1
            self.timeline[int(self.world.now / BIN_S), self._sent] += 1
            sent(prober, flight, now)

        @wrap(emulated.Routers, "probe")
        def _(probe, *args):
            answer = probe(*args)
            if answer and answer.need in (emulated.TOKEN, emulated.UNREACHABLE_TOKEN):
                self.replies[answer.router, self._sent] += 1
                if answer.router == self.last_hop:
                    self.at_last_hop[int(self.world.now / BIN_S)] += 1
            return answer
