# `unseen` listed a router that had answered

## Who found it

An independent tester of the clients, a model.

## How it showed

A router was listed under `fd00::7` and sent 90 replies from it. `unseen` said that no probe had met it.

## Cause

A unique-local address names no router in the index, and `unseen` counted only addresses that do.

## Fix

An inventory gives such an address to one router only, so a reply from it counts for that router.

## Test

`tests/maps/test_questions.py::test_a_router_is_seen_at_its_listed_unique_local_address`.

## Cost

None.
