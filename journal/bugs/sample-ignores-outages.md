# Watched pairs and the sample did not wait out an outage

## Who found it

An independent tester of faults, a model.

## How it showed

After 8 s without replies, 21 of 24 watched paths ended in inferred hops, and the estimate said 50 to 94% where
all paths were right.

## Cause

The sample believed every silence.

## Fix

It asks whether the vantage was hearing, waits as the other steps do, and tries a pair that failed once more at
its end.

## Test

`tests/planner/test_sample.py::test_a_watched_pair_waits_out_an_outage`. That file's other tests leave the
vantages' checks out of their counts.

## Cost

Not measured.
