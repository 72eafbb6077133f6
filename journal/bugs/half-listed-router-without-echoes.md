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

## A second fix
An address was compared with the listed ones only when its own replies had tripled, and only by three of its vantages. Some that six vantages had seen went on for 12 s at their own pace.
Now all its sampled vantages count, and it is looked at again as soon as a vantage first sees a tight listed address in its place. Peaks and drops, in single runs:

| hub | before | after | with a slower start too |
|---|---|---|---|
| 16 ingresses, 40 a second | 45 and 0 | 46 and 0 | 54 and 6 |
| 16 egresses | 56 and 17 | 47 and 0 | 45 and 0 |
| 16 ingresses, in a small network | 51 and 4 | 34 and 0 | 34 and 0 |
| 16 egresses, in a small network | 52 and 7 | 47 and 0 | 43 and 0 |
| 60 ingresses | 38 and 0 | 35 and 0 | 38 and 0 |
| 60 egresses | 48 and 0 | 39 and 0 | 36 and 0 |
| 16 ingresses, 20 a second | 51 and 57 | 40 and 15 | 32 and 4 |
| 16 egresses, 20 a second | 46 and 106 | 54 and 110 | 35 and 34 |

The slower start held every address to the tightest router's pace until it was located, and not only for three replies. It ended no further overrun, and would slow every last hop that waits for its Echoes. It was not kept.

## Open
The drops that remain come in the first seconds, before any vantage has seen both: for up to 22 s in the table. If the only listed address is a loopback that ignores probes, no packet ties it to anything.

## Test
`tests/budget/test_vicinities.py`, `tests/aliases/test_tight_neighbours.py`.

## Cost
Mute addresses that seem to lie beside a tight listed router start at 40% of its slots, together. An independent test with many such routers in other ASes took 265 s on real processes, against 125 s before. That is [open](strangers-at-a-tight-routers-distance.md).
