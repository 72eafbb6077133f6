# Hops that were only not probed were called gone

## Who found it
A look at the page after a round that was cancelled at 14 s, and after a failed link.

## How it showed, and why
| it said | cause | fix |
|---|---|---|
| "no longer through" hops that the round never asked | `history` listed every address that only the old map had | `lost` has those whose every way crosses a proved step. The others are `only_before` |
| "no old way is left", with no path known in full | one moved probe, and no shared way in a map that had none | in a thin map `path` needs proofs across every old way. Else it is `branch` and `unconfirmed` |
| an 11 ms link was the slowest, beside 87 ms across unknown hops | steps without a link were passed over, the first hop too | they compete by the vantage's own times, and win if there are none |
| one address as both "was" and "now" | a probe that a change further up had moved by a hop marked a fork, where the other map had no answer to it | a known step marks a fork only beside the probe's other answer |

## Test
`tests/maps/test_thin_evidence.py`, and in a browser `tests/api/test_page_keeps_doubts.py`.
