# Another prefix's balancer hid a change of provider

## Who found it

An independent tester of the clients, a model.

## How it showed

Watched prefixes moved from `core A J` to `core B J`, and 11 identical probes were answered by another router. `history`
called all 9 pairs the same and `diff` showed nothing, because another site's prefixes were balanced over A and B.

## Cause

A split was dropped if its two routers were siblings toward any prefix, or if any pair had met both. No proof was sought then.

## Fix

A split is a balancer's only if both maps know its routers for that pair: listed, hidden behind a silence, or in the pair's
own replies (`changes/ways.py`). A pair's own probe that two routers answered is a proof whatever the maps list, also off
the compared spine. So is its vantage's probe to a prefix that shares its tree in both maps, where the spines differ.
The old rule remains for links, where it only withholds `gone`.

Tried and dropped:
- One map's knowing both ways as an explanation. On evolved networks it cut proven reroutes from 58 to 25.
- Any probe of the vantage as a proof for the newly seen splits. One balanced pair was then falsely rerouted by a prefix
  that had moved between its two branches. Where a balancer exists, the probe must go to the prefix or its tree's.

## Test

`tests/maps/test_hidden_changes.py`: the change of provider, and the three tests of flows and prefixes that move. All failed before.

Three tests in `tests/maps/test_diff.py` drew one flow that two routers answered, and expected no reroute, which is this bug.
Two now draw a true balancer, with a second flow, and keep their assertions. A second reader found one of them weaker for it, so a further test demands that such a pair is not `unconfirmed` either. The one about a detour that another pair is
balanced over now demands `rerouted` for the same flow and `unconfirmed` for another.

## Cost

Pairs of simulated rounds, compared by the old code and the new, with the fix for [silent detours](silent-detour-called-the-same.md).
The drawn networks have balancers of each kind, unequal branches, loss, and silent, rate-limited and egress-answering routers.

| networks | pairs | rerouted | unconfirmed | same |
|---|--:|--:|--:|--:|
| 209 drawn, unchanged | 3,196 | 0, 0 | 106, 81 | 3,090, 3,115 |
| 18 generated, unchanged | 8,039 | 0, 0 | 112, 107 | 7,927, 7,932 |
| 40 generated, unchanged, with 10% or 30% of routers balancing per packet | 4,132 | 0, 0 | 41, 205 | 4,091, 3,927 |
| 27 drawn changes of provider: changed pairs | 228 | 3, 210 | 45, 18 | 180, 0 |
| 62 drawn reroutes: changed pairs | 745 | 631, 649 | 78, 96 | 36, 0 |
| 16 evolved: changed pairs | 1,080 | 451, 492 | 72, 66 | 557, 522 |
| unchanged pairs of those three | 7,809 | 0, 0 | 170, 56 | 7,639, 7,753 |

No unchanged network had a link gone or appeared that it had not had before. The changed pairs that are still `same` were not
examined one by one; a branch that is added or removed off the compared spine is not seen without a proof.

`diff` takes up to three and a half times the CPU on these maps, about 0.6 ms a pair; it was not timed at full size. The first release's maps
know no branches, so 10 of 18 pairs between two of them are now `unconfirmed`, where none was.
