# An answering target behind per-packet branches had the wrong last hop

## Who found it

The developer of the census, a model.

## How it showed

Where a per-packet balancer near the target has branches of two lengths, about a quarter of the
answering targets were `traced` at a router before their last hop. A few refused ones were too.

## Cause

The target's quote came by the short branch, and the router before it by the long one. That looked
like a target right behind its last hop, which spares every further probe. A refusal from a router
that the trace had passed was put down to the top router. And a host that answers from outside its
subnet could seem as far away as a router, and so pass for a firewall.

## Fix

The first target that answers right behind a router is asked 8 times more. In the other two cases
the router's hop is, and any other answer there reopens the end.

On 48 drawn networks with such a balancer before every site, 94 of 1,680 ends were wrong before this
and the fixes of loops, and 1 after. With even branches, 8 probes all take the short one once in 256
times, so that remains.
It is more likely where the long branch is rare, which an expected failure shows.

The new draw made one refusal get lost in the test of a large last hop, and all its 1,400 dark ends
were then swept six times. The sweeps now follow the share of a router's refusals that were lost.

That test's bound on probes a prefix went from 18 to 20. It measured 17.5, and now 19.0.

## Test

`tests/planner/test_odd_ends.py`:
`test_a_target_behind_per_packet_branches_of_two_lengths_has_its_true_last_hop`,
and a whole round after it.

## Cost

Eight probes to a host for each last hop and view.
