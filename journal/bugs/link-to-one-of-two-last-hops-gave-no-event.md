# The link to one of two last hops gave no event

An independent test of the documents' promises saw it once, on real processes.

## How it showed
An origin had two balanced last hops, both listed. The link to one failed, and nothing was reported.

## Cause
A link toward one origin counted as failed only if its flows rejoined their path at a router. Behind a last hop there is none. Unlisted twins are one node, and so passed for a bundle.

## Fix
A flow that ends at the path's other last hop counts too, unless a probe to the link's own address still crosses it.

## Test
"to one of two last hops" in `tests/monitor/test_changes.py`.

## Cost
None.
