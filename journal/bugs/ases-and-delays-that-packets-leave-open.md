# ASes and delays that packets leave open

## Who found it
`bench.ases` and `bench.changes`.

## An AS whose only hop answers from a lent address
Take the paths `a1 a2 a9 c1` and `a1 a2 a9 b1`, where each letter is one AS's space. In one network a9 is B's border router, on a link that A has numbered, and C is B's customer.
In another it is A's own router, and B and C are both A's customers. Every probe gets the same reply in both, and the table of origins is the same. So no rule on these inputs is right in both.
A routing table's AS paths would tell, but a round reads only its origins. [The weights](../maps/router-ases.md) choose the commoner case.

`test_an_as_whose_only_hop_answers_from_a_lent_address_is_on_the_path` in `tests/maps/test_ases.py` is expected to fail.

## A link's delay
A round trip is the way there, the router's own time, and the way back. Moving a millisecond from a link to the ways back from all routers behind it changes no round trip, so no probe shows it.
Likewise for a last router's own time, if no target behind it answers.

On two networks with six vantages, 13 and 30% of the published delays were off by over a tenth and 2 ms. They lay between 19 pairs of routers, and a bundle's links count one by one. The 17 long ones were off by 11 to 17%.
[A wider margin](../maps/link-delays.md) publishes fewer delays, and leaves some wrong at any width that was tried.
