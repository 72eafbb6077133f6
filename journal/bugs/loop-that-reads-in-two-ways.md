# A loop that reads in two ways had no last hop

## Who found it

The seeded storms, once they checked for targets that were given up.

## How it showed

In 4 of 312 stormy rounds a looping target ended `unfinished: inconclusive`. Faults did not cause
it. Where routers cannot be probed, a loop behind a hidden ingress was guessed, and often wrongly.

## Cause

In `a b c b c`, the ways to `a` and `c` did not count as alike after a silent router. They were
taken with the round's own protocol alone, which many routers ignore, and from one vantage. Both
ways also end alike at a border that guards its routers, or at a hub, and that passed for one
router.

## Fix

Every other way is taken with Echoes, and the loop's own way in counts as one to `a`. All four flows
are taken before ways count as alike. Unless `b` and `c` share a subnet, the way to `b` must go
further, which it does not at a guard or a hub. A loop that is still open is entered by up to 8
other flows. Then only a shared subnet, or other prefixes' ends at the same hop, decide. Identities
no longer do, since the loop itself joins `a` and `c`. A doubtful loop is saved only after its
block's review, so no successor takes it for settled.

The census alone, with 30% of prefixes looping on `plain` and `operators`: before, 2 wrong and 21
inconclusive of 10,800 loops. After, on seeds that were not tuned on, none wrong and 8 inconclusive
of 18,000.

Two rules failed. Taking addresses whose distances differ by three or more for two routers left 48
of 27,000 wrong, because balancers that hash only the destination have such branches. Taking a way
to `c` through `b` for proof left 5 wrong.

Still open, where routers are guarded and no other prefix ends at either one. If `b` answers from its
loopback and the reply hop limits happen to fit, the loop is `inconclusive`. If it answers from its
egress, or is silent with the guard right before `a`, the likelier reading is taken and can be wrong.
Calling those inconclusive would lose every lone loop of a guarded network, and every loop through a
silent router and one that ignores probes. That was counted later, with the census on four networks of 1,500 prefixes, 60% of them looping
(`field` 9101 and 9102, `rough` 9103, `plain` 9104): withdrawing every `likely` end would take 168, all of them true.
No further probe can settle the open cases. Those toward the prefix draw the replies of a plain loop, from every vantage, and those toward its routers stop at the guard.

## Test

`tests/planner/test_loop_ends.py`, where three expected failures show what is open. The storms have no
expected failures any more, so their list and `--record` are gone.

## Cost

With 30% of prefixes looping, the census sent about as many probes, and took 40 to 100% longer.

## Later
A full-size round published one such guess wrongly. Probes toward the far end of the loop's last link now settle nine in ten, and the rest are `ambiguous`: see [the last word on ends](../last-hops/the-last-word-on-ends.md#loops).
