# A new monitor failed under an old leader

**Found** by an independent test of rolling upgrades, before any release had it. No event came while the leader was still the earlier release.

**Cause.** The monitor starts by asking for the events' history, a call that such a leader refuses.

**Fix.** It then asks for the open events, as it used to. **Test:** `tests/coordinator/test_reporting.py`. **Cost:** none.
