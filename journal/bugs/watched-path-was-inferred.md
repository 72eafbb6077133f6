# A watched pair's path had inferred hops

## Who found it

A developer of the questions, a model.

## How it showed

`path` listed the branches of the pair's tree, so each hop behind a balancer was `inferred`. The manual says that watched paths are measured.

## Cause

The pair's flow was published only if its tree lacked it.

## Fix

`path` and `watched` show the pair's own flow, with the branches that the pair met. The index has a further table for that, which older maps may lack.
`crossing` and `diff` still use the tree's branches, or a drain would miss the pair's ways round.

The tree's path stands where the flow lost a reply or crossed a per-packet balancer, since such a flow alone is no true path.

## Test

`test_every_hop_of_a_watched_path_is_measured` in `tests/planner/test_true_paths.py`.

A test in `tests/maps/test_last_check.py` pinned the inferred hop, against the manual. It now asks for the measured path, and that the other branch is still known.

## Cost

A watched path lists fewer branches. No probes.
