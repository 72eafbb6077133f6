# Prefixes were given the paths of neighbours that are routed in another way

## Who found it

An independent tester of the fixes, a model, found anycast prefixes. A developer, a model, drew the other shapes.

## How it showed

Right paths, as the mean of 12 seeds of drawn origins with 40 to 60 prefixes and 4 to 8 vantages:

| shape | before | after |
|---|--:|--:|
| anycast prefixes among unicast ones | 96.6% | 100% |
| more-specifics that some vantages reach by another upstream | 98.4% | 100% |
| the same, with all ways of one length | 95.4% | 100% |
| 14 such classes | 93.6% | 99.9% |
| prefixes on overlapping sets of last hops | 97.3% | 100% |

Those maps also lacked up to 11% of their links, and now lack none.

## Cause

- Only 48 prefixes of a block, and 16 of a last hop, were ever asked from a vantage that could see a difference.
- A tail's own prefix was never compared with the base whose paths it borrows.
- A tree for strangers was forecast from the other trees, and so guessed the very steps that it differs in.
- A round of a minute counted routers as hot, and left out the tests there.
- A prefix joined while another batch was still testing its last hop.

## Fix

Every prefix is compared with its tree at several *spots* (`planner/spots.py`), and a tail with its base. Routing follows the
destination, so a spot on each step settles all of a prefix's paths. Small jobs get that many. Inferred steps are measured as far
as a tree's prefixes afford. A router is spared only after 90 s of work.

Tried and dropped: 26 spots for each prefix on `small`. Its rounds took 440,000 probes for 237,000 and over twice the time, and had
no more right paths, since generated networks have few such prefixes.

The first version made rounds with last hops of 1 reply a second take twice as long, and 43 cases ran out of time. Cutting the
spots short by time did not mend that. Such a last hop now gets none.

In a large job a prefix gets 4 spots, so one that differs for few vantages can still be missed.

## Test

`tests/planner/test_shared_ways.py`, and two cases in `tests/planner/test_arrivals.py`.

Three assertions that pin only the number of probes followed the fix:

| test | old | new |
|---|---|---|
| `test_links.py`, a successor repeats little | 1.15 times the probes | 1.35: a prefix joins later, so more is unfinished |
| `test_arrivals.py`, a hot last hop | fewer probes than prefixes | fewer replies from it than prefixes, and under 1.5 each where all arrive |
| `test_hard_rounds.py`, a census that floods | 1,000 requests | 1,000 besides the spots, which are counted apart and held under 1,800. That was a fault test, and has been [restored](spots-piled-on-one-router.md) |

## Cost

In virtual time, `small` takes 283,000 probes for 237,000, and 287 s for 218. The drawn origins take 50 to 90% more probes.
120 prefixes at 10 replies a second take 8 to 14% longer.
