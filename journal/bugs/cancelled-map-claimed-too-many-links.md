# A cancelled map claimed more links than it had

Found by an independent full-size round.

## How it showed

Cancelled with 95% of its targets traced, the map claimed at least 89.7% of the links, and had 88.1%.

## Cause

The bound was scaled by the share of targets with a last hop. But a last hop comes long before the tree that finds its links. And the largest origins go first, while each small one has links of its own.

## Fix

It is scaled by the share of targets in a tree, or by the share of finished origins if that is less. No full-size round has run since.

## Test

`test_origins_that_a_cancel_left_out_count_against_the_links`, in `tests/maps/test_estimate.py`.

## Cost

A cancelled map's interval is wider.
