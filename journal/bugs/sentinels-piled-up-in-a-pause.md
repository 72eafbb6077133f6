# Sentinels piled up during a pause

An independent test of pacing found it.

## How it showed
After a pause of a minute, a router got 50 sentinels a second, where the manual promises 12. Its budget held.

## Cause
They were spaced as they were queued, and the queue grew while nothing was sent.

## Fix
A router has at most half a second's sentinels under way. One that was held up takes its place in the spacing again.

## Test
`test_a_pause_leaves_no_backlog` in `tests/monitor/test_sentinels.py`.

## Cost
A router that is silent, or over half a second away, gets its sentinels more slowly.
