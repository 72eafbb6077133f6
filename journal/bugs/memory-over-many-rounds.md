# Memory that seemed to grow from round to round

## Who found it
A developer, a model: over the last five of 20 rounds each replica had grown by 0.6 MB.

## How it showed
`bench.leaks` was run for 44 rounds on a drawn network of 2 vantages and 6 targets, on a busy machine. Memory is resident and summed.

| after round | 1 | 10 | 20 | 30 | 40 | 44 |
|---|--:|--:|--:|--:|--:|--:|
| two agents, MB | 82.6 | 82.7 | 82.8 | 82.8 | 82.8 | 82.8 |
| three replicas with their children, MB | 1,293 | 1,305 | 1,312 | 1,315 | 1,315 | 1,314 |
| three etcd members, MB | 159 | 185 | 202 | 203 | 213 | 213 |
| open files | 398 | 400 | 402 | 404 | 404 | 404 |

## Cause
No leak showed in agents or replicas, which level off by round 30. Whether etcd does was not seen. A leak for each probe would not show on so small a network.

## Fix
None.

## Test
None.

## Cost
None.
