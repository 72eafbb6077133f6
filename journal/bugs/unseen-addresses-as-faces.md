# Two addresses that nobody had seen passed for one router's faces

## Who found it

The full test suite.

## How it showed

A path had a step for which the map had no link, so `crossing` refused that step.

## Cause

Two addresses count as faces on few vantages' word if each of those has sent many flows. An address without any viewer met that rule with none.

## Fix

It must have a viewer (`is_busy` in `maps/branching/nodes.py`, 0007216).

## Test

`test_traffic_through_a_link_equals_that_of_all_paths` in `tests/maps/test_questions.py`. It fails with that line taken out.

## Cost

None.
