# A hub's addresses were merged into other routers

An unlisted hub that answers from its egresses peaked at 115 a second, and dropped 7 replies. The network, called *hubs* below, is `hopfleet simulate --size medium --seed 1` with `--set` for each of
`agents=40 prefixes=2000 origins=100 routers=1500 transits=30 core_routers=18 tier1s=3 from_egress_to_destination=0.15`.

An egress leads to few addresses. If other routers lead there too, one shared mark merges it into one of them. So the hub's addresses lay in the identities of five other routers, and drew on their slots.
Only a counter against random fragment ids counted against that, though their replies differed in much more.

Now two groups are *strangers* if their errors start with different hop limits, or if both their Echoes and their alias signals differ. That costs a merge three votes, so enough shared marks still outweigh it.
A stranger is a piece's host only if there is no other.

## Rounds

In virtual time, one run each, as before → after. The peak is the highest share of any router's rate.

| network, seed | peak | drops | seconds | paths right |
|---|--:|--:|--:|--:|
| hubs 1, which showed it | 115% → 70% | 7 → 0 | 258 → 227 | 97.7% → 99.0% |
| hubs 2 | 72% → 76% | 0 | 295 → 283 | 99.0% → 99.2% |
| hubs 3 | 75% → 62% | 0 | 200 → 211 | 97.6% → 99.2% |
| hubs 4 | 79% → 98% | 0 | 272 → 252 | 97.4% → 97.7% |
| hubs 5 | 106% → 76% | 2 → 0 | 244 → 292 | 93.7% → 96.9% |
| `plain` 501 | 61% → 62% | 0 | 167 → 161 | 98.9% → 98.2% |
| `operators` 501 | 61% → 60% | 0 | 179 → 190 | 97.4% → 97.2% |
| `crowded` 501 | 55% → 64% | 0 | 214 → 208 | 99.7% → 99.8% |
| `plain` 502 | 59% → 64% | 0 | 166 → 167 | 99.2% → 99.1% |
| its warm round | 54% → 54% | 0 | 116 → 121 | 98.7% → 98.6% |
| `operators` 502 | 71% → 60% | 0 | 177 → 197 | 94.9% → 96.0% |
| its warm round | 56% → 65% | 0 | 168 → 250 | 96.3% → 95.5% |

The ten cold rounds took 1% longer in all. All three on `operators` were slower, the warm one by half with as many probes. The cause was not looked for.

## The same evidence

Any change redraws the flows, so peaks say little. Each `Evidence` of a round was therefore recorded, and replayed through both versions' `Identifier`.
*Stray* is the part of the 20 busiest routers' replies that fell outside the router's largest family. *Mixed* is the part of all replies that fell into an identity with a busier router.

| recordings | stray | mixed |
|---|--:|--:|
| five of hubs 1, 4 and 5 | 4.7–6.4% → 2.2–3.9% | 4.0–6.2% → 1.0–1.5% |
| three small networks | 0.7–1.3% → 0.5–1.1% | 0.8–1.6% → 0.1–0.3% |

Both fell in every recording. On a made-up graph of 80,000 routers and 250,000 addresses, with 5 million replies, taking evidence in cost 23 → 29 s of CPU,
and resolving it 152 → 62 s. Memory went from 728 to 760 MB. No round of that size was part of this comparison.

## Still open

In hubs 4, some of a hub's addresses were merged into strangers before their alias probes had been answered. The old code splits that hub too on the same evidence.

Letting three Echoes that all differ decide until then lowered *stray* from 2.3, 2.8 and 3.9% to 2.1, 2.5 and 3.3%. It was replayed only, and is left out: a per-packet balancer on the way back
can make one router's Echoes differ, and a false split costs more than a false merge.

A router's address that probes cannot reach looks like a stranger to those that they can. It then depends on shared marks, or on a host.
