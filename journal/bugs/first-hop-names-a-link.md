# A vantage's first hop was taken for the end of a link

## Who found it

A developer, a model, in a run on fresh seeds.

## How it showed

`small` seed 88005 had 82.3% of paths right. Nearly all the others listed a detour to a vantage's own router and
back.

## Cause

An address with one link into it was taken to name that link, also when it answered at hop 1. So a tree seemed
to take both ways, which made a diamond for all trees.

## Fix

A reply names a link only if the link fits before its hop. The same results now give 98.7%.

## Test

`tests/maps/test_last_check.py::test_a_first_hop_has_come_by_no_link`.

## Cost

None on three other maps.
