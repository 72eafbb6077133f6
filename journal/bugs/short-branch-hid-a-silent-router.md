# A target's answer by a short branch made a false `quoted` last hop

## Who found it
A developer of the path engine, a model, in virtual time.

## How it showed
Per-packet branches differed by two hops, and a silent router lay before the last hop. The router before that one was published in its place for 123 of 240 targets that answer, and with two silent routers for 118.

## Cause
That router answered by the long branch, and the target at the next hop by the short one. The long branch's probes there met the silent router, and passed for lost replies. Nothing was asked further on than the target's nearest answer.

## Fix
If some repeats to the target go unanswered, up to two further hops are asked too. Behind a per-packet balancer, up to two further hops get all the tries that the first does, while over a tenth of the probes before them meet silence, and before a dark target the first two do.
On four such drawings, with UDP, ICMP and dark targets, 265 of 2,880 ends were wrong before and none after. Asking only two hops on had left 17.

At first any silence led one hop further, up to nine. An independent test then counted 4,000 probes to one host behind 3% loss. In virtual time that is now 710, and 984 for a host with Linux's limit.

## Test
`test_a_short_branchs_arrival_hides_no_silent_routers_of_a_long_one` in `tests/planner/test_odd_ends.py`, and `test_a_hosts_lost_replies_lead_the_census_no_further_there`.

## Cost
On the drawings that were right before, the census sends between 3% fewer and 46% more probes. A host that drops replies gets up to 16 more probes for each last hop and vantage.
