# Luck behind per-packet branches made false last hops

Both showed when a change of timing redrew two tests, and both were there before.

| drawing | cause | fix | false ends at c015dd1, before the fix, after |
|---|---|---|---|
| targets that answer, behind branches of 1 and 5 hops | the target answered 8 times right behind a router of the long branch, and that opinion beat one which had passed the router | such an opinion is not certain | 1, 2, 0 in 500 |
| dark targets, one branch in 16 two hops longer | a rare branch's router answered twice in a row, or looked like one more address of a bundle | it is asked again after a pause, and a minority address gets a rare branch's tries | 5, 9, 3 in 1,920 |

The second costs a fifth more probes on its drawing. Asking again alone gained nothing: 7 in 2,880.
