# A webhook that was set again got old events

An independent test of the clients and connectors found it.

## How it showed
It was sent the events from while there was none.

## Cause
The id of the last delivered event outlived the webhook.

## Fix
A leader without a webhook forgets it.

## Test
`test_a_webhook_gets_no_events_from_while_there_was_none` in `tests/store/test_events.py`.

## Cost
Events that wait for the webhook are not posted if a replica whose file lacks it leads meanwhile.
