# A missed common source made two nodes of one router

## How it showed
Paths lacked branches, or had `unknown` for a true silence, behind routers whose other addresses were confirmed aliases.

## Cause
The builder took a router with confirmed aliases for whole, so that no other address could be its own. But a common source is refused when the Echo Reply returns by a way of another length, and is lost with either reply.

## Fix
An address with no alias and no source of its own may join a router with a common source, if their fragment ids behave alike. Links and the budget's identities still have to speak for it.

Eighteen simulated rounds of five profiles were built again, and 4,000 paths of each audited. Right paths rose on seven, by up to 0.4 points, and fell on none.
Branch recall rose on twelve, by up to 1.1 points, and fell on one, by 0.06. Those builds also had the [longer way's fix](longer-way-ended-in-unknown.md) and the rule below.

## What failed
Taking an address that follows both ends of a link for one that follows several routers. It raised one map of 14 from 94.5 to 96.5%, as much as the rule about refused ports does, and changed no other.

## Test
`test_an_address_whose_common_source_was_missed_is_no_other_router`, in `tests/maps/test_false_branches.py`.
