# A frequent reader kept hop results from being pruned

**Found** by an independent test of the operator's tools, which asked for `history` every 30 s.

**Cause.** Pruning waits until a map has been idle for a minute, since a download is many calls. `history` opens every map.

**Fix.** After three minutes, it waits only until nobody has the map open.

**Test.** `test_but_not_by_coming_back_again_and_again` in `tests/store/test_pruned_hops.py`. **Cost:** a download that is still running three minutes after its map's hops were due to go may fail, and must be repeated.
