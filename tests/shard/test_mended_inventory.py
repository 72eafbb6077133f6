"""A shard's graph takes a listed router's addresses for one node, for as long as it runs."""

import pytest

from hopfleet.shard.barring import needs_new_plan
from tests.shard.test_delisting import ALIAS, BIG, EDGE, listing


@pytest.mark.parametrize(
    ("after", "gives_way"),
    [
        ([(BIG,), (EDGE,)], True),
        ([(BIG, ALIAS)], True),
        ([], True),
        ([(EDGE, BIG)], False),
        ([(BIG, EDGE, ALIAS)], False),
        ([(BIG, EDGE), (ALIAS,)], False),
    ],
)
def test_a_shard_gives_way_when_two_addresses_are_no_longer_one_router(after, gives_way):
    assert needs_new_plan(listing((BIG, EDGE)), listing(*after, rate=20)) == gives_way
