# A disk from before a growth from one was a majority by itself

**Found** by an independent test of `grow`. One replica had become three, and the first machine was put back to an earlier snapshot. It served map 1 after map 2, and so at times did the other two.

**Cause.** It listed only itself, so it asked nobody. It gave way only to callers of another generation, and a growth keeps the generation. Callers counted majorities by the voters' list, which had one name.

**Fix.** A lone replica listens before it starts, and exits with status 2 if one of its own generation counts on it. Whoever knows the whole list takes no vote that names no others, which covers the time until they meet.
Letting it rejoin by itself was rejected: it may have run alone meanwhile, and its marks would then prune or seal the others' work.
Replicas that 0.4.0's restore removed are of the same generation too. They have no claim on a disk that knows their incarnations.
A test of that fix found the same for a lone disk that had once been restored, beside three from a later restore. It now gives way to those too.

**Left.** While it hears neither of the others, it is [a lone replica that must start](lone-replica-founded-a-second-fleet.md).

**Tests.** The last two in `tests/coordinator/test_roster.py`, and the last in `tests/store/test_quorum.py`. **Cost:** a deployed fleet of one starts 2.5 s later.
