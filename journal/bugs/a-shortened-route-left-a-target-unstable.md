# A shortened route left an answering target `unstable`

Two of ten drawn rounds in `test_routes_change_in_mid_round` withheld one target whose route had become two hops shorter, although it had been traced again.

## Cause
Its flow had met the last hop's old ingress further out. A check now meets the new one within seconds of that, and so the old reply passed for one from beyond the end, as after an outage.

## Fix
No outage makes a target answer. So where the end is `reached`, outdated replies from further out do not contradict it.
