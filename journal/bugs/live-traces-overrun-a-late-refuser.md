# Live traces to dead addresses overran a router that refuses late

## Who found it

An independent tester of the fixes, a model. Asking hops side by side had made it worse.

## How it showed

After 40 traces to live hosts behind a listed router of 20 a second, 12 at a time to dead addresses drew 26 a
second.

## Cause

A probe past a router paid only the share of such probes that it had refused, and the earlier traces had
brought that to 0.

## Fix

A live trace's probes always pay a whole slot at the last router that their flow has met. That alone left 22 a
second: further hops were asked while the last router's own probe was still queued, so no flow had met it. Hops are
now asked side by side only past one that has been silent for a whole wait.

## Test

`tests/shard/test_live_paths.py::test_traces_to_dead_addresses_spare_a_router_that_refuses_late`.

## Cost

One more slot for each hop of a live trace, and 3.6 s for each run of silent hops.
