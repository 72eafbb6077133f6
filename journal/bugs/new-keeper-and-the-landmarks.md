# Each new keeper had the wrong addresses asked again

## Who found it
A developer, a model, when a fault test with a keeper killed every 20 s took 600.3 s of its 600.

## How it showed
That round sent 1,397 alias probes, where a calm one sends 120.

## Cause
A new keeper tells all sightings again, and the landmarks' Echoes were queued again for each: also those still waiting, and those that had gone unanswered.
Listed routers had the opposite fault. Their count of placed addresses ran on, so a new keeper got no Echo of them, and could not tell which unlisted addresses lie beside a tight one.

## Fix
An Echo that is waiting or was unanswered is not asked again. The listed routers' counts start anew with each keeper. The round takes 510 to 540 s on four seeds.

## Test
`tests/shard/test_echoes_for_a_new_keeper.py`.

## Cost
The resolving shard remembers the unanswered Echoes. A failover asks up to four addresses of each listed router again.
