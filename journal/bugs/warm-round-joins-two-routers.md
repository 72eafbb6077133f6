# A warm round joined two routers after an address had moved

## Who found it

An independent tester of the map's truth, a model.

## How it showed

A link's address was reused on another router, and the next maps gave both routers one name, even where the
inventory listed them apart.

## Cause

An old pair of aliases was published again when a link from one of the two was seen. The builder had no rule
against joining two routers of the inventory.

## Fix

Aliases are probed in every round. The last map's identities serve only to pace probes. No alias joins two
listed routers.

## Test

`tests/planner/test_stale_maps.py::test_aliases_that_no_probe_confirms_again_are_not_published`, and
`tests/maps/test_last_check.py::test_probes_join_no_two_routers_of_the_inventory`.

## Cost

A warm round sends as many alias probes as a cold one, 7,000 to 11,000 on `small`. At 5ea5549 a test held it to
under half.
