# Decay between two checks was served

## Who found it
A review of [the first fix](decayed-map-was-served.md).

## How it showed
Bits that changed soon after a check reached an answer.

## Cause
A check was trusted for twenty times its duration.

## Fix
A quick question checks each block that it reads, after it was asked. A slow one checks the whole index before and after its work.
A private copy of the index was not built, as it would take gigabytes for each open map.

## Test
`test_a_map_that_decays_while_it_is_served_is_refused` in `tests/api/test_server.py`.

## Cost
A burst of 1,000 `path` questions was answered in 19 to 23 s, three times, on three cores with the whole fleet. It had taken 12 to 13 s on four. Each slow question reads the index twice.
