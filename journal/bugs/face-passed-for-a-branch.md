# A last hop's face can pass for a branch

## Who found it

The developer of the outage checks, a model, when a change drew other flows in an existing test.

## How it showed

A router answers each of four vantages from another address. It is the last hop of 30 prefixes, and two lie beyond it. With seed 25, every audited path listed a second address at that hop, which only another vantage sees.
That was one of about a hundred seeds.

## Cause

The fourth face's link to the next router had been seen but not proved. Many replies to each viewer, and none in common, tied two addresses only if nothing followed either.

## Fix

That sign now holds if nothing follows one of the two. Both must have answered toward one tree, behind one router.

## Test

`test_a_face_from_which_no_link_was_proved_is_no_branch` in `tests/planner/test_faces.py`.

## Cost

No probes.
