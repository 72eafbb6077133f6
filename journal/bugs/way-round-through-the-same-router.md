# A drain's way round led through the drained router

## Who found it
An independent test of the questions, the API and the client.

## How it showed
On `small`, seed 7701, a link's drain stranded none of 1,684 pairs, and called 142 ways round `seen`. None had one.
`bench.drains` then judged the 150 busiest routers and links of ten networks, on 4,000 pairs each. Of 20,942 ways round that were `seen`, 1,174 did not exist. And 15 to 36% of the pairs that a router's drain truly strands were in no count.

## Cause
Most aliases of an unlisted router are never confirmed. Its other interfaces passed for other routers.

## Fix
The map keeps what the budget took for one router. A drain is now judged a second time with all those addresses, and with those that lead on alike. A way round must hold in both. Pairs that cross only the further addresses are counted apart, and the addresses are named.

On the same networks, 1 way round was then falsely `seen` and 35 falsely `inferred`, from about 37,000. At most 0.5% of the stranded pairs were in no count.
That one, and another on a new network, rested on a reply from another hop of a path that was partly wrong. So `seen` now needs a reply at the subject's own hop. That makes about two in five of them `inferred`.
On seeds 9201 to 9210, three more were left, at a balancer that answers from its ways out. Such an address is now tied to the like ones beside it. None of 23,154 was then false, and the falsely stranded pairs rose from 9,707 to 9,829.

Five new networks followed, seeds 9401 to 9405. Four had none. On the fifth, 15 of 1,819 were false, all at one router. It answers from two parallel ways out, into
a router with one address, and the budget had not joined them. In the map that is a diamond of two routers. [A later fix](way-round-at-a-possible-alias.md) covers it.

## Tried and failed
Tying a way out to all unlisted addresses beside it doubled the falsely stranded pairs, to 19,807.

## Test
`test_no_way_round_is_seen_that_does_not_exist` in `tests/maps/test_ways_round.py`.

## Cost
Twice the work for a subject with such addresses. Pairs that are falsely called stranded rose from 6,772 to 7,756, of about 790,000 true ones.
