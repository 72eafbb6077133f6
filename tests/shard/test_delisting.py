"""An address that leaves a listed router loses its budget. A new one brings its aliases."""

from dataclasses import replace

import pytest

from hopfleet.budget.keeper.identifier import needs_new_identifier
from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.core.addresses import text
from hopfleet.core.findings import LimitKind, Signals
from hopfleet.core.job import Budget, Router
from hopfleet.planner.notebook import to_findings
from tests.shard.test_keeper import EPOCH, JOB, addresses, advice, caught_up, links
from tests.support.maps import Sketch

BIG, EDGE, ALIAS, NEW = addresses("a", 4)


def listing(*routers, job=JOB, rate=1000):
    inventory = (Router(f"r{n}", each, Budget(rate)) for n, each in enumerate(routers))
    return replace(job, inventory=tuple(inventory))


def rate_of(keeper, address):
    return keeper.calendar.routers[address].router.rate


@pytest.mark.parametrize(
    ("after", "gives_way"),
    [
        ([(BIG,)], True),
        ([(EDGE,)], True),
        ([(BIG,), (EDGE,)], True),
        ([], True),
        ([(ALIAS, EDGE, BIG)], True),
        ([(EDGE, BIG)], True),
        ([(BIG, EDGE), (ALIAS,)], True),
        ([(BIG, EDGE)], False),
    ],
)
def test_a_keeper_gives_way_only_when_the_listed_addresses_change(after, gives_way):
    assert needs_new_identifier(listing((BIG, EDGE)), listing(*after, rate=20)) == gives_way


@pytest.mark.parametrize("listed", [(BIG,), (EDGE,), (NEW, ALIAS)])
def test_a_router_that_is_listed_in_mid_round_stays_whole(listed):
    aliases = [(each, Signals.COUNTER, BIG) for each in (EDGE, ALIAS)]
    saved = to_findings({"identities": [(EDGE, BIG), (ALIAS, BIG)], "aliases": aliases})
    keeper = Keeper(listing(listed, rate=20), EPOCH, 0.0, [saved])
    for _ in "before", "after":
        assert [rate_of(keeper, each) for each in (BIG, EDGE, ALIAS)] == [20] * 3
        assert len({keeper.calendar.routers[each].router for each in (BIG, EDGE, ALIAS)}) == 1
        caught_up(keeper)


@pytest.mark.parametrize(("listed", "is_lifted"), [(10, True), (20, False)])
def test_a_successor_lifts_a_learned_limit_only_if_the_listed_one_is_as_low(listed, is_lifted):
    saved = to_findings({"limits": [(EDGE, LimitKind.TOTAL, 10.0, 0)]})
    keeper = Keeper(listing((BIG, EDGE), rate=listed), EPOCH, 0.0, [saved])
    assert ((EDGE, LimitKind.TOTAL, None, 0) in advice(keeper).limits) == is_lifted


@pytest.mark.parametrize("evidence", [[], links([EDGE], addresses("e", 2))])
def test_a_successor_gives_no_unlisted_address_a_higher_budget_on_a_saved_tie(evidence):
    saved = to_findings({"identities": [(EDGE, BIG), (ALIAS, BIG)], "links": evidence})
    keeper = Keeper(listing((BIG,)), EPOCH, 0.0, [saved])
    assert [rate_of(keeper, each) for each in (BIG, EDGE, ALIAS)] == [1000, 100, 100]
    told = advice(keeper).identities
    assert told[EDGE] == told[ALIAS] != BIG
    told = caught_up(keeper)
    assert (told[EDGE], told[ALIAS]) == (EDGE, ALIAS)


def test_a_saved_tie_to_a_tighter_router_holds_until_the_evidence_is_weighed():
    saved = to_findings({"identities": [(EDGE, BIG)]})
    keeper = Keeper(listing((BIG,), rate=10), EPOCH, 0.0, [saved])
    assert rate_of(keeper, EDGE) == 10
    caught_up(keeper)
    assert rate_of(keeper, EDGE) == 100


def test_the_next_round_takes_no_higher_budget_from_the_last_maps_inventory(tmp_path):
    sketch = Sketch()
    sketch.job = listing((BIG, EDGE), job=sketch.job)
    sketch.link([text(BIG), text(ALIAS), text(EDGE)])
    sketch.add("identities", text(EDGE), text(BIG))
    sketch.add("hosts", text(ALIAS), text(ALIAS))
    last = sketch.build(tmp_path / "map").directory
    keeper = Keeper(listing((BIG,), job=sketch.job), EPOCH, 0.0, previous=last)
    assert rate_of(keeper, EDGE) == 100
