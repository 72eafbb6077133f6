# One lost witness made a calm fleet ask all 600 vantages

## How it showed
A full-size round's tail had up to 200 last hops in each shard that were asked by one vantage after another, for up to 6 minutes.

## Cause
A witness drops out if its prefix is being traced again. The last hop then had too few, and every vantage that had not been a witness counted as away. All were asked after the last block, four at a time.

## Fix
A free vantage stands in at once. Others are awaited only if none is left, and at most 64 of them are asked. Witnesses go 16 at a time.

## Test
`test_a_witness_that_drops_out_is_replaced_and_no_other_is_owed`.
