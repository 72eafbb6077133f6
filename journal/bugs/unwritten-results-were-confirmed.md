# Results that were never written were confirmed

**Found** by a review of where exceptions are caught, and shown by injecting one.

**Cause.** A shard counts an agent's results as received, and then hands them to the planner, which writes the rows. That runs inside a call's handler,
and the server only logs a handler's exception. The shard lived on, and its next batch confirmed rows that it lacked. The keeper survived half a booking in the same way.

**Fix.** Every handler that changes a planner runs in `_Role.updating`. An exception there closes all connections at once, and ends the process.
The agents still hold the results, and hand them to the successor. Writing the rows first would not have been enough: the planner would still be half updated.
Handlers that only read stay harmless, so a fault in `status` cannot stop a round.

**Test.** `test_results_that_a_shard_failed_to_take_are_not_confirmed_unwritten` in `tests/fleet/test_mishaps.py`. **Cost:** a takeover for each such exception.
