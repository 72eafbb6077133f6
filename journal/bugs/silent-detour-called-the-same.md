# A detour through silent routers was called the same

## Who found it

An independent tester of the clients, a model.

## How it showed

`X J` became `X * * J`, with J answering from its loopback. `history` said `same`, and every list of `diff` was empty.
The tester also noted that `history` said "the same" of a target that had stopped answering.

## Cause

The compared paths kept only their answering routers, and links were compared without their gaps.
The text of `history` never gave an ending.

## Fix

Paths keep their hop numbers. Another number of silent hops is a split, unless a map knows both for that pair. A probe that
the shift has handed to another router proves it. A silence that ends at an interface which the other map never met is a split
too, though the router is the same. Links are compared with their gaps; one whose ends are still joined is `gone` or
`appeared` only with such a proof. A reroute has `gap_before` and `gap_after`.

`history` now says "the same hops", and its text gives each map's ending, which its JSON always had.

Tried and dropped: a split at any other interface after a silence. Parallel links then made 257 of 429 unchanged pairs `unconfirmed`.

Two silent ways of one length that end at one address give the same replies, so nothing can tell them apart.

## Test

`tests/maps/test_hidden_changes.py`: the tests of silences, gaps and endings. All failed before, but for the one of an unchanged
balancer with a silent branch, which guards against false reroutes.

## Cost

See [the change of provider](another-prefixs-balancer-hid-a-reroute.md), which was measured with it.
