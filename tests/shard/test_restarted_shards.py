"""What the keeper tells shards of each other."""

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.budget.keeper.reports import Cursors, Report
from hopfleet.core.job import Settings
from tests.support.lab import tiny

EPOCH = 5


def test_a_shard_that_had_traced_all_is_waited_for_again_under_a_new_owner():
    """As when a reload has unblocked some of its targets."""
    keeper = Keeper(tiny().job(settings=Settings(shards=2)), EPOCH, 0.0)

    def are_all_traced(shard, traced, known=EPOCH):
        rest = {"cursors": Cursors(), "informed": True, "news": [], "sightings": {}, "replies": {}}
        report = Report(shard=shard, keeper=known, traced=traced, **rest)
        return keeper.exchange(report, 1.0).all_traced

    assert not are_all_traced(0, True)
    are_all_traced(0, False, known=0)
    assert not are_all_traced(0, False)
    assert not are_all_traced(1, True)
    assert are_all_traced(0, True)
    assert are_all_traced(1, False)  # it has alias results to save
