# A half-listed tight router without Echoes was overrun all round

## Who found it
A developer, a model, drawing the neighbours of a known issue.

## How it showed
A hub is listed at 40 a second with a quarter of its addresses, and ignores probes to itself. Peaks and drops in 45 s of virtual time, with the keeper of a large network:

| hub | before | after |
|---|---|---|
| 16 ingresses | 82 and 538 | 52 and 10 |
| 16 egresses | 74 and 531 | 60 and 39 |
| 60 ingresses | 130 and 911 | 53 and 27 |
| 60 egresses | 173 and 1,640 | 67 and 71 |

## Cause
Only Echoes could place an unlisted address beside a listed router. And each vicinity got its own 40% of that router's slots.

## Fix
One vantage's errors place an address beside a tight listed router too. All addresses that may be that router, and the newcomers of its /48, share one account.
Doing so for every listed router took 22% of the time that looks at identities take, on 600 vantages' answers, and would slow most mute addresses.

## Open
The drops that remain come in the first seconds, before any vantage has seen both. If the only listed address is a loopback that ignores probes, no packet ties it to anything.

## Test
`tests/budget/test_vicinities.py`.

## Cost
Mute addresses that seem to lie beside a tight listed router start at 40% of its slots, together. An independent test with many such routers in other ASes took 265 s on real processes, against 125 s before. That is open.
