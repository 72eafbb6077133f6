# A link that failed in mid-round was never reported

## Who found it

An independent tester of the clients, a model.

## How it showed

Neither of the next two diffs listed it. All 36 rerouted paths were unconfirmed, and `crossing` still counted paths across the dead router.

## Cause

The change sent one flow two ways, which left doubtful `per_packet` rows. By those, the map had the link but could not lose it, and its routers could prove no reroute.

## Fix

An address that answered only before the change counts as absent. One that answered before it is unsteady only if it still wavers afterwards. `crossing` leaves out outdated replies.

## Test

`tests/maps/test_diff.py`: the tests that use `failed_in_mid_round`. Two failed before; the third guards against false proofs.

## Cost

One more scan of each map's replies.
