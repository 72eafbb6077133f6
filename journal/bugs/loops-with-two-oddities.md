# Loops were misread where two oddities meet

## Who found it

The developer of the census, a model, in batches of the census alone with 60% of the prefixes looping.

## How it showed

Of 81,000 loops on `plain`, `field` and `operators`, one had a wrong last hop and two a wrong distance, a whole turn too far.
With 7.5 times the odd routers it was 4 of 18,000.

## Cause and fix

| cause | fix |
|---|---|
| A router clears the flow label, so the first turn crosses other links or routers than all later ones, and passes for the way in. Only probes toward the routers could tell | If the hops before the turn repeat an address or a silence, or show both ends of a link, other flows are tried until one takes the same links in each turn |
| The loop's own probes drain a tight router, which passes for silent | A silent hop of a turn is asked again when the block is quiet, and the end is saved only then |
| A per-packet balancer before the loop, or one in it whose links come in order by chance | The hop before the turn is always sampled, and so is a loop of more than two hops |
| Behind a silent router, two neighbours of a hub passed for one router | That is now only likely, so other prefixes' ends can overrule it |
| Two routers hide behind one address, with one between them | The hop limits of their replies tell them apart |
| Probes toward the routers told nothing for the first vantage, and a shared subnet decided, though another vantage's spoke against it | That doubt now counts |
| An end that the review had withdrawn still spoke for its router | It is taken off the count |
| All routers of the loop answer from one address that names none. A per-packet balancer meets a router that forwards expired packets. The last router hides its address after a silent one | `inconclusive` |

On fresh seeds of `plain` and `field`, 1 of 36,000 loops is still wrong, beside a silent router, and 6 targets are inconclusive.
A batch of 54,000 before the last few of these fixes had 10 wrong ends, at 4 routers, and 2 wrong distances. So the errors come in
lumps, and these batches do not show that they have become rarer with the usual share of odd routers.

## Tried and failed

A flow without a label is not changed by clearing it. But agents never send one, since it invites a router to
choose a label, and a router may as well rewrite it to another value.

Calling every loop inconclusive whose probes were answered and did not tell lost all loops of guarded networks.

Two routers that answer from the destination's address, with a loopback between them, still read as one if their replies'
hop limits happen to fit. Expected failures show it, and the loop beside a silent router.

A loop behind a hidden ingress, where routers are guarded, stays open. With an egress address it gives the
same packets as a plain loop, unless the replies' hop limits differ, and those are used already. Calling it
inconclusive would lose every lone loop of a guarded network. With a silent router, a probe to the other end of the
link would show the guard, but nobody has seen that address, so it is not probed.

## Test

`tests/planner/test_odd_loops.py`, and `tests/planner/test_loop_witnesses.py` for the withdrawn end.

## Cost

With 60% of the prefixes looping, the census sends 35 to 50% more probes, witnesses included.
