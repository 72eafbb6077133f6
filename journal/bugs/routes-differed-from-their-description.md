# Four routes differed from their description

## Who found it
An independent test of the questions, the API and the client.

## How it showed
`drain` ignored `offset`, `/v1/crossing/pairs` named no map, and `openapi.json` gave Arrow streams as `application/octet-stream`.

## Cause
Routes without a map in their URL looked theirs up in a way of their own. Media types were guessed from a handler's return type.

## Fix
Every route gets its map from `Call.version`, and declares its media types. A trace whose map cannot be looked up is now a 503; it used to be called "in no map".

## Test
`test_every_described_operation_answers_as_described` in `tests/api/test_server.py`.

## Cost
None.
