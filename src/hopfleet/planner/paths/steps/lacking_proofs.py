"""Pairs of hops that some flow has met, and no step has proved.

A walk proves only the links that its tree needs, and not each way into a router with each way out.
Only saved results are read, as the builder reads them, so a successor finds the same pairs.
"""

from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.arrays import first_rows, hashed, to_numpy
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Group
from hopfleet.evidence import outages
from hopfleet.evidence.hops import answers_of, flow_hashes
from hopfleet.evidence.sightings import link_of, proved, sight
from hopfleet.planner import constants
from hopfleet.planner.paths.tracing.proving import Pair, router_of
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.repeats import Sent, repeat, sent_in

ROWS_AT_ONCE = 8_000  # and as many from before them; a shard that stalls misses its slots
READ_S = 15.0  # after which fewer are read too
IDLE_S = 20.0  # of replies; a router with less load holds no round up
PAIRS_AT_ONCE = 400  # each has some 30 probes waiting


class LackingProofs:
    def __init__(self, tracer: Tracer, hops: pa.Table) -> None:
        self._tracer, self._prober, self._proving = tracer, tracer.prober, tracer.proving
        self._replies, self._unread = hops[:0], 0
        self._read_at = self._prober.now
        self._fresh: dict[Pair, Sent] = {}  # with a probe that the far end has answered
        self._lacking: dict[Pair, Sent] = {}  # and those that are left until the round closes
        self._tried: set[Pair] = set()
        # Who has answered which probe, by vantage and hop: its last own one, and the next.
        self._exits = defaultdict[tuple[int, int], dict[Address, Sent]](dict)
        self._unasked: set[Pair] = set()  # whose flow has yet to meet the near end
        self._reading, self._proofs = Group(tracer.tasks), Group(tracer.tasks)
        self.read(hops)

    def read(self, hops: pa.Table) -> None:
        """Take further results."""
        counts = pc.field("responder").is_valid() & (pc.field("purpose") != Purpose.SAMPLE.value)
        replies = hops.filter(counts & ~pc.field("step").isin(["prove"]))
        self._replies = pa.concat_tables([self._replies, replies])
        self._unread += len(replies)
        if self._unread >= ROWS_AT_ONCE or self._prober.now > self._read_at + READ_S:
            self._start_reading()
        if self._fresh and self._proofs.is_idle:
            self._proofs.start(self._prove_ripe())

    def adopt(self, hops: pa.Table) -> None:
        """Take the replies to an earlier owner's probes, which name no prefix and no step. One may
        show a link together with a reply that the earlier owner has saved."""
        if orphans := hops.filter(pc.field("step").is_null()):
            rows = pc.index_in(orphans["target"], self._replies["target"].combine_chunks())
            place, prefix = (
                hops.schema.get_field_index("prefix"),
                self._replies["prefix"].take(rows),
            )
            self.read(orphans.set_column(place, hops.field(place), prefix).filter(rows.is_valid()))

    async def send(self) -> None:
        """For all the results so far."""
        self._start_reading()
        await self._reading.finish()
        lacking, self._lacking, self._fresh = self._lacking | self._fresh, {}, {}
        exits = {k: v for k, v in self._lacking_exits().items() if self._is_open(k)}
        self._unasked.update(exits.keys() - lacking.keys())
        await self._prove_all(exits | lacking)
        await self._proofs.finish()

    async def _prove_ripe(self) -> None:
        """Beside the work, those that would be proved at the close in any case. By now a loop
        that showed one has passed. The first link into an address is left to walks and leads."""
        due, now = dict[Pair, Sent](), self._prober.now
        for pair in [k for k, sent in self._fresh.items() if outages.has_lasted(sent.time, now)]:
            sent = self._fresh.pop(pair)
            if self._is_open(pair):
                is_due = all(map(self._proving.has_way_in, pair[:2])) and not self._is_implied(pair)
                (due if is_due else self._lacking)[pair] = sent
        await self._prove_all(due)

    async def _prove_all(self, pairs: dict[Pair, Sent]) -> None:
        await self._tracer.tasks.each(pairs.items(), self._prove, min(len(pairs), PAIRS_AT_ONCE))

    def _is_implied(self, pair: Pair) -> bool:
        return self._proving.is_implied(pair, lambda k: self._tracer.graph.interface(k).identity)

    def _lacking_exits(self) -> dict[Pair, Sent]:
        """All of a vantage's flows pass its own routers. So any reply from right behind those shows
        a link, though its flow was not asked there, and a search among many may have missed it."""
        fars, lacking = self._proving.links.fars, dict[Pair, Sent]()
        for (vantage, hop), answered in self._exits.items():
            nears = self._exits.get((vantage, hop - 1), {})
            for near in nears if len(nears) == 1 else ():
                if len(fars.get(near, ())) > constants.PAIRINGS:
                    lacking |= {
                        (near, far, 0): sent for far, sent in answered.items() if far != near
                    }
        return lacking

    def _start_reading(self) -> None:
        replies, self._read_at = self._replies, self._prober.now
        starts = range(len(replies) - self._unread, len(replies), ROWS_AT_ONCE)
        windows = [replies[max(k - ROWS_AT_ONCE, 0) : k + ROWS_AT_ONCE] for k in starts]
        self._replies, self._unread = replies[-ROWS_AT_ONCE:], 0
        self._reading.start(self._tracer.tasks.each(windows, self._find, 1))

    async def _find(self, replies: pa.Table) -> None:
        addresses, replies = self._prober.addresses, replies.sort_by("id").combine_chunks()
        responders = replies["responder"].chunk(0).dictionary_encode()
        named = addresses.ids(
            each if is_identity(each) else None for each in responders.dictionary.to_pylist()
        )
        heard = answers_of(replies, named[to_numpy(responders.indices)], flow_hashes(replies))
        rows = np.flatnonzero(
            np.isin(heard.hop - constants.OWN_HOPS, (0, 1)) & (heard.responder >= 0)
        )
        rows = rows[first_rows(hashed(heard.vantage[rows], heard.hop[rows], heard.responder[rows]))]
        for sent in sent_in(replies.take(rows)):
            assert sent.responder
            self._exits[sent.vantage, sent.hop_limit][sent.responder] = sent
        seen, _ = sight(heard)
        is_open = ~(np.isin(seen.key, proved(seen)) | seen.scrambled) & (link_of(seen.key)[2] == 0)
        rows = to_numpy(replies["id"]).searchsorted(seen.latest[is_open])
        columns = (each.tolist() for each in (*link_of(seen.key[is_open]), rows))
        found = {
            pair: row
            for near, far, gap, row in zip(*columns, strict=True)
            if self._is_open(pair := (addresses[near], addresses[far], gap))
        }
        probes = sent_in(replies.take(np.fromiter(found.values(), int)))
        for pair, sent in zip(found, probes, strict=True):
            if pair in self._lacking:
                self._lacking[pair] = sent  # the latest is the likeliest to hold
            else:
                self._fresh.setdefault(pair, sent)
        await self._prober.sleep(0)

    def _is_open(self, pair: Pair) -> bool:
        proving = self._proving
        return not (pair in proving.proven or pair in proving.doubted or pair in self._tried)

    async def _prove(self, case: tuple[Pair, Sent]) -> None:
        """Busy routers are spared the pairs that only name a proven link anew. Those stay
        unconfirmed."""
        (pair, sent), tracer = case, self._tracer
        near, far, _ = pair
        if not (self._is_open(pair) and tracer.recurring.addresses.isdisjoint((near, far))):
            return
        self._tried.add(pair)
        # Where each flow meets a new address, there is no end of pairs into those or out of them.
        is_endless = (at := tracer.graph.interfaces.get(near)) and at.node in tracer.endless
        if is_endless or not (sent.hop_limit == 2 or self._proving.has_way_in(near)):
            return
        is_busy = max(map(self._prober.load_s, (near, far))) > IDLE_S
        if is_busy and self._is_implied(pair):
            return
        sent = sent._replace(purpose=Purpose.SAMPLE)
        ends = sent._replace(hop_limit=sent.hop_limit - 1, responder=near), sent
        flow = sent._replace(purpose=Purpose.LINK).again()
        if pair in self._unasked:  # the builder counts a proof's repeats of a first reply
            await self._meet_again(ends[0]._replace(purpose=Purpose.LINK))
        for result in await tracer.tasks.gather(map(self._meet_again, ends)):
            if not result:
                return
            flow.results[result.hop_limit] = result
        await self._proving.prove(flow, sent.hop_limit - 1, sent.hop_limit, by_twins=False)

    async def _meet_again(self, sent: Sent) -> Result | None:
        """After a route change, a proof's other answers would pass for a per-packet balancer's."""
        for _ in range(constants.PROBE_TRIES):
            result = await repeat(self._prober, sent, [(sent.responder, 0.9)], "lacking")
            if not result or result.responder:
                break
        return result if router_of(result) == sent.responder else None
