# A few withdrawn prefixes cost healthy vantages their paths

## Who found it

An independent tester of the map's truth, a model.

## How it showed

With 8 of 200 targets refused by each vantage's own first routers, 132 to 240 of 768 paths to the
routed prefixes were `unknown`.

## Cause

A vantage got a strike for each prefix at which another's view was longer, even if that one was
stopped on its own way too. Only a block's first good end cleared strikes, and a bad vantage never
got another chance.

## Fix

A strike needs an end that holds, from another vantage, and a block gives at most one. Every good
end clears them. When a shard's blocks are done, each bad vantage is tried on up to 16 traced
prefixes, and gets all its paths if it reaches any.

## Test

`tests/planner/test_ends.py`: `test_withdrawn_prefixes_cost_no_vantage_its_paths` and
`test_a_vantage_that_was_stopped_for_a_while_is_trusted_again`.

## Cost

Up to 16 traces for each bad vantage and shard. The time was not measured.
