# A path had no events while the leader changed

## Who found it
An independent test of the API under faults.

## How it showed
A path that was cut off came with no events and no warning.

## Cause
The replica's copy of the events is filled on demand, and a failure to fill it was ignored.

## Fix
Each replica now keeps its copy filled. A path waits up to 3 s for the leader, and otherwise says `events_unknown`.

## Test
`test_a_path_says_when_it_cannot_tell_its_events` in `tests/api/test_server.py`.

## Cost
That wait, which was 0.5 s, and a question to the leader for each path or burst of them.
