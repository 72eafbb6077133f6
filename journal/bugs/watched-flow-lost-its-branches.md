# `crossing` missed pairs on branches of unequal length

## Who found it

An independent tester of the clients, a model, as a lead from the simulator.

## How it showed

Of 15 pairs with a branch across a router, `crossing` counted 7 to 9. Some were said to have no other branch.

## Cause

There were two.

- A watched pair whose flow is shorter than its tree's list of hops is stored with a trace of its own. `crossing` then dropped
  all of the tree's branches for it, although the flow was one of them.
- The map itself lacks the branch for some pairs. Replies toward a prefix that loops give no branches, since they may be from past
  the first turn. In five small rounds of dark prefixes too, 8 or 16 of 24 pairs had no known way round one side of an uneven diamond.

## Fix

A pair loses its tree's branches only if its trace has a step, or an end, that is not among them.

The second cause is open, as the README's "A missed way round". No fix was tried: it lies in which flows are sent and how
trees are built. `crossing` does answer for the known branches, as its page says.

## Test

`tests/maps/test_uneven_drains.py`. The test of a watched pair failed before; that of prefixes that loop is an expected failure.

## Cost

The graphs of pairs with a trace of their own are made twice. For such pairs on 124 drawn networks, with each router as the subject,
missed crossings fell from 230 to 172 of 3,770, and false "no other branch" from 388 to 315. No false crossing appeared, and no true
"no other branch" was lost.
