# A router that stopped several vantages was a last hop

## Who found it

An independent tester of the census's fixes, a model.

## How it showed

Targets were `traced` at a provider's filter, in maps that were not `partial`. It took two of five
vantages and dark targets, or nine of twelve and targets that answer, or a filter before one of an
origin's two sites. After a takeover, half of the vantages were enough.

## Cause

Only four more vantages were asked, and only about routers with 16 prefixes or a view that had reached
no target. They counted only if they reached a target, or if the filter lay on the first vantage's
way to everything. The doubtful ends lived in memory, and a successor put only a few to the test.

## Fix

Every last hop gets witnesses: all vantages in a small job, and else at least 32 or one for each
prefix. Those that got past any stop go first. `Stops` now works on ends as they are saved, so a
successor does the same, and each cleared last hop is saved too.

With dark targets, votes and distances say nothing, since another end is mostly another address of
the same router. So each of the two vantages probes toward the other's last hop. The stopped one
meets its own on that way. A first version took it for a tie if both did, and left 9 of 200 random
drawings wrong: the way to the filter can lead through the true last hop. But that way goes on.

On 400 random drawings with 3 to 40 vantages and up to three stops, of which as few as one vantage
gets past, no end is wrong or unfinished.

Taking a stop for blind throughout its block failed too. A router with targets of its own then lost them all.
Now it only ranks lower.

The witnesses showed two other faults. A vantage passed for cut off if the routers that it asked to
check its hearing answer late, as that check did not wait for them. And one lost reply cleared a router
of lying on a vantage's every way.

Still open: a stop that no witness gets past, in a job too large to ask all. And one before dark
targets, if routers' addresses are guarded further out and neither is numbered like the target.

## Test

`tests/planner/test_witnesses.py`, and in `test_odd_ends.py`
`test_one_lost_reply_does_not_clear_a_router_on_every_way`.

## Cost

The census alone, with the other fixes of last hops, in virtual time:

| network | probes | replies | at the hottest router |
|---|---|---|---|
| 3,000 prefixes, 12 vantages | 53,000 to 79,000 | 14,000 to 32,000 | 229 to 496 |
| 25,000 prefixes, 100 vantages | 414,000 to 557,000 | 107,000 to 188,000 | 995 to 1,765 |

A pair with a reply of its own shows a silence before it as `unknown` unless it has met that too. On one small drawing
with silent routers behind branches of three lengths, witnesses took paths from 97.0 to 93.5% (10 seeds). So in small jobs
they also ask back across the silences before their end, which gives 97.2% against 96.4% without witnesses (24 seeds).
Always asking four hops back gave 95.3%, and mixed per-packet branches.
