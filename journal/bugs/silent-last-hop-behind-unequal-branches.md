# Paths to a silent last hop could lack the longer branch's end

## Who found it

A developer of the builder, a model, while trying drawn networks.

## How it showed

With branches of one and two routers before a silent last hop, one of eight seeds had 71% of its paths right. Some ended with `unknown`, and some just ended.

## Cause

A flow counts only if it comes to an end of its tree: where a spine stops, or a member's last hop. If all of those lay on the short branch, the long one led nowhere.

## Fix

The planner had noted both routers as ends of one prefix's paths. Such a twin now counts as an end too, if it answered toward the tree and no link leads on from it.

## Test

`tests/planner/test_silent_last_hops.py`: seed 2, and origins with one prefix. All paths were right on 37 drawings of six shapes.

## Cost

None. No probe changes.
