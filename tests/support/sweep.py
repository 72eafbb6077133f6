"""A planner too simple to be wrong, for testing what carries planners."""

from collections import deque

import msgspec

from hopfleet.core.findings import Purpose
from hopfleet.core.probes import LATEST_SEND_S, Method, Outcome, Probe
from hopfleet.planner.notebook import Notebook
from hopfleet.shard.lease_issuer import LeaseIssuer

HOPS = range(1, 11)


class SweepShard:
    """Probes each target at every hop limit in HOPS, at a fixed rate."""

    busy = False

    def __init__(self, job, round, index, epoch, now, saved, previous, rate=40.0):
        self.lease_issuer, self.notebook = LeaseIssuer(job, round, epoch, now), Notebook()
        self.gap_s, self.slot = 1 / rate, now
        self.next_id, self.leased, self.saving = epoch << 40 | index << 32, {}, False
        rows = [row for batch in saved for row in batch["hops"].to_pylist()]
        had = {(row["target"], row["hop_limit"]) for row in rows}
        self.work = deque(
            (prefix % len(job.vantages), bytes(job.targets.address[prefix]), hop)
            for hop in HOPS
            for prefix in range(index, len(job.targets), job.settings.shards)
            if (bytes(job.targets.address[prefix]), hop) not in had
        )

    @property
    def done(self):
        return not (self.work or self.leased or len(self.notebook) or self.saving)

    def tick(self, now):
        self.work.extend(self.leased.pop(id) for id in self.lease_issuer.expire(now))

    def booking(self, now, authority_until):
        """It asks no calendar, and leases its own slots."""
        self.slot = max(self.slot, now + self.lease_issuer.lead_s)
        until = min(now + self.lease_issuer.lead_s + 0.03, authority_until - LATEST_SEND_S)
        while self.work and self.slot < until:
            self.next_id += 1
            vantage, target, hop = self.leased[self.next_id] = self.work.popleft()
            self.lease_issuer.lease(
                vantage, Probe(self.next_id, Method.UDP, target, 0, hop, self.slot, 0.5)
            )
            self.slot += self.gap_s

    def dispatch(self, now):
        self.lease_issuer.dispatch(now)

    def receive(self, ask, send, now):
        vantage, results = self.lease_issuer.receive(ask, send, now)
        for r in results:
            work = self.leased.pop(r.id, None)
            if r.outcome == Outcome.NOT_SENT:
                self.work.extend([work] if work else [])
            elif r.outcome != Outcome.LATE:
                self.notebook.hops.add(vantage, 0, Purpose.MAP, r)

    def take_findings(self):
        if not len(self.notebook):
            return None
        self.lease_issuer.cut()
        self.saving = True
        return self.notebook.take()[0]

    def mark_saved(self):
        self.saving = False
        self.lease_issuer.mark_saved()

    def report(self, now):
        return "report"

    def follow(self, advice, now):
        pass

    def status(self, now):
        return self.lease_issuer.counters


class IdleAdvice(msgspec.Struct):
    current: bool = True


class IdleKeeper:
    busy = False

    def __init__(self, job, epoch, now, saved, previous):
        pass

    def exchange(self, report, now):
        return IdleAdvice()

    def tick(self, now):
        pass
