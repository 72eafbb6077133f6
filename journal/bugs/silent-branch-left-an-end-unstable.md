# A branch to a silent router left a dark end `unstable`

## How it showed

Storm 302 (`python -m bench.simulated_faults --first 302 --seeds 1`) gave up one target. d482ce7d had redrawn its flows; the cause is older.

## Cause

Behind the last hop, two flows in three go to a silent router, and the others to one that answers. The census's flow took the silent branch. Later a check drew a reply by the other.
The builder takes that for a branch only if silences lie right before and after such a reply, since a route that flaps gives the same rows otherwise. Nothing sent those probes: the appeal only traced the census's flow again, 13 s after the last reply.

## Fix

If that trace still ends there, the appeal asks both flows in turn, seven probes at once. The builder's rule is unchanged.

## Test

That storm, which CI runs. There is no drawn network for it, and no panel ran. Only rounds with such an appeal change, and only from their close on.

## Left

A successor knows that the end was passed, but not by which flow, so after a takeover in the close the target can still end `unstable`.
