# A refusal of another address became the target's ending

## Who found it
An independent test on networks of its own.

## How it showed
8 of 96 pairs ended `unreachable` at targets that answer every vantage, behind a filter that permits only the server.

## Cause
A refusal of a search's varied address was set aside only if the same interface had refused the tracing vantage.

## Fix
Where the target answers, only a refusal of its own address counts.

## Test
`test_a_refusal_of_another_address_says_nothing_of_a_target_that_answers` in `tests/maps/test_watched_endings.py`.

## Cost
Such a pair's ending is `borrowed`, even if a filter does stop its vantage.
