# Runs of a few seconds never freed old maps

## Who found it

A developer, a model, while rerunning an independent tester's script for [old maps](old-maps-not-freed.md).

## How it showed

With every target blocked, a run of `hopfleet map --keep-maps 2` takes about 4 s. After seven, each replica held all seven maps.

## Cause

A replica first swept its disk 5 s after its start.

## Fix

It also sweeps as soon as it has caught up, when it knows what the others have pruned. A map that was read in the last minute still stays.

The tester's own network now takes 85 s a round, and its map is `partial`. Neither is a wrong answer. The only vantage's first router is silent, and
is the last hop of two targets, so nothing ever answers for them and they are `no_reply`. In virtual time, the census takes the first 28 s, nearly all in waits
on silences, and the proofs the rest. Three other seeds of that shape took 65 to 95 s there, and passed all gates.

## Test

`tests/store/test_short_lives.py`.

## Cost

One more listing of the store's folders at each start.
