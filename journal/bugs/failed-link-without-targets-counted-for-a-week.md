# A failed link whose targets had all left counted as open for a week

A developer found it by reading, after the same had been fixed for outages.

## How it showed
A customer's link fails and its prefixes are taken out of the job. No probe can show its return, and `hopfleet_open_events` keeps the alert up.

## Cause
Only an `unreachable` was retired with its targets.

## Fix
A `link_down` is retired too, once a map has nothing in or around its witnesses' prefixes, and none of the ASes that it served. It stays open, and counts again if they come back.

The witnesses alone would not do: they are a sample, and removing just their prefixes would resolve an alert in mid-outage. So the event now has `asns`.
Where it cannot name them (over 32, a job without ASes, an earlier release's event) and its witnesses are not all its prefixes, it keeps counting.
The same mistake was in the rule for outages, whose witnesses are a sample of the vantages too. One now counts while it may hold for a vantage that it does not name.
An independent test of this fix found that a link still counted after its only vantage had left a fleet of two. Its event now has `of_vantages` too.

## Test
`test_a_failed_link_counts_until_all_of_its_targets_have_left` and `test_an_outage_counts_while_it_may_hold_for_vantages_that_it_does_not_name` in `tests/monitor/test_stand_ins.py`.

## Cost
Events have one more field.
