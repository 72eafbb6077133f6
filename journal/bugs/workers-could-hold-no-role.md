# Workers could hold no role

Every claim of a worker was denied: "a worker may hold a shard or the keeper, and write nothing else". No release had this.

## Cause
When tenures were renamed to role leases, so was the pattern of the keys that a worker may write. The stored keys keep their prefix, `tenure/`.

## Fix
The pattern has the stored prefix again. A comparison of all string constants in the source, before and after the renaming, found no other that had changed.

## Test
`tests/coordinator/test_placement.py` showed it.
