# An anycast prefix among unicast ones gets the way to one site

## Who found it

An independent tester of the fixes, a model.

## How it showed

4 to 14 of 64 paths to such prefixes were wrong, and mixed the ways to both sites.

## Cause

It joins the tree of its census's last hop. That vantage sees no difference, and the tests from other vantages try
only 16 of a last hop's prefixes. The test below shows that much. Why the tester's small origins mix both ways was not
established; an anycast prefix that leads a tail on a unicast base is never tested against that base.

## Fix

None, and none was built. A cure would ask for every prefix from
several far vantages, which multiplies the load on each last hop. A prefix with one more last hop than its neighbours
is missed for the same reason.

## Test

`tests/planner/test_known_wrong_paths.py`, expected to fail. That file also has the other cases that
[the route changes](route-change-mixes-paths.md), [the short paths](paths-end-at-a-long-silence.md),
[the turns](path-turns-back.md) and [the silences](silences-of-a-missed-class.md) leave open.

## Cost

None.
