# A filtered scout's silence lifted the guard for neighbour discovery

## Who found it
An independent test of the fix for [crowded traces](crowded-traces-timed-out.md), by reading.

## How it showed
With 24 live traces waiting at a last hop's unlisted ingresses, one scout's silence freed them all. If the last hop only filtered that vantage, a dead address would refuse them in one bunch.

## Cause
Every other silence speaks only for its own vantage until nine agree. A scout's spoke for all.

## Fix
The same rule now holds for scouts. After the first silent one, eight other vantages that wait send theirs, three at a time. A host's answer still frees all at once.

## Test
`tests/shard/test_discovery.py`. It was not run on real processes.

## Cost
Up to eight more probes, and some 10 s, when many live traces go to one dark address at once.
