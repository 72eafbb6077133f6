# Readers of events missed some silently

Independent tests of the distributed core and of the page found it.

## How it showed
A cut-off replica's stream sent keep-alives and no events for up to an hour. After a restore, `--follow` skipped the events whose ids it
had seen before. The page kept another fleet's events.

## Cause
The API's copy hid its failures from the stream. Readers took an id for an event, though a restored fleet gives ids out again.

## Fix
A stream starts with a question to the leader, and ends when the copy is 15 s old. The copy, the page and `read_events` ask for their
last event again, and start over if it is another.

## Test
`tests/api/test_events.py`, `tests/events/test_log.py`.

## Cost
One more small request for each page that `read_events` reads.
