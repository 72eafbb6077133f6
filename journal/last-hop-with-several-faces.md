# A last hop with several faces

Open.

## Who found it

A developer of the census, a model, who ran an existing test's network on other seeds.

## How it showed

Router `c` answers each vantage from its interface on the way back. It is the last hop of 20
prefixes and is passed on the way to 20 more. On 3 of 24 seeds (10, 15 and 19), only 39 to 53% of
paths were right: at `c` they listed another vantage's face, beside their own or in its place. No
link or last hop was false.

## Cause

The builder takes addresses for faces of one router if they lead on alike, or if nothing follows any
of them (`_faces` in `maps/branching/nodes.py`). On the bad seeds, one or two of the three faces had
a link onward and the others had none, so neither rule joined them all. A good seed had all three.

`pass_last_hops` (`planner/leads.py`) is there to measure those links. It runs once, as a tail is
finished, for the last hops that the tail knows by then, and only where the base passes the router.
On seeds 15 and 19 it ran when the tail seemed to know a single face. On seed 10 the base ended at
`c` and the tail passed it, which it does not handle.

## Fix

None was tried. A likely one is to measure the link onward from each such face once the round has
met them all, toward whichever tree passes the router.

## Test

`tests/planner/test_open_gaps.py`, an expected failure. It stops at the first bad seed of 32.

## Cost

None: nothing was changed.
