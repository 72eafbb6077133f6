# An outage far from the vantages is not waited out

Later cured: see [results have a time](../changes/results-have-a-time.md).

## Who found it

An independent tester of the core, a model.

## How it showed

Paths have 7 hops, and for 25 s no probe got past hop 5. The map's estimate of path accuracy was 0 though every path was right.
At other moments paths had `unknown` hops, or stopped short.

## Cause

`Vantages.was_hearing` takes any reply from the vantage's mean distance as proof that there is no outage. Silences further on then count,
in the walks and in the sample.

## Fix

None for the cause. The builder now [withdraws the false ends that other replies refute](outage-left-a-false-end.md). Three attempts were not kept.

**Witnesses for each hop.** This one worked, and was built again as the third.

- For each vantage, keep when a reply last came from each hop. A target's prompt reply counts at its quoted distance.
  For each hop keep up to `FAR_CHECKS` answered probes, in slots by prefix: the prefix and the `Result`, not the `Flow`, which would hold all its results.
  Fill them in `_Record.keep`, so that a successor restores them too.
- In `was_hearing`, before the present check and unless that has found a cut, take the flow's first silent hop past its last answer, at most the
  furthest hop with a usable witness. If that is beyond the mean, and no reply has come from as far within `FRESH_S` (or the probe's own wait), run one check for that hop, which all callers share.
- A witness is usable if its router has no learned rate, and either its load is within `AFFORDED_S` or its heat within `SAMPLED_HEAT`.
- The check repeats the coolest of the nearest `FAR_CHECKS` witnesses from at least that hop, then all of them, and then all every `REFILL_S`, until any reply comes from as far.
  It stops if nothing can be sent. After `OUTAGE_S` it forgets the witnesses from that hop on, and dates `cut_since` back, so that the present check does not wait again.
- If it took more than two turns, silences from before its end are void, as after `deaf_at`. No such check follows for `OUTAGE_S`, or a moody router would use up every trace's tries.

In virtual time, on one drawn network, bad rounds fell from 26 of 48 to none, and were none of 100 on another seed. That run did not check endings.
But calm rounds send the checks too, which redraws their flows. A run of 774 tests had 22 failures and then ran out of memory, and their causes were not found.
One is known: the attempt also left a predecessor's silences out of the sample, which `test_a_successor_sends_only_what_an_unfinished_pair_lacks` forbids.

**Checks only once an outage is suspected,** so that calm rounds stay as they are. This was dropped after a look at the silences of three bad rounds, and was not built.
A probe's footprint is a weak sign: most of those silences expected a router at odds of 0.5 or 0.6, or none, as at silent branches and other anycast sites.
In the worst round the walks met only 31 of them, spread over three vantages. And the first silences have made their ends before any count could rise, so that work would have to be redone.

**Witnesses for each hop, again.** The code and its tests are in the commit "Try witnesses for each hop against far outages", which the next one takes out.
It closes the gap, and is the one to resume. All figures are from virtual time, and most are from builds before its last changes.

| Rounds with a 25 s outage | bad before | bad with it |
|---|---|---|
| one drawn network, beyond hop 4, 5 or 6, with and without a takeover | 9 of 48 | 0 |
| two other drawings: dark targets, and paths of three lengths | not run | 0 of 28 |
| another seed, with a takeover 12 s into the outage or none | not run | 1 of 48, only in the estimate |

Bad means any wrong path, link, last hop or ending, a `partial` map or a low estimate. Three small generated networks took 12% less to 20% more time and 14% fewer to 11% more probes, which is much like another drawing of the flows.
At 10 replies a second they took up to 3% longer. One small field round sent 406,000 probes against 419,000. Nothing larger was run.

What it taught:

- The census's test prober has no `load_s` or `learned_rate`, which alone fails hundreds of tests. That may have been behind the first attempt's failures too.
- Hot routers must be asked if no other lies as far, or tight rounds keep the bug. That costs 23% to 30% of the time where the furthest router is listed at 1 a second.
- A slow check is no proof of an outage. Behind a rare per-packet branch all witnesses miss most probes, and voiding silences for that left 240 of 240 targets unfinished. No test noticed but a strict expected failure, which passed.
  So silences are void only if the witnesses answer two probes in three afterwards.

Why it was not kept:

- `test_ends_that_a_predecessor_found_get_their_second_look` ran past its 1,800 s. Behind that per-packet balancer the budget learns false limits in any case, and the round takes 780 to 1,650 s (5 seeds).
  With the witnesses, 4 of 7 seeds took over 1,800 s, each with a false limit of 1 a second. The likely cause is that checks on the longer branch miss half the time, and count as drops. A footprint of 0.8 still gave 1,090 to 1,750 s.
  Not tried: leaving out routers that one flow has met at two hops, or keeping checks from teaching limits.
- `test_few_prefixes_lie_beyond_it[0]` failed by [another bug](face-passed-for-a-branch.md), which the new drawing met. Two expected failures passed by luck, and still fail on other seeds.
- The last build was run through only part of the planner's and the shards' tests. Earlier builds passed the budget's tests, the cases, and the rest of the planner's that had finished.

## Test

`test_an_outage_beyond_the_mean_distance_is_waited_out` in `tests/shard/test_deep_outages.py`, an expected failure.

## Cost

None so far.
