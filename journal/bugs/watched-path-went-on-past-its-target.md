# A fully measured watched path ended in `unknown`

## Who found it
An independent test on networks of its own. The cause is from reading and a sketch; that round was not repeated.

## How it showed
The flow got every hop and the target's quote. Its last hop has four ways in, no alias signal, and customers behind it.

## Cause
That way in was no end of the tree, and leads on. One reply from it and one from the target fit a per-packet way round it too, so the builder kept the path open.

## Fix
The last router is now asked as often as the target is timed. If both answer most of their 8 probes, and nobody else does, they are on one way.

## Test
`test_but_one_is_that_answers_as_steadily_as_the_target` in `tests/maps/test_watched_per_packet.py`.

## Cost
Seven more replies from the last hop of each watched pair whose target answers.
