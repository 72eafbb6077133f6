# Lost maps and restored states

## A bundle that is damaged everywhere

With one file of a map damaged on all replicas, each replica deleted its whole copy, hop results
included, and every reader then waited for a holder for ever.

A damaged copy is now set aside, and a reader is told that the bundle is lost once every replica has
answered that it has none. A majority's word would be quicker, but the absent replica may hold the
last copy, and then some shards of a round would run warm and others cold. Putting a map together
from the sound files of several damaged copies was not built: it only helps after a majority has failed.

## A state that is behind `--out`

A restored backup made a second map 2, over the first.

| option | |
|---|---|
| always refuse | a new `--state` with an old `--out` is common, and used to work |
| drop the interrupted round and skip ahead | loses saved results |
| finish it, then run another round | the API would show a second map 2 in between |
| skip ahead between rounds, and refuse within one | chosen |

So versions can have gaps, and the API lists those that the store holds instead of a range.
A deployed fleet has no `--out` to compare with, so restoring all its replicas still reuses numbers.
