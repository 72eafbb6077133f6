# A vantage without a route was said to reach its target

## Who found it
An independent test of the fixes to answers. Pairs that had drawn only No Route ended `reached`, borrowed.

## Cause
Since 62a06aa4, any refusal of another address was set aside if the target answered someone.

## Fix
That holds only for the last hop, or a sender from which no link leads on. A real round of that network then had no such pair.

## Test
`test_a_vantage_that_lacks_a_route_does_not_borrow_the_targets_answer`.

## Cost
None.
