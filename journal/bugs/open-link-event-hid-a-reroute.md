# A drained router hid a move to another provider

## How it showed
On Linux routers, a customer moved from a peer to transit while a core router was drained. The event came only after the drain.

## Cause
An open link event explained any new stretch that went round one of its hops, for as long as it was open. The flows parted at the drained router's twin, which is at the same hop.

## Fix
A link explains only what came with it.

- If a flow gets to the router at which it parts just as it did in the round, and the path has no way from there to the link, the link is not the cause. That verdict holds for the origin's other flows, of which the round has measured too little.
- For each class behind an open event, up to four ways are kept from after it settled (`monitor/detours.py`). When a new address shows, one is traced again. If it has moved, something else has changed.

The rule on the path alone, without the flow's own past, was not taken: a flow that is dealt to a branch which the map lacks would be a reroute.
The kept ways alone missed the drawn case, because no rover had met the drained router before the move.
Verdicts were first kept by origin. A second link that was announced 30 s late then gave three false `rerouted`, so they are kept by the set of open events on the path.

## Test
The two tests named `hides_no_move` in `tests/monitor/test_drains.py`, and the same case on Linux routers.

## Cost
One trace and eight probes when a class behind an open event shows a new address.
