# A late vantage lacked the paths to the prefixes that led tails

## Who found it

A developer, a model.

## How it showed

An agent joined after a reload had blocked the prefix that a tree was traced to. It got no path to the prefixes that led that tree's tails.

## Cause

A successor placed such a tree's members anew, but not those that lead a tree themselves.

## Fix

They are placed anew too (`shard/barring.py`). One may lead a tree again, whose steps then add to its earlier ones.

## Test

`test_a_late_vantage_gets_every_path_of_a_blocked_leaders_class` in `tests/shard/test_barring.py`, which was an expected failure.

## Cost

Those prefixes are compared with a tree once more.
