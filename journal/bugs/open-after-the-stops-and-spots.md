# Wrong answers that the latest fixes left, or brought

## Who found it

An independent tester of the census's fixes, a model, and the full test suite.

## How it showed

| what | test, an expected failure |
|---|---|
| Two of five vantages are stopped toward dark targets, or nine of twelve toward ones that answer. The stop is the last hop | `tests/planner/test_witnesses.py` |
| After a takeover, so it is with half of them | the same |
| A host says Time Exceeded, and refuses UDP from another address. It is its own last hop | the same |
| Some prefixes end at a router's first hop and others at its second. 73% of paths are right | `test_twofold.py`, `test_some_prefixes_end_at_the_first_of_the_two` |
| One of 384 paths lacks a branch | `tests/cases/test_timing.py`, `balanced-5-right_answer` |

The last two passed on earlier draws of flows. Their seeds and assertions are unchanged.

## Cause

From reading. `Stops._gets_further` wants an arrival, or a stop that blinds the first vantage altogether. Only four more
vantages are asked. `Stops` lives in memory, and a successor feeds it only the dark ends of routers with few. `Meanings._is_host` wants the
refusal from the target's own address. The last two have since been fixed: [one](two-last-hops-with-one-address.md), and [the other](path-lacked-a-branch.md).

## Fix

For the first three, see [the stops](stops-that-few-get-past.md) and [the hosts](host-that-answers-oddly.md).
