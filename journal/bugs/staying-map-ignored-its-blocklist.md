# `map --stay` ignored its blocklist after an interrupted build

**Found** by an independent test of the operator's tools. Run again with `--blocklist`, it monitored and traced blocked prefixes for as long as it stayed.
After a finished run, the next did so while it read its files.

**Cause.** A new run revised the stored job only if its round was still probing. But the shard that serves between rounds runs that job too.

**Fix.** A run that stays revises the job in every phase, before any shard starts.

**Test.** `test_a_map_that_stays_heeds_a_new_blocklist_after_an_interrupted_build` in `tests/fleet/test_mishaps.py`. **Cost:** on an existing state, `--stay` reads its files twice.
