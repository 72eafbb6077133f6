# Paths of the first release's maps grew unknown hops

## Who found it

The full test suite.

## How it showed

`path` on a stored map of the first release gave longer paths than that release had, with `unknown` at the end.

## Cause

A path goes on as far as its pair has met any router. Those maps list one flow and no branches, so a reply from a longer branch stretched it.

## Fix

The rule is left out for a map without branches (`infer` in `maps/paths.py`, b707735).

## Test

`test_a_map_gives_the_same_answers` in `tests/fleet/test_upgrade.py`.

## Cost

None.
