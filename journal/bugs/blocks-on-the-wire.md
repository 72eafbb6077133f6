# A test of blocks that judges by the packets

## The problem

The random test of edits, reloads, replaced replicas and restores looked only at the job in force, with a dictionary
for the store. It could not see a worker that follows an old job, or a restore that no leader notices.

## The test

`tests/fleet/test_blocks_on_the_wire.py` runs three replicas on etcd, each with its own files, and three agents. A tap
in front of the emulator notes every probe with the kernel's time. Each seed shuffles ten steps: blocks, an unblock,
replaced replicas, a backup, the manual's restore, and one of the disks with their control store.

- A block counts from 5 s after its reload returned: the promised 4 s, and one for a sender that loses its core.
- A round alone seldom probes a given prefix just then. So a thread keeps asking for live traces into blocked space.
- A step ends after four of those have had a verdict, and not after a fixed time. A busy machine only makes it longer.
- A fleet that waits for its files is mended, and must probe again at the end. Standing still does not pass.

## What it showed

Both seeds passed on a fraction of one core, in 9 and 12 minutes. On a build that skips the look at the files after a
restore, seed 0 failed at its first such step, on a probe into blocked space. A first try on that build only ran out of patience while it waited for
verdicts, so that wait now also ends at a breach.
