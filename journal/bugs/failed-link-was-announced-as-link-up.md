# A failed link was announced as `link_up`

An independent test of monitoring found it.

## How it showed
A link failed, and a standby with one hop fewer took over. The only event was `link_up` for the standby. The return and the next failure gave none.

## Cause
A lost wire whose flows took a shorter way over an unmapped link was taken for relieved by a new link. Nothing watched it afterwards.

## Fix
That reading is gone: such a link is `link_down`. Probes to the far addresses of the idle links choose among them, and now also do so if their routers ignore those.
A link whose far address answers by way of its near router, and that has no parallel one, is not named.
At first that left the second link of a branch toward one origin without any event, since only the first counted as bypassed.

The failure of the last link before the ways rejoin gives the very packets that a new, better link gives. That its far address still answers would favour the second on many real
routers, but not on all, nor for a loopback. A missed failure is worse than an alarm for a link that is idle, so both are `link_down`.

## Test
`test_a_shorter_standby_is_no_good_news` in `tests/monitor/test_links.py`.

## Cost
A new link that takes all flows of an old one gives `link_down` for that, where it gave `link_up` if it shortened the way. The event [now says so](emptied-link-was-said-to-be-down.md).
