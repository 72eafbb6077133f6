# After a blackout, targets without a route were one hop too far

## Cause
Linux lowers the hop limit before it refuses. Two probes test each router for that, once, and the verdict holds for all its refusals. Six tries of the second take 6 s, so a blackout that began between the two read as a silent router, and so as an honest quote.
Blackouts at random times did not hit that moment in 12 rounds. One that begins with the second refusal does.

## Fix
Such a silence counts only if the refused probe is answered again, within 40 s, and the silence then recurs. A test whose vantage has left is taken over by the next that is refused; that part has no test.

## Cost
Two probes, once for each refusing router behind a silent one.

## Test
`test_nor_if_all_packets_are_lost_while_that_is_tested`.
