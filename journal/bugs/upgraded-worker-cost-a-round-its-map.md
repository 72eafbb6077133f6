# A worker that was upgraded first could cost a round its map

**Found** in [the first upgrade of a running fleet of 66c9476b](../testing/upgrading-a-running-fleet.md), in the order that its manual allowed. The old leader's builder failed three times with `ArrowIndexError`,
and an upgraded replica built the map. By the code, a fleet without such a replica would have given the round up.

**Cause.** New shards save results with the purpose `fluke`, which the old builder has no word for.

**Fix.** A replica tells each worker its release, and a worker calls itself unfit to one that is earlier or does not say. So results of a new kind are saved only beside a replica that can build from them.
The old release needs no change: its `status` shows the worker's words.

**Test.** The last in `tests/coordinator/test_worker.py`. **Cost:** until a replica is upgraded, such a worker's shards run elsewhere.
