# A router at which only one vantage's view ended was traced

## Who found it

An independent tester of the map's truth, a model.

## How it showed

One vantage's provider dropped a prefix two hops before the end, and three others got through. The
target was `traced` at the provider's router: 6 of 6, and 12 of 12 where it dropped whole origins.

## Cause

Other vantages were asked only about a block's first end and about very near ones. And they outvoted
a view only if they agreed on an address, which they do not when they enter the last hop by
different links.

## Fix

Every end but one with the target right behind it gets a second opinion. One for each router would
be cheaper, but a router can be the true end of one prefix and stop one vantage on its way to
another. A difference brings a third vantage in.

Packets cannot always tell a stopped view from another way into a silent last hop. But in the second
case any of the ends is right. So the census does not accept or reject: it ranks the ends and takes
the best. The verdict serves other prefixes with the same two last hops.

## Test

`tests/planner/test_ends.py`: `test_an_end_that_other_vantages_get_past_is_no_end`. The census's
test rig now tells routers that share an address apart by vantage and hop, since a second opinion
overwrote its record.

## Cost

A last hop gives about two replies for each prefix that does not answer: 3,811 for 2,000 where it
gave 2,028. So the largest last hop's share of a round doubles. The assertion that pinned it went
from 2,100 to 4,100.
