# A first round's expected end was a guess

## Who found it
An independent test of the web page, and a full-size round.

## How it showed
A small round said 5 minutes with 48 s to go. A full-size round said 14 more hours at 90 minutes, and 7 more at 118.

## Cause
The end was the time so far over the square of the slowest shard's progress, a fit to small rounds. Two thirds of that progress count origins, whatever their size.
Those two figures mean that the slowest shard went from about 31 to 47% in 28 minutes, a pace that ends after three and a half hours. So the estimate was wrong. Whether that round would have ended in six hours was not seen, as it was stopped.

## Fix
An end is given only by the course of a like round, and not if the pace so far rules it out. Lateness rests on time over progress, which never exceeded the true length in the seven rounds of [the design](../speed/expected-end.md).

## Test
`test_no_end_is_promised_by_a_rounds_own_pace` in `tests/coordinator/test_expected_end.py`.

## Cost
A first round has no expected end, and is called late later.
