# A reply by a rare shortcut began a loop

A full-size `meridian` round, seed 600301, published the wrong one of a loop's two routers as `agreed`.

A per-packet balancer sent about a fifth of the packets by a branch that was two hops shorter. One of those met the last hop right after the usual way's third-last router, so the loop seemed to begin with it.
Sixteen more probes to the hop before the loop should show such a balancer. All took the usual branch, as they do about 3 times in 100.

Where two hops have answered by different branches, only the one that took the rarer is sure to vary. So the loop's first hop is now asked three more times too.

On 3,000 drawn loops behind a shortcut for one packet in nine, false last hops fell from 15 to 1 in virtual time. [The last had another cause](loops-addresses-miscounted.md).
Test: `test_a_reply_by_a_rare_shortcut_does_not_begin_the_loop`.
