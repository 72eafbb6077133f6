# The estimate called right paths wrong behind a filter

## Who found it
An independent test of the fixes to maps, on real processes.

## How it showed
Firewalls passed only the targets, which answered. All 144 paths were right, and the manifest estimated 0%, and at most 64%.

## Cause
From reading: the sample's flows go to other addresses of a prefix, and end at the firewall. The path's further hops then count as wrong.

## Not fixed
No fix has been tried. The sample could keep to the target's own address once another is refused on the way.

## Test
`test_the_estimate_holds_the_truth_there`, expected to fail.
