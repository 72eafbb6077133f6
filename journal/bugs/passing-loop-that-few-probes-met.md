# A passing loop that few probes met left a link and a measured hop

## Who found it
Our own panel: 50 times `churn`, 160 prefixes, seed 83007, with faults, in virtual time.

## How it showed
A loop lasted some 10 s. Its way back was published as a link, and one of its replies as a `measured` hop past a path's end. That map had 96.9% of its links: four at the same router were taken for `per_packet`.
The warm round of seed 83010 has a false link across a gap, between two addresses of one router. It looks like a loop through a silent router, and was not examined.

## Cause
- The link's flow met the far router 42 s earlier and two hops nearer. Rechecks look for one turn only within a batch of results, and that answer had been outdated since.
- The hop was the only reply to a silence's second look. It lay within the census's distance, which was another vantage's, so `Strays` did not ask again.

## Fix
- No proof counts a reply from an address that its flow has met two or more hops nearer, outdated rows included. Prefixes that loop, and addresses that stand for two hops, are excepted.
  So is the prefix's own last hop: an independent test found that the rule had cost the true link into one that is passed twice, four hops apart.
  A reply in place of routers that forward expired packets is no meeting, as `test_routers_in_a_row_forward_expired_packets` showed.
- When a second look at a silence draws a router's reply and the prefix is not traced again, that reply is itself asked for again an outage later. One from the distance at which the vantage knows that router is spared.

Sparing second looks only toward prefixes that loop had been tried, and left that hop as it was.

The panel's rounds were not kept, and today's flows do not meet those loops: a round of seed 83007 at 50 times `churn` had nothing false before this fix. Short loops at random times and at the times of second looks, on small drawings, gave nothing false either.
So the fix is shown only on the rows and replies that the diagnosis describes. A way back that answers from another address than the way in is still left to the [older rules](passing-loop-left-its-way-back.md), and a successor does not know of a reply that awaits its repeats.

## Test
`test_nor_is_a_step_a_link_by_which_a_flow_came_back_to_a_router` in `tests/maps/test_links.py`, and `test_a_reply_that_only_the_second_look_drew_is_asked_for_again` in `tests/planner/test_resumed_checks.py`.

## Cost
One more sort of each part's replies in the build. A round with such a reply may wait 40 s more. A link of a longer detour is `unconfirmed` if only flows from before the change proved it. Not measured.
