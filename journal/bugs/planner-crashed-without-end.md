# A planner's crash restarted its shard without end

**Found** by a review of exceptions and waits, which also lowered the cap on one target's probes and saw targets end as `no_vantage` with all agents up.

**Cause.** A successor replays what was saved, so it meets the same fault. Nothing counted that, and `status` spoke only if no shard at all sent a probe.
A probe beyond the cap was answered like one whose agent is away.

**Fix.** A shard that crashes saves a row for its successors, with the target that the traceback had in hand. After two crashes in one origin, that is passed over as a blocked one is.
After four that got no further, the shard runs no planner, and only saves what agents still hold. Targets that were not finished end as `abandoned`, and so does one that the cap left without an end.
`status` names an unfinished shard that has sent nothing for five minutes. Going on in the same process was not tried, since half an update can give wrong answers.

[The keeper](keeper-crashed-without-end.md) had the same fault.

**Tests.** `tests/shard/test_crashes.py`, and `test_a_round_ends_although_its_planners_always_crash` in `tests/fleet/test_mishaps.py`. **Cost:** a shard that has crashed reads its log once before it ends.
