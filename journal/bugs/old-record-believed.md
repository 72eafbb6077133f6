# An old record in etcd took the latest map back

## Who found it

Three independent testers, all models.

## How it showed

After the documented restore of an etcd snapshot, `latest` went from 3 to 1 and no round could start.
Switching `control` to `embedded` and back did the same.

## Cause

The leader compared its record with the result store only if the record was absent or of another era, and etcd
has no eras. Readers never compared.

## Fix

Every leader squares the record with the result store as it takes office (`coordinator/recovery.py`). A reader
asks a majority for the highest version first, and waits while the record is behind it. A record that is
ahead, as after a restore of the result store, keeps its round numbers from being used again.

## Test

`tests/coordinator/test_recovery.py`, and
`test_an_old_copy_of_etcd_takes_back_neither_the_latest_map_nor_a_pause` in `tests/fleet/test_ways_out.py`.

## Cost

Reading `latest` now needs a majority of the result store, and one more round of calls. A new leader reads the
round's job. Neither was timed.
