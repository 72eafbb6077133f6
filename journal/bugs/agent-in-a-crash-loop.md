# One agent in a crash loop held the round up

## Who found it

An independent tester of the core, a model.

## How it showed

One agent of four died a second after each start. The round stood at 40% for as long as that lasted.

## Cause

Each sign of life renewed the 10 s for which work waits for an absent agent, and its leases were planned again without end.

## Fix

After five short lives in a row, an agent counts as absent until it has stayed up without work: for 20 s, and twice as
long after each further short life. That is waived while most agents are away. The map and `status` name it like any absent one.

## Test

`tests/shard/test_crash_loops.py`. The tester's round on real processes was published after 91 s, against 86 s with the agent left dead.

## Cost

An agent that has been mended waits out its trial, 10 minutes at most. A successor counts the short lives anew.
