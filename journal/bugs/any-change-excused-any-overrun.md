# Any route change excused any overrun

**Found by** a review of the causes of overruns.

**How it showed.** For a second after any change, the audit set apart every router's overrun, of any size. And its one gate for overruns failed in every `field` and `rough` round, for unlisted tight routers, so it said nothing about the others.

**Cause.** The emulator did not know which probes a change had moved.

**Fix.** After a change, it keeps tables that lag by a second, walks each probe through both, and notes those that end elsewhere. A diverted probe can take one token and add one to a second's count. So an overrun is set apart only if diverted probes came just before it, and were at least as many as the excess. Beside the gate for all overruns, one counts listed routers, and one all but unlisted tight ones.

A second bucket for each router, fed only with probes that were not diverted, would be exact. It would double the emulator's work for every probe, and full-size rounds have already been void for its lag.

**Test.** `tests/audit/test_overruns_apart.py`. It replaces a test that wrote times into the counters, and keeps its three cases with real probes.

**Cost.** A second copy of the routing tables in each emulator process, once a network has changed.
