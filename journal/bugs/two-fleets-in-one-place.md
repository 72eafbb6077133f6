# Two fleets could mix their maps

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

By reading, then in tests. Two `map` commands with one `--out` shared a staging folder. And after a start with
a wrong `data` on every replica, the first one to be put right merged its maps with the stranger's, and either
digest of a number could win.

## Cause

`--out` had no lock, and marks were merged without a look at whose they were.

## Fix

`map` locks `--out` for its run. Replicas that name different contents for one version refuse each other. Two
fleets that share no version are still not told apart.

## Test

`test_two_maps_do_not_share_one_out` in `tests/fleet/test_ways_out.py`, and
`test_a_replica_with_another_fleets_maps_is_refused_and_keeps_them` in `tests/store/test_restores.py`.

## Cost

None.
