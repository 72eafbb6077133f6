# `crossing` gave 0 paths for a link that the map's own replies show

## Who found it

An independent tester of the clients, a model.

## How it showed

X balanced over a direct link to a silent router and a way to it through `a`. Half the flows of all 18 pairs took `a > * > J`.
`crossing` counted 0 pairs for that link, 1 for `X > a` and 3 for `a`. In a generated network, 7 of 66 links with a gap had 0 paths.

## Cause

A pair's own replies counted only if the two ends answered at adjacent hops. And the graph of a pair's branches was read only
if its list of hops held the subject, but one branch's silent hop hides the other's router.

## Fix

Own replies count across each of the link's gaps, if that flow got no answer in between. The graph is read for every pair.
Of about 8,000 links in four maps, all proven ones now have a pair whose replies show them, and all doubtful ones but one.

A subject that no trace met, such as a listed router that is silent, also got "0 paths". The text and the page now say that the map cannot tell.

## Test

`tests/maps/test_ways_round.py`.

## Cost

See [the next fix](drain-finds-a-false-way-round.md), with which it was measured.
