# A rare per-packet branch moved a last hop

## Who found it

The developer of the census, a model. The developer of the paths met it on `plain` 91004.

## How it showed

A router before the last hop was published in its place. On that network, the census of one origin
was wrong twice in 300 runs.

## Cause

One probe took the long branch and met that router. All probes past it took the usual, short one, and
found the target or silence. More of those probes help little where the branch is rare.

## Fix

The router's own hop is asked three times more, which shows the usual branch. If several answer there, nine
more probes choose the most frequent. That origin is now right in 300 of 300 runs.

A bundle splits the usual router's answers over many addresses, so they are counted by the hop limit that they come back with.
If most probes get past the end, the next hop is asked as behind any rare branch.

On 20 drawings of 120 targets, with one packet in 2 to 16 on the long branch, 41 ends were wrong before and 6 after. Those
were behind a branch that is two hops longer and takes one packet in 8 or 16.

There the rare router had answered one repeat by luck, and its misses of the next three passed for a drained bucket. One more lucky reply cleared it of any number of them.
Now each miss, up to three, must be answered for by the reply to a lone probe, after a pause in which a tight router gains a token.
On the drawing with one packet in 16, 3 of 2,880 ends were wrong before, and none of 9,600 after. Every packet draws anew, so the chance is not nil.

A refusal from a router that the trace had passed had a like fault: only that router's hop was sampled for other answers.
Now the top hop is too.

The new draws showed one more. A vantage passed for cut off when all five probes of its check took a short branch and met nobody, so
the check now has a third wave.

The census alone was later run on 83 networks of 400 prefixes, with 4% per-packet routers and 20% loops (`plain` 85000 to 85082). Of 33,200 ends, two were wrong and four inconclusive.
In 85027 the router before a dark target's is a true last hop of others, so it was trusted after two replies, and five probes past it all fell silent.
In 85033 a loop's last hop was put at a distance at which it had not answered, which the builder's verifier does not publish. Neither is mended.

## Test

`tests/planner/test_odd_ends.py`: `test_a_lone_target_behind_a_rare_long_branch_has_its_true_last_hop`.
`test_dark_targets_behind_a_very_rare_branch_that_is_two_hops_longer` has no allowance any more.
The others failed `plain` 1102 in `test_odd_loops.py`, and `test_per_packet_branches_of_unequal_length_end_no_path_early`.

## Cost

Three replies for each last hop and view, and for its first 16 prefixes behind a per-packet balancer. Up to three more, a second apart, where it has missed probes.

## Very uneven branches
The census alone had 2 wrong ends in 4,800 behind branches that differ by three hops. In both, the true last hop had answered toward that prefix, and other prefixes ended there.

- A dark end: three vantages' few probes past the router before it all took short branches. The last look now sends up to 144 probes to each of the next three hops, for ends that few share and whose router has wavered.
  If a last hop answers furthest, the prefix is traced again. A lone prefix's repair can miss it too, so this is repeated until its repairs run out. Budget identities could not be used to tell the two routers apart, as they join a balancer's branches.
- A late refusal: eight probes at the refuser's nearer hop all missed the other branch, and silences at the top hop counted for steady. After such silences the nearer hop is asked 32 times.

A rule in the builder was weighed and not built. Its rows equal those of a last hop with two ways in, one on each branch.

Three repairs of one lone prefix all missed its last hop. From reading: where the other branches end before the top hop, no second router shows there, so the view is patchy but not fickle, and only the very next hop was asked often.
The two after it now get 16 probes each, and that prefix is traced.
