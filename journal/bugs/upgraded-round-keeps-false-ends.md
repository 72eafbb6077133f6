# A round that was upgraded midway published the earlier release's false ends

## Who found it

An independent tester of the operator's tools, a model, as a lead.

## How it showed

A round was begun by the second release and finished by this one. Its map had 4 wrong endings in 80, and 92.9% of its paths right.

## Cause

A successor built on saved ends and trees, whichever release's rules had given them. And the successor of one that had begun again
took up the ends that it had given up.

## Fix

Batches of an earlier format are read with a mark, on which a shard begins again. Their hop results are still published. Ends, glimpses
and searches from before a new beginning are not taken up.

## Test

`tests/shard/test_inherited_rounds.py`.

## Cost

A round that is upgraded midway is traced again from its start.
