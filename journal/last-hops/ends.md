# One reading of a trace's end, and what it rests on

## Problem

Five places decided where a trace ends, each by rules of its own. A loop was one repeat to the sample and to watched pairs, four sightings to a walk,
and a repeated step plus probes at hop 46 to 48 to a live trace. Only the census knew about firewalls and ways back. And every last hop was one flat claim,
although the census often knew that a second reading fitted.

## Design

`topology/trace.py` sorts one flow's replies, `loops.py` reads a turn, and `ends.py` gives the verdict. For flows that are asked hop by hop, one rule serves silence and loops:
a trace ends when nine hops have brought no new router. The sample stops at the first repeat, since it needs only one turn.

Two cures came with it. A watched loop that enters by a rare way now ends at its last hop, by the census's test of a shared subnet. A live trace names its loop, and probes it no deeper than nine hops past the turn.

What stays apart, and why:

- A walk also stops at its tree's goal, and a watched pair is compared with the map. That is knowledge of other flows.
- The census finds a turn by aimed probes, as it comes down from past the end.
- A lowered quote is judged once, in the shard. The builder applies that finding again, since results are saved as they came.
- `maps/paths.py` still cuts an inferred path after one turn, on arrays.

## Basis

| option | result |
|---|---|
| Values for "refused" and "looped" | Dropped: `ending` says that already |
| The census counts agreeing vantages | Dropped: witnesses come after the end is saved, and hot last hops pool them. The builder counts by router, from replies |
| A loop that other prefixes bear out is plain `single` | Of 5,399 loops, the one that was misread had that grade. So every loop that no probe has decided is `likely`: 229 of them |
| Withdraw loops that only the way in decides | It would lose 25 of those 5,399, all right. They stay traced, and name both routers |
| `disputed` for any other end on the tree | 735 of 3,000 on `operators`, as few aliases are confirmed. With another /48 too: 289 |
| Withdraw a lone vantage's dark ends | [Counted before](../bugs/one-agent-all-round.md). They are `single` |

The loops are from the census alone, with 15% of 2,000 prefixes looping, on seeds 1 to 6 of `plain`, `operators` and `field`. Grading costs no probe.

## Rules that changed

- **A lowered refusal from another address** needed proof that it was the last router's. Now a refusal that comes back alike needs proof that it is a further hop.
  Its sender is the last router by both readings, so the worst case is a hop too few. Before, it was a false link.
- **Late refusals.** A watched pair's first two repeats of a silent hop wait 3.6 s. That adds no probe.
- **A cancelled round** withdraws unsettled refusals and loops, as it did silences. The next round's budget reads from the replies which of them drew errors.
- **A rare per-packet branch.** On 16 runs of 240 dark targets, with one packet in 8 or 16 on a branch that is two hops longer:

| rule | false last hops | cost |
|---|--:|---|
| as it was | 21 | |
| a vantage whose last hop seldom answers loses the vote | 24 | none |
| 144 probes past any last hop that missed three at its own hop | 1 | the census of `field` took 337 and 504 s, for 201 and 255: tight routers look the same |
| the same, only in a view that has met such branches | 3 | 50% more probes on that drawing, and none on `plain` or `field` |

The last one was kept.

## Not built

A host that says only Time Exceeded could be told from a router that borrows its address by a probe to a neighbouring address, if only one address has a host.
A tight router's lost replies would then make a false last hop, so the end is graded `likely` instead.
