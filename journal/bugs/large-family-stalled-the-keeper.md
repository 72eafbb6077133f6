# A large family stalled the keeper

## Who found it
A round of 600 vantages and 400,000 prefixes, on 16 busy cores, at c125dc69. After a change of keeper it fell from 25,000 probes a second to under 2,000.

## Cause
Whenever a family changed, each of its pieces was reviewed, and each review summed the whole family. One family had 1,085 pieces.
That took 42% of the keeper's samples, and every probe waits for the keeper. 478ac3b1 has the same loop.

## Fix
A family's load is summed once for each change. No rate changes.

## What is left
Replaying that round's answers gave a largest family of 368 pieces, and 355 with the rules of 478ac3b1. It had five times the load of the hottest router.
With a change of keeper it grew to 1,054, probably because the successor counts every address as unexplored. That errs toward less load, and costs time.

## Test
`test_a_change_in_a_large_family_does_not_stall_the_keeper` counts the work.
