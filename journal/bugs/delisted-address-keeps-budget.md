# An address that left a listed router kept that router's budget

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A reload deleted a last hop's address from a router of 1,000 replies a second. A minute later it still sent up to 126 a second,
with a budget of 100.

## Cause

A tie that the inventory had made lived on in three places: the running keeper's identifier, the identities saved for its
successor, and those of the last map. A successor without saved evidence never judged the saved ties at all.

## Fix

The keeper gives way to a successor when an address leaves its router. A saved tie gives no unlisted address a higher budget than
the default, and nor does one from a map with another inventory. Evidence may tie it again. Saved ties are always judged.

## Test

`tests/shard/test_delisting.py`, and `test_an_address_that_a_reload_delists_leaves_its_router` in `tests/fleet/test_changed_fleets.py`.

## Cost

Such a reload costs a keeper's failover. After any, the unlisted aliases of a large router go at the default rate until the evidence
is weighed.
