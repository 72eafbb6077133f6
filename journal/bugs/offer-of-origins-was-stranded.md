# An offer of origins could be stranded

**Found** by an independent test of the distributed core, from the code.

**Cause.** A shard that has asked for origins waits for the giver's next offer. The giver repeated only its last 16 items to a new keeper, and its successor only the last two batches.

**Fix.** A shard gives its last offer to every keeper, however old that is.

**Test.** `test_every_keeper_gets_the_last_offer_of_origins_however_old` in `tests/shard/test_crashes.py`. **Cost:** one item for each takeover.
