# One damaged record lost all events

**Found** in the manual. A record of events that was damaged on every replica made its whole log unreadable.

**Fix.** The next leader replays the sound records. If the damaged one is the log's snapshot, the events in that are still lost: no replica has them any more.

**Test.** `test_one_damaged_record_costs_only_its_own_events` in `tests/store/test_events.py`. **Cost:** none.
