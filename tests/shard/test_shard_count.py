from hopfleet.core.job import Job
from hopfleet.shard.shard import shard_count


def test_a_large_job_gets_no_more_shards_than_fit_in_memory():
    job = Job(targets=range(2_000_000), vantages=range(600))
    assert [shard_count(job, 32, gb * 1e9) for gb in (1, 32, 128)] == [1, 8, 20]
