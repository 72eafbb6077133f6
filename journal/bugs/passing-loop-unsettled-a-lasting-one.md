# A loop that had passed left a lasting one `unstable`

## Cause
Since [a flapping loop passed for an end](flapping-loop-passed-for-an-end.md), the verifier took no member of a loop from a flow whose answers had changed. If that flow alone had read the lasting loop, the loop's own way back counted as a reply from beyond its end. Two of 24 targets were withheld, though the planner had their ends right.

## Fix
Such a flow's router is a member if it answered within a second of the last hop's return in a later turn. The routers of another loop answer at other times. Only the builder changed, so no probe did.

## Test
`test_but_the_lasting_one_is_an_end_once_the_other_has_passed`, and two cases in `test_passing_ends.py` that found it. If slow routers never answer within a second of each other, the end is still withheld.
