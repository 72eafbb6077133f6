# `serve` sent a user's `NAME.gz` for the map's `NAME`

## Who found it
An independent test of the questions, the API and the client.

## How it showed
With an earlier round's `manifest.json.gz` beside map 2, a client that accepts gzip got map 1's manifest.

## Cause
aiohttp's `FileResponse` prefers a compressed neighbour.

## Fix
It no longer sees `Accept-Encoding`.

## Test
`test_a_users_compressed_file_is_not_sent_for_the_maps` in `tests/api/test_server.py`.

## Cost
None.
