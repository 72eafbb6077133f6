"""The keeper's leases on parts of a budget, judged by what the shards believe they hold."""

import random
from dataclasses import dataclass, field

import pytest

from hopfleet.budget.shares import TERM_S, Shares

HOT, OTHER = b"hot", b"other"


@dataclass
class Holder:
    rate: float  # of its clock
    parts: dict = field(default_factory=dict)
    until: float = 0.0
    away_until: float = 0.0

    def part(self, identity, now):
        return self.parts.get(identity, 0.0) if now < self.until else 0.0


@pytest.mark.parametrize("seed", range(40))
def test_parts_never_exceed_the_whole_despite_lost_advice_and_dead_shards(seed):
    rng, shares, now, most = random.Random(seed), Shares(), 0.0, 0.0
    holders = [Holder(rng.uniform(0.995, 1.005)) for _ in range(rng.randint(2, 8))]
    for _ in range(1500):
        now += rng.expovariate(4 * len(holders))
        shard = rng.randrange(len(holders))
        holder = holders[shard]
        if now < holder.away_until:
            continue
        demand = {i: rng.uniform(0.01, 1) for i in (HOT, OTHER) if rng.random() < 0.8}
        parts = shares.grant(shard, demand, holder.parts, now)
        if rng.random() > 0.2:  # otherwise the advice is lost
            holder.parts, holder.until = parts, now + TERM_S / holder.rate
        if rng.random() < 0.02:
            holder.away_until = now + rng.uniform(0, 3 * TERM_S)
        for identity in HOT, OTHER:
            most = max(most, sum(each.part(identity, now) for each in holders))
    assert 0.99 < most <= 1 + 1e-9


def test_parts_settle_in_proportion_to_demand():
    shares, wanted, held = Shares(), [0.9, 0.6, 0.3], [{}, {}, {}]
    for turn in range(15):
        shard = turn % 3
        held[shard] = shares.grant(shard, {HOT: wanted[shard]}, held[shard], turn / 12)
    assert [parts[HOT] for parts in held] == pytest.approx([1 / 2, 1 / 3, 1 / 6])


def test_a_dead_shards_part_is_free_only_after_its_lease():
    shares = Shares()
    assert shares.grant(0, {HOT: 1.0}, {}, 0.0) == {HOT: 1.0}
    assert shares.grant(1, {HOT: 1.0}, {}, TERM_S) == {HOT: 0.0}
    assert shares.grant(1, {HOT: 1.0}, {HOT: 0.0}, 1.1 * TERM_S) == {HOT: 1.0}
