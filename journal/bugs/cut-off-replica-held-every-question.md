# A replica that was cut off held every question for two minutes

## Who found it
An independent test of the questions, the API and the client.

## How it showed
With the first of three replicas cut off, `path` and `trace` took 140 s. `trace --pairs` paid that for every 32 pairs.

## Cause
The time that an answer may take also served for connecting. `trace` made a new client for each pair, which forgot who had failed.

## Fix
A replica gets 3 s to connect. While a question waits, a watchdog asks `/healthz` every 3 s, so one that freezes in mid-answer is left too, and one that works on a long answer is not.
Silent replicas get a patient second try if no other answers. `trace` shares one client.
An independent test of the fix showed that a shared client refused an answer that another thread's had overtaken. It now compares with the newest map at the time of asking.

## Test
`test_a_frozen_replica_is_passed_over_within_seconds` in `tests/api/test_failover.py`.

## Cost
A thread for each request, where there are several replicas.
