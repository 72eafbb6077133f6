# A passing outage was published as a path's end

## Cause
The census believed a refusal or a loop at once, and a silence whenever its vantage heard other routers.

## Fix
[Each end must outlast an outage](../last-hops/census-without-a-chain.md). A later reply from beyond an end withdraws it too.

## Test
`tests/planner/test_passing_ends.py`. Of its 162 shapes for the census alone, 50 failed before.
