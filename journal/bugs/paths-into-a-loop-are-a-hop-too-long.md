# Paths into a loop were a hop too long

On a calm network, they ended in `unknown` and then a seventh hop, where no flow has over six. On 5 of the seeds 7 to 12, at most two thirds of the paths were right.

## Cause
The loop's last router is silent, and `a` and `b` lead to it side by side. A flow reads `b * c * c`, where `c` is the way back into the router of `b`. The census had found that out by probes, but only for the branch that its own flow took.
A walk along the other branch knows a way back only by the subnet that it shares with the hop before, which is silent here. So it took `c` for the end.

## Fix
A walk that would end a looping tree at a new router behind a silence puts it to the census's test. If that favours a way back, the path ends before the silence. No other walk sends a probe more.

| verdicts accepted | seed 7 |
|---|---|
| only sure ones | one site of two was right |
| likely ones too, as the census reads them | both |

All paths were then right on seeds 7 to 14, and in 12 rounds on new seeds with loopbacks, bundles, or `a` and `b` silent instead.

## Test
`test_each_branch_into_a_silent_last_hop_ends_before_its_way_back`.
