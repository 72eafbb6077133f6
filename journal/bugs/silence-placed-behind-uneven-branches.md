# A placed silence was false, behind branches of unequal length

Open. The warm round of `small` 600405, at 654a40c7 in virtual time, had 3 false silent hops, all from v009.

Toward `3fff:0:ed0d::/48` the true ways differ by three hops. Flows meet silent routers at hops 10, 11, 13 and 14, and the path has a `placed` silence at 12. It also lists a router at hop 11 that lies at 10 or 13.
We did not find which result placed it.

The cold round of `rough` 600406 had one false link. It was not examined.
