# A partial map blamed an outage that it never met

Every answer from a full-size map ended "its round was cancelled, or met an outage". It was neither: 8 of its 2,000,000 targets were `unstable`, and 15 `ambiguous`.

## Cause
Answers carried only the flag `partial`, and one fixed sentence stood for it. An `unstable` target also sets that flag.

## Fix
Answers carry `why_partial`, which is made from the manifest's `cancelled` and `missing`. Stored maps gain it too. The commands and the page print it.

## Test
`test_one_path_reads_like_a_traceroute`, `test_the_trace_command` and `test_a_sampled_drain_of_a_partial_map_says_both` had pinned the old sentence.
