# A small map can miss a gate

## Who found it

A developer of the link proofs, a model.

## How it showed

`hopfleet simulate --size small --profile crowded --seed 77105 --shards 2` had 96.5% of paths right
at 94b5db0 and 93.7% at 7330edf, against a gate of 95%. At 852d592 it has 95.11% and passes. The
commit that lowered it was not found.

Of 3,000 of its paths at 852d592, 2.3% had `unknown` for a hop, and 2.8% listed an address at a hop
where it is not. Three quarters of the latter are at one router, in a balancer whose branches differ
in length and hold a silent router.

A drawn network misses the gate by far: branches of three lengths, and two silent routers behind
them. Three seeds gave 73, 88 and 91%, and every wrong path had an `unknown` hop. The Python code of
94b5db0 gave 68, 86 and 90%, so this weakness is older than the drop.

## Cause

Behind such branches a silent router lies at another hop for each flow. `doubted_silences`
(`maps/doubts.py`) compares a pair's probes by hop, whichever flow they had, and so doubts silences
that are true. With single rules turned off, on the same maps:

| Rule turned off | Drawn | 77105, 3,000 paths |
| --- | --- | --- |
| none | 72.7% | 94.8% |
| a silence after the hop at which the pair met its last router | 93% | not measured |
| an unanswered probe whose flow was not seen to go on | 77.7% | 95.9% |
| a disputed spine | 72.7% | 95.4% |
| all doubts | 100% | 97.0% |

The addresses at wrong hops were [false branches](false-branches-from-other-trees.md).

## Fix

These rules keep false silent hops out of maps, so each was narrowed to what the listed branches do not account for:

- The last router counts only where no listed branch puts it.
- An unanswered probe is no objection if the pair met a listed router as far on, or its last router on a shorter branch. It does not make the silence `met`.
- A disputed step leaves the silences before it alone.

Four seeds of the drawn network then had 98.3, 99.0, 98.7 and 94.0%. In the last, one tree lacks the longest branch.

## Test

`tests/planner/test_uneven_branches.py`, on the drawn network.

## Cost

No probes.
