# An overtaken load left one map's data under another's heading

## How it showed
Choose a map that is slow to open, go back to the first, stop the server, and choose the slow one again. The selector changed, and the panels did not.

## Cause
A failed load emptied the list of versions to make the next poll try again, even when a later load had overtaken it. With an empty list, the next choice returned before it cleared the panels.

## Fix
An overtaken load's failure is ignored, and a retry has its own flag. Questions and links now name the map by its id.

## Test
`tests/api/test_page_holds_one_map.py`.
