# A router that was quiet for 37 s was published as silent

Found by an independent test of maps' claims, on real processes.

## How it showed

Routers forwarded, but sent no error for 37 s.

| the round | the map |
|---|---|
| had nothing else to wait for | a false gap, and a false silent hop in 18 paths |
| lost its shard as they recovered | false gaps, and false silent hops in 33 to 45 of 54 paths |
| heard them again | `unknown` hops in 42 to 51 of 54 paths, and healthy vantages named as pathless |
| was cancelled | a false gap, and 12 false last hops marked `agreed` |

## Cause

A gap stood unless something objected. The list of gaps to ask again was in memory, it was worked off without waiting out an outage, and a reply repaired no tree.
Silences at the start of a path, and beside a router without an address of its own, were never asked again. A cancel spared every `reached` end, though `a b * T` rests on a silence.

## Fix

Whoever believes a silence saves its flow in `silences`. `planner/changes/gaps.py` reads those rows back, asks each flow again 40 s later, and shares the verdict in `gaps`.
The builder publishes only gaps that have lasted. Every shard traces again the trees that show one that fell, and stays until all are decided.
If its vantage has left, another one finds a flow across it. A gap that nobody could ask again is an `unknown` hop.

This replaces `Proving._ask_again`, `Repairs._prove_gaps` and the builder's rule for gaps toward outdated prefixes.
A cancel also withdraws `reached` ends behind a silence, and the ends and trees whose repair was still due.

An independent test found two faults in the first version. A vantage that left made its gaps fall, and the repairs took its finished paths away.
And a cancel dropped each step across a young gap, with the proved hops on both sides.

Not built: splicing the new links into old trees in the builder. It needs no probes, but a search that stopped at the gap would stay cut short.

## Test

`tests/planner/test_passing_silences.py`.

## Cost

A round ends no sooner than 40 s after its last new gap: the first case now takes 67 s, against 30 to 39. Each gap costs its far end three more replies.
