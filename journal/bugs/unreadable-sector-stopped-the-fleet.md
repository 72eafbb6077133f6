# One unreadable sector stopped the fleet

**Found** by an independent test of failing disks. On the leader it failed every reload, and after a power cut no replica came up.

**Cause.** Only a wrong checksum counted as damage. A read error ended the reading of the disk, or passed for a disk that takes no writes.

**Fix.** `errors.reading` makes it damage, for segments, bundles and the state. Readers then use another replica's copy. The replica copies such a segment to a new file before it fetches what is missing,
since its next records could land in the same sector.

**Test.** `test_an_unreadable_sector_is_mended_like_any_damage` in `tests/store/test_restores.py`. **Cost:** none.
